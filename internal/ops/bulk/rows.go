package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
)

const exactAdvice = "add --exact-keys to take every key as it is written"

var errAnotherHeader = errors.New("this is the header of another table: import each table by itself")

// parser makes rows of one piece of a file.
type parser struct {
	*layout
	rows  *sorter
	bad   *BadRows
	notes Notes
	plain sharedStart // of the keys that need no tidying

	// These describe the row that is being parsed.
	line int
	text string
}

// sort writes a piece's rows in key order.
func (l *layout) sort(whole piece, w *runWriter) (Notes, error) {
	for ; whole.above < l.headerLine-1; whole.above++ { // titles need not be well formed
		_, whole.text, _ = bytes.Cut(whole.text, newline)
	}
	var notes Notes
	// Rows go straight to w for as long as they come in order. After that, all the piece's rows go to unsorted.
	var unsorted *sorter
	for part := range whole.parts(l.separator) {
		rows := partSorters.get(part)
		noted, err := l.parse(part, rows, &w.bad)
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

// parse adds a piece's sound rows to a sorter, and the others to bad.
func (l *layout) parse(from piece, rows *sorter, bad *BadRows) (Notes, error) {
	p, text := parser{layout: l, rows: rows, bad: bad}, from.text
	if !l.likeExport && !l.ExactKeys && bytes.Contains(text, []byte(byteOrderMark)) {
		// Each of several files that were joined may begin with a mark.
		text = bytes.TrimPrefix(text, []byte(byteOrderMark))
		text = bytes.ReplaceAll(text, []byte("\n"+byteOrderMark), newline)
	}
	if err := p.read(wire.View(text), from.above); err != nil {
		return Notes{}, err
	}
	p.notes.tidyStart.extend(p.plain)
	p.notes.exactStart.extend(p.plain)
	return p.notes, nil
}

// read takes each row of some text, which has so many lines above it.
func (p *parser) read(text string, above int) error {
	var cells []string
	for p.line = above + 1; text != ""; {
		found, rest, err := cutRow(cells[:0], text, byte(p.separator))
		if cells = found; err != nil { // nothing says where this row ends, so the next line is taken to begin one
			_, rest, _ = strings.Cut(text, "\n")
		}
		p.text, text = text[:len(text)-len(rest)], rest
		lastLine := p.line + strings.Count(p.text[:len(p.text)-1], "\n")
		if lastLine > p.line && p.maySwallowRows(cells) {
			err = faultf("a quote here has no partner before line %d, so the lines between may be one cell or several "+
				"rows: delete the stray quotes, or else the cell's line breaks", lastLine)
		} else if err == nil {
			err = p.take(cells)
		}
		if err != nil {
			if err := p.bad.add(p.line, err); err != nil {
				return err
			}
		}
		p.line = lastLine + 1
	}
	return nil
}

// maySwallowRows reports whether a row of several lines could as well be more rows than it is taken for.
func (p *parser) maySwallowRows(cells []string) bool {
	if p.ExactKeys && p.quotesAreExact() { // an export that escaped nothing, whose keys may hold anything
		return false
	}
	takenFor := 1
	if p.line == p.headerLine {
		takenFor = 0
	} else if p.hasOnlyProseInQuotes(p.text) {
		return false
	}
	for i, cell := range cells {
		if strings.Contains(cell, "\n") && p.rowsWithoutQuotes(cells, i) > takenFor {
			return true
		}
	}
	return false
}

// take adds a row, unless it is the header or a filler.
func (p *parser) take(cells []string) error {
	if isEmpty := len(cells) == 1 && cells[0] == ""; isEmpty || p.line == p.headerLine {
		return nil
	}
	if p.numberedCount && p.mayHeadStores(cells) && !p.isFiller(cells) {
		return errAnotherHeader
	}
	switch err := p.add(cells); {
	case err == nil || p.isFiller(cells):
		return nil
	case p.isAnotherHeader():
		return errAnotherHeader
	default:
		return err
	}
}

// isAnotherHeader reports whether the row, under any separator, names a product's column and a count's.
func (p *parser) isAnotherHeader() bool {
	return slices.ContainsFunc(readingsOf([]byte(p.text), p.line), func(r reading) bool {
		return slices.ContainsFunc(r.cells, namesProducts) && len(columnsLike(r.cells, countNames)) > 0
	})
}

// mayHeadStores reports whether a row has a column's name for a part of its key, or a word beside the numbers of all
// the header's stores.
func (p *parser) mayHeadStores(cells []string) bool {
	hasOnlyWords := true
	for _, part := range p.key {
		if part.text != "" || part.column >= len(cells) {
			continue
		}
		if cell := strings.TrimSpace(cells[part.column]); kindsIn(cell)&digitByte != 0 {
			word := strings.TrimRightFunc(cell, unicode.IsDigit) // as of EAN13
			hasOnlyWords = hasOnlyWords && len(cell)-len(word) <= len("13") && namesProducts(word)
		} else if cell == p.columns[part.column] || namesProducts(cell) || numberingNames.MatchString(cell) {
			return true
		}
	}
	const fewestDigits = 3 // shorter numbers are often counts too
	stores := 0
	for _, name := range p.columns {
		if hasOnlyWords && allDigits(name) {
			if len(name) < fewestDigits || !slices.Contains(cells, name) {
				return false
			}
			stores++
		}
	}
	return stores > 1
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
	if p.separator == ',' && p.count > 0 && splitsDate(cells[p.count-1], cells[p.count]) {
		return errors.New("this may be a title that ends with a date: delete the line, or else the space before its count")
	}
	count, err := parseCount(countCell, p.DecimalMark)
	// A row without a key sets nothing, so its count need not be clear. But a word there may head another table.
	if err != nil && p.lacksKey(cells) && p.mayBeCount(countCell) && !p.isFiller(cells) {
		p.notes.Keyless.add(p.line)
		return nil
	} else if err != nil {
		return err
	}
	untidy, keyless := false, false
	p.rows.beginKey()
	for _, part := range p.key {
		text := part.text
		if text == "" {
			var cellUntidy bool
			if text, cellUntidy, err = p.keyCell(cells, part.column); err != nil {
				return err
			}
			untidy, keyless = untidy || cellUntidy, keyless || text == ""
		}
		p.rows.extendKey(text)
	}
	key := p.rows.nextKey()
	switch {
	case keyless:
		p.notes.Keyless.add(p.line)
		return nil
	case len(key) > command.MaxKeyBytes:
		return faultf("a key must be 1 to %d bytes long, not %d", command.MaxKeyBytes, len(key))
	case count < 0:
		p.notes.Negative.add(p.line)
	}
	p.rows.add(count, p.line)
	if untidy {
		p.noteUntidy(cells, wire.View(key))
	} else {
		p.plain.add(wire.View(key))
	}
	return nil
}

// lacksKey reports whether a cell of the row's key is blank.
func (p *parser) lacksKey(cells []string) bool {
	isBlankCell := func(part part) bool { return part.text == "" && trimSpace(cells[part.column]) == "" }
	return slices.ContainsFunc(p.key, isBlankCell)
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
		return faultf("expected %d cells with %q between them, but found %d", expected, p.separator, len(cells))
	}
	return nil
}

// mayBeCount reports whether a trimmed cell is one that a row could have under its count, be it one that is refused.
func (l *layout) mayBeCount(cell string) bool {
	if cell == "" || l.saysNoCount(cell) {
		return l.saysNoCount(cell)
	}
	isFigure := numberLike.MatchString(cell) || !strings.ContainsFunc(cell, unicode.IsLetter)
	return isFigure || isPlaceholder(cell) || spreadsheetError.MatchString(cell)
}

// saysNoCount knows how shops list a product whose stock they do not count. A file of only keys and counts has
// no reason to leave one empty, and that is how an export ends if it is cut short.
func (l *layout) saysNoCount(cell string) bool {
	return cell == "" && l.wide() || cell == "not stocked" || cell == "parent"
}

// keyCell returns what a cell adds to its row's key, and whether the cell is untidy, even if it is taken as it is.
func (p *parser) keyCell(cells []string, column int) (key string, untidy bool, err error) {
	cell := cells[column]
	if p.likeExport && strings.HasPrefix(p.text, `"'`) {
		if key, ok := unescape(cell); ok && isSpeltAsExported(cell, key) {
			return key, false, nil
		}
	}
	trimmed := trimSpace(cell)
	key, escaped := unguard(trimmed)
	value, isValue := unescapeValue(cell)
	var why string
	switch padded, guarded := len(trimmed) < len(cell), len(key) < len(trimmed); {
	case escaped && !padded && p.beginsWithQuote():
		return key, false, nil
	case isValue && p.quotesAreExact() && p.beginsWithQuote():
		return value, false, nil
	case p.ExactKeys:
		return cell, padded || guarded || strings.HasPrefix(cell, byteOrderMark), nil
	case isValue && (p.quotesAreExact() || !guarded):
		key = value
	case padded && p.quotesAreExact() && p.beginsWithQuote():
		why = "has space around it, inside its quotes: delete the space"
	case escaped && isSpeltAsExported(cell, key): // a spreadsheet drops the quotes as it saves an export
	case guarded && p.likeExport:
		const mayBeGuarded = "the key %.100q may stand for %.100q: if so, write it as %s, or " + exactAdvice
		return "", false, faultf(mayBeGuarded, cell, key, spelling(key))
	case escaped, key == "":
	case strings.EqualFold(key, p.columns[column]) && !p.quotesAreExact():
		why = "is its column's name, so this may be the header of another table: import each table by itself"
	case p.separator == ',' && !p.wide() && p.splitsCount(key, cells[p.count]) && !p.beginsWithQuote():
		why = "may be a key and a count with a decimal comma: use one separator throughout, or quote the key"
	case p.separator == tab && mayBeBadlyQuoted(key) && !strings.Contains(p.text, inQuotes(cell)):
		why = "begins with a quote that has no partner: delete that, or double each quote within the key"
	case isDateAndTime(key) && !p.quotesAreExact():
		why = likeDate
	default:
		why = doubt(key)
	}
	if why != "" {
		return "", false, fault{why, fmt.Sprintf("the key %.100q %s, or %s", cell, why, exactAdvice)}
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
func (p *parser) quotesAreExact() bool {
	return p.separator == ',' && (slices.Equal(p.columns, header) || slices.Equal(p.columns, heldColumns))
}

func (p *parser) beginsWithQuote() bool { return strings.HasPrefix(strings.TrimSpace(p.text), `"`) }

// splitsCount reports whether the comma between a key and a count may lie within a number, in a row that has another
// separator than the file. The key then has a number after a semicolon, as in KET-2;Kettle;12,50, or ends
// with one after a column's padding. Zeros such as 00 are seldom a count by themselves, so before those one space or
// a colon is enough.
func (l *layout) splitsCount(key, count string) bool {
	if i := strings.IndexByte(key, ';'); i >= 0 {
		return hasNumber(trimCells(strings.Split(key[i+1:], ";")))
	}
	if count == "00" || count == "000" || count == "0000" {
		i := strings.LastIndexAny(key, " :|")
		return i >= 0 && numberLike.MatchString(key[i+1:])
	}
	if !l.headerless { // a report of padded columns would have had no comma in its header
		return false
	}
	const mostDigits = 4 // a longer number would have had a mark of its own
	end := len(key)
	for end > max(0, len(key)-mostDigits) && byteKinds[key[end-1]] == digitByte {
		end--
	}
	return end < len(key) && strings.HasSuffix(key[:end], "  ")
}

// noteUntidy takes a row whose key depends on whether keys are tidied.
func (p *parser) noteUntidy(cells []string, key string) {
	var exact, tidy string
	for _, part := range p.key {
		written, tidied := part.text, part.text
		if part.text == "" {
			written = cells[part.column]
			tidied = asInRecordName(written)
		}
		exact, tidy = exact+written, tidy+tidied
	}
	p.notes.exactStart.add(exact)
	p.notes.tidyStart.add(tidy)
	if p.ExactKeys {
		return
	}
	p.notes.Tidied.add(p.line)
	p.notes.guardedCodes = p.notes.guardedCodes || key != tidy
	if len(p.notes.untidy) < maxUntidy {
		written := row{line: p.line}
		written.Key = strings.Clone(exact) // which may lie in the piece
		p.notes.untidy = append(p.notes.untidy, written)
	}
}
