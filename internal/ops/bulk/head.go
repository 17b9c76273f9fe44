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

// This file finds a file's layout from its first lines. Its invariant: each line above the rows is empty, or is
// Excel's line for the separator, or is the header, or is named to the user as a title. A line is a title only if
// it could not be a row of any table, whatever that table's separator and columns.

const (
	// headLines bounds how far down a file its header is looked for.
	headLines = 30
	// headerBytes bounds a header, and so the work of reading a line with the wrong separator.
	headerBytes = 64 << 10
)

var (
	// separatorLine is how a file tells Excel its separator.
	separatorLine = regexp.MustCompile(`^"?sep=([^"]?)"?\s*$`)
	// barcodeOrDate matches what is seldom a count, unless it is round.
	barcodeOrDate = regexp.MustCompile(`^(0?[1-9]\d{10,13}|20\d\d(0[1-9]|1[0-2])[0-3]\d)$`)
	// titleDate matches the dates in which something looks like a count, as in 08.01.2027 and January 8, 2027.
	titleDate = regexp.MustCompile(`\b(\d\d?\.\d\d?\.(20)?\d\d|\pL{3,}\.? \d\d?, 20\d\d)\b`)
)

// A headLine is a line near the start of a file that is not empty, with the ways to take it.
type headLine struct {
	Title
	// readings has the row that begins on the line under each separator in turn, and then the line as one cell.
	readings []reading
}

// mayBeRow reports whether the line has a number beside another cell, and does not begin with a label.
func (h headLine) mayBeRow() bool {
	undated := titleDate.ReplaceAllString(h.Text, "date")
	for _, separator := range separators {
		// Quotes are ignored, since a row with a bad one is still a row.
		cells := trimCells(strings.Split(strings.ReplaceAll(undated, `"`, ""), string(separator)))
		if len(cells) > 1 && !strings.HasSuffix(cells[0], ":") && hasNumber(cells) {
			return true
		}
	}
	return false
}

// asHeader returns the layout of a file that has this line for its header, or nil if the line cannot be one.
func (h headLine) asHeader(format Format) *layout {
	for _, r := range h.readings {
		if l, err := layoutUnder(r, format); err == nil {
			return l
		}
	}
	return nil
}

// reading is one way to take a line near the head of a file.
type reading struct {
	line      int
	separator rune
	cells     []string // trimmed, as far as the last that is not empty
	width     int      // how many cells there are in all
}

func (r reading) isKeyAndCount() bool {
	if len(r.cells) != len(header) {
		return false
	}
	magnitude, _ := cutMinus(r.cells[1])
	return numberLike.MatchString(r.cells[1]) || numberLike.MatchString(magnitude)
}

func hasNumber(cells []string) bool { return slices.ContainsFunc(cells, numberLike.MatchString) }

// findLayout takes a line that names the key's and the count's columns for the header, and the lines above it
// for titles. A file without such a line must begin with a key and a count.
func findLayout(text []byte, format Format) (*layout, []Title, error) {
	head, declared := readHead(text)
	if len(head) == 0 {
		return nil, nil, errors.New("the file is empty, or begins with nothing but empty lines")
	}
	l, place := findHeader(head, format)
	if l == nil {
		l, err := layoutWithoutHeader(head, declared, format)
		return l, nil, err
	}
	if strings.Contains(head[place].Text, "\r") {
		return nil, nil, LineError{l.headerLine, "the file has two kinds of line ends: save it with one"}
	}
	l.likeExport = bytes.HasPrefix(text, []byte(exportHeader))
	var titles []Title
	for _, above := range head[:place] {
		if above.mayBeRow() {
			const why = "this may be a row, but is above the header on line %d: " +
				"delete it if it is a title, or else import each table by itself"
			return nil, nil, LineError{above.Line, fmt.Sprintf(why, l.headerLine)}
		}
		titles = append(titles, Title{above.Line, fmt.Sprintf("%.100s", above.Text)})
	}
	return l, titles, l.checkOrder(head[place+1:])
}

// readHead returns the first lines of a file, and the separator that the file declares, if it does.
func readHead(text []byte) (head []headLine, declared rune) {
	for line := 1; line <= headLines && len(text) > 0; line++ {
		first, rest, _ := bytes.Cut(text, newline)
		first = first[:min(len(first), headerBytes)]
		if match := separatorLine.FindSubmatch(first); line == 1 && match != nil {
			if bytes.ContainsAny(match[1], separators) {
				declared = rune(match[1][0])
			}
		} else if readings := readingsOf(text, line); readings != nil {
			head = append(head, headLine{Title{line, strings.TrimSpace(string(first))}, readings})
		}
		text = rest
	}
	return head, declared
}

