package bulk

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// This file cuts text into rows and cells, for the head of a file and its rows alike.
//
// It reads whatever package csv reads, and a fuzzer compares the two. That package cannot serve, since its only
// leniency lets a stray quote run on over the rows that follow. Here a cell is quoted only if its quotes enclose all
// of it, but for spaces. Any other quote is text in a file with tabs, whose writers often quote nothing, and an error
// in any other file.

const tab = '\t'

var (
	errOpenQuote = errors.New("a quote at the start of a cell has no partner at the cell's end")
	errBareQuote = errors.New("a cell has a quote in it: double that quote, and put the cell in quotes")
)

// cutRow appends the cells of the first row of text, and returns the text after that row's line end.
func cutRow(cells []string, text string, separator byte) (_ []string, rest string, _ error) {
	for {
		cell, rest, err := cutCell(text, separator)
		if err != nil {
			return nil, "", err
		}
		cells, text = append(cells, cell), rest[min(1, len(rest)):]
		if rest == "" || rest[0] == '\n' {
			return cells, text, nil
		}
	}
}

// cutCell returns the first cell of text. The rest is empty, or begins with a separator or a line feed.
func cutCell(text string, separator byte) (cell, rest string, _ error) {
	end, firstQuote := 0, -1
	for ; !endsCell(text[end:], separator); end++ {
		if text[end] == '"' && firstQuote < 0 {
			firstQuote = end
		}
	}
	if cell, rest = text[:end], text[end:]; rest == "" || rest[0] == '\n' {
		cell = strings.TrimSuffix(cell, "\r")
	}
	if firstQuote < 0 {
		return cell, rest, nil
	}
	malformed := errBareQuote
	if !isFilled(text[:firstQuote]) {
		if inside, after, encloses := cutQuoted(text[firstQuote+1:], separator); encloses {
			return inside, after, nil
		}
		malformed = errOpenQuote
	}
	if _, isFormula := cutTextFormula(strings.TrimSpace(cell)); isFormula || separator == tab {
		return cell, rest, nil
	}
	return "", "", malformed
}

// cutQuoted is cutCell for the text after an opening quote. It reports whether the closing quote ends a cell.
func cutQuoted(text string, separator byte) (cell, rest string, encloses bool) {
	for rest = text; ; rest = rest[1:] { // past the second quote of a doubled one
		if _, rest, encloses = strings.Cut(rest, `"`); !encloses {
			return "", "", false
		}
		if !strings.HasPrefix(rest, `"`) {
			break
		}
	}
	written := text[:len(text)-len(rest)-1]
	rest = strings.TrimLeftFunc(rest, func(r rune) bool { return r != rune(separator) && r != '\n' && unicode.IsSpace(r) })
	return strings.ReplaceAll(written, `""`, `"`), rest, endsCell(rest, separator)
}

func endsCell(rest string, separator byte) bool {
	return rest == "" || rest[0] == separator || rest[0] == '\n'
}

func isFilled(cell string) bool { return strings.TrimSpace(cell) != "" }

// cutTextFormula returns the text of a formula such as ="00123", by which a program keeps a code from being a number.
func cutTextFormula(cell string) (text string, isFormula bool) {
	rest, opened := strings.CutPrefix(cell, `="`)
	if !opened {
		return "", false
	}
	text, after, closed := strings.Cut(rest, `"`)
	return text, closed && after == ""
}

// rowsWithoutQuotes returns how many rows with counts a row would be, if the quotes around one of its cells were text,
// such as inch marks or ditto marks. Two stray quotes are valid CSV, and swallow the rows between them.
func (l *layout) rowsWithoutQuotes(cells []string, quoted int) (rows int) {
	lines := strings.Split(cells[quoted], "\n")
	for i, line := range lines {
		row := strings.Split(line, string(l.separator))
		if i == 0 {
			row = slices.Concat(cells[:quoted], row)
		}
		if i == len(lines)-1 {
			row = append(row, cells[quoted+1:]...)
		}
		surplus, count := len(row)-l.width, l.count
		if count > quoted { // the surplus separators would be in the quoted cell
			count += surplus
		}
		if surplus >= 0 && l.mayBeCount(strings.TrimSpace(row[count])) && !l.endsPrice(row, count) {
			rows++
		}
	}
	return rows
}

// splitPrice matches a price with a decimal comma and a currency's sign, at the end of some text.
var splitPrice = regexp.MustCompile(`\d,\d\d\pZ?\p{Sc}\s*$`)

// endsPrice reports whether a cell is only what the comma of a price such as 1,99 € has cut off, and so no count.
func (l *layout) endsPrice(row []string, cell int) bool {
	return cell > 0 && splitPrice.MatchString(row[cell-1]+string(l.separator)+row[cell])
}

// hasOnlyProseInQuotes reports whether the text of a well-formed row tells punctuation from separators: space or a
// line's end follows every such mark inside its quotes, and space follows none outside. Swallowed rows would be
// written as the rest of the row is.
func (l *layout) hasOnlyProseInQuotes(text string) bool {
	if l.separator != ',' && l.separator != ';' {
		return false
	}
	quoted := false
	for i, r := range text {
		switch r {
		case '"':
			quoted = !quoted
		case l.separator:
			next, _ := utf8.DecodeRuneInString(text[i+1:])
			if isPunctuation := next == ' ' || quoted && unicode.IsSpace(next); isPunctuation != quoted {
				return false
			}
		}
	}
	return true
}

// mayBeBadlyQuoted reports whether the quote that begins some text may have been meant to enclose all of it,
// as in "Pan 12"", and not a part, as in "Classic" kettle.
func mayBeBadlyQuoted(text string) bool {
	return strings.HasPrefix(text, `"`) && (strings.HasSuffix(text, `"`) || strings.Count(text, `"`)%2 == 1)
}

// inQuotes returns a cell as it is written when it is properly quoted.
func inQuotes(cell string) string { return `"` + strings.ReplaceAll(cell, `"`, `""`) + `"` }
