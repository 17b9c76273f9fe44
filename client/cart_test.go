package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/statemachine/rules"
)

// shop is a fake that goes by the real rules. The keys a, b and c have nine units each.
type shop struct {
	*fake
	rows     map[string]*rules.Row
	outcomes map[[2]string]*rules.Outcome
}

// newShop applies every call that intercept does not take. That runs with the fake's mutex held.
func newShop(t *testing.T, intercept func(*command.Call) (taken bool)) *shop {
	s := &shop{rows: map[string]*rules.Row{}, outcomes: map[[2]string]*rules.Outcome{}}
	for _, key := range []string{"a", "b", "c"} {
		s.rows[key] = &rules.Row{Kind: rules.Stock, Count: 9}
	}
	s.fake = newFakeWithWindow(t, time.Hour, func(_ keyspace.NodeID, c *command.Call) {
		if !intercept(c) {
			s.apply(c)
		}
	})
	return s
}

func (s *shop) apply(c *command.Call) {
	name := [2]string{strings.Clone(c.Key), strings.Clone(c.Commands[0].ID)}
	if s.outcomes[name] == nil {
		s.outcomes[name] = &rules.Outcome{}
	}
	answer(c, rules.WriteStock(&c.Commands[0], s.rows[c.Key], s.outcomes[name]))
}

// refusedForSpace refuses what a full disk does: every add and reserve, and whatever would need a new record.
func (s *shop) refusedForSpace(c *command.Call) bool {
	o := s.outcomes[[2]string{c.Key, c.Commands[0].ID}]
	refused := !c.MayFree() || o == nil || o.Op == 0
	if refused {
		c.Finish(command.DiskFull)
	}
	return refused
}

// want checks what is on hand and held of each key.
func (s *shop) want(t *testing.T, counts string) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	a, b, c := s.rows["a"], s.rows["b"], s.rows["c"]
	if got := fmt.Sprintf("%d/%d %d/%d %d/%d", a.Count, a.Held, b.Count, b.Held, c.Count, c.Held); got != counts {
		t.Errorf("the counts are %s, want %s", got, counts)
	}
}

var twoLines = []client.Line{{Key: "a", Quantity: 1}, {Key: "b", Quantity: 1}}

func TestARefusedRepeatOfASoldCartReleasesTheLineThatItAdded(t *testing.T) {
	s := newShop(t, func(*command.Call) bool { return false })
	c := s.dial(t)
	_, err := c.ReserveCart(t.Context(), "cart", time.Minute, twoLines...)
	check(t, errors.Join(err, c.Commit(t.Context(), "a", "cart")))
	_, err = c.ReserveCart(t.Context(), "cart", time.Minute, client.Line{Key: "a", Quantity: 2}, twoLines[1], client.Line{Key: "c", Quantity: 1})
	wantKinds(t, err, client.ErrRefused, client.ErrConflict)
	s.want(t, "8/0 9/1 9/0")
}

// The first call cannot have a. Its release of b is delayed until a repeat has succeeded, and lands just before any commit.
func TestACartIsSoldWholeThoughAnEarlierReserveIsStillFailing(t *testing.T) {
	var s *shop
	var release *command.Call
	land := func() {
		if release != nil {
			s.apply(release)
			release = nil
		}
	}
	away, delayed := true, make(chan struct{})
	s = newShop(t, func(c *command.Call) bool {
		switch cmd := c.Commands[0]; {
		case c.Key == "a" && (cmd.Op == command.Reserve && away || cmd.Op == command.Release && cmd.ID == "cart"):
			c.Finish(command.Overloaded)
			return true
		case cmd.Op == command.Release && cmd.ID == "cart" && away:
			release, away = c, false
			close(delayed)
			return true
		case cmd.Op == command.Commit:
			land()
		}
		return false
	})
	first, second, ended := s.dial(t), s.dial(t), make(chan struct{})
	go func() {
		defer close(ended)
		first.ReserveCart(t.Context(), "cart", time.Minute, twoLines...)
	}()
	<-delayed
	cart, err := second.ReserveCart(t.Context(), "cart", time.Minute, twoLines...)
	check(t, err)
	if err = second.CommitCart(t.Context(), cart); !errors.Is(err, client.ErrReleased) || errors.Is(err, client.ErrPartlySold) {
		t.Errorf("the sale ended with %v", err)
	}
	s.mu.Lock()
	land()
	s.mu.Unlock()
	first.Close()
	<-ended
	s.want(t, "9/1 9/0 9/0")
}

