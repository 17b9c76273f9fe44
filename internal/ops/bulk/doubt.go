package bulk

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

// This file knows the keys that spreadsheets, databases and reports leave in a file by accident.

var (
	// spreadsheetError matches #REF!, #NAME? and #N/A in any language, and LibreOffice's numbered errors.
	spreadsheetError = regexp.MustCompile(`^(#[¡¿]?[\p{Lu}/0._ ]+[!?]|#\p{Lu}/\p{Lu}|#NV|Err:\d{3})$`)
	// roundedCode matches a number with an exponent. A code such as 12E3 has neither a sign nor a decimal mark.
	roundedCode = regexp.MustCompile(`^\d([eE]\+|[.,]\d+[eE]\+?)\d+$`)
	// groupedCode matches a number with commas between its thousands. Makers' own codes have up to four groups with
	// other marks, as in 2.608.595.053, so with those it takes a barcode's length.
	groupedCode = regexp.MustCompile(`^[1-9](\d{0,2}(,\d{3})+|\d?(,\d\d)+,\d{3}|\d{0,2}([.'’ ]\d{3}){4,})$`)
)

const likeDate = "looks like a code that a spreadsheet took for a date: format its column as text, and fill it again"

// typesetApostrophes are what automatic correction or another keyboard makes of an apostrophe.
const typesetApostrophes = "’‘‚‛´ʼ′＇"

// doubt says why a key, which is trimmed and not empty, is probably not what its author meant. Usually it returns "".
func doubt(key string) string {
	kinds := kindsIn(key)
	if kinds&unusualByte != 0 {
		if why := doubtCharacters(key); why != "" {
			return why
		}
	}
	switch {
	case namesTotal(key):
		return "looks like a row of totals: delete the row"
	case byteKinds[key[0]] == digitByte && kinds&(plusByte|markByte) != 0 && roundedCode.MatchString(key):
		return "looks like a long number that a spreadsheet has rounded: format its column as text, and fill it again"
	case kinds&foreignByte != 0 && isMisdecoded(key):
		return "looks like UTF-8 that was opened in the wrong encoding, and then saved: open the original as UTF-8"
	case isDate(key):
		return likeDate
	case (key[0] == '#' || key[0] == 'E') && spreadsheetError.MatchString(key):
		return "looks like a spreadsheet's error: mend the formula"
	case isFormattedNumber(key):
		return "looks like a code that was formatted as a number: format its column as text"
	case kinds&digitByte == 0 && isPlaceholder(key):
		return "looks like a missing value, or the mark of a total: fill it in, or delete the row"
	case kinds&digitByte == 0 && key[len(key)-1] == ':', isEnvelope(key):
		return "looks like a report's label: delete the row"
	case key[0] == '\'' && key[len(key)-1] == '\'':
		return "is in single quotes: save the file with double ones"
	case key[0] == '\'', kinds&foreignByte != 0 && strings.IndexAny(key, typesetApostrophes) == 0:
		return "begins with an apostrophe, which may be a spreadsheet's guard: if so, delete that"
	}
	return ""
}

// isMisdecoded reports whether a key that is not ASCII is UTF-8 that was opened as Windows-1252, as KÃ¤se is. Sound
// text in that code page is valid UTF-8 too only where a sign follows one of three characters, as in NESTLÉ® or 2×½.
func isMisdecoded(key string) bool {
	saved := make([]byte, 0, 64)
	for _, r := range key {
		b, ok := charmap.Windows1252.EncodeRune(r)
		if !ok {
			return false
		}
		saved = append(saved, b)
	}
	return utf8.Valid(saved) && !strings.ContainsAny(key, "É×ß")
}

// isPlaceholder knows what databases, pandas and spreadsheets write where they have no key to give.
func isPlaceholder(key string) bool {
	switch key {
	case "NULL", "null", `\N`, "nan", "NaN", "None", "N/A", "n/a", "(blank)", "undefined":
		return true
	}
	return (key[0] == '*' || key[0] == '#' || key[0] == '-') && strings.Trim(key, key[:1]) == ""
}

// isEnvelope knows the records with which a batch file begins and ends. Their numbers count its rows.
func isEnvelope(key string) bool {
	switch key {
	case "HDR", "HEADER", "TRL", "TRLR", "TRAILER", "FOOTER", "EOF":
		return true
	}
	return false
}

// isFormattedNumber matches a long code that has been given decimals, as in 400638.0, or marks between its thousands.
func isFormattedNumber(key string) bool {
	const fewestDigits = 5
	if byteKinds[key[0]] != digitByte || len(key) <= fewestDigits {
		return false
	}
	if rest := strings.TrimRight(key, "0"); len(rest) < len(key) && len(rest) > fewestDigits {
		whole, mark := rest[:len(rest)-1], rest[len(rest)-1]
		if byteKinds[mark] == markByte && allDigits(whole) {
			return true
		}
	}
	return byteKinds[key[len(key)-len(",000")]] != digitByte && groupedCode.MatchString(key)
}
