package command

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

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

// UsualSourceBytes is enough for the Value of most CartSources.
const UsualSourceBytes = 2 << 10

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
		l := SourceLine{Keys: make([]string, 0, usualSourceKeys)}
		for in, index := wire.ReadString(encoded), 0; in.More(); index++ {
			if l = readSourceLine(&in, l.Keys[:0]); in.Err() != nil || !yield(index, l) {
				return
			}
		}
	}
}

// usualSourceKeys is as many keys as most lines have at most.
const usualSourceKeys = 16

// readSourceLine decodes a line, and appends its keys to scratch.
func readSourceLine(in *wire.Reader, scratch []string) SourceLine {
	l := SourceLine{Quantity: in.Int(), Min: in.Int(), Keep: in.Int(), Keys: scratch}
	for range in.Len() {
		l.Keys = append(l.Keys, in.Text())
	}
	return l
}

// NamedKeys yields each key that a cart's command names, with the place, from 1, of its line.
func (c *Command) NamedKeys() iter.Seq2[int, string] { return c.lineKeys(MaxCartLines) }

// FirstKeys is NamedKeys without those that a CartSource needs only if an earlier key is short.
func (c *Command) FirstKeys() iter.Seq2[int, string] { return c.lineKeys(1) }

// lineKeys reads the encoding itself, since every replica calls it for every cart, and nested iterators would allocate.
func (c *Command) lineKeys(mostOfLine int) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		var few [usualSourceKeys]string
		for in, line := wire.ReadString(c.Value), 1; in.More(); line++ {
			keys := few[:1]
			if c.Op == CartSource {
				keys = readSourceLine(&in, few[:0]).Keys
			} else {
				keys[0], _ = in.Text(), in.Int()
			}
			for _, key := range keys[:min(len(keys), mostOfLine)] {
				if in.Err() != nil || !yield(line, key) {
					return
				}
			}
		}
	}
}

// validateSourceLines runs at each hop of a command, which may name many keys that it will never need. So it looks for
// a repeated key by sorting hashes, which allocates nothing, and makes a map only if two of those are equal.
func (c *Command) validateSourceLines() error {
	hashes := make([]uint64, 0, MaxCartLines)
	for in, n := wire.ReadString(c.Value), 1; in.More(); n++ {
		var few [usualSourceKeys]string
		l := readSourceLine(&in, few[:0])
		switch {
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
		case len(hashes)+len(l.Keys) > MaxCartLines:
			return ErrTooManySources
		}
		for _, key := range l.Keys {
			if key == "" || len(key) > MaxKeyBytes {
				return fmt.Errorf("each key of line %d must be 1 to %d bytes long, not %d", n, MaxKeyBytes, len(key))
			}
			hashes = append(hashes, xxh3.HashString(key))
		}
	}
	if slices.Sort(hashes); len(slices.Compact(hashes)) == len(hashes) {
		return nil
	}
	lineOf := map[string]int{}
	for n, key := range c.NamedKeys() {
		if earlier := lineOf[key]; earlier != 0 {
			const repeated = "line %d names %q, as line %d has already; name each key once"
			return fmt.Errorf(repeated, n, strings.Clone(key), earlier)
		}
		lineOf[key] = n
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