func TestAFailedRepeatLeavesASaleThatItCannotSee(t *testing.T) {
	var away atomic.Bool
	s := newShop(t, func(c *command.Call) bool {
		taken := away.Load() && c.Key == "b" && c.Commands[0].Op == command.Commit
		if taken {
			c.Finish(command.Forbidden)
		}
		return taken
	})
	c := s.dial(t)
	cart, err := c.ReserveCart(t.Context(), "cart", time.Minute, twoLines...)
	check(t, err)
	away.Store(true)
	if err := c.CommitCart(t.Context(), cart); !errors.Is(err, client.ErrPartlySold) {
		t.Fatalf("the sale ended with %v", err)
	}
	away.Store(false)
	_, err = c.ReserveCart(t.Context(), "cart", time.Minute, twoLines[1], client.Line{Key: "c", Quantity: 10})
	wantKinds(t, err, client.ErrRefused, client.ErrInsufficient)
	check(t, c.CommitCart(t.Context(), cart))
	s.want(t, "8/0 8/0 9/0")
}

func TestARepeatOfASoldCartFailsIfALineIsNotHeld(t *testing.T) {
	for name, refusal := range map[string]command.Status{"busy": command.Overloaded, "forbidden": command.Forbidden} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, func(c *command.Call) bool {
				taken := c.Key == "c" && c.Commands[0].Op == command.Reserve
				if taken {
					c.Finish(refusal)
				}
				return taken
			})
			c := s.dial(t)
			_, err := c.ReserveCart(t.Context(), "cart", time.Minute, twoLines...)
			check(t, errors.Join(err, c.Commit(t.Context(), "a", "cart")))
			cart, err := c.ReserveCart(t.Context(), "cart", time.Minute, twoLines[0], twoLines[1], client.Line{Key: "c", Quantity: 1})
			if !errors.Is(err, client.ErrPartlySold) {
				t.Errorf("it ended with %v", err)
			}
			s.want(t, "8/0 9/1 9/0")
			if err := c.CommitCart(t.Context(), cart); !errors.Is(err, client.ErrPartlySold) {
				t.Errorf("its sale ended with %v", err)
			}
			s.want(t, "8/0 8/0 9/0")
		})
	}
}

func TestACancelledRepeatReleasesNothing(t *testing.T) {
	for name, op := range map[string]command.Op{"as it asks": command.Extend, "as it reserves": command.Reserve} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var repeating atomic.Bool
			s := newShop(t, func(c *command.Call) bool {
				taken := c.Commands[0].Op == op && repeating.Swap(false)
				if taken {
					cancel()
					c.Finish(command.Unavailable)
				}
				return taken
			})
			c := s.dial(t)
			_, err := c.ReserveCart(t.Context(), "cart", time.Minute, twoLines...)
			check(t, err)
			repeating.Store(true)
			if _, err = c.ReserveCart(ctx, "cart", time.Minute, twoLines...); err != nil {
				t.Errorf("it ended with %v", err)
			}
			s.want(t, "9/1 9/1 9/0")
		})
	}
}

func TestACartThatFailsAsTheDisksFillIsReleased(t *testing.T) {
	var s *shop
	s = newShop(t, func(c *command.Call) bool { return s.rows["a"].Held > 0 && s.refusedForSpace(c) })
	if _, err := s.dial(t).ReserveCart(t.Context(), "cart", time.Minute, twoLines[0], client.Line{Key: "b", Quantity: 10}); err == nil {
		t.Error("it succeeded")
	}
	s.want(t, "9/0 9/0 9/0")
}

