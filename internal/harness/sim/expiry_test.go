package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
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
