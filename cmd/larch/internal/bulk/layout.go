package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/larchkv/larch/internal/base/wire"
)

const (
	// separators may stand between the cells of a row. A file uses one of them.
	separators = ",;\t|"
	// headLines bounds how far down a file its header is looked for.
	headLines = 30
	// headerBytes bounds a header, and so the work of reading a line with the wrong separator.
	headerBytes = 64 << 10
)

var (
	// separatorLine is how a file tells Excel its separator.
	separatorLine = regexp.MustCompile(`^"?sep=.?"?\s*$`)
	// numberLike matches what is meant as a number, whether or not it is a valid count.
	numberLike = regexp.MustCompile(`^[-+]?\d[\d.,'’\pZ]*([eE][-+]?\d+)?$`)
	// barcodeOrDate matches what is seldom a count, unless it is round.
	barcodeOrDate = regexp.MustCompile(`^(0?[1-9]\d{10,13}|20\d\d(0[1-9]|1[0-2])[0-3]\d)$`)
)

// Format is what the user has said about how to read a file.
type Format struct {
	// Key is a template such as {Location}/{SKU}, and Count names a column. Either may be empty if the header is clear.
	Key, Count string
	// DecimalMark is "." or ",". If it is empty, a count whose value depends on it is refused.
	DecimalMark string
	// ExactKeys takes each key byte for byte, unless an export has escaped it. None is tidied or doubted.
	ExactKeys bool
	// Piped says that the file's writer may have died part-way, so that its last line must have an end.
	Piped bool
}

// layout says where a file's keys and counts are. It is decided once, from the head of the file,
// and every row must then fit it.
type layout struct {
	Format
	separator  rune
	headerLine int      // the rows are below this line; zero if there is no header
	columns    []string // their names, as far as the last that has one
	width      int      // how many cells the header has, with the empty ones at its end
	key        template
	count      int // the column
	// likeExport says that the file begins exactly as an export does. Exports once wrote every key as it was,
	// so in such a file what looks like an accident may be part of a key.
	likeExport bool
}

// wide reports whether the file has columns besides a key and a count.
func (l *layout) wide() bool { return len(l.columns) > len(header) }

// reading is one way to take a line near the head of a file.
type reading struct {
	line      int
	separator rune
	cells     []string // trimmed, as far as the last that is not empty
	width     int      // how many cells there are in all
}

func (r reading) isKeyAndCount() bool {
	return len(r.cells) == len(header) && numberLike.MatchString(r.cells[1])
}

// findLayout takes the first line that names the key's and the count's columns for the header, and the lines above it
// for titles. A file without such a line must begin with a key and a count.
func findLayout(text []byte, format Format) (*layout, error) {
	likeExport := bytes.HasPrefix(text, []byte(exportHeader))
	var above []reading
	preamble := 0
	for line := 1; line <= headLines && len(text) > 0; line++ {
		first, rest, _ := bytes.Cut(text, newline)
		if line == 1 && separatorLine.Match(first) {
			preamble = line
		} else {
			for _, r := range readingsOf(text, line) {
				if l, err := layoutUnder(r, format); err == nil {
					l.likeExport = likeExport
					return l, l.checkTitles(above)
				}
				above = append(above, r)
			}
		}
		text = rest
	}
	if len(above) == 0 {
		return nil, errors.New("the file is empty, or begins with nothing but empty lines")
	}
	return layoutWithoutHeader(above, preamble, format)
}

// readingsOf splits the first row of text at each separator in turn. The last reading is the first line
// as one cell. A row of empty cells has no reading.
func readingsOf(text []byte, line int) (readings []reading) {
	text = text[:min(len(text), headerBytes)]
	first, _, _ := bytes.Cut(text, newline)
	for _, separator := range separators {
		// A separator that the text lacks would give just one cell.
		if separator != rune(separators[0]) && !bytes.ContainsRune(text, separator) {
			continue
		}
		if cells, _, err := cutRow(nil, wire.View(text), byte(separator)); err == nil {
			readings = append(readings, reading{line, separator, trimCells(cells), len(cells)})
		}
	}
	readings = append(readings, reading{line: line, cells: trimCells([]string{string(first)})})
	if slices.ContainsFunc(readings, func(r reading) bool { return len(r.cells) == 0 }) {
		return nil
	}
	return readings
}

