package check

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// bounds is the least and the most that a number can be.
type bounds struct{ least, most int64 }

func exactly(n int64) bounds { return bounds{n, n} }

func (b bounds) hull(other bounds) bounds {
	return bounds{min(b.least, other.least), max(b.most, other.most)}
}

func (b bounds) plus(other bounds) bounds { return bounds{b.least + other.least, b.most + other.most} }
func (b bounds) contain(n int64) bool     { return b.least <= n && n <= b.most }
func (b bounds) String() string           { return fmt.Sprintf("%d to %d", b.least, b.most) }

// effect is what something holds of a key, and what it has added to the key's count.
type effect struct{ held, count bounds }

// noEffects is the hull of nothing.
var noEffects = effect{bounds{math.MaxInt64, math.MinInt64}, bounds{math.MaxInt64, math.MinInt64}}

func (e effect) hull(other effect) effect {
	return effect{e.held.hull(other.held), e.count.hull(other.count)}
}

// timeline is the effect of one cart or one command on one key, from each of some times on. Before those it has none.
type timeline []stage

type stage struct {
	from time.Duration
	effect
}

func (t *timeline) set(from time.Duration, e effect) {
	if n := len(*t); n == 0 || (*t)[n-1].effect != e {
		*t = append(*t, stage{from, e})
	}
}

// during returns the hull of the effects from one time to another, with both included.
func (t timeline) during(from, to time.Duration) (e effect) {
	i := sort.Search(len(t), func(i int) bool { return t[i].from >= from })
	if i > 0 {
		e = t[i-1].effect
	}
	for ; i < len(t) && t[i].from <= to; i++ {
		e = e.hull(t[i].effect)
	}
	return e
}

// shelf is a stock key: the commands on it, and the timelines of all that changes it.
type shelf struct {
	ops       []Op // in the order sent
	causes    []string
	timelines []timeline
	forcedAt  time.Duration // when the first forced change was sent
}

type shelves map[string]*shelf

func (all shelves) of(key string) *shelf {
	if all[key] == nil {
		all[key] = &shelf{forcedAt: math.MaxInt64}
	}
	return all[key]
}

func (s *shelf) add(cause string, t timeline) {
	s.causes, s.timelines = append(s.causes, cause), append(s.timelines, t)
}

// during returns the bounds of the key's counts from one time to another, without what one cart has done.
func (s *shelf) during(from, to time.Duration, except string) (sum effect) {
	for i, t := range s.timelines {
		e := t.during(from, to)
		if sum.count = sum.count.plus(e.count); s.causes[i] != except {
			sum.held = sum.held.plus(e.held)
		}
	}
	return sum
}

// takeWrites makes a timeline of the attempts at each add and each single hold.
func (s *shelf) takeWrites(opts CartOptions, forced *Verdict) {
	var ids []string
	attempts := map[string][]Op{}
	for _, o := range s.ops {
		id := o.Command.ID
		if !o.Command.Op.Writes() || o.Status != command.Done && !o.inDoubt() {
			continue
		}
		if attempts[id] == nil {
			ids = append(ids, id)
		}
		if attempts[id] = append(attempts[id], o); o.Command.Force {
			s.forcedAt = min(s.forcedAt, o.Call)
			if forced.Cases++; o.Result.Code != command.OK {
				forced.Failf("%v", o)
			}
		}
	}
	for _, id := range ids {
		s.add(id, timelineOf(attempts[id], opts.Quiet))
	}
}

func timelineOf(attempts []Op, quiet time.Duration) (t timeline) {
	first := &attempts[0]
	applied := effect{count: exactly(first.Command.N)}
	if first.Command.Op == command.Reserve {
		applied = effect{held: exactly(first.Command.N)}
	}
	perhaps, expiry := applied.hull(effect{}), first.Call+time.Duration(first.Command.M)*time.Millisecond
	t.set(first.Call, perhaps)
	if i := slices.IndexFunc(attempts, func(o Op) bool { return o.Status == command.Done }); i >= 0 {
		switch answer := &attempts[i]; {
		case answer.Result.Code != command.OK:
			t.set(answer.Return, effect{})
		case first.Command.Op != command.Reserve:
			t.set(answer.Return, applied)
		case answer.Return < expiry:
			t.set(answer.Return, applied)
			t.set(expiry, perhaps)
		}
	}
	if first.Command.Op == command.Reserve {
		t.set(quiet, effect{})
	}
	return t
}

func (s *shelf) judgeReads(opts CartOptions, r *Report) {
	whole, freed := r.Of(CartsWhole), r.Of(NothingHeld)
	for _, o := range s.ops {
		if o.Command.Op != command.StockGet || o.Status != command.Done {
			continue
		}
		res, allowed := &o.Result, s.during(o.Call, o.Return, "")
		if o.Call >= opts.Quiet {
			if freed.Cases++; res.Held != 0 {
				freed.Failf("%v", o)
			}
		}
		// A key that is short has nothing to spare, and only a forced change makes it so.
		shortfallFits := res.Shortfall == 0 || res.N == res.Held && s.forcedAt <= o.Return
		explained := allowed.held.contain(res.Held) && allowed.count.contain(res.N-res.Shortfall)
		if whole.Cases++; res.Held > res.N || !shortfallFits || !explained {
			whole.Failf("%v, where the answers allow a count of %v, with %v held:%s",
				o, allowed.count, allowed.held, s.describe(o.Call, o.Return))
		}
	}
}

// describe lists the latest of what bears on the key from one time to another.
func (s *shelf) describe(from, to time.Duration) string {
	const most = 40
	var lines []string
	for i, t := range s.timelines {
		if e := t.during(from, to); e != (effect{}) {
			lines = append(lines, fmt.Sprintf("\n%s adds %v, and holds %v", s.causes[i], e.count, e.held))
		}
	}
	return strings.Join(lines[max(0, len(lines)-most):], "")
}

// judgeGrants checks the answers to one cart's changes against the stock that there can have been.
func (all shelves) judgeGrants(ops []Op, v *Verdict) {
	for _, o := range ops {
		if !o.Command.Op.Grows() || o.Status != command.Done {
			continue
		}
		if o.Command.Op == command.CartSource {
			all.judgeSourcing(o, ops, v)
			continue
		}
		// A repeat gets the first answer, so the stock may be that of any moment since the cart began.
		spare := func(key string) bounds {
			e := all.of(key).during(ops[0].Call, o.Return, o.Key)
			return bounds{e.count.least - e.held.most, e.count.most - e.held.least}
		}
		asked := wanted(&o.Command)
		switch o.Result.Code {
		case command.OK:
			v.Cases++
			for _, key := range slices.Sorted(maps.Keys(asked)) {
				if asked[key] > max(spare(key).most, 0) {
					v.Failf("%v, though %q had only %v to spare", o, key, spare(key))
				}
			}
		case command.Insufficient:
			v.Cases++
			shortages := o.Result.Shortages(&o.Command)
			wrong := func(s command.Shortage) bool {
				return s.Available >= asked[s.Key] || s.Available < spare(s.Key).least
			}
			if len(shortages) == 0 || slices.ContainsFunc(shortages, wrong) {
				v.Failf("%v names the wrong shortages: %v", o, shortages)
			}
		}
	}
}
