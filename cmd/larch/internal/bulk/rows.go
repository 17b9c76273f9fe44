package bulk

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
)

const exactAdvice = "add --exact-keys to take every key as it is written"

// parser makes rows of one piece of a file.
type parser struct {
	*layout
	rows  *sorter
	notes Notes
	plain sharedStart // of the keys that need no tidying

	// These describe the row that is being parsed.
	line int
	text []byte // with any empty lines above it
}

// sort writes a piece's rows in key order.
func (l *layout) sort(whole piece, w *runWriter) (Notes, error) {
	for ; whole.above < l.headerLine-1; whole.above++ { // titles need not be well formed
		_, whole.text, _ = bytes.Cut(whole.text, newline)
	}
	var notes Notes
	// Rows go straight to w for as long as they come in order. After that, all the piece's rows go to unsorted.
	var unsorted *sorter
	for part := range whole.parts() {
		rows := partSorters.get(part)
		noted, err := l.parse(part, rows)
		if err == nil && unsorted == nil && !rows.follows(w.previous.Key) {
			unsorted = pieceSorters.get(whole)
			err = unsorted.takeBack(w)
		}
		if err != nil {
			return Notes{}, err
		}
		if unsorted != nil {
			unsorted.addAll(rows)
		} else if err := rows.writeTo(w); err != nil {
			return Notes{}, err
		}
		notes.extend(noted)
		partSorters.put(rows)
	}
	if unsorted == nil {
		return notes, nil
	}
	defer pieceSorters.put(unsorted)
	unsorted.sortAll()
	return notes, unsorted.writeTo(w)
}

// parse adds a piece's rows to a sorter.
func (l *layout) parse(from piece, rows *sorter) (Notes, error) {
	p, text := parser{layout: l, rows: rows}, from.text
	if !l.likeExport && !l.ExactKeys && bytes.Contains(text, []byte(byteOrderMark)) {
		// Each of several files that were joined may begin with a mark.
		text = bytes.TrimPrefix(text, []byte(byteOrderMark))
		text = bytes.ReplaceAll(text, []byte("\n"+byteOrderMark), newline)
	}
	read := p.readPlain
	if hasSpacedQuote(text) || l.separator == 0 {
		read = p.readCSV
	}
	if err := read(text, from.above); err != nil {
		return Notes{}, err
	}
	p.notes.tidyStart.extend(p.plain)
	p.notes.exactStart.extend(p.plain)
	return p.notes, nil
}

// readCSV takes the rows of any text, which has so many lines above it.
func (p *parser) readCSV(text []byte, above int) error {
	in := newCSVReader(text, p.separator)
	// Only a quote needs the reader to drop the space before it. Other cells are trimmed below, where that is noted.
	in.TrimLeadingSpace = in.TrimLeadingSpace && !p.ExactKeys && hasSpacedQuote(text)
	for {
		start := in.InputOffset()
		cells, err := in.Read()
		if err == io.EOF {
			return nil
		} else if err != nil {
			if bad, ok := errors.AsType[*csv.ParseError](err); ok {
				err = LineError{above + bad.StartLine, bad.Err.Error()}
			}
			return err
		}
		line, _ := in.FieldPos(0)
		if err := p.take(cells, above+line, text[start:in.InputOffset()]); err != nil {
			return err
		}
	}
}

func hasSpacedQuote(text []byte) bool {
	return bytes.Contains(text, quote) && bytes.Contains(text, []byte(` "`)) // the first search is far faster
}

// readPlain is readCSV for as long as the rows are plain. Package csv would copy each of them twice.
func (p *parser) readPlain(text []byte, line int) error {
	var cells []string
	unread := text
	for written := range bytes.Lines(text) {
		if row := strings.TrimSuffix(strings.TrimSuffix(wire.View(written), "\n"), "\r"); row != "" {
			if cells = splitPlain(cells[:0], row, byte(p.separator)); cells == nil {
				return p.readCSV(unread, line)
			}
			if err := p.take(cells, line+1, written); err != nil {
				return err
			}
		}
		unread, line = unread[len(written):], line+1
	}
	return nil
}

