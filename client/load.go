package client

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// MaxLoadRows is the most counts that one StockLoad may have. Their keys may come to about a megabyte.
const MaxLoadRows = command.MaxLoadRows

// Count is how much of a key is on hand.
type Count struct {
	Key    string
	OnHand int64
}

// StockLoad is a StockSet of many keys, which must ascend, at a small part of the cost.
//
// It takes the counts that lie in the first key's range, and fills N with their
// number, which is at least one. Send the rest in another StockLoad. Each count
// that it takes is set or refused by itself: see Result.Refusal.
//
// If the load is forced, a count may be negative, and leaves a shortfall. That needs format 11.
//
// The id is scoped to the first key. Repeating it with the same counts, with or
// without a condition, changes nothing and gives the first answer.
func StockLoad(counts []Count, id string) Op {
	op := Op{command: command.Command{Op: command.StockLoad, ID: orNewID(id)}}
	if len(counts) == 0 {
		return op // which is invalid
	}
	op.key, op.command.End = counts[0].Key, counts[len(counts)-1].Key
	rows := make([]byte, 0, len(counts)*(len(op.key)+8))
	for _, c := range counts {
		rows = command.AppendLoadRow(rows, c.Key, c.OnHand)
	}
	op.command.Value = string(rows)
	return op
}

// StockLoadIf is a StockLoad that refuses each key whose count on hand, less its shortfall, is not the one expected.
func StockLoadIf(counts []Count, id string, expected int64) Op {
	op := StockLoad(counts, id)
	op.command.If, op.command.M = command.IfEqual, expected
	return op
}

// StockLoadUntil is a StockLoad that applies once however late it is repeated, given the same id and the same
// deadline. Its id is remembered until then. Later it gets its first answer or ErrExpired.
func StockLoadUntil(counts []Count, id string, deadline Deadline) Op {
	op := StockLoad(counts, id)
	op.command.If, op.command.M = command.IfInTime, int64(deadline)
	return op
}

// WithPackedCounts is for larch import, which keeps its rows in the form in which they are sent. It gives a StockLoad or
// a LoadCheck those rows in place of its counts. lastKey is the greatest of their keys.
func (op Op) WithPackedCounts(rows, lastKey string) Op {
	op.command.Value, op.command.End = rows, lastKey
	for op.key = range op.command.LoadRows() {
		break
	}
	return op
}

// FirstLoad marks a StockLoad as one of those that fill an empty cluster. If all its keys are new, it records no events,
// and any reader of the feed of their range gets ErrTrimmed. A token with a prefix does not allow it.
func (op Op) FirstLoad() Op { return op.loadMarked(command.FirstLoad) }

// QuietLoad is for larch import, whose files are mostly of counts that are right already. Of those, only the first in
// each such StockLoad has an event. So larch undo cannot tell which keys another program's QuietLoad has counted.
func (op Op) QuietLoad() Op { return op.loadMarked(command.QuietLoad) }

// KnownLoad is for larch import too. It is a QuietLoad that refuses, with ErrMismatch, each key that holds nothing.
// A range ignores it before format 12.
func (op Op) KnownLoad() Op { return op.loadMarked(command.KnownLoad) }

func (op Op) loadMarked(mark int64) Op {
	if op.command.Op == command.StockLoad {
		op.command.N = mark
	}
	return op
}

// Deadline is a moment in one cluster's future, for StockLoadUntil. It may be saved, and used by any
// client of that cluster. An outage postpones it. It passes at once for the keys that `larch recover` says are at risk.
// Before `larch upgrade finalize`, any recovery or restore ends it for all keys.
type Deadline int64

// DeadlineIn returns a Deadline about d from now, or at most ten years. It may pass a few minutes sooner.
func (c *Client) DeadlineIn(d time.Duration) Deadline {
	return Deadline(c.time.Ticks.Reading().Now.Add(min(max(d, 0), 10*maxTimeout)))
}

// Refusal returns why one of the N counts that a StockLoad took was refused, or nil if it was set.
func (r Result) Refusal(i int) error {
	if code := (&command.Result{Value: r.rowCodes}).RowCode(i); code != command.OK {
		return refusal(code)
	}
	return nil
}

// Short reports whether one of the N counts that a forced StockLoad took was set below what is held.
func (r Result) Short(i int) bool { return (&command.Result{Value: r.rowCodes}).RowShort(i) }

// LoadCheck changes nothing. It takes the counts that a StockLoad would take, and fills N with their number.
// See Result.Missing and Result.Range. A node of an earlier release refuses it with ErrInvalid.
func LoadCheck(counts []Count) Op {
	op := StockLoad(counts, "-")
	op.command.Op, op.command.ID = command.LoadCheck, ""
	return op
}

// Missing reports whether the key of one of the N counts that a LoadCheck took holds neither stock nor a value.
func (r Result) Missing(i int) bool { return (&command.Result{Value: r.rowCodes}).RowMissing(i) }

// Range describes, for larch import, the range that has answered a LoadCheck. It returns the number of its format, and
// that of the latest recovery that may have lost some of its writes, or zero. Recoveries and restores count from one.
func (r Result) Range() (format int, lostIn int64) { return int(r.format), int64(r.lostIn) }
