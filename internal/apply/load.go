package apply

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/observe"
	"github.com/larchkv/larch/internal/rules"
	"github.com/larchkv/larch/internal/state"
	"github.com/larchkv/larch/internal/wire"
)

// writeLoad carries out a StockLoad, unless its id has been used.
//
// One receipt, under the first key, stands for all the rows. That is enough
// even if a split later parts them: every copy of the request goes to the first
// key, and learns there how many rows the first copy took.
func (m *Machine) writeLoad(key string, c *command.Command, sent time.Duration) (command.Result, error) {
	m.name = state.Name(m.name[:0], key, c.ID)
	if _, live, err := m.holds.Get(wire.View(m.name)); live || err != nil {
		return command.Result{Code: command.Conflict}, err
	}
	payload, err := m.receipts.Find(m.name, sent, m.window)
	if err != nil {
		return command.Result{}, err
	}
	digest := int64(xxh3.HashString(c.Value))
	if payload != nil {
		m.event(observe.RepeatAnswered)
		r := wire.Read(payload)
		if first := rules.ReadReceipt(&r); first.Op == c.Op && first.N == digest {
			return command.Result{N: first.Answer, Value: string(r.Rest())}, r.Err()
		}
		return command.Result{Code: command.Conflict}, r.Err()
	}
	result, err := m.setCounts(c)
	if err == nil {
		receipt := rules.Receipt{Op: c.Op, N: digest, Answer: result.N}
		m.receipts.File(m.name, append(receipt.Append(nil), result.Value...), m.window)
	}
	return result, err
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
	if err := m.rows.getAll(rows, scanFactor*len(c.Value)); err != nil {
		return command.Result{}, err
	}
	var codes []byte // up to the last refusal
	changed := make([]string, 0, len(rows))
	for i, r := range rows {
		row, set := r.old, command.Command{Op: command.StockSet, N: r.count, If: c.If, M: c.M}
		if code := rules.WriteStock(&set, &row, new(rules.Receipt)).Code; code != command.OK {
			codes = append(append(codes, make([]byte, i-len(codes))...), byte(code))
		} else if row != r.old {
			m.rows.change(r.key, r.old, row)
			changed = append(changed, r.key)
		}
	}
	m.rows.loaded = true
	m.env.Cache.ForgetAll(m.rows.owner, changed) // nobody is about to read them
	return command.Result{N: int64(len(rows)), Value: string(codes)}, nil
}

// scanFactor times a load's size is how much of the store is worth scanning for its rows.
const scanFactor = 8

// loadRow is a row of a load, and what its key held before.
type loadRow struct {
	key   string
	count int64
	old   rules.Row // of a plain value, only the Kind
}

func (r *loadRow) found(value []byte) (err error) {
	if r.old = (rules.Row{}); len(value) > 0 {
		r.old, err = rules.DecodeRow(value)
		r.old.Value = ""
	}
	return err
}

// getAll finds what ascending keys hold, and leaves the cache to the busy rows.
// Most loads are of neighbours, which one scan finds for much less than
// looking each up. Those that lie more than scanBytes along are looked up.
func (rs *rows) getAll(rows []loadRow, scanBytes int) (err error) {
	if len(rows) == 0 {
		return nil
	}
	d, ahead := rs.meta.Range, rows
	bounds := state.RowBounds(d, keyspace.Span{Start: rows[0].key, End: rows[len(rows)-1].key + "\x00"})
	scanErr := rs.env.Store.Scan(bounds, func(stored, value []byte) bool {
		for key := state.KeyOfRow(stored); len(ahead) > 0 && ahead[0].key <= key; ahead = ahead[1:] {
			if ahead[0].key == key {
				err = ahead[0].found(value)
			}
		}
		scanBytes -= len(stored) + len(value)
		return scanBytes > 0 && err == nil
	})
	for err = cmp.Or(err, scanErr); scanBytes <= 0 && len(ahead) > 0 && err == nil; ahead = ahead[1:] {
		rs.key = state.RowKey(rs.key[:0], d, ahead[0].key)
		err = rs.source.Get(rs.key, ahead[0].found)
	}
	for stored, value := range rs.unsaved.Within(bounds) {
		byKey := func(r loadRow, key string) int { return strings.Compare(r.key, key) }
		if i, ok := slices.BinarySearchFunc(rows, state.KeyOfRow(stored), byKey); ok {
			err = cmp.Or(err, rows[i].found(value))
		}
	}
	return err
}
