package apply

import (
	"bytes"
	"cmp"
	"time"

	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file finds the deadlines that one step of a skip moves, from format 12 on.
//
// Invariant: a step is charged for the pairs that it reads and for their bytes, and ends with the pair that uses up its
// allowance. Every replica must end it at the same name, so the only pairs that are free are those which a compaction
// may have dropped, and a scan passes over those in order.
//
// That is why it does not use ScanSince, which looks up every hold that has ended before its time, and cannot say how
// many of those another replica has. The rows say which keys have single holds, and it reads only those keys' ids.

const (
	// So many bytes count as one pair if they are only read, or if they are moved. A step so moves at most 1.3 MB.
	readBytesPerPair, movedBytesPerPair = 256, 32
	// keyPairs is what it costs to begin reading the ids of a key.
	keyPairs = 8
)

// deadlineSearch is the part of a step that lies in one tree.
type deadlineSearch struct {
	m        *Machine
	skipping *statedb.Skipping
	pairs    int // what is left of the step
	found    []deadlined
	next     string // the first name that the step has no allowance for
}

// findDeadlines returns those from where s has come to, and the name from which to go on, if the tree has more.
// It takes its work from pairs. While s is counting, it returns none, and adds to s the work that they would be.
func (m *Machine) findDeadlines(s *statedb.Skipping, pairs *int) (found []deadlined, next string, err error) {
	search := deadlineSearch{m: m, skipping: s, pairs: *pairs}
	if s.Tree == statedb.Carts {
		err = search.throughCarts()
	} else {
		err = search.throughRows()
	}
	*pairs = search.pairs
	return search.found, search.next, err
}

func (f *deadlineSearch) throughCarts() error {
	bounds := f.fromCursor(statedb.Carts.Bounds(f.m.meta.Range.Span))
	return f.m.trees.Scan(statedb.Carts, bounds, func(name, value []byte) bool {
		timestamp, _ := statedb.SplitTimestamp(value)
		if timestamp < f.m.meta.Floor.Duration() {
			return true
		}
		return f.take(name, value, timestamp == statedb.Forever && statedb.IsCartName(name))
	})
}

// throughRows goes through the ids of each key that has single holds.
func (f *deadlineSearch) throughRows() error {
	span := f.m.meta.Range.Span
	firstKey := ""
	if f.skipping.From != "" {
		firstKey, _ = statedb.SplitName([]byte(f.skipping.From))
	}
	if span.Start = max(span.Start, firstKey); !span.Contains(span.Start) { // a split has left the cursor beyond the end
		return nil
	}
	ids := f.m.trees.Excerpt(statedb.IDs, statedb.IDs.Bounds(span))
	defer ids.Close()
	var idsErr error
	err := f.m.trees.Scan(statedb.Rows, statedb.Rows.Bounds(span), func(key, value []byte) bool {
		if f.pairs <= 0 {
			f.next = string(statedb.Name(nil, string(key), ""))
			return false
		}
		row, malformed := decodeStockRow(value)
		if idsErr = malformed; row.Expiring() > 0 && idsErr == nil {
			idsErr = f.throughIDs(ids, string(key))
		}
		f.charge(readCost(key, value), 0)
		return idsErr == nil && f.next == ""
	})
	return cmp.Or(err, idsErr)
}

// decodeStockRow returns an empty row for a plain value, which it spares a copy.
func decodeStockRow(stored []byte) (rules.Row, error) {
	if rules.Kind(stored[0]) == rules.Plain {
		return rules.Row{}, nil
	}
	return rules.DecodeRow(stored)
}

func (f *deadlineSearch) throughIDs(ids statedb.Excerpt, key string) error {
	meta := &f.m.meta
	since := meta.Clock
	if !f.skipping.IsCounting() {
		since = max(since, f.skipping.At+time.Millisecond)
	}
	bounds := statedb.IDBounds(key, "")
	bounds.Lower = statedb.Name(nil, key, "")
	defer f.charge(keyPairs, 0) // afterwards, so that a step always gets past a name
	return ids.Scan(f.fromCursor(bounds), func(name, value []byte) bool {
		timestamp, _ := statedb.SplitTimestamp(value)
		hasDeadline := since <= timestamp && timestamp < statedb.Forever
		return !hasDeadline && !meta.Remembers(name, value) || f.take(name, value, hasDeadline)
	})
}

func (f *deadlineSearch) fromCursor(b statedb.Bounds) statedb.Bounds {
	b.Lower = []byte(max(string(b.Lower), f.skipping.From))
	return b
}

// take passes a pair, or else reports that the step has ended before it.
func (f *deadlineSearch) take(name, value []byte, hasDeadline bool) bool {
	read, moved := readCost(name, value), max(movedPairs, (len(name)+len(value))/movedBytesPerPair)
	switch {
	case f.pairs <= 0:
		f.next = string(name)
	case !hasDeadline:
		f.charge(read, 0)
	case f.skipping.IsCounting():
		f.charge(read, moved-read)
	default:
		f.found = append(f.found, deadlined{bytes.Clone(name), bytes.Clone(value)})
		f.charge(moved, 0)
	}
	return f.next == ""
}

func readCost(name, value []byte) (pairs int) { return 1 + (len(name)+len(value))/readBytesPerPair }

// charge takes so many pairs from the step. If that only counts, the step that moves will need so many more.
func (f *deadlineSearch) charge(pairs, morePairs int) {
	if f.pairs -= pairs; f.skipping.IsCounting() {
		f.skipping.Counted += int64(pairs + morePairs)
	}
}
