package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/multiraft/host"
)

// Each hold has another power of two as its quantity, so a count shows which are live. The key always has one that has just run out.
func TestReadsOfABusyKeyOnSlowDisksAreAnsweredAndShowNoHoldLate(t *testing.T) {
	t.Parallel()
	const holds, late = 40, 2 * time.Second
	for _, ttl := range []time.Duration{10 * time.Millisecond, 4 * time.Second} {
		w := newTimeWarp(1)
		send := func(key string, c command.Command, done func(*command.Call)) {
			q := command.Request{Key: key, Commands: []command.Command{c}}
			w.clients[0].Submit([]*command.Call{{Request: q, Timeout: 10 * time.Second, Caller: command.CallerFunc(done)}})
		}
		w.ask(w.clients[0], command.Request{Key: "k", Commands: []command.Command{{Op: command.StockAdd, N: 1 << holds, ID: "a"}}})
		for _, m := range w.Machines {
			m.SlowSync = 900 * time.Millisecond
		}
		var grantedAt [holds]time.Duration
		for i := range holds {
			w.After(time.Duration(i)*500*time.Millisecond, func() {
				send("k", command.Command{Op: command.Reserve, ID: fmt.Sprint(i), N: 1 << i, M: ttl.Milliseconds()}, func(*command.Call) { grantedAt[i] = w.Now() })
			})
		}
		sched.Every(w.Spawn(0), 70*time.Millisecond, func() {
			began := w.Now()
			send("k", command.Command{Op: command.StockGet}, func(c *command.Call) {
				if c.Status != command.Done {
					w.Failf("a read ended %v", c.Status)
					return
				}
				for i, at := range grantedAt {
					if c.Results[0].Held&(1<<i) != 0 && at != 0 && began > at+ttl+late {
						w.Failf("a hold of %v was shown %v after that", ttl, began-at-ttl)
					}
				}
			})
		})
		w.Run(30 * time.Second)
		if w.Close(); w.Failure() != nil {
			t.Error(w.Failure())
		}
	}
}

func TestACartWaitsToExpireWhileItsLeaderHasNoMemoryForWrites(t *testing.T) {
	t.Parallel()
	tuning := host.DefaultTuning(1, 64<<20)
	tuning.JournalBytes, tuning.SaveBytes = 4<<20, 1
	w := newOneCart(t, tuning, 10*time.Second)
	w.stallLeader("compact", 15*time.Second)
	isRefused := false
	for ; !isRefused; w.Run(100 * time.Millisecond) {
		set := command.Command{Op: command.Set, Value: strings.Repeat("v", 512<<10)}
		w.serial++
		w.askLeader(fmt.Sprint("0/", w.serial), set, 0, func(c *command.Call) { isRefused = c.Cause == command.Storage })
		if w.serial > 50 {
			t.Fatal("the store does not stall")
		}
	}
	var tend *command.Call
	w.askLeader("0/cart", command.Command{Op: command.CartTend}, 0, func(c *command.Call) { tend = c })
	w.Require("an answer", time.Second, func() bool { return tend != nil })
	var taken error
	if tend.Status == command.Done {
		taken = errors.New("a store that has no memory for writes takes the command that begins an expiry")
	}
	knownissue.Expect(t, "expiring-long-carts-overruns-memory", taken)
	w.Run(17 * time.Second)
	for _, m := range w.Machines {
		if open := m.Member().Carts.Stats().OpenCarts; open != 0 {
			t.Errorf("after the compactions, %v has %d open carts", m, open)
		}
	}
}
