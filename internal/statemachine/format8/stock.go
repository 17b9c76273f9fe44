package format8

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// oldRules is rules.WriteStock as it was.
// The counts change as they do now, but two answers differ, and answers are stored.
func oldRules(c *command.Command, row *rules.Row, outcome *rules.Outcome) command.Result {
	result := rules.WriteStock(c, row, outcome, formats.V9)
	reportsEnding := result.Code == command.Released || result.Code == command.Expired
	switch {
	case result.Code == command.Insufficient: // it did not say how many were available
		outcome.Answer = 0
		return command.Result{Code: command.Insufficient}
	case reportsEnding && c.Op == command.Reserve && outcome.Op == command.Reserve: // a repeat got the first answer
		return command.Result{Code: outcome.Code, N: outcome.Answer}
	}
	return result
}

func (r *replay) writeStock(key string, c *command.Command, row *rules.Row, sent time.Duration) command.Result {
	name := holdName{key, c.ID}
	before := r.findHold(name, sent)
	after := before
	result := oldRules(c, row, &after.Outcome)
	switch {
	case c.Op == command.Extend && result.Code == command.OK:
		r.timeHold(timing{name, rules.Deadline(c, r.Meta.Clock, formats.V9), before.Expiry}, &after)
		r.ok(r.holds.Move(key, row, before, after))
	case after.Outcome.Op == 0:
		r.revoke(name.stored())
	case after == before:
	case after.Outcome.Fate == rules.Live:
		r.timeHold(timing{name, rules.Deadline(c, r.Meta.Clock, formats.V9), 0}, &after)
		r.ok(r.holds.Add(key, row, after))
	default:
		r.put(name.stored(), after.Outcome.AppendLong(nil), r.settledAt())
		if before.Outcome.Fate == rules.Live {
			r.ok(r.holds.Remove(key, row, before))
		}
	}
	return result
}

// writeLoad carries out a block of an import, whose deadline is in cluster time.
func (r *replay) writeLoad(key string, c *command.Command, sent time.Duration) command.Result {
	name, outcome := statedb.Name(nil, key, c.ID), rules.Outcome{Op: c.Op, N: int64(xxh3.HashString(c.Value))}
	if known := wire.Read(r.find(name, sent).payload); known.More() {
		first := rules.ReadOutcome(&known)
		if first.Op != outcome.Op || first.N != outcome.N {
			return command.Result{Code: command.Conflict}
		}
		return command.Result{N: first.Answer, Value: string(known.Rest())}
	}
	timestamp := r.settledAt()
	if c.If == command.IfInTime {
		left := time.Duration(c.M)*time.Millisecond - r.now
		if left < 0 {
			r.revoke(name)
			return command.Result{Code: command.Expired}
		}
		timestamp = roundUp(r.Meta.Clock + left)
	}
	var codes []byte // one for each row, up to the last that is refused
	for key, count := range c.LoadRows() {
		if !r.Meta.Range.Contains(key) {
			break
		}
		old := r.row(key)
		row, set := old, command.Command{Op: command.StockSet, N: count, If: c.If, M: c.M}
		if code := oldRules(&set, &row, new(rules.Outcome)).Code; code != command.OK {
			codes = append(append(codes, make([]byte, int(outcome.Answer)-len(codes))...), byte(code))
		} else if row != old {
			r.putRow(key, old, row)
		}
		outcome.Answer++
	}
	r.put(name, append(outcome.AppendLong(nil), codes...), timestamp)
	return command.Result{N: outcome.Answer, Value: string(codes)}
}
