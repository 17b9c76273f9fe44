package bulk

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"
)

// This file has both halves of one rule: an import doubts a key that looks like an accident, and an export escapes
// every key that an import would doubt or change, or that a spreadsheet would run.
//
// An escaped key is an apostrophe and then the key, percent-encoded where it must be, in quotes: "'=1+1", "'a%0Ab".
// Nothing between those quotes needs quoting. Earlier exports, which escaped nothing, quoted only what needed it,
// so none of them has a cell that looks like an escaped key.

const (
	byteOrderMark = "\ufeff"
	formulaStarts = "=+-@"
	needQuotes    = ",\"\r\n"
)

var spreadsheetError = regexp.MustCompile(`^#(N/A|NV|NAME\?|[A-Z/0]+!)$`)

// Knowing which kinds of byte a key has spares most keys nearly all of doubt's tests.
const (
	unusualByte = 1 << iota // anything but printable ASCII
	spaceByte
	plusByte
	digitByte
	markByte // a point or a comma
	tailByte // a character whose byte in Windows-1252 would continue a character in UTF-8
)

var byteKinds = func() (kinds [256]uint8) {
	for b := range kinds {
		if b < ' ' || b > '~' {
			kinds[b] = unusualByte
		} else if '0' <= b && b <= '9' {
			kinds[b] = digitByte
		}
	}
	kinds[' '], kinds['+'] = spaceByte, plusByte
	kinds['.'], kinds[','] = markByte, markByte
	return kinds
}()

// kindsIn looks at every character of every key, so it decodes those of two bytes itself.
func kindsIn(key string) (kinds uint8) {
	for i := 0; i < len(key); {
		switch b := key[i]; {
		case i+4 <= len(key) && b|key[i+1]|key[i+2]|key[i+3] < utf8.RuneSelf:
			kinds |= byteKinds[b] | byteKinds[key[i+1]] | byteKinds[key[i+2]] | byteKinds[key[i+3]]
			i += 4
		case b < utf8.RuneSelf:
			kinds |= byteKinds[b]
			i++
		case 0xc2 <= b && b < 0xe0 && i+1 < len(key) && !utf8.RuneStart(key[i+1]):
			kinds |= traitsOf(rune(b&0x1f)<<6 | rune(key[i+1]&0x3f)).kinds()
			i += 2
		default:
			r, size := utf8.DecodeRuneInString(key[i:])
			kinds |= traitsOf(r).kinds()
			i += size
		}
	}
	return kinds
}

// doubt says why a key, which is trimmed and not empty, is probably not what its author meant. Usually it returns "".
func doubt(key string) string {
	kinds := kindsIn(key)
	if kinds&unusualByte != 0 {
		if why := doubtCharacters(key); why != "" {
			return why
		}
	}
	switch {
	case kinds&digitByte == 0 && isTotal(key), kinds&spaceByte != 0 && beginsOrEndsWithTotal(key):
		return "looks like a row of totals: delete the row"
	case kinds&plusByte != 0 && exponent.MatchString(key):
		return "looks like a long number that a spreadsheet has rounded: format its column as text, and fill it again"
	case kinds&tailByte != 0 && isMisdecoded(key):
		return "looks like UTF-8 that was opened in the wrong encoding, and then saved: open the original as UTF-8"
	case isDate(key):
		return "looks like a code that a spreadsheet took for a date: format its column as text, and fill it again"
	case key[0] == '#' && spreadsheetError.MatchString(key):
		return "looks like a spreadsheet's error: mend the formula"
	case kinds == digitByte|markByte && isFormattedNumber(key):
		return "looks like a code that was formatted as a number: format its column as text"
	case kinds&digitByte == 0 && isPlaceholder(key):
		return "looks like a missing value, or the mark of a total: fill it in, or delete the row"
	case kinds&digitByte == 0 && key[len(key)-1] == ':':
		return "looks like a report's label: delete the row"
	case key[0] == '\'' && key[len(key)-1] == '\'':
		return "is in single quotes: save the file with double ones"
	}
	return ""
}

// isPlaceholder knows what databases, pandas and spreadsheets write where they have no key to give.
func isPlaceholder(key string) bool {
	switch key {
	case "NULL", "null", `\N`, "nan", "NaN", "None", "N/A", "n/a", "(blank)", "undefined":
		return true
	}
	return (key[0] == '*' || key[0] == '#' || key[0] == '-') && strings.Trim(key, key[:1]) == ""
}

// isFormattedNumber matches a long code that has been given decimals, as in 400638.0, or commas between its thousands.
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
	return key[len(key)-len(",000")] == ',' && grouped.MatchString(strings.ReplaceAll(key, ",", "_"))
}

// traits are what Unicode's tables say about a character. Asking those about every character of every key doubled
// the work of reading a file that is not in ASCII, so each answer is kept in knownTraits.
type traits uint32

const (
	lowerLetter traits = 1<<21 - 1 // these bits have a letter in lower case, and are zero for any other character
	digitTrait  traits = 1 << 21
	plainTrait  traits = 1 << 22 // the character is beyond doubt wherever it stands
	knownTrait  traits = 1 << 23 // so that no answer is zero
	kindsShift         = 24      // the bits from here on have what byteKinds has for ASCII
)

