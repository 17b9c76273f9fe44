package apply

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/calendar"
)

// skipModel is a range whose clock skips, while holds and carts come, are extended and fall due. It knows their real
// deadlines. The node's time is real time.
type skipModel struct {
	*node
	*rand.Rand
	last      map[keyspace.RangeID]time.Duration // when each range had its last entry
	deadlines map[[2]string]time.Duration        // by key and hold, or by a cart's name alone
	names     [][2]string
	// mayBeLateWhileStepsAre allows a deadline to be late, but not early, until a Skip that is overdue has been made.
	mayBeLateWhileStepsAre bool
}

const skipKeys = 7

func newSkipModel(t *testing.T, seed uint64) *skipModel {
	w := &skipModel{
		node: oneStore(t), Rand: rand.New(rand.NewPCG(seed, 0)),
		last: map[keyspace.RangeID]time.Duration{}, deadlines: map[[2]string]time.Duration{},
	}
	for i := range skipKeys {
		w.run(fmt.Sprint("k", i), add("delivery", 1_000_000))
	}
	w.split("y")
	for _, m := range w.machines {
		w.last[m.meta.Range.ID] = w.now
	}
	return w
}

// realHeader tells a range only of the real time that has passed.
func (w *skipModel) realHeader(m *Machine) entry.Header {
	h := entry.Header{Elapsed: w.now - w.last[m.meta.Range.ID], Now: w.now, History: time.Hour}
	h.Ticks, w.last[m.meta.Range.ID] = w.header(m).Ticks, w.now
	return h
}

func (w *skipModel) admin(m *Machine, cmd entry.AdminCommand) {
	cmd.Epoch = m.meta.Range.Epoch
	effect := w.commit(m, cmd.Append(nil, w.realHeader(m)), nil)
	if effect.Refused {
		w.t.Fatalf("%+v is refused", cmd)
	} else if effect.Child != nil {
		w.last[effect.Child.meta.Range.ID] = w.now
	}
}

func (w *skipModel) write(key string, c command.Command) command.Code {
	m, calls := w.owner(key), []*command.Call{{Request: w.request(key, c)}}
	w.commit(m, entry.AppendWrites(nil, w.realHeader(m), calls), calls)
	return calls[0].Results[0].Code
}

// act makes a hold or a cart, or extends one.
func (w *skipModel) act() {
	ttl, key := time.Duration(1+w.IntN(6000))*time.Millisecond, fmt.Sprint("k", w.IntN(skipKeys))
	name, c := [2]string{key, fmt.Sprint(w.Uint64())}, command.Command{Op: command.Reserve, N: 1}
	switch choice := w.IntN(3); {
	case choice == 0:
		name, c = [2]string{fmt.Sprint(key, "/", w.Uint64())}, withLines(command.CartReserve, 1, key, 1)
	case choice == 1 && len(w.names) > 0:
		if name, c = w.names[w.IntN(len(w.names))], (command.Command{Op: command.Extend}); name[1] == "" {
			c.Op = command.CartExtend
		}
	}
	if c.ID, c.M = name[1], ttl.Milliseconds(); w.write(name[0], c) != command.OK {
		return
	}
	if _, isKnown := w.deadlines[name]; !isKnown {
		w.names = append(w.names, name)
	}
	w.deadlines[name] = max(w.deadlines[name], w.now+ttl)
}

