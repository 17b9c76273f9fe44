package bulk

import (
	"fmt"
	"net/url"
	"strings"
	"unicode"
	"unicode/utf8"
)

// This file has both halves of one rule: an import doubts a key that looks like an accident, and an export escapes
// every key that an import would doubt or change, or that a spreadsheet would run or change.
//
// An escaped key is an apostrophe and then the key, percent-encoded where it must be, in quotes: "'=1+1", "'a%0Ab".
// Nothing between those quotes needs quoting. Earlier exports, which escaped nothing, quoted only what needed it,
// so none of them has a cell that looks like an escaped key.

const (
	byteOrderMark = "\ufeff"
	formulaStarts = "=+-@"
	needQuotes    = ",\"\r\n"
)

func startsFormula(text string) bool {
	return text != "" && strings.IndexByte(formulaStarts, text[0]) >= 0
}

// isMixedCode matches a code such as 00417-B, which shops guard for its first digit. A name may begin with an
// apostrophe too, as in '47 Brand, but then it has a space.
func isMixedCode(text string) bool {
	return text != "" && byteKinds[text[0]] == digitByte && !allDigits(text) && !strings.ContainsAny(text, "' ")
}

// unguard returns the key in a cell that was written so as to stay text in a spreadsheet. That is an escaped key,
// an apostrophe before a code or a formula, or a formula such as ="00123". Any other cell is returned as it is.
func unguard(cell string) (key string, escaped bool) {
	if rest, ok := strings.CutPrefix(cell, "'"); ok && rest != "" {
		if key, ok := unescape(cell); ok && wouldBeMisread(key) {
			return key, true
		}
		if allDigits(rest) || isMixedCode(rest) || startsFormula(rest) {
			return rest, false
		}
	}
	if text, isFormula := cutTextFormula(cell); isFormula {
		return strings.TrimSpace(text), false
	}
	return cell, false
}

// unescape returns the key that a cell stands for, if the cell has the form of an escaped key.
func unescape(cell string) (key string, ok bool) {
	rest, ok := strings.CutPrefix(cell, "'")
	if !ok || rest == "" || strings.ContainsAny(rest, needQuotes) {
		return "", false
	}
	key, err := url.PathUnescape(rest)
	return key, err == nil
}

// isSpeltAsExported reports whether a cell, without its quotes, is exactly what an export writes to escape a key.
func isSpeltAsExported(cell, key string) bool { return string(appendEncoded([]byte("'"), key)) == cell }

// needsEscape reports whether an export must escape a key. Earlier releases escaped more keys than these, so in a file
// that begins as an export does, an import takes any quoted cell of that form for an escaped key.
func needsEscape(key string) bool { return wouldBeMisread(key) || becomesValue(key) }

// wouldBeMisread reports whether an import would doubt or change a key, or a spreadsheet would run it.
// The names and the manners of stored records depend on it, so it must not grow.
func wouldBeMisread(key string) bool {
	likeGuard := startsFormula(key) || key[0] == '\''
	return likeGuard || strings.TrimSpace(key) != key || doubt(key) != "" || beginsOrEndsWithTotal(key)
}

// unescapeValue returns the key in a cell that is just what an export writes for a key that becomesValue.
func unescapeValue(cell string) (key string, ok bool) {
	key, ok = unescape(cell)
	return key, ok && becomesValue(key) && isSpeltAsExported(cell, key)
}

// appendKey appends a key as an export's cell.
func appendKey(cell []byte, key string) []byte {
	switch {
	case needsEscape(key):
		return append(appendEncoded(append(cell, `"'`...), key), '"')
	case strings.ContainsAny(key, needQuotes+";"): // a spreadsheet may split at a semicolon, and run what follows
		return append(append(append(cell, '"'), strings.ReplaceAll(key, `"`, `""`)...), '"')
	}
	return append(cell, key...)
}

// appendEncoded percent-encodes spaces, doubtful characters, and those that mean something in CSV.
func appendEncoded(cell []byte, key string) []byte {
	for key != "" {
		r, size := utf8.DecodeRuneInString(key)
		special := unicode.IsSpace(r) || strings.ContainsRune("%"+needQuotes+separators, r)
		if special || traitsOf(r)&plainTrait == 0 {
			for _, b := range []byte(key[:size]) {
				cell = fmt.Appendf(cell, "%%%02X", b)
			}
		} else {
			cell = append(cell, key[:size]...)
		}
		key = key[size:]
	}
	return cell
}

// asInRecordName returns a key's cell as it goes into the name of an import's record. That must never change, or a
// rerun would start afresh. So a mixed code keeps its guard here, as it did when the name was settled.
func asInRecordName(cell string) string {
	cell = strings.TrimSpace(strings.TrimPrefix(cell, byteOrderMark))
	if key, escaped := unguard(cell); escaped || !isMixedCode(strings.TrimPrefix(cell, "'")) {
		return key
	}
	return cell
}
