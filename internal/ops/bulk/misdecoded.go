package bulk

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/simplifiedchinese"
)

// This file knows a key that was in UTF-8, was opened in a code page, and was saved again, as KÃ¤se was.
// Nothing here decodes a file, or mends a key: the only outcome is a refusal.

var (
	// codePages are those that Windows, a Mac and DOS assume for a file without a byte order mark.
	codePages = []*charmap.Charmap{
		charmap.Windows1250, charmap.Windows1251, charmap.Windows1252, charmap.Windows1253, charmap.Windows1254,
		charmap.Windows1255, charmap.Windows1256, charmap.Windows1257, charmap.Macintosh,
		charmap.CodePage437, charmap.CodePage850, charmap.CodePage852, charmap.CodePage866,
	}
	// wideCodePages have two bytes to a character. Korea's and Taiwan's lose letters of UTF-8, which shows by itself.
	wideCodePages = []encoding.Encoding{japanese.ShiftJIS, simplifiedchinese.GBK}
)

const (
	latinText   = `\x{a0}-\x{17f}\x{218}-\x{21b}\x{2010}-\x{2122}`               // with punctuation and currencies
	otherLetter = `\x{386}-\x{3ce}\x{400}-\x{45f}\x{5d0}-\x{5ea}\x{621}-\x{64a}` // Greek, Cyrillic, Hebrew and Arabic
	wideLetter  = `\p{Han}\p{Hangul}\x{3000}-\x{30ff}`
)

// Sound text, saved in a code page, is sometimes valid UTF-8 too, as PÓŁKA and PAMÄŤ are. These tell it apart by what
// that UTF-8 would say: PӣKA and PAMč.
var (
	narrowText = regexp.MustCompile(`^[[:ascii:]` + latinText + otherLetter + `]*$`)
	wideText   = regexp.MustCompile(`^([[:ascii:]]|[` + wideLetter + `]{2,})*$`)
	// jumble matches two alphabets within a word, or a small letter after capitals.
	jumble = regexp.MustCompile(`[A-Za-z][` + otherLetter + `]|[` + otherLetter + `][A-Za-z]|[A-Z]{2}[^[:ascii:]ß\P{Ll}]`)
)

// isMisdecoded reports whether a key that is not ASCII, saved in some code page, would be likely text in UTF-8.
func isMisdecoded(key string) bool {
	return slices.ContainsFunc(codePages, func(page *charmap.Charmap) bool { return isMisdecodedBy(page, key) }) ||
		mayBeMisdecodedWide(key) && slices.ContainsFunc(wideCodePages, func(page encoding.Encoding) bool {
			saved, err := page.NewEncoder().String(key)
			return err == nil && wideText.MatchString(saved)
		})
}

func isMisdecodedBy(page *charmap.Charmap, key string) bool {
	saved := make([]byte, 0, 64)
	for _, r := range key {
		b, ok := byte(r), r < utf8.RuneSelf
		if !ok {
			if b, ok = page.EncodeRune(r); !ok {
				return false
			}
		}
		saved = append(saved, b)
	}
	if !utf8.Valid(saved) {
		return false
	}
	switch original := string(saved); {
	case page == charmap.Windows1252 && !strings.ContainsAny(key, "É×ß"):
		return true // there sound text is valid only where a sign follows one of those, as in NESTLÉ® or 2×½
	case wideText.MatchString(original):
		return page != charmap.CodePage866 // in which тапчан is two Chinese characters
	default:
		return narrowText.MatchString(original) && !jumble.MatchString(original)
	}
}

// mayBeMisdecodedWide reports whether a key has one of the ideographs, which wideCodePages make of any UTF-8.
func mayBeMisdecodedWide(key string) bool {
	return strings.ContainsFunc(key, func(r rune) bool { return '\u4e00' <= r && r <= '\u9fff' })
}
