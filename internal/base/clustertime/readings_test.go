package clustertime_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
)

func TestOnlyWhatWasHeardBeforeAWriteBeganVouchesForIt(t *testing.T) {
	m := &machine{}
	r := clustertime.Readings{Clock: clustertime.NewClock(m), Window: window}
	hear := func(age time.Duration) { r.Hear(clustertime.Reading{Node: 1, Time: m.now - age}) }
	want := func(inStep bool, timestamp time.Duration, what string) {
		t.Helper()
		if r.InStep(1, timestamp) != inStep {
			t.Errorf("%s: in step is %v", what, !inStep)
		}
	}
	m.now = time.Hour
	want(false, m.now, "never heard of")
	hear(0)
	early := m.now
	for range 8 {
		m.now += window / 4
		want(true, m.now, "heard of lately")
		hear(0)
	}
	want(true, early, "heard of all along")

	m.now += window
	want(false, m.now, "silent")
	hear(window * 3 / 4)
	want(false, m.now, "after old news")
	inHand := m.now
	m.now++
	hear(0)
	want(false, inHand, "heard of only afterwards")
	want(true, m.now, "heard of again")
}

func TestANodeIsBehindOnlyForWritesThatBeganInALapse(t *testing.T) {
	m := &machine{}
	r := clustertime.Readings{Clock: clustertime.NewClock(m), Window: window}
	pass := func(by, age time.Duration) {
		m.now += by
		r.Hear(clustertime.Reading{Node: 1, Time: m.now - age})
	}
	want := func(behind bool, timestamp time.Duration, what string) {
		t.Helper()
		if r.Behind(1, timestamp) != behind {
			t.Errorf("%s: behind is %v", what, !behind)
		}
	}
	m.now = time.Hour
	pass(0, 0)
	want(true, m.now-time.Second, "before it was first heard of")
	for range 8 {
		pass(window/4, 0)
	}
	before := m.now
	pass(window*3/4, window*5/8)
	inHand := m.now
	want(true, inHand, "heard, with a slow clock")
	pass(time.Second, 0)
	want(false, before, "before the lapse")
	want(true, inHand, "caught up only afterwards")
	want(false, m.now, "caught up")
	pass(window*3/4, 0)
	want(true, inHand, "after a second lapse")

	for range 8 {
		pass(window/4, 0)
	}
	before = m.now
	pass(window*3/4, 0)
	want(false, before, "between lapses that are far apart")
}

func TestACopyIsOlderByTheLeadThatWasKnownWhenItBegan(t *testing.T) {
	m := &machine{}
	r := clustertime.Readings{Clock: clustertime.NewClock(m), Window: window}
	pass := func(by, age time.Duration) {
		m.now += by
		r.Hear(clustertime.Reading{Node: 1, Time: r.Clock.Now() - age})
	}
	want := func(older, timestamp time.Duration, what string) {
		t.Helper()
		if got := timestamp - r.Timestamp(1, timestamp); got != older {
			t.Errorf("%s: it is older by %v, and not %v", what, got, older)
		}
	}
	pass(time.Hour, 0)
	pass(time.Second, 50*time.Millisecond)
	want(0, r.Clock.Now(), "a message's delay")
	m.now += window / 4
	silent := r.Clock.Now()
	want(0, silent, "a silence")
	pass(time.Second, 0)

	inHand := r.Clock.Now()
	r.Clock.Leap(window / 8)
	want(0, inHand, "before a leap")
	want(window/8, r.Clock.Now(), "after it")
	pass(time.Second, window/8)
	ahead := r.Clock.Now()
	want(window/8, ahead, "heard, with a slow clock")
	pass(time.Second, 0)
	want(0, r.Clock.Now(), "caught up")
	for range 3 {
		pass(window/4, 0)
		want(window/8, ahead, "caught up only afterwards")
		want(0, silent, "before all that")
	}
}

func TestANodeIsSteadyOnlyIfItWasNearForAWholeWindow(t *testing.T) {
	m := &machine{}
	r := clustertime.Readings{Clock: clustertime.NewClock(m), Window: window}
	m.now = time.Hour
	for _, after := range []string{"it was first heard of", "a lapse"} {
		for quarters := range 7 {
			r.Hear(clustertime.Reading{Node: 1, Time: m.now})
			if r.Steady(1) != (quarters > 4) {
				t.Errorf("%d quarters of a window after %s, steady is %v", quarters, after, r.Steady(1))
			}
			m.now += window / 4
		}
		if m.now += window / 2; r.Steady(1) {
			t.Error("it is steady though it is silent")
		}
	}
}

func TestOldNewsIsNoLeadAndVouchesForNoMore(t *testing.T) {
	m := &machine{}
	clock := clustertime.NewClock(m)
	teller := clustertime.Readings{Clock: clock, Window: window}
	tell := func() *clustertime.Readings {
		started := &clustertime.Readings{Clock: clock, Window: window}
		news, _ := teller.News(0)
		started.Hear(news[0])
		return started
	}
	m.now = time.Hour
	teller.Hear(clustertime.Reading{Node: 1, Time: m.now})
	m.now += window / 20
	if older := m.now - tell().Timestamp(1, m.now); older != 0 {
		t.Errorf("a node that has just started makes a copy older by %v", older)
	}
	m.now += window / 4
	if lag := tell().Lag(1); lag != teller.Lag(1) {
		t.Errorf("a lag of %v is passed on as %v", teller.Lag(1), lag)
	}
}

func TestAReadingIsNewsOnceAndNotForLong(t *testing.T) {
	m := &machine{}
	r := clustertime.Readings{Clock: clustertime.NewClock(m), Window: window}
	m.now = time.Hour
	r.Hear(clustertime.Reading{Node: 1, Time: m.now})
	news, version := r.News(0)
	if !slices.Equal(news, []clustertime.Reading{{Node: 1, Time: m.now}}) {
		t.Errorf("the first news is %v", news)
	}
	m.now += time.Second
	r.Hear(clustertime.Reading{Node: 1, Time: m.now})
	if news, _ := r.News(version); news != nil {
		t.Errorf("a second later it is %v", news)
	}
	m.now += window
	if news, _ := r.News(0); news != nil {
		t.Errorf("a window later, a new neighbour is told %v", news)
	}
}
