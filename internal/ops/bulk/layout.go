package bulk

import (
	"fmt"
	"slices"
)

// separators may stand between the cells of a row. A file uses one of them.
const separators = ",;\t|"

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
	headerLine int      // the rows are below this line
	headerless bool     // the file has no header, and is read as if it had an export's
	columns    []string // their names, as far as the last that has one
	width      int      // how many cells the header has, with the empty ones at its end
	key        template
	count      int // the column
	// numberedCount says that a number names that column, as it may a store. Another header can then pass for a row.
	numberedCount bool
	// likeExport says that the file begins exactly as an export does. Exports once wrote every key as it was,
	// so in such a file what looks like an accident may be part of a key.
	likeExport bool
}

// wide reports whether the file has columns besides a key and a count.
func (l *layout) wide() bool { return len(l.columns) > len(header) }

// layoutUnder returns the layout of a file that has this header, or why it cannot be the header.
func layoutUnder(names reading, format Format) (l *layout, err error) {
	l = &layout{
		Format: format, separator: names.separator, headerLine: names.line, columns: names.cells, width: names.width,
	}
	l.key, l.count, err = chooseColumns(l.columns, format)
	l.numberedCount = err == nil && numberLike.MatchString(l.columns[l.count])
	return l, err
}

// identity tells apart the imports of one text that take other columns from it, however their flags are spelt.
// It is empty for a key followed by a count, so that the records of earlier builds are still found.
func (l *layout) identity() string {
	if slices.Equal(l.key, columnTemplate(0)) && l.count == 1 {
		return ""
	}
	return fmt.Sprintf("\x00key %s count %d", l.key, l.count)
}
