package apply

import (
	"cmp"
	"slices"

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
	rows := make([]loadRow, 0, command.MaxLoadRows) // a constant size keeps it on the stack
	for key, count := range c.LoadRows() {
		if !m.meta.Range.Contains(key) {
			break
		}
		rows = append(rows, loadRow{key: key, count: count})
	}
	if err := m.findAll(rows, scanFactor*len(c.Value)); err != nil {
		return command.Result{}, err
	}
	var codes []byte // up to the last row that was refused or short
	for i, r := range rows {
		row, set := r.old, command.Command{Op: command.StockSet, N: r.count, If: c.If, M: c.M, Force: c.Force}
		code := rules.WriteStock(&set, &row, new(rules.Outcome)).Code
		rows[i].confirmed = code == command.OK && row == r.old
		if code == command.OK && row.Shortfall() > 0 {
			code = command.ShortRow
		}
		if code != command.OK {
			codes = append(append(codes, make([]byte, i-len(codes))...), byte(code))
		}
		rows[i].new = row
	}
	m.putLoaded(c, rows)
	return command.Result{N: int64(len(rows)), Value: string(codes)}, nil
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
	isQuiet := c.N == command.QuietLoad || m.meta.Format < formats.V10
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

// findAll finds what ascending keys hold.
// Most loads are of adjacent keys, which one scan finds for much less than
// looking each up. Those that lie more than scanBytes along are looked up.
func (m *Machine) findAll(rows []loadRow, scanBytes int) (err error) {
	if len(rows) == 0 {
		return nil
	}
	ahead, span := rows, keyspace.Span{Start: rows[0].key, End: rows[len(rows)-1].key + "\x00"}
	scanErr := m.trees.Scan(statedb.Rows, statedb.Rows.Bounds(span), func(key, value []byte) bool {
		for ; len(ahead) > 0 && ahead[0].key <= wire.View(key); ahead = ahead[1:] {
			if ahead[0].key == wire.View(key) {
				ahead[0].old, err = rules.DecodeRow(value)
				ahead[0].old.Value = ""
			}
		}
		scanBytes -= len(key) + len(value)
		return scanBytes > 0 && err == nil
	})
	for err = cmp.Or(err, scanErr); scanBytes <= 0 && len(ahead) > 0 && err == nil; ahead = ahead[1:] {
		ahead[0].old, err = m.storedRow(ahead[0].key)
		ahead[0].old.Value = ""
	}
	for i := 0; i < len(rows) && err == nil; i++ {
		if r := &rows[i]; r.old.Held > 0 {
			r.old, err = m.storeSettled(r.key, r.old)
		}
	}
	return err
}
