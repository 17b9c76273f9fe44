package apply

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// skipInSteps has a range skip an hour, with the entries that it asks for. If that is not zero, it has an outage once
// it has begun to move deadlines. It returns the most bytes that one entry has put, and whether the steps were late.
func (w *skipModel) skipInSteps(m *Machine, outage time.Duration) (mostBytes int, wasLate bool) {
	clockAhead := m.meta.Clock - w.now
	w.admin(m, entry.AdminCommand{Kind: entry.Skip, Skip: calendar.Skip{At: time.Millisecond, By: time.Hour}})
	for s := &m.meta.Skipping; s.IsPending(); {
		must(w.t, m.Save())
		if w.now += max(m.Due()-m.runsFrom, skipPeriod); !s.IsCounting() {
			w.now, outage = w.now+outage, 0
		}
		w.commit(m, entry.AppendWrites(nil, w.realHeader(m), nil), nil)
		mostBytes, wasLate = max(mostBytes, m.UnsavedBytes()), wasLate || s.IsPending() && m.meta.Clock > s.At
	}
	if m.meta.Clock != w.now+clockAhead+time.Hour {
		w.t.Errorf("the clock is %v at %v", m.meta.Clock, w.now)
	}
	return mostBytes, wasLate
}

func TestNoEntryOfASkipMovesMoreThanAStep(t *testing.T) {
	const stepBytes = 4 << 20
	longHolds := func(w *skipModel) {
		key := "k" + strings.Repeat("x", 1000)
		w.write(key, add("delivery", 1_000_000))
		for i := range 6000 {
			w.write(key, holdFor(fmt.Sprint(i), 1, time.Hour))
		}
	}
	largeCarts := func(w *skipModel) {
		var lines []any
		for i := range 256 {
			key := fmt.Sprintf("k%03d%s", i, strings.Repeat("x", 990))
			w.write(key, add("delivery", 1000))
			lines = append(lines, key, 1)
		}
		for i := range 30 {
			if code := w.write(fmt.Sprint("cart", i), withLines(command.CartReserve, 1, lines...)); code != command.OK {
				w.t.Fatal(code)
			}
		}
	}
	for name, fill := range map[string]func(*skipModel){"long holds": longHolds, "large carts": largeCarts} {
		for _, outage := range []time.Duration{0, 5 * time.Second} {
			t.Run(fmt.Sprint(name, ", outage of ", outage), func(t *testing.T) {
				t.Parallel()
				w := newSkipModel(t, 1)
				w.switchedTo(formats.V12)
				fill(w)
				if most, wasLate := w.skipInSteps(w.owner("k0"), outage); most > stepBytes || wasLate != (outage > 0) {
					t.Errorf("one entry has put %d bytes; the steps were late: %v", most, wasLate)
				}
			})
		}
	}
}

func TestHoldsThatHaveEndedCountAgainstALeapAndAStep(t *testing.T) {
	const holds = maxLeapPairs + 1000
	w := newSkipModel(t, 1)
	w.switchedTo(formats.V12)
	m := w.owner("k0")
	for i := range holds {
		w.write("k0", holdFor(fmt.Sprint(i), 1, time.Hour))
	}
	must(t, m.Save())
	bounds := statedb.IDs.Bounds(m.meta.Range.Span)
	if isQuick, err := m.trees.ScansQuicklySince(bounds, m.meta.Clock, 2*holds, holds/2); isQuick {
		t.Errorf("so many recent pairs are quick to scan: %v", err)
	}
	for i := 1; i < holds; i++ {
		w.write("k0", command.Command{Op: command.Release, ID: fmt.Sprint(i)})
	}
	w.admin(m, m.SkipCommand(time.Hour))
	w.now += skipPeriod
	w.commit(m, entry.AppendWrites(nil, w.realHeader(m), nil), nil)
	if s := m.meta.Skipping; s.Tree != statedb.IDs || s.From == "" {
		t.Errorf("one step has passed all the holds that have ended: %+v", s)
	}
}

func TestKnownIssueAHoldThatFallsDueWhileASkipIsLateWaitsForIt(t *testing.T) {
	w := newSkipModel(t, 1)
	w.switchedTo(formats.V12)
	m := w.owner("k0")
	w.write("k0", holdFor("first", 1, 5*time.Second))
	for i := range 12_000 {
		w.write("k1", holdFor(fmt.Sprint(i), 1, time.Hour))
	}
	tellTime := func(elapsed time.Duration) {
		w.now += elapsed
		w.commit(m, entry.AppendWrites(nil, w.realHeader(m), nil), nil)
	}
	w.admin(m, m.SkipCommand(time.Hour))
	for s := &m.meta.Skipping; s.IsCounting() || s.From == ""; {
		tellTime(skipPeriod)
	}
	tellTime(time.Minute)
	var shown error
	if w.send(w.request("k0", counts)).Results[0].Held != 0 {
		shown = errors.New("a hold is live after an outage that has outlasted it")
	}
	knownissue.Expect(t, "skip-stops-range", shown)
	for m.meta.Skipping.IsPending() {
		tellTime(skipPeriod)
	}
	if held := w.send(w.request("k0", counts)).Results[0].Held; held != 0 {
		t.Errorf("%d units are still held after the skip", held)
	}
}
