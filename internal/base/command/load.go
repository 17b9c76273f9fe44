package command

import (
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// MaxLoadRows bounds the rows of a StockLoad, so that applying one delays its range by about a millisecond.
const MaxLoadRows = 1024

// FirstLoad marks a StockLoad that fills an empty cluster. If all its rows are new, they get no events.
const FirstLoad = 1

// QuietLoad marks a StockLoad whose keys an undo can learn from an import's record. Of the rows whose counts it finds
// right, only the first gets an event. In format 9 every load is so, and the mark is ignored.
const QuietLoad = 2

// KnownLoad marks a QuietLoad that creates no key: a row whose key holds nothing is refused with Mismatch.
// Before format 12 the mark is ignored, and the load is not quiet either.
const KnownLoad = 3

// AppendLoadRow adds a row to the Value of a StockLoad.
func AppendLoadRow(b []byte, key string, count int64) []byte {
	return wire.Int(wire.Bytes(b, key), count)
}

// LoadRows yields the keys and counts of a StockLoad, as far as they are well formed.
func (c *Command) LoadRows() iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		for r := wire.ReadString(c.Value); r.More(); {
			if key, count := r.Text(), r.Int(); r.Err() != nil || !yield(key, count) {
				return
			}
		}
	}
}

// validateLoad checks that the rows ascend from key to End. Whoever routes or
// authorises the request can then go by those two alone.
func (c *Command) validateLoad(key string) error {
	if c.If == IfInTime && c.M <= 0 {
		return errors.New("the deadline of a load must be one that the client has given")
	}
	var previous string
	for r, n := wire.ReadString(c.Value), 0; r.More(); n++ {
		next, count := r.Text(), r.Int()
		switch {
		case r.Err() != nil || n == 0 && next != key:
			return errors.New("the rows of a load must begin with the request's key")
		case n == MaxLoadRows:
			return fmt.Errorf("a load may hold at most %d rows", MaxLoadRows)
		case len(next) > MaxKeyBytes:
			return fmt.Errorf("a key must be 1 to %d bytes long, not %d", MaxKeyBytes, len(next))
		case next <= previous:
			return errors.New("the keys of a load must ascend, and none may appear twice")
		case count < 0 && c.Op == StockLoad && !c.Force:
			return errors.New("the count must not be negative, unless the load is forced")
		}
		previous = next
	}
	if previous == "" || previous != c.End {
		return errors.New("the rows of a load must end with the key that it names as its last")
	}
	return nil
}

// HasNegativeRow reports whether c is a StockLoad that would set some count below zero.
func (c *Command) HasNegativeRow() bool {
	if c.Op == StockLoad {
		for _, count := range c.LoadRows() {
			if count < 0 {
				return true
			}
		}
	}
	return false
}

// ImportRecordStart begins the value of every record that this release's larch import or larch undo writes.
const ImportRecordStart = `{"rules":11,`

// validateImportRecord refuses the conditional Set with which an earlier release's larch import or larch undo begins.
// Such a tool may miss the record of an earlier run, or trust one that a recovery has set back, and so undo sales.
// It sends no row before it has written its record.
func (c *Command) validateImportRecord(key string) error {
	if c.If != Always && strings.HasPrefix(key, keyspace.ImportPrefix) && !strings.HasPrefix(c.Value, ImportRecordStart) {
		return errors.New("this larch import or larch undo is older than the nodes: use the nodes' release")
	}
	return nil
}

// MissingRow marks, in the answer to a LoadCheck, a row whose key holds nothing.
const MissingRow = 1

// RowMissing reports whether the key of one of the rows that a LoadCheck took holds nothing.
func (res *Result) RowMissing(i int) bool { return i < len(res.Value) && res.Value[i] == MissingRow }

// ShortRow stands in place of a Code for a row that a forced StockLoad set below what is held.
const ShortRow = 0x80

// RowShort reports whether one of the rows that a StockLoad took was set, and left with a shortfall.
func (res *Result) RowShort(i int) bool { return i < len(res.Value) && res.Value[i] == ShortRow }

// RowCode returns the answer to one of the rows that a StockLoad took.
func (res *Result) RowCode(i int) Code {
	if i >= len(res.Value) || res.RowShort(i) {
		return OK
	}
	return min(Code(res.Value[i]), Overflow) // a code that is new to us is a refusal all the same
}
