package bulk

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
)

const byteOrderMark = "\ufeff" // which spreadsheets write

var newline, quote = []byte{'\n'}, []byte{'"'}

// piece is whole rows of a file, so that it can be parsed apart from the others.
type piece struct {
	text         []byte
	above, lines int // how many lines end before it, and in it
	last         bool
}

// sortPieces cuts a file into pieces of up to a size, and yields a job to sort each. It copies the contents to hash.
func sortPieces(file io.Reader, hash io.Writer, size int) iter.Seq[job] {
	return func(yield func(job) bool) {
		in := bufio.NewReaderSize(file, size)
		if first, _ := in.Peek(len(byteOrderMark)); string(first) == byteOrderMark {
			in.Discard(len(first))
		}
		for above := 0; ; {
			p, err := nextPiece(in, above)
			if err != nil {
				yield(func(*runWriter) error { return err })
				return
			}
			hash.Write(p.text)
			above += p.lines
			if !yield(p.sort) || p.last {
				return
			}
		}
	}
}

// nextPiece takes as many rows as in's buffer holds.
func nextPiece(in *bufio.Reader, above int) (piece, error) {
	text, err := in.Peek(in.Size())
	if err == nil {
		text = wholeRows(text)
		if len(text) == 0 {
			return piece{}, LineError{above + 1, "a quote has no partner, or the row is far too long"}
		}
	} else if !errors.Is(err, io.EOF) {
		return piece{}, err
	}
	p := piece{text: bytes.Clone(text), above: above, lines: bytes.Count(text, newline), last: err != nil}
	in.Discard(len(text))
	return p, nil
}

// wholeRows cuts text after its last newline that is not between quotes. Counting them is enough to tell, as far
// as the first malformed row. The cuts after that do not matter, since that row's error is the one reported.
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

func (p piece) sort(w *runWriter) error {
	in := csv.NewReader(bytes.NewReader(p.text))
	in.ReuseRecord, in.FieldsPerRecord = true, -1
	rows := make([]row, 0, p.lines+1)
	for {
		from := in.InputOffset()
		fields, err := in.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if p.above == 0 && from == 0 && slices.Equal(fields, header) {
			continue
		}
		r, err := p.parse(in, from, fields, err)
		if err != nil {
			return err
		}
		rows = append(rows, r)
	}
	slices.SortFunc(rows, compareRows)
	for _, r := range rows {
		if err := w.add(r); err != nil {
			return err
		}
	}
	return nil
}

// parse makes a row of what in.Read returned, having begun at an offset.
func (p piece) parse(in *csv.Reader, from int64, fields []string, err error) (row, error) {
	if bad, ok := errors.AsType[*csv.ParseError](err); ok {
		return row{}, LineError{p.above + bad.StartLine, bad.Err.Error()}
	} else if err != nil {
		return row{}, err
	}
	line, _ := in.FieldPos(0)
	line += p.above
	if len(fields) != len(header) {
		return row{}, LineError{line, fmt.Sprintf("expected 2 fields, a key and a count, but found %d", len(fields))}
	}
	count, err := strconv.ParseInt(strings.TrimSpace(fields[1]), 10, 64)
	if err != nil || count < 0 {
		return row{}, LineError{line, fmt.Sprintf("the count must be a whole number, zero or more, not %.40q", fields[1])}
	}
	key := fields[0]
	if strings.Contains(key, "\n") {
		key = quotedKey(p.text[from:in.InputOffset()])
	}
	if n := len(key); n == 0 || n > command.MaxKeyBytes {
		return row{}, LineError{line, fmt.Sprintf("a key must be 1 to %d bytes long, not %d", command.MaxKeyBytes, n)}
	}
	return row{client.Count{Key: key, OnHand: count}, line}, nil
}

// quotedKey returns the key of a well-formed row, byte for byte. Package csv turns CR LF into LF even between quotes.
func quotedKey(row []byte) string {
	opening, closing := bytes.IndexByte(row, '"'), bytes.LastIndexByte(row, ',')-1 // a count has no comma
	return strings.ReplaceAll(string(row[opening+1:closing]), `""`, `"`)
}
