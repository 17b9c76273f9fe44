package apply

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// writeLoad carries out a StockLoad, unless its id has been used.
//
// One dedup record, under the first key, stands for all the rows. That is enough
// even if a split later parts them: every copy of the request goes to the first
// key, and learns there how many rows the first copy took.
//
// With a deadline, the record lasts until the horizon has passed that. So any copy finds the record or is too late.
func (m *Machine) writeLoad(key string, c *command.Command) (command.Result, error) {
	m.name = statedb.Name(m.name[:0], key, c.ID)
	before, err := m.dedup.Find(m.name)
	if err != nil {
		return command.Result{}, err
	}
	digest := int64(xxh3.HashString(c.Value))
	if before.Payload != nil {
		m.event(observe.RepeatAnswered)
		r := wire.Read(before.Payload)
		if first := rules.ReadOutcome(&r); first.Op == c.Op && first.N == digest {
			return command.Result{N: first.Answer, Value: string(r.Rest())}, r.Err()
		}
		return command.Result{Code: command.Conflict}, r.Err()
	}
	deadline := ticks.Tick(c.M)
	if c.If == command.IfInTime && !m.dedup.IsInTime(deadline) {
		return command.Result{Code: command.Expired}, nil
	}
	result, err := m.setCounts(c)
	if err != nil {
		return result, err
	}
	payload := append(rules.Outcome{Op: c.Op, N: digest, Answer: result.N}.Append(nil), result.Value...)
	if c.If == command.IfInTime {
		m.dedup.PutUntil(m.name, payload, deadline)
	} else {
		m.dedup.Put(m.name, payload)
	}
	return result, nil
}

// setCounts runs a stock-take on each of a load's rows, up to the range's end.
func (m *Machine) setCounts(c *command.Command) (command.Result, error) {
	spare := spareLoadRows.Get().(*[command.MaxLoadRows]loadRow)
	rows := spare[:0]
	for key, count := range m.ownedRows(c) {
		rows = rows[:len(rows)+1] // which is cheaper than copying a whole loadRow
		rows[len(rows)-1].key, rows[len(rows)-1].count = key, count
	}
	defer spareLoadRows.Put(spare)
	defer clear(rows)
	if err := m.findOldRows(c, rows); err != nil {
		return command.Result{}, err
	}
	var codes []byte // up to the last row that was refused or short
	set := command.Command{Op: command.StockSet, If: c.If, M: c.M, Force: c.Force}
	mayCreate := !m.isKnownLoad(c)
	for i := range rows {
		r := &rows[i]
		r.new, set.N = r.old, r.count
		code := command.Mismatch
		if mayCreate || r.old.Kind != rules.Missing {
			code = rules.WriteStock(&set, &r.new, new(rules.Outcome), m.meta.Format).Code
		}
		r.confirmed = code == command.OK && r.new == r.old
		if code == command.OK && r.new.Shortfall() > 0 {
			code = command.ShortRow
		}
		if code != command.OK {
			codes = append(append(codes, make([]byte, i-len(codes))...), byte(code))
		}
	}
	m.putLoaded(c, rows)
	return command.Result{N: int64(len(rows)), Value: string(codes)}, nil
}

func (m *Machine) isKnownLoad(c *command.Command) bool {
	return c.N == command.KnownLoad && m.meta.Format >= formats.V12
}

// putLoaded stores the rows that a load has changed, all at one logical time. The first row comes last, since its
// change goes on to take in the load's id.
//
// A row whose count the load only confirms has the event of a stock-take, so that an undo leaves it alone. A quiet load
// has an event only for the first such row, or each nightly file would flood the history. That event tells an undo that
// the import was running, whatever became of the importer, and the import's record says which keys it may have had.
func (m *Machine) putLoaded(c *command.Command, rows []loadRow) {
	isFirstLoad := c.N == command.FirstLoad
	for i := range rows {
		isFirstLoad = isFirstLoad && rows[i].old.Kind == rules.Missing
	}
	firstConfirmed := slices.IndexFunc(rows, func(r loadRow) bool { return r.confirmed })
	isQuiet := c.N == command.QuietLoad || m.isKnownLoad(c) || m.meta.Format < formats.V10
	if isQuiet && firstConfirmed >= 0 {
		m.meta.Confirmed = m.meta.Logical
	}
	for i := range slices.Backward(rows) {
		r := &rows[i]
		isNews := r.confirmed && (!isQuiet || i == firstConfirmed)
		if r.new == r.old && !isNews {
			continue
		}
		m.changeRow(r.key, r.old, r.new)
		if isFirstLoad {
			m.skipRecord()
			continue
		}
		kind := command.EventImport
		if !isQuiet && r.new.Count == r.old.Count { // so an import's event that changes no count is always of a quiet load
			kind = command.EventSet
		}
		if m.noteEvent(kind, c.ID, &r.old, &r.new); i > 0 {
			m.record(r.key)
		}
	}
}