// The seller stops after a. A repeat without that line then fails, so only the claim can keep it from releasing b.
func TestAFailedRepeatLeavesAStoppedSale(t *testing.T) {
	for _, c := range []struct {
		name                                       string
		byHand, fullBefore, fullAfter, late, known bool
	}{
		{name: "the disks have filled since", fullAfter: true},
		{name: "it was made by hand", byHand: true, known: true},
		{name: "it began on full disks", fullBefore: true, known: true},
		{name: "the id window has passed", late: true, known: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			var s *shop
			var full, stopped atomic.Bool
			s = newShop(t, func(call *command.Call) bool {
				if stopped.Load() && call.Key == "b" && call.Commands[0].Op == command.Commit {
					call.Finish(command.Forbidden)
					return true
				}
				return full.Load() && s.refusedForSpace(call)
			})
			ctx, seller := t.Context(), s.dial(t)
			cart, err := seller.ReserveCart(ctx, "cart", time.Hour, twoLines...)
			check(t, err)
			full.Store(c.fullBefore)
			stopped.Store(true)
			if c.byHand {
				check(t, errors.Join(seller.Extend(ctx, "a", "cart", time.Hour), seller.Extend(ctx, "b", "cart", time.Hour), seller.Commit(ctx, "a", "cart")))
			} else if err := seller.CommitCart(ctx, cart); !errors.Is(err, client.ErrPartlySold) {
				t.Fatalf("the sale ended with %v", err)
			}
			full.Store(c.fullAfter)
			stopped.Store(false)
			s.mu.Lock()
			maps.DeleteFunc(s.outcomes, func(name [2]string, _ *rules.Outcome) bool { return c.late && name[1] != "cart" })
			s.mu.Unlock()
			if _, err = seller.ReserveCart(ctx, "cart", time.Hour, twoLines[1], client.Line{Key: "c", Quantity: 10}); err == nil {
				t.Fatal("the repeat succeeded")
			}
			if err = seller.CommitCart(ctx, cart); c.known {
				knownissue.Expect(t, "unclaimed-sale-meets-release", err)
			} else {
				check(t, err)
			}
		})
	}
}

// The repeat finds no holds. The first call then makes them, and its sale begins. The repeat cannot tell b from c.
func TestARepeatThatIsOvertakenByASaleReleasesOnlyTheLineThatItAdded(t *testing.T) {
	var s *shop
	s = newShop(t, func(c *command.Call) bool {
		if c.Commands[0].Op == command.Reserve && s.rows["a"].Count == 9 {
			for _, l := range twoLines {
				first := &rules.Outcome{}
				rules.WriteStock(&command.Command{Op: command.Reserve, N: l.Quantity, M: time.Minute.Milliseconds()}, s.rows[l.Key], first)
				s.outcomes[[2]string{l.Key, "cart"}] = first
			}
			rules.WriteStock(&command.Command{Op: command.Commit}, s.rows["a"], s.outcomes[[2]string{"a", "cart"}])
		}
		return false
	})
	c := s.dial(t)
	_, err := c.ReserveCart(t.Context(), "cart", time.Minute, client.Line{Key: "a", Quantity: 2}, twoLines[1], client.Line{Key: "c", Quantity: 1})
	if !errors.Is(err, client.ErrConflict) {
		t.Fatalf("it ended with %v", err)
	}
	check(t, c.Commit(t.Context(), "b", "cart"))
	var shown error
	if c.Extend(t.Context(), "c", "cart", time.Minute) == nil {
		shown = errors.New("the added line is still held")
	}
	knownissue.Expect(t, "refused-repeat-keeps-added-line", shown)
}

func TestACartIsSoldThoughTheDiskHasNoRoomForItsClaim(t *testing.T) {
	s := newShop(t, func(c *command.Call) bool {
		taken := c.Commands[0].ID != "cart"
		if taken {
			c.Finish(command.DiskFull)
		}
		return taken
	})
	c := s.dial(t)
	cart, err := c.ReserveCart(t.Context(), "cart", time.Minute, twoLines...)
	check(t, errors.Join(err, c.CommitCart(t.Context(), cart)))
	s.want(t, "8/0 8/0 9/0")
}
