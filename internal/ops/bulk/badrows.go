package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	// maxNamed bounds how many rows of one kind are named.
	maxNamed = 100
	// maxBadRows in one piece end the reading of a file, so that a wholly wrong one is refused at once.
	maxBadRows = 20_000
)

var errTooManyBadRows = errors.New("reading stopped early, since so many rows are bad")

// LineError is what is wrong with one row.
type LineError struct {
	Line int    `json:"line"`
	Why  string `json:"why"`
}

func (e LineError) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Why) }

// A fault is an error whose text quotes its row. Faults with the same cause have the same kind.
type fault struct{ kind, text string }

func (f fault) Error() string { return f.text }

// faultf returns a fault whose kind is its format.
func faultf(format string, args ...any) error { return fault{format, fmt.Sprintf(format, args...)} }

// BadRows is the error of a file that has rows which cannot be read. It names the first maxNamed of each kind, so that
// many rows of one kind hide none of another.
type BadRows struct {
	rows   int
	byKind map[string]badKind
}

type badKind struct {
	rows  int
	named []LineError // in order of line
}

// add notes a bad row. It fails if the caller should read no further.
func (b *BadRows) add(line int, why error) error {
	kind := why.Error()
	if f, ok := errors.AsType[fault](why); ok {
		kind = f.kind
	}
	b.addKind(kind, badKind{1, []LineError{{line, why.Error()}}})
	if b.rows >= maxBadRows {
		return errTooManyBadRows
	}
	return nil
}

func (b *BadRows) extend(other BadRows) {
	for kind, more := range other.byKind {
		b.addKind(kind, more)
	}
}

func (b *BadRows) addKind(kind string, more badKind) {
	if b.byKind == nil {
		b.byKind = map[string]badKind{}
	}
	had := b.byKind[kind]
	b.byKind[kind] = badKind{had.rows + more.rows, firstByLine(append(had.named, more.named...), maxNamed, lineOf)}
	b.rows += more.rows
}

func (b *BadRows) orNil() error {
	if b.rows == 0 {
		return nil
	}
	return b
}

// kinds returns the kinds in the order of their first rows.
func (b *BadRows) kinds() []badKind {
	return slices.SortedFunc(maps.Values(b.byKind), func(x, y badKind) int {
		return cmp.Compare(x.named[0].Line, y.named[0].Line)
	})
}

// Unwrap returns the LineError of the first bad row.
func (b *BadRows) Unwrap() error { return b.kinds()[0].named[0] }

func (b *BadRows) Error() string {
	if b.rows == 1 {
		return b.Unwrap().Error()
	}
	var text strings.Builder
	for _, kind := range b.kinds() {
		for _, e := range kind.named {
			fmt.Fprintf(&text, "\n  %v", e)
		}
		if more := kind.rows - len(kind.named); more > 0 {
			fmt.Fprintf(&text, "\n  and %d more of that kind, of which only the first %d are named", more, maxNamed)
		}
	}
	return fmt.Sprintf("these rows cannot be read:%s\n%d rows are bad", &text, b.rows)
}

func lineOf(e LineError) int { return e.Line }

// firstByLine sorts items by their lines, and returns no more than the first n.
func firstByLine[T any](items []T, n int, line func(T) int) []T {
	slices.SortFunc(items, func(a, b T) int { return line(a) - line(b) })
	return items[:min(len(items), n)]
}