// scanFactor times a load's size is how much of the store is worth scanning for its rows.
const scanFactor = 8

// loadRow is a row of a load, and what its key holds before and after.
type loadRow struct {
	key       string
	count     int64
	old, new  rules.Row // of a plain value, only the Kind
	confirmed bool      // the load has found its count right
}

// spareLoadRows are all zero. They are too large for a stack, which would be grown again after each collection.
var spareLoadRows = sync.Pool{New: func() any { return new([command.MaxLoadRows]loadRow) }}

// ownedRows yields the keys and counts of a load, up to the range's end.
func (m *Machine) ownedRows(c *command.Command) iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		for key, count := range c.LoadRows() {
			if !m.meta.Range.Contains(key) || !yield(key, count) {
				return
			}
		}
	}
}

// findOldRows fills in what the keys of a load's rows hold, without their expired holds.
func (m *Machine) findOldRows(c *command.Command, rows []loadRow) error {
	keyAt := func(i int) string { return rows[i].key }
	scanned, err := m.scanFor(c, len(rows), keyAt, func(i int, stored []byte) (err error) {
		rows[i].old, err = rules.DecodeRow(stored)
		return err
	})
	for i := scanned; i < len(rows) && err == nil; i++ {
		rows[i].old, err = m.storedRow(rows[i].key)
	}
	for i := 0; i < len(rows) && err == nil; i++ {
		r := &rows[i]
		if r.old.Value = ""; r.old.Held > 0 {
			r.old, err = m.storeSettled(r.key, r.old)
		}
	}
	return err
}

// checkLoad answers a LoadCheck. It decodes no row that it scans, so a key that an adjustment is about to create
// passes for one that exists.
func (m *Machine) checkLoad(c *command.Command) (command.Result, error) {
	keys := make([]string, 0, command.MaxLoadRows)
	for key := range m.ownedRows(c) {
		keys = append(keys, key)
	}
	marks := bytes.Repeat([]byte{command.MissingRow}, len(keys))
	scanned, err := m.scanFor(c, len(keys), func(i int) string { return keys[i] }, func(i int, stored []byte) error {
		if len(stored) > 0 {
			marks[i] = 0
		}
		return nil
	})
	for i := scanned; i < len(keys) && err == nil; i++ {
		var row rules.Row
		if row, err = m.storedRow(keys[i]); row.Kind != rules.Missing {
			marks[i] = 0
		}
	}
	return command.Result{
		N: int64(len(keys)), Value: string(bytes.TrimRight(marks, "\x00")),
		Held: int64(m.meta.LostIn), Shortfall: int64(m.meta.Format.Number()),
	}, err
}

// scanFor visits the stored rows of a load's n ascending keys. Most loads are of adjacent keys, which one scan finds for
// much less than looking each up. It gives up after scanFactor times the load's size, and returns how many keys it has
// dealt with. The caller must look up the others.
func (m *Machine) scanFor(
	c *command.Command, n int, keyAt func(int) string, visit func(i int, stored []byte) error,
) (scanned int, err error) {
	if n == 0 {
		return 0, nil
	}
	span, scanBytes := keyspace.Span{Start: keyAt(0), End: keyAt(n-1) + "\x00"}, scanFactor*len(c.Value)
	scanErr := m.trees.Scan(statedb.Rows, statedb.Rows.Bounds(span), func(key, value []byte) bool {
		for order := -1; scanned < n && order < 0; scanned++ {
			if order = strings.Compare(keyAt(scanned), wire.View(key)); order > 0 {
				break
			} else if order == 0 {
				err = visit(scanned, value)
			}
		}
		scanBytes -= len(key) + len(value)
		return scanBytes > 0 && err == nil
	})
	if scanBytes > 0 {
		scanned = n
	}
	return scanned, cmp.Or(err, scanErr)
}
