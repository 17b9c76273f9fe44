package resp

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/routing/router"
)

func TestAWriteIsRefusedIfItWasSentBeforeIdsAreSureToBeRemembered(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, sendWritesWithDates) // or a pulse could see the ticks jump, and freeze the connection's gate
}

func sendWritesWithDates(t *testing.T) {
	s := serve(t, new(fake), Config{})
	sentAt := func(tick ticks.Tick) string {
		return fmt.Sprintf("CLIENT SENTAT %d => %d", tick, s.heard.Reading().Now)
	}
	hear := func(r ticks.Reading) *rawClient {
		s.heard.Hear(r)
		s.gates.SetFloor(r.Now)
		return s.dial(t)
	}
	const applied, refused = "CART.RELEASE cart => OK", "CART.RELEASE cart => -TRYAGAIN"

	first := s.heard.Reading()
	reading := first
	reading.Now = first.Now.Add(first.Window)
	hear(reading).script(
		applied, sentAt(first.Now), refused, refused, "STOCK.GET k => [0 0]", sentAt(first.Now+1), applied,
		"CLIENT SENTAT soon => -ERR", "CLIENT SENTAT 0 => -ERR",
	)

	// A date that has run ahead of the ticks would make a delayed copy look fresh.
	c := hear(reading)
	c.script(sentAt(reading.Next().Now), applied, sentAt(reading.Now.Add(3*reading.Period())))
	if c.send("CART.RELEASE cart"); !strings.Contains(c.reply(), "TRYAGAIN") {
		t.Error("a write that is dated ahead is taken")
	}

	// Nobody knows any more how short the window was before it changed.
	justBefore := reading.Now - ticks.Tick(0).Add(5*time.Second)
	hear(reading.WithWindow(ticks.MaxWindow)).script(sentAt(first.Now+1), refused, sentAt(justBefore), applied)
}

func TestAnOldWriteIsNotStaleWhileACopyOfItMayYetApply(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := new(fake)
		s, held := serve(t, f, Config{Timeout: testTimeout}), f.hold(func(*command.Call) bool { return true })
		s.heard.Hear(s.heard.Reading().WithWindow(ticks.MinWindow))
		s.tick(0)
		c := s.dial(t)
		c.send("CART.RELEASE settled", "CART.RELEASE refused", "CART.RELEASE doubted", "CART.RELEASE doubted")
		settled, refused, doubted := next(t, held), next(t, held), next(t, held)
		time.Sleep(2 * ticks.MinWindow)
		settled.Finish(command.Unknown)
		refused.Finish(command.Unavailable)
		next(t, held).Finish(command.Stale)
		c.expect("-STALE", "-STALE")
		doubted.Finish(command.Unknown)
		c.expect("-UNKNOWN", "-UNKNOWN")
		next(t, held).Finish(command.Stale)
	})
}

// Another node may have said STALE to its repeat, and no range would refuse its stamp.
func TestAWriteInDoubtIsNotSubmittedAfterTheWindowWhileTheTicksStandStill(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const window = 5 * time.Second
		f := new(fake)
		s, held := serve(t, f, Config{Timeout: time.Second}), f.hold(func(*command.Call) bool { return true })
		s.heard.Hear(s.heard.Reading().WithWindow(window))
		s.tick(0)
		c := s.dial(t)
		c.send("STOCK.ADD k -1 sale")
		next(t, held).Finish(command.Unknown)
		arrivedBy, lastEnded := time.Now(), time.Time{}
		c.expect("-UNKNOWN")
		for time.Since(arrivedBy) < 2*window {
			select {
			case call := <-held:
				time.Sleep(cmp.Or(call.Timeout, router.DefaultTimeout))
				call.Finish(command.Unknown)
				lastEnded = time.Now()
			case <-time.After(window):
			}
		}
		if lasted := lastEnded.Sub(arrivedBy).Round(100 * time.Millisecond); lasted != window {
			t.Fatalf("the write was submitted for %v", lasted)
		}
		c.script("STOCK.GET k => -TRYAGAIN")
		for range 12 {
			s.tick(1)
			time.Sleep(s.heard.Reading().Period())
		}
		next(t, held).Finish(command.Stale)
		time.Sleep(time.Millisecond)
		c.send("STOCK.GET k")
		f.finish(next(t, held))
		c.expect("[0 0]")
	})
}

// A first copy may lie in the log of a range that has no majority, and is then applied when that returns.
func TestKnownIssueAnOldWriteIsStaleThoughItsRangeHasNotSpoken(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := new(fake)
		s, held := serve(t, f, Config{Timeout: testTimeout}), f.hold(func(*command.Call) bool { return true })
		s.heard.Hear(s.heard.Reading().WithWindow(ticks.MinWindow))
		s.tick(0)
		c := s.dial(t)
		c.send("STOCK.ADD k -1 sale")
		call := next(t, held)
		time.Sleep(2 * ticks.MinWindow)
		call.Finish(command.Unavailable)
		var shown error
		if c.reply() == "-STALE" {
			shown = errors.New("the answer is STALE")
		}
		knownissue.Expect(t, "stale-write-applies-later", shown)
	})
}

func TestAnOldWriteIsStaleThoughItIsRefusedForItsToken(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		var records tokenRecords
		var unsure atomic.Bool
		f, tokens := new(fake), records.gate()
		tokens.Sure = func() bool { return !unsure.Load() }
		s := serve(t, f, Config{Gate: tokens, Timeout: time.Minute})
		held := f.hold(func(*command.Call) bool { return true })
		s.heard.Hear(s.heard.Reading().WithWindow(ticks.MinWindow))
		s.tick(0)
		c := s.dial(t)
		c.send("AUTH "+records.issue(t, "till", auth.Grant{Role: auth.Write}), "STOCK.GET slow")
		c.expect("OK")
		slow := next(t, held)
		unsure.Store(true)
		c.send("STOCK.ADD k -1 sale", "STOCK.GET k")
		time.Sleep(2 * ticks.MinWindow)
		f.finish(slow)
		c.expect("[0 0]", "-STALE", "-TRYAGAIN")
	})
}