// splitPlain appends the cells of a line, or returns nil if it has quotes other than around whole cells.
func splitPlain(cells []string, row string, separator byte) []string {
	for {
		end := 0
		if inside, quoted := strings.CutPrefix(row, `"`); quoted {
			length := strings.IndexByte(inside, '"')
			if length < 0 {
				return nil
			}
			cells, end = append(cells, inside[:length]), length+len(`""`)
		} else {
			for end < len(row) && row[end] != separator && row[end] != '"' {
				end++
			}
			cells = append(cells, row[:end])
		}
		if end == len(row) {
			return cells
		} else if row[end] != separator {
			return nil
		}
		row = row[end+1:]
	}
}

// take adds a row, unless it is the header or a filler.
func (p *parser) take(cells []string, line int, text []byte) error {
	if p.line, p.text = line, text; line == p.headerLine {
		return nil
	}
	if err := p.add(cells); err != nil && !p.isFiller(cells) {
		return LineError{line, err.Error()}
	}
	return nil
}

// isFiller reports whether a row is empty, is a rule of dashes, or repeats the header as joined files do.
func (p *parser) isFiller(cells []string) bool {
	cells = trimCells(cells)
	const endOfFile = "\x1a" // as DOS marks it
	return strings.Trim(strings.Join(cells, ""), "-+="+endOfFile) == "" || slices.Equal(cells, p.columns)
}

func (p *parser) add(cells []string) error {
	if err := p.checkShape(cells); err != nil {
		return err
	}
	countCell := strings.TrimSpace(cells[p.count])
	if countCell == p.columns[p.count] && p.isFiller(cells) { // a column's name may be a number
		return nil
	}
	if p.saysNoCount(countCell) {
		p.notes.Uncounted.add(p.line)
		return nil
	}
	count, err := parseCount(countCell, p.DecimalMark)
	if err != nil {
		return err
	}
	untidy := false
	for _, part := range p.key {
		text := part.text
		if text == "" {
			var cellUntidy bool
			if text, cellUntidy, err = p.keyCell(cells, part.column); err != nil {
				return err
			}
			untidy = untidy || cellUntidy
		}
		if text == "" {
			return fmt.Errorf("the row has a count, but nothing under %q to make its key of", p.columns[part.column])
		}
		p.rows.extendKey(text)
	}
	key := p.rows.add(count, p.line)
	if len(key) > command.MaxKeyBytes {
		return fmt.Errorf("a key must be 1 to %d bytes long, not %d", command.MaxKeyBytes, len(key))
	}
	if untidy {
		p.noteUntidy(cells)
	} else {
		p.plain.add(wire.View(key))
	}
	return nil
}

// checkShape refuses a row whose cells may not be under their headings. Only in a file of two columns may a row have
// more or fewer empty cells at its end than the header: in a wider one, a stray separator may have shifted the rest.
func (p *parser) checkShape(cells []string) error {
	named := len(p.columns)
	fits := len(cells) == p.width || !p.wide() && len(cells) >= named
	if !fits || len(cells) > named && slices.ContainsFunc(cells[named:], isFilled) {
		expected := named
		if !fits && p.wide() {
			expected = p.width
		}
		return fmt.Errorf("expected %d cells with %q between them, but found %d", expected, p.separator, len(cells))
	}
	if p.separator == '\t' && slices.ContainsFunc(cells, holdsRows) { // quotes are lazy there, so one can run on
		return errors.New("a quote at the start of a cell has no partner")
	}
	return nil
}

func isFilled(cell string) bool { return strings.TrimSpace(cell) != "" }

func holdsRows(cell string) bool { return strings.Contains(cell, "\n") && strings.Contains(cell, "\t") }

// saysNoCount knows how shops list a product whose stock they do not count. A file of only keys and counts has
// no reason to leave one empty, and that is how an export ends if it is cut short.
func (p *parser) saysNoCount(cell string) bool {
	return cell == "" && p.wide() || cell == "not stocked" || cell == "parent"
}

