package apply

import (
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
	if m.holds.Find(m.name) != 0 {
		return command.Result{Code: command.Conflict}, nil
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
	result, err := m.setCounts(key, c)
	if err == nil {
		receipt := rules.Receipt{Op: c.Op, N: digest, Answer: result.N}
		m.receipts.File(m.name, append(receipt.Append(nil), result.Value...), m.window)
	}
	return result, err
}

// setCounts runs a stock-take on each of a load's rows, up to the range's end.
func (m *Machine) setCounts(first string, c *command.Command) (result command.Result, err error) {
	span := keyspace.Span{Start: first, End: c.End + "\x00"}
	if end := m.meta.Range.End; end != "" {
		span.End = min(span.End, end)
	}
	existing, err := m.rows.survey(span)
	if err != nil {
		return result, err
	}
	var codes []byte // up to the last refusal
	set := command.Command{Op: command.StockSet, If: c.If, M: c.M}
	for key, count := range c.LoadRows() {
		if !span.Contains(key) {
			break
		}
		old, err := existing.get(key)
		if err != nil {
			return result, err
		}
		row := old
		set.N = count
		if code := rules.WriteStock(&set, &row, new(rules.Receipt)).Code; code != command.OK {
			codes = append(append(codes, make([]byte, int(result.N)-len(codes))...), byte(code))
		} else if row != old {
			m.rows.putCold(key, old, row)
		}
		result.N++
	}
	result.Value = string(codes)
	return result, nil
}

// survey finds the rows of a span for a caller that asks for each key once.
// It leaves the cache to the busy rows, and searches the unsaved ones only once.
type survey struct {
	rows    *rows
	unsaved map[string]rules.Row
	stored  bool // the store has a row in the span
}

func (rs *rows) survey(span keyspace.Span) (s survey, err error) {
	s = survey{rows: rs, unsaved: map[string]rules.Row{}}
	bounds := state.RowBounds(rs.meta.Range, span)
	for key, value := range rs.unsaved.Within(bounds) {
		var row rules.Row
		if len(value) > 0 {
			if row, err = rules.DecodeRow(value); err != nil {
				return s, err
			}
		}
		s.unsaved[strings.Clone(state.KeyOfRow(key))] = row
	}
	err = rs.store.Scan(bounds, func(_, _ []byte) bool {
		s.stored = true
		return false
	})
	return s, err
}

func (s *survey) get(key string) (rules.Row, error) {
	if row, ok := s.unsaved[key]; ok || !s.stored {
		return row, nil
	}
	d := s.rows.meta.Range
	s.rows.key = state.RowKey(s.rows.key[:0], d, key)
	return s.rows.stored(d)
}