// timeLeft returns what callers are told of the live holds and open carts, and checks the rows' counts by that.
func (w *skipModel) timeLeft() map[[2]string]time.Duration {
	for _, m := range w.machines {
		w.commit(m, entry.AppendWrites(nil, w.realHeader(m), nil), nil)
	}
	left := map[[2]string]time.Duration{}
	for i := range skipKeys {
		key := fmt.Sprint("k", i)
		call := &command.Call{Request: w.request(key, command.Command{Op: command.Holds, N: command.MaxPageItems})}
		page, err := w.owner(key).OpenHolds(call, -time.Hour)
		if must(w.t, err); page != nil {
			must(w.t, page.Read(func() {}))
		}
		for _, hold := range call.Results[0].Items {
			if hold.M != command.EndsWithCart {
				left[[2]string{key, hold.Key}] = time.Duration(hold.M) * time.Millisecond
			} else if w.write(hold.Key, command.Command{Op: command.CartExtend, M: 1}) == command.OK {
				w.deadlines[[2]string{hold.Key}] = max(w.deadlines[[2]string{hold.Key}], w.now+time.Millisecond)
				cart := w.send(w.request(hold.Key, command.Command{Op: command.CartGet})).Results[0].Cart()
				left[[2]string{hold.Key}] = time.Duration(cart.MillisLeft) * time.Millisecond
			}
		}
		held := int64(0)
		for name := range left {
			if strings.HasPrefix(name[0], key) {
				held++
			}
		}
		if row := w.send(w.request(key, counts)).Results[0]; row.Held != held {
			w.t.Fatalf("at %v, %s counts %d units as held, and lists %d", w.now, key, row.Held, held)
		}
	}
	return left
}

// check judges every deadline by real time. A deadline has an allowance for drift, and expires at the end of a Grain.
func (w *skipModel) check() {
	const slack = 3 * calendar.Grain
	left := w.timeLeft()
	meta := &w.owner("k0").meta
	mayBeLate := w.mayBeLateWhileStepsAre && meta.Skipping.IsPending() && meta.Clock > meta.Skipping.At
	for name, deadline := range w.deadlines {
		told, isLive := left[name]
		isLate := w.now+told > max(deadline, w.now)+slack || w.now > deadline+slack && !mayBeLate
		if !isLive && w.now <= deadline || isLive && isLate {
			w.t.Fatalf("at %v, %q is live (%v) for %v, and is due at %v", w.now, name, isLive, told, deadline)
		}
	}
}

// goOn runs the model for a time, and calls midway once a Skip's steps have passed some names but not all.
func (w *skipModel) goOn(d time.Duration, midway func()) {
	for end := w.now + d; w.now < end; w.now += time.Duration(w.IntN(12)) * time.Millisecond {
		if w.act(); w.IntN(100) == 0 {
			w.check()
		}
		if s := &w.owner("k0").meta.Skipping; midway != nil && s.From != "" && !s.IsCounting() {
			midway()
			midway = nil
		}
	}
	if midway != nil {
		w.t.Fatal("one step has passed all names")
	}
}

// mergeAtOnce merges the range of the holds with its right neighbour, whose clock has not skipped.
func (w *skipModel) mergeAtOnce() {
	left, right := w.owner("k0"), w.owner("y")
	freeze := keyspace.Freeze{Left: left.meta.Range.ID, Epoch: left.meta.Range.Epoch}
	w.admin(right, entry.AdminCommand{Kind: entry.Freeze, Freeze: freeze})
	for !left.Shared().CanAbsorb(right.Shared(), "y") {
		w.compact()
	}
	left.Give(right, 1)
	w.machines = slices.DeleteFunc(w.machines, func(m *Machine) bool { return m == right })
	w.admin(left, entry.AdminCommand{Kind: entry.Merge, Merge: &entry.MergeTerms{Right: right.meta.Range}})
}

func TestEveryDeadlineKeepsItsRealTimeWhileTheClockSkips(t *testing.T) {
	for _, format := range []formats.Version{formats.V11, formats.V12} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { skipAmongDeadlines(t, format) })
	}
}

