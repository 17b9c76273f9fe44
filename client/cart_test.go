package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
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
		s.rows[key] = &rules.Row{Kind: rules.Stock, OnHand: 9}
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

// want checks what is on hand and held of each key.
func (s *shop) want(t *testing.T, counts string) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	a, b, c := s.rows["a"], s.rows["b"], s.rows["c"]
	if got := fmt.Sprintf("%d/%d %d/%d %d/%d", a.OnHand, a.Held, b.OnHand, b.Held, c.OnHand, c.Held); got != counts {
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

func TestANamedCartThatIsCancelledFailsAndIsReleased(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s := newShop(t, func(c *command.Call) bool {
		taken := c.Key == "b" && c.Commands[0].Op == command.Reserve
		if taken {
			cancel()
			c.Finish(command.Unavailable)
		}
		return taken
	})
	if _, err := s.dial(t).ReserveCart(ctx, "cart", time.Minute, twoLines...); !errors.Is(err, context.Canceled) {
		t.Errorf("it ended with %v", err)
	}
	s.want(t, "9/0 9/0 9/0")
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