// trimCells returns a copy of cells without the space around each, and without the empty ones at the end.
func trimCells(cells []string) []string {
	trimmed, filled := make([]string, len(cells)), 0
	for i, cell := range cells {
		if trimmed[i] = strings.Clone(strings.TrimSpace(strings.TrimPrefix(cell, byteOrderMark))); trimmed[i] != "" {
			filled = i + 1
		}
	}
	return trimmed[:filled]
}

// layoutUnder returns the layout of a file that has this header, or why it cannot be the header.
func layoutUnder(names reading, format Format) (l *layout, err error) {
	l = &layout{
		Format: format, separator: names.separator, headerLine: names.line, columns: names.cells, width: names.width,
	}
	l.key, l.count, err = chooseColumns(l.columns, format)
	return l, err
}

// checkTitles refuses a line above the header that could be a row, since skipping it might lose a count.
func (l *layout) checkTitles(above []reading) error {
	for _, r := range above {
		reachesCount := r.separator == l.separator && l.count < len(r.cells)
		if reachesCount && numberLike.MatchString(r.cells[l.count]) {
			const why = "this may be a row, but is above the header on line %d: delete it, or move it down"
			return LineError{r.line, fmt.Sprintf(why, l.headerLine)}
		}
	}
	return nil
}

// layoutWithoutHeader needs the first line of head to be a key and a count, in only one way.
func layoutWithoutHeader(head []reading, preamble int, format Format) (*layout, error) {
	rows := slices.DeleteFunc(slices.Clone(head), func(r reading) bool {
		return r.line != head[0].line || !r.isKeyAndCount()
	})
	if len(rows) == 0 {
		return nil, explainHead(head, format)
	}
	first := rows[0]
	if len(rows) > 1 {
		const why = "the cells may be separated by %q or by %q: add a header, such as key%[2]con_hand"
		return nil, LineError{first.line, fmt.Sprintf(why, first.separator, rows[1].separator)}
	}
	if namesProducts(first.cells[0]) {
		const why = "%q and %q may be a header or a row: add --count %s if they are a header, or else add a header"
		return nil, LineError{first.line, fmt.Sprintf(why, first.cells[0], first.cells[1], shellQuote(first.cells[1]))}
	}
	if count := first.cells[1]; barcodeOrDate.MatchString(count) && !strings.HasSuffix(count, "000000") {
		const why = "%s may be a barcode or a date, and not a count: delete the line if it is no row, or else add a header"
		return nil, LineError{first.line, fmt.Sprintf(why, count)}
	}
	implied := reading{line: preamble, separator: first.separator, cells: header, width: len(header)}
	l, err := layoutUnder(implied, format)
	if err != nil {
		return nil, LineError{first.line, fmt.Sprintf("%v: without a header, the columns are key and on_hand", err)}
	}
	return l, nil
}

// explainHead says why no line of head is the header. The likeliest is the first of the widest that are not rows.
func explainHead(head []reading, format Format) error {
	head = slices.DeleteFunc(head, reading.isKeyAndCount)
	likeliest := slices.MaxFunc(head, func(a, b reading) int { return len(a.cells) - len(b.cells) })
	if strings.Contains(strings.Join(head[0].cells, ""), "\x00") {
		return LineError{head[0].line, `this is not CSV text: unpack the file, or save it as "CSV UTF-8"`}
	}
	if len(likeliest.cells) < len(header) {
		const why = "expected a key and a count, separated by a comma, semicolon, tab or bar, but found %.100q"
		return LineError{likeliest.line, fmt.Sprintf(why, likeliest.cells[0])}
	}
	if !utf8.ValidString(strings.Join(likeliest.cells, ",")) {
		const why = `the header is not UTF-8: save the file as "CSV UTF-8" to name a column that has such letters. `
		return LineError{likeliest.line, why + adviseFlags(likeliest.cells)}
	}
	_, err := layoutUnder(likeliest, format)
	return LineError{likeliest.line, fmt.Sprintf("%v. %s", err, adviseFlags(likeliest.cells))}
}

// identity tells apart the imports of one text that take other columns from it, however their flags are spelt.
// It is empty for a key followed by a count, so that the records of earlier builds are still found.
func (l *layout) identity() string {
	if slices.Equal(l.key, columnTemplate(0)) && l.count == 1 {
		return ""
	}
	return fmt.Sprintf("\x00key %s count %d", l.key, l.count)
}
