package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

func TestAnUntouchedHoldsExpiryReachesTheFeedInTime(t *testing.T) {
	t.Parallel()
	for _, ttl := range []time.Duration{5 * time.Second, 100 * time.Second} { // only the first has an appointment
		for _, c := range []struct{ surveyed, failsOver bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			t.Run(fmt.Sprint(ttl, c), func(t *testing.T) {
				w := newTestCluster(t, 1)
				f := followFeed(w.Cluster)
				if c.surveyed { // or else it is the new leader's first survey that finds the holds
					w.Run(5 * time.Second)
				}
				for i, key := range []string{"0/a", "0/b"} {
					f.ask(command.Request{Key: key, Commands: []command.Command{
						{Op: command.StockAdd, ID: "delivery", N: 5},
						{Op: command.Reserve, ID: "hold", N: 2, M: int64(i+1) * ttl.Milliseconds()},
					}})
				}
				began := w.Now()
				w.Require("the feed has the writes", feedLagLimit, func() bool { return f.counts.Count == 4 })
				if leader, _ := w.Leader(w.RangeOf("0").ID); c.failsOver {
					leader.Kill()
				}
				for expired := 1; expired <= 2; expired++ {
					limit := began + time.Duration(expired)*ttl + feedLagLimit - w.Now()
					w.Require("the feed has an expiry", limit, func() bool { return f.counts.Count == 4+expired })
				}
				f.finish()
			})
		}
	}
}

// One value is overwritten until its history would have filled the disks twice.
func TestTheHistoryGivesWayBeforeADiskFills(t *testing.T) {
	t.Parallel()
	const diskBytes, valueBytes = 32 << 20, 64 << 10
	w := tunedTestCluster(t, 1, host.DefaultTuning(1, 64<<20))
	f := followFeed(w.Cluster)
	first := f.first
	for i := 0; i < 2*diskBytes/valueBytes && w.Failure() == nil; i++ {
		set := command.Command{Op: command.Set, Value: fmt.Sprint(i, strings.Repeat("v", valueBytes))}
		f.ask(command.Request{Key: "0", Commands: []command.Command{set}})
		w.Run(200 * time.Millisecond)
		for _, m := range w.Machines {
			history := m.Member().Host.History().Bytes()
			m.Disk.Size, m.Disk.Free = diskBytes, uint64(max(0, diskBytes-history))
			if m.Member().Host.Health().Full {
				t.Fatalf("after %d writes, %v is full with a history of %d bytes", i, m, history)
			}
		}
	}
	if f.first != first {
		t.Error("a reader that kept up had to start again")
	}
	if code := f.ask(first.Request(command.FeedSweep, 1)).Code; code != command.Trimmed {
		t.Errorf("the first cursor is answered %v", code)
	}
}

func TestAnIdleRangeGivesBackItsHistory(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	var slowest time.Duration
	w.insist(w.next(command.StockAdd), time.Second, w.Now(), &slowest)
	nodesWithHistory := func() (nodes int) {
		for _, m := range w.Machines {
			if bytes := m.Member().Host.History().Bytes(); bytes > 0 {
				nodes++
			}
		}
		return nodes
	}
	w.Require("the event is saved", time.Minute, func() bool { return nodesWithHistory() == 3 })
	w.Machines[0].Do(func(m *core.Member) { m.Directory.SetHistoryWindow(0, time.Minute, func(error) {}) })
	if w.Run(30 * time.Second); nodesWithHistory() != 3 {
		t.Error("the event has gone early")
	}
	w.Require("the event goes", time.Minute, func() bool { return nodesWithHistory() == 0 })
}

func TestOneFullDiskStopsNoReaderThatKeepsUp(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	f := followFeed(w.Cluster)
	w.Machines[0].Disk.Free = 900 << 20
	for range 30 {
		f.ask(w.next(command.StockAdd))
		w.Run(time.Second)
	}
	if f.finish(); f.counts.Count != 30 {
		t.Errorf("the reader has had %d events since it last started", f.counts.Count)
	}
}

func TestAFloodOfLargeValuesStopsNoReaderThatKeepsUp(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	f := followFeed(w.Cluster)
	first := f.first
	for i := range 300 {
		set := command.Command{Op: command.Set, Value: fmt.Sprint(i, strings.Repeat("v", 256<<10))}
		f.ask(command.Request{Key: "0", Commands: []command.Command{set}})
	}
	if w.Run(5 * time.Second); f.first != first {
		t.Error("a reader that kept up had to start again")
	}
}
