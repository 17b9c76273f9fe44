//go:build sdk

package test

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The tests in this file are about which connection a call takes, what is said on it, and for how long it waits.

func TestARepeatHasTheDateOfItsFirstCopy(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		const later = firstTick + 1_000_000_000 // The client's clock has missed this, as it does a suspension.
		var nodes atomic.Pointer[scripted]
		nodes.Store(startScripted(t, 2, func(_ string, earlier int) string {
			if earlier == 0 {
				nodes.Load().tick.Store(later)
				return hangUp
			}
			return ":1"
		}))
		s := nodes.Load()
		d := f.start(t, settings{Addresses: s.addresses})
		d.expect(add, result(1))
		d.expect(add, result(1))
		s.mu.Lock()
		defer s.mu.Unlock()
		if first := s.dates[0]; first < firstTick || first >= later || s.dates[1] != first || s.dates[2] < later {
			t.Errorf("a write, its repeat and the next write had the dates %v", s.dates)
		}
	})
}

// The ticks may have stood still during the spell, or run on. A connection knows neither that, nor the present window.
func TestAWriteAfterAnIdleSpellIsDatedByATickThatWasHeardAndIsNotOld(t *testing.T) {
	t.Parallel()
	const later = firstTick + 500
	for name, c := range map[string]struct {
		window, idle time.Duration
		date         int64
	}{
		"a short spell":    {time.Hour, 2 * time.Second, firstTick},
		"a minute":         {time.Hour, 61 * time.Second, later},
		"most of a window": {10 * time.Second, 8 * time.Second, later},
	} {
		t.Run(name, func(t *testing.T) {
			eachForm(t, func(t *testing.T, f form) {
				t.Parallel()
				s := startScripted(t, 1, inTurn(":1"))
				s.idWindowMs.Store(c.window.Milliseconds())
				d := f.start(t, settings{Addresses: s.addresses})
				d.expect(add, result(1))
				s.tick.Store(later)
				time.Sleep(c.idle)
				d.expect(add, result(1))
				s.mu.Lock()
				defer s.mu.Unlock()
				if s.dates[1] != c.date {
					t.Errorf("the write is dated %d, and not %d", s.dates[1], c.date)
				}
			})
		})
	}
}

func TestAConnectionLearnsOfAShorterWindowWhenItsDateIsRefused(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		const later = firstTick + 500
		s := startScripted(t, 1, inTurn(":1", tooOld, ":1"))
		s.idWindowMs.Store(time.Hour.Milliseconds())
		d := f.start(t, settings{Addresses: s.addresses})
		d.expect(add, result(1))
		s.idWindowMs.Store(time.Second.Milliseconds())
		d.expect(add, result(1))
		s.tick.Store(later)
		time.Sleep(time.Second)
		d.expect(add, result(1))
		s.mu.Lock()
		defer s.mu.Unlock()
		if last := s.dates[len(s.dates)-1]; last != later {
			t.Errorf("a window later, a write is dated %d, and not %d", last, later)
		}
	})
}

func TestANodeThatDatesNoWritesIsUsedAllTheSame(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		nodes := startScripted(t, 1, inTurn(hangUp, ":1"))
		nodes.tick.Store(0)
		f.start(t, settings{Addresses: nodes.addresses}).expect(add, result(1))
	})
}

func TestALoneStrangerIsNotBelieved(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		defer silent.Close()
		stranger := startScripted(t, 1, inTurn(":1"))
		s := settings{Addresses: []string{silent.Addr().String(), stranger.addresses[0]}, TimeoutMs: shortMs}
		f.start(t, s).expect(add, failure("TRYAGAIN"))
		stranger.expectReceived(t)

		s.ClusterID, s.TimeoutMs = fmt.Sprintf("%x", stranger.cluster.Load()), 0
		f.start(t, s).expect(add, result(1))
	})
}

// A balancer leaves an open connection with a node that is cut off, and sends new ones elsewhere.
func TestAConnectionThatOnlyRefusesIsLeft(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		var nodes atomic.Pointer[scripted]
		nodes.Store(startScripted(t, 1, func(_ string, earlier int) string {
			s := nodes.Load()
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.sockets[earlier] == s.sockets[0] {
				return tryAgain
			}
			return ":1"
		}))
		f.start(t, settings{Addresses: nodes.Load().addresses}).expect(add, result(1))
	})
}

func TestAClientReturnsToItsNode(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		t.Parallel()
		nodes := startScripted(t, 2, inTurn(hangUp, ":1")) // It waits for both to answer, and so begins at home.
		d := f.start(t, settings{Addresses: nodes.addresses})
		eventually(t, func() error {
			d.expect(add, result(1))
			if _, by := nodes.log(); by[len(by)-1] != by[0] {
				return fmt.Errorf("it began with node %d, and stays with node %d", by[0], by[len(by)-1])
			}
			return nil
		})
		if key := *nodes.checkedKey.Load(); key != "kettle" {
			t.Errorf("it has asked its home about %q, and not about the key that the home had failed", key)
		}
	})
}

// trickle returns the reply to a feed_start, which takes so long to arrive.
func trickle(takes time.Duration) (reply, cursor string) {
	pieces := int(takes / pauseTime)
	return fmt.Sprintf("$%d\r\n%s", pieces, strings.Repeat("c"+pause, pieces)), strings.Repeat("c", pieces)
}

func TestAReplyThatIsStillArrivingIsNoSilence(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		for _, secure := range []bool{false, true} {
			t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) {
				t.Parallel()
				reply, cursor := trickle(5 * time.Second) // A node counts as frozen after 4 s.
				nodes := startScripted(t, 1, inTurn(reply))
				s := settings{Addresses: nodes.addresses}
				if secure {
					s.CAFile = nodes.useTLS(t)
				}
				f.start(t, s).expect(call("feed_start", "", ""), result(fmt.Sprintf("%q", cursor)))
			})
		}
	})
}

func TestAReplyThatIsStillArrivingEndsAtTheTimeout(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		reply, _ := trickle(waitLimit)
		nodes := startScripted(t, 1, inTurn(reply))
		d := f.start(t, settings{Addresses: nodes.addresses, TimeoutMs: shortMs / 3})
		d.expect(call("feed_start", "", ""), failure("TRYAGAIN"))
	})
}

func TestManyWaitsForTheFeedHoldUpNoOtherCall(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		const readers = 110 // Python's max_connections is 100.
		var waiting atomic.Int64
		release := make(chan struct{})
		nodes := startScripted(t, 1, func(command string, _ int) string {
			if command == addSent {
				return ":1"
			}
			waiting.Add(1)
			<-release
			return "*2\r\n$4\r\nnext\r\n*0"
		})
		d := f.start(t, settings{Addresses: nodes.addresses})
		var all sync.WaitGroup
		defer all.Wait()
		defer close(release)
		for range readers {
			read := request{Call: "feed_read", Args: []any{"cursor"}, Options: object{"wait_ms": 60_000}}
			all.Go(func() { d.do(read) })
		}
		eventually(t, func() error {
			if n := waiting.Load(); n < readers {
				return fmt.Errorf("only %d readers are waiting", n)
			}
			return nil
		})
		d.expect(add, result(1))
	})
}