func skipAmongDeadlines(t *testing.T, format formats.Version) {
	for name, test := range map[string]struct {
		skip   calendar.Skip
		midway func(*skipModel)
	}{
		"by an hour":      {calendar.Skip{At: time.Second, By: time.Hour}, (*skipModel).check},
		"by a second":     {calendar.Skip{At: time.Second, By: time.Second}, (*skipModel).check},
		"with a restart":  {calendar.Skip{At: time.Second, By: time.Minute}, func(w *skipModel) { w.checksums(); w.compact(); w.crash() }},
		"without entries": {calendar.Skip{At: time.Second, By: time.Minute}, func(w *skipModel) { w.now += 2 * time.Second }},
		"with a merge":    {calendar.Skip{At: time.Second, By: time.Minute}, (*skipModel).mergeAtOnce},
		"with a split": {calendar.Skip{At: time.Second, By: time.Minute}, func(w *skipModel) {
			w.admin(w.owner("k0"), entry.AdminCommand{Kind: entry.Split, Key: "k4", Child: 9})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newSkipModel(t, uint64(len(name)))
			if w.switchedTo(format); format >= formats.V12 && name == "without entries" {
				w.mayBeLateWhileStepsAre = true
			}
			for range 2500 {
				w.act()
			}
			w.admin(w.owner("k0"), entry.AdminCommand{Kind: entry.Skip, Skip: test.skip})
			clockAhead := w.owner("k0").meta.Clock - w.now
			w.goOn(3*time.Second, func() { test.midway(w) })
			for _, key := range []string{"k0", "k6"} {
				if w.check(); (w.owner(key).meta.Clock - w.now - clockAhead - test.skip.By).Abs() >= calendar.Grain {
					t.Errorf("the clock of %s is %v at %v", key, w.owner(key).meta.Clock, w.now)
				}
			}
			for range 20 {
				w.now += 350 * time.Millisecond
				w.check()
			}
			if name != "with a merge" { // a replay of that must be given the neighbour
				w.expectReplayToAgree()
			}
		})
	}
}

func TestASkipTakesSmallStepsAndAnIdleRangeAsksForThem(t *testing.T) {
	const open, perStep = 3000, int(skipPeriod * skipPairsPerSec / time.Second / movedPairs)
	w := newSkipModel(t, 1)
	for i := range 2 * open { // one key has more than a leap could record
		w.write("k0", holdFor(fmt.Sprint(i), 1, time.Hour))
	}
	for i := range open {
		w.write(fmt.Sprint("cart", i), withLines(command.CartReserve, 1, "k1", 1))
	}
	m := w.owner("k0")
	w.admin(m, m.SkipCommand(time.Hour))
	for m.meta.Skipping.IsPending() {
		wait, before := m.Due()-m.runsFrom, m.meta.Logical
		if wait <= 0 || wait > recordPeriod {
			t.Fatalf("the range wants its next entry in %v", wait)
		}
		w.now += wait
		h := w.realHeader(m)
		h.Now = 0 // so that the logical time counts what is moved
		if w.commit(m, entry.AppendWrites(nil, h, nil), nil); int(m.meta.Logical-before) > perStep+1 {
			t.Fatalf("one entry has moved %d deadlines", m.meta.Logical-before)
		}
	}
	if w.now > 4*time.Second || m.meta.Clock != w.now+time.Hour {
		t.Errorf("the clock is %v at %v", m.meta.Clock, w.now)
	}
}

func TestASkipThatWouldOverflowTheClockIsRefused(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour
	w := newSkipModel(t, 0)
	w.switchedTo(formats.V12)
	m := w.owner("k0")
	w.admin(m, m.SkipCommand(century/2*3))
	for w.now += time.Minute; m.meta.Skipping.IsPending(); w.now += time.Second {
		w.commit(m, entry.AppendWrites(nil, w.realHeader(m), nil), nil)
	}
	for _, skip := range []calendar.Skip{m.SkipCommand(century / 2 * 3).Skip, {At: math.MaxInt64, By: calendar.Grain}} {
		cmd := entry.AdminCommand{Kind: entry.Skip, Epoch: m.meta.Range.Epoch, Skip: skip}
		if effect := w.commit(m, cmd.Append(nil, w.realHeader(m)), nil); !effect.Refused {
			t.Fatalf("with its clock at %v, the range takes %+v", m.meta.Clock, skip)
		}
	}
}
