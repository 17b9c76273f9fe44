package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/server/core"
)

var lateSeeds = flag.Uint64("late.seeds", 6, "how many seeds TestHoldsCountFromSendingAndIDsFromTheLastReadThatMissedThem runs")

// The checker counts a window from when its command was sent. But a command takes effect later than any read that has missed it.
func TestHoldsCountFromSendingAndIDsFromTheLastReadThatMissedThem(t *testing.T) {
	t.Parallel()
	seeds := *lateSeeds
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := newTimeWarp(seed).holdThroughDelays(); err != nil {
				t.Error(err)
			}
		})
	}
}

func (w *timeWarp) holdThroughDelays() error {
	defer w.Close()
	for round := range 8 {
		for i := range 12 {
			w.After(w.Between(0, 3*time.Second), func() { w.watchHold(fmt.Sprint("k", w.IntN(100), "/", round, "/", i)) })
		}
		w.After(w.Between(0, 3*time.Second), w.splitAnywhere)
		for range 2 {
			w.Run(w.Between(0, 1500*time.Millisecond))
			w.delayEntries()
		}
	}
	w.Run(3 * warpWindow)
	return w.Failure()
}

func (w *timeWarp) splitAnywhere() {
	key := fmt.Sprint("k", w.IntN(100))
	for _, m := range w.Machines {
		m.Do(func(m *core.Member) { m.Split(key, func(error) {}) })
	}
}

// delayEntries keeps entries waiting for some seconds, in one way or another.
func (w *timeWarp) delayEntries() {
	var undo []func()
	kind, sync := w.IntN(7), w.Between(100*time.Millisecond, 950*time.Millisecond)
	for _, m := range w.Machines {
		switch {
		case kind == 0 || kind == 1:
			m.SlowSync, undo = sync, append(undo, func() { m.SlowSync = 0 })
		case w.Chance(0.3):
		case kind == 2:
			m.Kill()
			undo = append(undo, m.Start)
		case kind == 3:
			undo = append(undo, w.Net.Hold(w.Any().ID, m.ID), w.Net.Hold(w.Any().ID, m.ID))
		case kind == 4, kind == 5:
			p := m.Process()
			p.Pause()
			p.FreezeClock(kind == 5 && w.Chance(0.5))
			undo = append(undo, func() { p.FreezeClock(false); p.Resume() })
		default:
			undo = append(undo, stallApplies(m)...)
		}
	}
	w.Run(w.Between(300*time.Millisecond, 5*time.Second))
	if m := w.Any(); w.Chance(0.5) { // so that another may have to lead
		defer m.Start()
		defer w.Run(time.Second)
		defer m.Kill()
	}
	for _, f := range undo {
		f()
	}
}

func stallApplies(m *cluster.Machine) (undo []func()) {
	for _, pool := range m.Process().Pools() {
		if pool.Name == "apply" {
			undo = append(undo, pool.Stall())
		}
	}
	return undo
}

// watchHold makes a hold and extends it, each time along with a delivery of one, by which reads show whether that has taken effect.
func (w *timeWarp) watchHold(key string) {
	send := func(done func(*command.Call), commands ...command.Command) {
		w.clients[0].Submit([]*command.Call{{Request: command.Request{Key: key, Commands: commands}, Caller: command.CallerFunc(done)}})
	}
	began := w.Now()
	sent, missed := [2]time.Duration{began, began}, began
	var ttls [2]time.Duration // the extension's is zero until it is known to have been granted
	for i := range ttls {
		ttls[i] = w.Between(time.Millisecond, 3*time.Second).Truncate(time.Millisecond)
	}
	first, extension := command.Command{Op: command.StockAdd, N: 1, ID: "a"}, ttls[1]
	send(func(*command.Call) {}, first, command.Command{Op: command.Reserve, ID: "h", N: 1, M: ttls[0].Milliseconds()})
	ttls[1] = 0
	w.After(w.Between(0, world.Pick(w.World, 50*time.Millisecond, time.Second)), func() {
		sent[1] = w.Now()
		send(func(c *command.Call) {
			if c.Status == command.Done && c.Results[1].Code == command.OK {
				ttls[1] = extension
			}
		}, command.Command{Op: command.StockAdd, N: 10, ID: "b"}, command.Command{Op: command.Extend, ID: "h", M: extension.Milliseconds()})
	})
	repeatAt, ended := time.Duration(0), time.Duration(0)
	var poll func()
	poll = func() {
		asked := w.Now()
		send(func(c *command.Call) {
			if c.Status != command.Done {
				return
			}
			stock := c.Results[0]
			if stock.N%10 == 0 {
				missed = max(missed, asked)
			}
			if stock.N%10 > 0 && stock.Held == 0 && ended == 0 {
				ended = w.Now()
			}
			if stock.N%10 > 1 {
				w.Failf("%s: an id that took effect after %v was forgotten by %v", key, missed, repeatAt)
			}
			if ended != 0 && (ended < sent[0]+ttls[0] || ttls[1] != 0 && ended < sent[1]+ttls[1]) {
				w.Failf("%s: a hold with ttls of %v, from after %v, had ended at %v", key, ttls, sent, ended)
			}
		}, command.Command{Op: command.StockGet})
		if left := missed + warpWindow - asked; repeatAt == 0 && left > 0 && left < 200*time.Millisecond {
			repeatAt = asked
			if ended != 0 { // so the first has been applied
				send(func(*command.Call) {}, first)
			}
		}
		if asked < began+2*warpWindow {
			w.After(100*time.Millisecond, poll)
		}
	}
	poll()
}