func (t traits) kinds() uint8 { return uint8(t >> kindsShift) }

var knownTraits [unicode.MaxRune + 1]atomic.Uint32

func traitsOf(r rune) traits {
	if t := knownTraits[r].Load(); t != 0 {
		return traits(t)
	}
	return learnTraits(r)
}

func learnTraits(r rune) traits {
	t, alone := knownTrait, string(r)
	if unicode.IsLetter(r) {
		t |= traits(unicode.ToLower(r))
	} else if unicode.IsDigit(r) {
		t |= digitTrait
	}
	if doubtCharacters(alone) == "" && norm.NFC.PropertiesString(alone).BoundaryBefore() {
		t |= plainTrait
	} else {
		t |= unusualByte << kindsShift
	}
	if b, ok := charmap.Windows1252.EncodeRune(r); ok && !utf8.RuneStart(b) {
		t |= tailByte << kindsShift
	}
	knownTraits[r].Store(uint32(t))
	return t
}

func doubtCharacters(key string) string {
	for i, r := range key {
		if r == utf8.RuneError {
			return `is not UTF-8, or has lost a letter: save the file as "CSV UTF-8"`
		} else if hidden(r) && !joinsLetters(key, i, r) {
			return fmt.Sprintf("has the invisible character %U: delete that", r)
		}
	}
	if !norm.NFC.IsNormalString(key) {
		return "is not in Unicode's usual form, as when accents are apart from their letters: convert the file to NFC"
	}
	return ""
}

// hidden reports whether a reader would overlook r, or take it for an ordinary space.
func hidden(r rune) bool {
	const ideographicSpace = '\u3000'
	if r < utf8.RuneSelf {
		return unicode.IsControl(r)
	}
	return r != ideographicSpace && unicode.In(r, unicode.Cc, unicode.Cf, unicode.Z)
}

// joinsLetters reports whether r, at key[i], is a joiner where Persian, Indic scripts and emoji need one.
func joinsLetters(key string, i int, r rune) bool {
	next := i + utf8.RuneLen(r)
	inside := i > 0 && next < len(key)
	return unicode.Is(unicode.Join_Control, r) && inside && min(key[i-1], key[next]) >= utf8.RuneSelf
}

// isMisdecoded reports whether a key that is not ASCII would be valid UTF-8 if it were saved in Windows-1252, as KÃ¤se
// would. Sound text hardly ever is, except where a sign follows one of three characters, as in NESTLÉ® or 2×½.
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

// months are as spreadsheets shorten them in English, German, French, Spanish, Italian, Dutch and Portuguese.
// Those that are also words in codes, such as "set" and "gen", are left out.
var months = func() map[string]bool {
	names := map[string]bool{}
	for name := range strings.FieldsSeq(`Jan Feb Mar Apr May Jun Jul Aug Sep Sept Oct Nov Dec Mrz Mär Mai Okt Dez
		janv févr mars avr mai juin juil août sept oct nov déc ene feb mar abr may jun jul ago sep dic
		apr giu ott jan mrt mei aug okt dec fev dez`) {
		names[name] = true
	}
	return names
}()

// isDate matches 2-Mar, Mar-02 and 02. Mrz, which are what Excel makes of codes such as MAR2 and 3-2.
func isDate(key string) bool {
	const mostDigits = 2
	if len(key) > len("02. févr.") {
		return false
	}
	from, to := 0, len(key)
	for from < to && byteKinds[key[from]] == digitByte {
		from++
	}
	for from == 0 && to > 0 && byteKinds[key[to-1]] == digitByte {
		to--
	}
	if digits := len(key) - (to - from); digits == 0 || digits > mostDigits {
		return false
	}
	month := strings.Trim(key[from:to], "-. ")
	return len(month) < to-from && months[month]
}

func startsFormula(text string) bool {
	return text != "" && strings.IndexByte(formulaStarts, text[0]) >= 0
}

// unguard returns the key in a cell that was written so as to stay text in a spreadsheet. That is an escaped key,
// an apostrophe before a number or a formula, or a formula such as ="00123". Any other cell is returned as it is.
func unguard(cell string) (key string, escaped bool) {
	if rest, ok := strings.CutPrefix(cell, "'"); ok && rest != "" {
		key, err := url.PathUnescape(rest)
		if err == nil && !strings.ContainsAny(rest, needQuotes) && needsEscape(key) {
			return key, true
		}
		if allDigits(rest) || startsFormula(rest) {
			return rest, false
		}
	}
	if text, isFormula := cutTextFormula(cell); isFormula {
		return strings.TrimSpace(text), false
	}
	return cell, false
}

// needsEscape may come to hold for more keys, but never for fewer, or earlier exports would be read otherwise.
func needsEscape(key string) bool {
	likeGuard := startsFormula(key) || key[0] == '\''
	return likeGuard || strings.TrimSpace(key) != key || doubt(key) != ""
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
