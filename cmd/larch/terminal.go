package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"unicode"
	"unicode/utf8"
)

func isTerminal(f *os.File) bool {
	info, err := f.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

// dataOut is standard output for keys and values, which anyone may have chosen. A pipe or a file gets their exact bytes.
func dataOut() io.Writer {
	if isTerminal(os.Stdout) {
		return escaping{stdout}
	}
	return stdout
}

// stdout is where verbs print. One whose output was lost fails, whether or not it has looked at each write.
var stdout = &watched{}

// watched is standard output, and remembers its first error.
type watched struct{ err error }

// Write takes back from a file what a full disk has cut short, since that could end within a count.
func (w *watched) Write(text []byte) (int, error) {
	n, err := os.Stdout.Write(text)
	if err != nil && n > 0 {
		if end, err := os.Stdout.Seek(0, io.SeekCurrent); err == nil && os.Stdout.Truncate(end-int64(n)) == nil {
			n = 0
		}
	}
	w.err = cmp.Or(w.err, err)
	return n, err
}

// escaping spells out what could drive a terminal. It leaves JSON valid.
type escaping struct{ io.Writer }

func (e escaping) Write(text []byte) (int, error) {
	var shown []byte
	for rest := text; len(rest) > 0; {
		r, size := utf8.DecodeRune(rest)
		switch {
		case r == utf8.RuneError && size == 1:
			shown = fmt.Appendf(shown, `\x%02x`, rest[0])
		case r != '\n' && r != '\t' && unicode.In(r, unicode.Cc, unicode.Bidi_Control):
			shown = fmt.Appendf(shown, `\u%04x`, r)
		default:
			shown = append(shown, rest[:size]...)
		}
		rest = rest[size:]
	}
	if _, err := e.Writer.Write(shown); err != nil {
		return 0, err
	}
	return len(text), nil
}
