package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// keepBusy has the leader write each 10 ms.
func (g *group) keepBusy(d time.Duration) {
	for range d / (10 * time.Millisecond) {
		g.nodes[0].submitWrite()
		g.run(10 * time.Millisecond)
	}
}

func TestHiccupsCostARangesClockNothing(t *testing.T) {
	for name, held := range map[string]func(*node) *bool{
		"syncs": func(n *node) *bool { return &n.syncsHeld }, "applies": func(n *node) *bool { return &n.appliesHeld },
	} {
		g := newGroup(t, Settings{}, 3, 0)
		for range 10 {
			for _, hold := range []bool{true, false} {
				for _, n := range g.nodes {
					*held(n) = hold
				}
				g.keepBusy(450 * time.Millisecond)
			}
		}
		if lost := g.world.Now() - g.nodes[0].told; lost < 0 || lost > 30*time.Millisecond {
			t.Errorf("with hiccups of its %s, the clock is %v behind", name, lost)
		}
	}
}

func TestASlowRangeKeepsTime(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 0)
	for _, n := range g.nodes {
		n.syncTime = 400 * time.Millisecond
	}
	large := command.Request{Key: "k", Commands: []command.Command{{Op: command.Set, Value: strings.Repeat("v", 1<<20)}}}
	for range 10 {
		g.nodes[0].Submit([]*command.Call{{Request: large, Caller: new(write)}})
		g.run(500 * time.Millisecond)
	}
	if lost := g.world.Now() - g.nodes[0].told; lost > time.Second {
		t.Errorf("the clock has stood for %v", lost)
	}
}

func TestTheClockRunsOnWhileAnEntryWaits(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 0)
	leader := g.nodes[0]
	leader.appliesHeld = true
	large := command.Request{Key: "k", Commands: []command.Command{{Op: command.Set, Value: strings.Repeat("v", 1<<20)}}}
	leader.Submit([]*command.Call{{Request: large, Caller: new(write)}})
	g.run(5 * time.Second)
	leader.appliesHeld = false
	g.keepBusy(time.Second)
	if lost := g.world.Now() - leader.told; lost < 0 || lost > 30*time.Millisecond {
		t.Errorf("the clock is %v behind", lost)
	}
}

func TestTheStateIsToldWhenItsLastEntryWasMade(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 0)
	leader, began := g.nodes[0], g.world.Now()
	leader.appliesHeld, g.nodes[1].syncsHeld, g.nodes[2].syncsHeld = true, true, true
	leader.submitWrite()
	g.run(400 * time.Millisecond)
	g.nodes[1].syncsHeld = false
	g.run(10 * time.Millisecond)
	if at := leader.work[0].RunsFrom; at < began || at > began+time.Millisecond {
		t.Errorf("an entry of %v is said to be of %v", began, at)
	}
}

func TestWritesThatAreRefusedDoNotKeepTheTimeFromBeingTold(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 0)
	leader := g.nodes[0]
	leader.due = g.world.Now()
	for range 100 {
		leader.Submit([]*command.Call{{Request: command.Request{Key: "k", Commands: []command.Command{{Op: command.Del}}}, Deadline: 1, Caller: new(write)}})
		g.run(time.Millisecond)
	}
	if leader.told == 0 {
		t.Error("no entry has told the time")
	}
}
