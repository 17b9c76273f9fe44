package command

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/wire"
)

// ErrTooManySources refuses a CartSource that names more than MaxCartLines keys.
var ErrTooManySources = fmt.Errorf("a cart may be sourced from at most %d keys in all", MaxCartLines)

// SourceLine is a line of a CartSource. It takes from its Keys in order until it has Quantity.
type SourceLine struct {
	Quantity int64
	Min      int64 // with fewer units than this, the whole command is refused; it may be zero
	Keep     int64 // it takes no unit that would leave fewer than this available on a key
	Keys     []string
}

// AppendSourceLines adds lines to the Value of a CartSource.
func AppendSourceLines(b []byte, lines ...SourceLine) []byte {
	for _, l := range lines {
		b = wire.Len(wire.Int(wire.Int(wire.Int(b, l.Quantity), l.Min), l.Keep), len(l.Keys))
		for _, key := range l.Keys {
			b = wire.Bytes(b, key)
		}
	}
	return b
}

// SourceLines yields what AppendSourceLines wrote, with each line's index, as far as it is well formed.
// The keys lie in encoded, and each line's slice of them is valid only until the next line.
func SourceLines(encoded string) iter.Seq2[int, SourceLine] {
	return func(yield func(int, SourceLine) bool) {
		var few [16]string
		l := SourceLine{Keys: few[:0]}
		for in, index := wire.ReadString(encoded), 0; in.More(); index++ {
			if l.read(&in); in.Err() != nil || !yield(index, l) {
				return
			}
		}
	}
}

func (l *SourceLine) read(in *wire.Reader) {
	l.Quantity, l.Min, l.Keep, l.Keys = in.Int(), in.Int(), in.Int(), l.Keys[:0]
	for range in.Len() {
		l.Keys = append(l.Keys, in.Text())
	}
}

// NamedKeys yields each key that a cart's command names, with the place, from 1, of its line.
func (c *Command) NamedKeys() iter.Seq2[int, string] { return c.lineKeys(MaxCartLines) }

// FirstKeys is NamedKeys without those that a CartSource needs only if an earlier key is short.
func (c *Command) FirstKeys() iter.Seq2[int, string] { return c.lineKeys(1) }

func (c *Command) lineKeys(mostOfLine int) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		if c.Op != CartSource {
			line := 0
			for key := range c.Lines() {
				if line++; !yield(line, key) {
					return
				}
			}
			return
		}
		for index, l := range SourceLines(c.Value) {
			for _, key := range l.Keys[:min(len(l.Keys), mostOfLine)] {
				if !yield(index+1, key) {
					return
				}
			}
		}
	}
}

func (c *Command) validateSourceLines() error {
	var l SourceLine
	lineOf := map[string]int{}
	for in, n := wire.ReadString(c.Value), 1; in.More(); n++ {
		switch l.read(&in); {
		case in.Err() != nil:
			return fmt.Errorf("line %d is malformed", n)
		case l.Quantity < 1:
			return fmt.Errorf("the quantity of line %d must be at least 1", n)
		case l.Min < 0 || l.Min > l.Quantity:
			return fmt.Errorf("the minimum of line %d must be from 0 to its quantity, %d", n, l.Quantity)
		case l.Keep < 0:
			return fmt.Errorf("the units that line %d keeps must not be negative", n)
		case len(l.Keys) == 0:
			return fmt.Errorf("line %d needs at least one key to take from", n)
		case len(lineOf)+len(l.Keys) > MaxCartLines:
			return ErrTooManySources
		}
		for _, key := range l.Keys {
			if key == "" || len(key) > MaxKeyBytes {
				return fmt.Errorf("each key of line %d must be 1 to %d bytes long, not %d", n, MaxKeyBytes, len(key))
			}
			if earlier := lineOf[key]; earlier != 0 {
				return fmt.Errorf("line %d names %q, as line %d has already; name each key once", n, strings.Clone(key), earlier)
			}
			lineOf[key] = n
		}
	}
	return nil
}

// Allocation returns, in key order, what the cart holds after a CartSource that was granted. Its keys lie in res.Value.
func (res *Result) Allocation() (lines []Line) {
	for in := wire.ReadString(res.Value); in.More(); {
		lines = append(lines, Line{in.Text(), in.Int()})
	}
	return lines
}

// refusedSourceLines is refusedLines for a CartSource. Each Shortage has its line's first key, unless a particular key
// has refused, as one of the wrong type does.
func (res *Result) refusedSourceLines(c *Command) (shortages []Shortage) {
	var named []Shortage
	for line, key := range c.NamedKeys() {
		named = append(named, Shortage{Line: line, Key: key})
	}
	for in := wire.ReadString(res.Value); in.More(); {
		if place, available := in.Int(), in.Int(); place >= 0 && place < int64(len(named)) {
			shortages = append(shortages, Shortage{named[place].Line, named[place].Key, available})
		}
	}
	return shortages
}

// nameSourceKey returns a text such as " (key 3 of line 2)" for the first key that refused a CartSource, if any did.
func nameSourceKey(c *Command, refused []Shortage) string {
	for index, l := range SourceLines(c.Value) {
		if len(refused) > 0 && refused[0].Line == index+1 {
			return fmt.Sprintf(" (key %d of line %d)", slices.Index(l.Keys, refused[0].Key)+1, index+1)
		}
	}
	return ""
}
