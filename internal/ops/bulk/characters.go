package bulk

import (
	"fmt"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// This file says what kinds of character a key has.

// Knowing which kinds of byte a key has spares most keys nearly all of doubt's tests.
const (
	unusualByte = 1 << iota // anything but printable ASCII
	plusByte
	digitByte
	markByte    // a point or a comma
	foreignByte // of a character beyond ASCII
)

var byteKinds = func() (kinds [256]uint8) {
	for b := range kinds {
		if b < ' ' || b > '~' {
			kinds[b] = unusualByte
		} else if '0' <= b && b <= '9' {
			kinds[b] = digitByte
		}
	}
	kinds['+'] = plusByte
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
	if r >= utf8.RuneSelf {
		t |= foreignByte << kindsShift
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