// keyCell returns what a cell adds to its row's key, and whether the cell is untidy, even if it is taken as it is.
func (p *parser) keyCell(cells []string, column int) (key string, untidy bool, err error) {
	cell := cells[column]
	trimmed := trimSpace(cell)
	key, escaped := unguard(trimmed)
	var why string
	switch padded, guarded := len(trimmed) < len(cell), len(key) < len(trimmed); {
	case escaped && !padded && p.beginsWithQuote():
		return key, false, nil
	case p.ExactKeys:
		key, err = p.exactCell(cell, column)
		return key, padded || guarded || strings.HasPrefix(cell, byteOrderMark), err
	case padded && p.quotesAreExact() && p.beginsWithQuote():
		why = "has space around it, inside its quotes: delete the space"
	case padded && p.likeExport && strings.Trim(cell, " ") != trimmed:
		why = "has a tab or an unusual space around it: delete that"
	case guarded && p.likeExport:
		why = fmt.Sprintf("may stand for %.100q: if so, write it as %s", key, spelling(key))
	case escaped, key == "":
	case p.separator == ',' && !p.wide() && splitsCount(key, cells[p.count]) && !p.beginsWithQuote():
		why = "may be a key and a count with a decimal comma: use one separator throughout, or quote the key"
	default:
		why = doubt(key)
	}
	if why != "" {
		return "", false, fmt.Errorf("the key %.100q %s, or %s", cell, why, exactAdvice)
	}
	return key, len(key) < len(cell), nil
}

// trimSpace is strings.TrimSpace, which by itself is slow to find nothing around text that is not ASCII.
func trimSpace(cell string) string {
	if cell == "" || cell[0]|cell[len(cell)-1] < utf8.RuneSelf {
		return strings.TrimSpace(cell)
	}
	first, _ := utf8.DecodeRuneInString(cell)
	last, _ := utf8.DecodeLastRuneInString(cell)
	const letterOrDigit = lowerLetter | digitTrait
	if traitsOf(first)&letterOrDigit != 0 && traitsOf(last)&letterOrDigit != 0 {
		return cell
	}
	return strings.TrimSpace(cell)
}

// spelling returns a key as an export would write it.
func spelling(key string) []byte {
	if key == "" {
		return []byte(`""`)
	}
	return appendKey(nil, key)
}

// quotesAreExact reports whether the file may have been written for Larch, by a program that quotes a key to keep
// its spaces. Shops' programs quote any cell that has a space, even a stray one.
func (p *parser) quotesAreExact() bool { return p.separator == ',' && slices.Equal(p.columns, header) }

func (p *parser) beginsWithQuote() bool { return bytes.HasPrefix(bytes.TrimSpace(p.text), quote) }

// splitsCount reports whether the comma between a key and a count may lie within the true count. The key then ends
// with a number, after a semicolon or a column's padding, as in KET-2;12,50. Zeros such as 00 are seldom a count by
// themselves, so before those one space or a colon is enough.
func splitsCount(key, count string) bool {
	if i := strings.IndexByte(key, ';'); i >= 0 {
		return numberLike.MatchString(strings.TrimSpace(key[i+1:]))
	}
	if count == "00" || count == "000" || count == "0000" {
		i := strings.LastIndexAny(key, " :|")
		return i >= 0 && numberLike.MatchString(key[i+1:])
	}
	const mostDigits = 4 // a longer number would have had a mark of its own
	end := len(key)
	for end > max(0, len(key)-mostDigits) && byteKinds[key[end-1]] == digitByte {
		end--
	}
	return end < len(key) && strings.HasSuffix(key[:end], "  ")
}

// exactCell restores the line ends within a cell, since package csv turns CR LF into LF even between quotes.
func (p *parser) exactCell(cell string, column int) (string, error) {
	if !strings.Contains(cell, "\n") {
		return cell, nil
	} else if column > 0 {
		return "", errors.New("a key with a line break must be in the first column")
	}
	quotes := 2 + 2*strings.Count(cell, `"`) // that the cell has as it is written
	between := bytes.SplitN(p.text, quote, quotes+1)
	return strings.ReplaceAll(string(bytes.Join(between[1:len(between)-1], quote)), `""`, `"`), nil
}

// noteUntidy takes a row whose key depends on whether keys are tidied.
func (p *parser) noteUntidy(cells []string) {
	var exact, tidy string
	for _, part := range p.key {
		written, tidied := part.text, part.text
		if part.text == "" {
			written = cells[part.column]
			tidied, _ = unguard(strings.TrimSpace(strings.TrimPrefix(written, byteOrderMark)))
		}
		exact, tidy = exact+written, tidy+tidied
	}
	p.notes.exactStart.add(exact)
	p.notes.tidyStart.add(tidy)
	if p.ExactKeys {
		return
	}
	p.notes.Tidied.add(p.line)
	if len(p.notes.untidy) < maxUntidy {
		written := row{line: p.line}
		written.Key = strings.Clone(exact) // which may lie in the piece
		p.notes.untidy = append(p.notes.untidy, written)
	}
}
