package bulk

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"iter"
	"os"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// readBytes are asked of the file at a time. The decoder by itself would ask for 4 KiB.
	readBytes = 64 << 10
	// partBytes of a piece are parsed at a time, so that sorted rows are written while the processor's cache has them.
	partBytes = 64 << 10
)

var newline, quote = []byte{'\n'}, []byte{'"'}

// piece is whole rows of a file, so that it can be parsed apart from the others.
type piece struct {
	text         []byte
	above, lines int // how many lines end before the piece, and in it
	last         bool
}

// cutter decodes a file, and cuts its text into pieces.
type cutter struct {
	text   io.Reader
	digest hash.Hash // of the text that has been read, before anything that depends on the format is done to it
	format Format
	size   int // bounds a piece
	room   int // the least that a piece is given, within that bound

	keepsReturns bool // a lone return may be part of a key, and ends no line

	rest   []byte // has been read, and begins the next piece
	passed int    // how many bytes the pieces so far have had
	lines  int    // how many have ended in the pieces so far
}

func newCutter(file io.Reader, format Format, size int) *cutter {
	digest := sha256.New()
	c := &cutter{text: io.TeeReader(decoded(file), digest), digest: digest, format: format, size: size, room: readBytes}
	if f, ok := file.(*os.File); ok {
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
			c.room = int(min(info.Size(), int64(size))) + 1 // so that the same read finds the end
		}
	}
	return c
}

// decoded returns a file's text in UTF-8. Most files have no byte order mark, and are spared the decoder's copies.
func decoded(file io.Reader) io.Reader {
	const lowestMarkByte = 0xef
	head := bufio.NewReader(file)
	if first, err := head.Peek(1); err != nil {
		return endedReader{err}
	} else if first[0] < lowestMarkByte {
		return head
	}
	return transform.NewReader(bufio.NewReaderSize(head, readBytes), unicode.BOMOverride(transform.Nop))
}

// endedReader repeats the error with which a file has ended.
type endedReader struct{ err error }

func (r endedReader) Read([]byte) (int, error) { return 0, r.err }

// next must not be called after it has returned the last piece.
func (c *cutter) next() (piece, error) {
	buffer, last, err := c.fill()
	if err != nil {
		return piece{}, err
	}
	p := piece{text: buffer, above: c.lines, last: last}
	if c.passed == 0 {
		c.keepsReturns = c.format.ExactKeys && !firstLineEndsWithReturn(p.text)
	}
	if !c.keepsReturns {
		replaceLoneReturns(p.text, p.last)
	}
	if !p.last {
		if p.text = wholeRows(buffer); len(p.text) == 0 {
			// A quote in the first row has no partner. The parser judges whether it needs one.
			p.text = buffer[:bytes.LastIndexByte(buffer, '\n')+1]
		}
		c.rest = buffer[len(p.text):]
		if len(p.text) == 0 {
			return piece{}, LineError{p.above + 1, "the row is far too long"}
		}
	} else if c.format.Piped && !p.endsWithLine() {
		return piece{}, errors.New("the input is empty or its last line has no end, so it may have been cut short")
	}
	p.lines = bytes.Count(p.text, newline)
	c.lines, c.passed = c.lines+p.lines, c.passed+len(p.text)
	return p, nil
}

// endAtRow gives back the end of the piece that next has just returned, if that is only a part of a row. The first
// piece is cut before its separator is known.
func (c *cutter) endAtRow(p piece, separator rune) piece {
	if p.last {
		return p
	}
	if rows := beforeOpenQuote(p.text, separator); len(rows) > 0 && len(rows) < len(p.text) {
		partial := p.text[len(rows):]
		lines := bytes.Count(partial, newline)
		c.rest, c.lines, c.passed = slices.Concat(partial, c.rest), c.lines-lines, c.passed-len(partial)
		p.text, p.lines = rows, p.lines-lines
	}
	return p
}

// fill returns the rest and what follows it, up to the size of a piece. A small file gets a small buffer.
func (c *cutter) fill() (buffer []byte, last bool, err error) {
	const growth = 12
	buffer = c.rest
	for err == nil && len(buffer) < c.size {
		larger := make([]byte, min(c.size, max(c.room, growth*(c.passed+len(buffer)))))
		var read int
		read, err = io.ReadFull(c.text, larger[copy(larger, buffer):])
		buffer = larger[:len(buffer)+read]
	}
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return buffer, true, nil
	}
	return buffer, false, err
}

// parts cuts a piece into smaller ones, of about partBytes.
func (p piece) parts(separator rune) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		for rest, above := p.text, p.above; len(rest) > 0; {
			text := beforeOpenQuote(wholeRows(rest[:min(len(rest), partBytes)]), separator)
			if len(text) == 0 {
				text = rest
			}
			part := piece{text: text, above: above, lines: bytes.Count(text, newline)}
			if !yield(part) {
				return
			}
			rest, above = rest[len(text):], above+part.lines
		}
	}
}

// endsWithLine reports whether the file, as far as the end of p, ends with a line's end.
func (p piece) endsWithLine() bool {
	if len(p.text) == 0 {
		return p.above > 0
	}
	return bytes.HasSuffix(p.text, newline)
}

// firstLineEndsWithReturn reports whether text's first line break is a lone return that is not between quotes.
func firstLineEndsWithReturn(text []byte) bool {
	first, _, _ := bytes.Cut(text, newline)
	before, after, _ := bytes.Cut(first, []byte{'\r'})
	return len(after) > 0 && bytes.Count(before, quote)%2 == 0
}

// replaceLoneReturns turns the line ends of Excel's "CSV (Macintosh)", which package csv does not know, into line
// feeds. A return that ends the text is left alone unless it also ends the file, since a line feed may follow.
func replaceLoneReturns(text []byte, endsFile bool) {
	for {
		i := bytes.IndexByte(text, '\r')
		if i < 0 {
			return
		}
		lone := endsFile
		if i+1 < len(text) {
			lone = text[i+1] != '\n'
		}
		if lone {
			text[i] = '\n'
		}
		text = text[i+1:]
	}
}

// wholeRows cuts text after its last newline that is not between quotes. Counting quotes is enough to tell, as far as
// the first malformed row. That row refuses the file, so a wrong cut after it can at worst name one row too many.
func wholeRows(text []byte) []byte {
	for quotes := bytes.Count(text, quote); ; {
		end := bytes.LastIndexByte(text, '\n')
		quotes -= bytes.Count(text[end+1:], quote)
		if quotes%2 == 0 {
			return text[:end+1]
		}
		text = text[:end]
	}
}

// beforeOpenQuote shortens what wholeRows has returned, so that it does not end within a quoted cell. Only with tabs
// can it do so, since their files may have quotes that are text, and those spoil the count.
func beforeOpenQuote(text []byte, separator rune) []byte {
	if separator != tab || !bytes.Contains(text, quote) {
		return text
	}
	// With one more quote, a cell that is open is read to the very end.
	var cells []string
	for rest := string(text) + `"`; ; {
		rowStart := len(text) + 1 - len(rest)
		if cells, rest, _ = cutRow(cells[:0], rest, tab); rest == "" {
			return text[:rowStart]
		}
	}
}