// readingsOf returns those of a headLine. A row of empty cells has none.
func readingsOf(text []byte, line int) (readings []reading) {
	text = text[:min(len(text), headerBytes)]
	first, _, _ := bytes.Cut(text, newline)
	for _, separator := range separators {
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

// findHeader returns the layout under the first line that can be a header, and that line's place in head.
// A title such as Stock;North can be one too, so a line that does not name the key gives way to a header
// between it and the first row.
func findHeader(head []headLine, format Format) (found *layout, place int) {
	for i, h := range head {
		if l := h.asHeader(format); l != nil {
			found, place = l, i
		}
		if found != nil && (found.namesKey() || h.mayBeRow()) {
			break
		}
	}
	return found, place
}

// namesKey reports whether the header or the user says where the key is. If not, it is just the other of two columns.
func (l *layout) namesKey() bool { return l.Key != "" || namesProducts(l.columns[l.key[0].column]) }

// checkOrder refuses a header that puts the count first if it may as well be a title, over rows that put the key first.
func (l *layout) checkOrder(below []headLine) error {
	if isSure := l.count > 0 || l.Count != "" || l.namesKey(); isSure {
		return nil
	}
	for _, h := range below {
		fitsTitle := func(r reading) bool { return r.separator == l.separator && r.isKeyAndCount() }
		if slices.ContainsFunc(h.readings, fitsTitle) {
			const why = "%.100q and %.100q may be a title, or a header that puts the count before the key: " +
				"delete the line if it is a title, or else add --count %s"
			return LineError{l.headerLine, fmt.Sprintf(why, l.columns[0], l.columns[1], shellQuote(l.columns[0]))}
		}
		if h.mayBeRow() {
			break
		}
	}
	return nil
}

// layoutWithoutHeader needs the first line of head to be a key and a count, and no other separator to make a table.
func layoutWithoutHeader(head []headLine, declared rune, format Format) (*layout, error) {
	var all []reading
	for _, h := range head {
		all = append(all, h.readings...)
	}
	beginsTable := func(r reading) bool { return r.line == head[0].Line && len(r.cells) > 1 }
	if slices.ContainsFunc(all, func(r reading) bool { return r.separator == declared && beginsTable(r) }) {
		all = slices.DeleteFunc(all, func(r reading) bool { return r.separator != declared })
	}
	i := slices.IndexFunc(all, func(r reading) bool { return beginsTable(r) && r.isKeyAndCount() })
	if i < 0 {
		return nil, explainHead(all, format)
	}
	first := all[i]
	for _, rival := range all {
		hasCount := func(r reading) bool { return r.separator == rival.separator && hasNumber(r.cells[1:]) }
		if beginsTable(rival) && rival.separator != first.separator && slices.ContainsFunc(all, hasCount) {
			const why = "the cells may be separated by %q or by %q: add a header, such as key%[2]con_hand"
			return nil, LineError{first.line, fmt.Sprintf(why, first.separator, rival.separator)}
		}
	}
	if err := first.checkIsRow(); err != nil {
		return nil, LineError{first.line, err.Error()}
	}
	implied := reading{line: first.line - 1, separator: first.separator, cells: header, width: len(header)}
	l, err := layoutUnder(implied, format)
	if err != nil {
		return nil, LineError{first.line, fmt.Sprintf("%v: without a header, the columns are key and on_hand", err)}
	}
	l.headerless = true
	return l, nil
}

// checkIsRow refuses a key and a count that begin a file, if they may be its header or its title.
func (r reading) checkIsRow() error {
	key, count := r.cells[0], r.cells[1]
	switch {
	case namesProducts(key) || numberingNames.MatchString(key):
		const why = "%q and %q may be a header or a row: add --count %s if they are a header, or else add a header"
		return fmt.Errorf(why, key, count, shellQuote(count))
	case placeNames.MatchString(fold(key)), periodNames.MatchString(fold(key)), stockTakeNames.MatchString(fold(key)):
		return fmt.Errorf("%q and %q may be a title or a row: delete the line, or else add a header", key, count)
	case barcodeOrDate.MatchString(count) && !strings.HasSuffix(count, "000000"):
		const why = "%s may be a barcode or a date, and not a count: delete the line if it is no row, or else add a header"
		return fmt.Errorf(why, count)
	}
	return nil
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
