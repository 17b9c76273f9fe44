package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

// The cart may arrive between the read that found none and a commit, which would then sell a guessed quantity.
func TestACommitByKeysGuessesNoQuantity(t *testing.T) {
	c := agreeable(t).dial(t) // which finds no cart, and confirms any commit
	err := c.CommitCart(t.Context(), client.Cart{Hold: "order", Lines: []client.Line{{Key: "a"}}})
	wantKinds(t, err, client.ErrRefused, client.ErrNoHold)
}

func TestANamedCartInDoubtIsNeverStampedAgain(t *testing.T) {
	var copies []command.Request
	f := newFakeWithWindow(t, time.Hour, nil)
	f.script = func(_ keyspace.NodeID, call *command.Call) {
		q := call.Request
		q.Commands = slices.Clone(q.Commands)
		if copies = append(copies, q); len(copies) == 1 {
			call.Finish(command.Unknown)
		} else {
			call.Finish(command.Stale)
		}
	}
	_, err := f.dial(t).ReserveCart(t.Context(), "order", time.Hour, client.Line{Key: "a", Quantity: 1})
	wantKinds(t, err, client.ErrUnknown) // a range that bars a copy does not show that the window has passed
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, q := range copies {
		if mayHold := q.Stamp != 0 && q.Commands[0].Op != command.CartAbandon; mayHold && (q.Token != copies[0].Token || q.Stamp != copies[0].Stamp) {
			t.Errorf("after the write %v came another, %v", copies[0].Token, q.Token)
		}
	}
}

func TestCloseFinishesTheReleaseOfACartInDoubtOrSaysSo(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var serving, released atomic.Bool
	c := newFakeWithWindow(t, time.Hour, func(_ keyspace.NodeID, call *command.Call) {
		if cancel(); call.Commands[0].Op != command.CartRelease || !serving.Load() {
			call.Finish(command.Unknown)
			return
		}
		released.Store(true)
		answer(call, command.Result{})
	}).dial(t)
	_, err := c.ReserveCart(ctx, "", time.Hour, client.Line{Key: "a", Quantity: 1})
	wantKinds(t, err, client.ErrUnknown, context.Canceled)
	time.AfterFunc(100*time.Millisecond, func() { serving.Store(true) })
	if c.Close() == nil && !released.Load() {
		t.Error("the release was dropped without a word")
	}
}

func TestARepeatMayAskForAnotherTTL(t *testing.T) {
	s := newShop(t, "")
	for _, ttl := range []time.Duration{2 * time.Hour, time.Hour, 9 * time.Hour} {
		cart, err := s.ReserveCart(t.Context(), "order", ttl, s.lines...)
		check(t, err)
		if record, err := s.CartGet(t.Context(), cart.Name); record.Left < ttl-time.Hour/2 {
			t.Errorf("after a reserve for %v the cart is %+v: %v", ttl, record, err)
		}
	}
	s.want("9/1 9/1 9/1")
}

// The last release's client named a cart after one of its keys.
func TestACartUnderAnotherNameIsRepeatedAndEnded(t *testing.T) {
	ctx, first := t.Context(), newShop(t, "")
	for _, hold := range []string{"order", strings.Repeat("long", 20)} {
		for _, sold := range []bool{true, false} {
			s := first.restocked("")
			name := s.lines[1].Key + command.HoldMark + command.HoldInName(hold)
			check(t, s.CartReserve(ctx, name, 1, time.Hour, s.lines...))
			cart, err := s.reserve(hold, s.lines...)
			if check(t, err); cart.Name != name {
				t.Fatalf("the repeat has the cart %q", cart.Name)
			}
			if !sold {
				check(t, s.ReleaseCart(ctx, client.Cart{Hold: hold, Lines: s.lines}))
				_, err = s.reserve(hold, s.lines...)
				s.refused(err, client.ErrReleased)
				s.want("9/0 9/0 9/0")
				continue
			}
			check(t, s.CartCommit(ctx, name, 1, s.lines...))
			cart, err = s.reserve(hold, s.lines...)
			check(t, err)
			check(t, s.CommitCart(ctx, cart))
			check(t, s.CommitCart(ctx, client.Cart{Hold: hold, Lines: s.lines}))
			s.refused(s.ReleaseCart(ctx, client.Cart{Hold: hold, Lines: s.lines}), client.ErrCommitted)
			s.want("8/0 8/0 8/0")
		}
	}
}

func TestACartThatWasChangedIsEndedAsItStands(t *testing.T) {
	s, ctx := newShop(t, ""), t.Context()
	cart, err := s.reserve("order", s.lines[0])
	check(t, err)
	check(t, s.CartReserve(ctx, cart.Name, 2, time.Hour, s.lines...))
	s.refused(s.ReleaseCart(ctx, cart), client.ErrInvalid)
	byKeys := []client.Line{{Key: s.lines[0].Key}, {Key: s.lines[1].Key}}
	for _, lines := range [][]client.Line{s.lines[:2], s.lines[:2], byKeys} {
		check(t, s.CommitCart(ctx, client.Cart{Hold: "order", Lines: lines}))
	}
	s.refused(s.CommitCart(ctx, cart), client.ErrConflict)
	s.want("8/0 8/0 9/0")
}

func TestAReleaseThatComesFirstBarsTheCart(t *testing.T) {
	s, ctx := newShop(t, ""), t.Context()
	for i := range 8 {
		hold := fmt.Sprint(strings.Repeat("order-", 3*i), i)
		check(t, s.ReleaseCart(ctx, client.Cart{Hold: hold, Lines: s.lines[:1]}))
		_, err := s.reserve(hold, s.lines...)
		s.refused(err, client.ErrRefused)
	}
	s.want("9/0 9/0 9/0")
}

func TestTheReleaseOfALongSingleHoldBarsItsCart(t *testing.T) {
	s, hold := newShop(t, ""), strings.Repeat("long", 20)
	check(t, s.Release(t.Context(), s.lines[0].Key, hold))
	_, err := s.reserve(hold, s.lines...)
	s.refused(err, client.ErrConflict)
	s.want("9/0 9/0 9/0")
}

func TestAHoldBelongsToItsKeysWhateverItsName(t *testing.T) {
	s := newShop(t, "")
	for _, l := range s.lines {
		_, err := s.reserve("checkout#cart=7", l)
		check(t, err)
	}
	s.want("9/1 9/1 9/1")
}

// Another process may have been told meanwhile that it has the cart.
func TestANamedCartInDoubtIsNeverReleased(t *testing.T) {
	var asked int
	var released atomic.Bool
	c := newFakeWithWindow(t, time.Hour, func(_ keyspace.NodeID, call *command.Call) {
		released.CompareAndSwap(false, call.Commands[0].Op == command.CartRelease)
		if asked++; asked == 1 {
			call.Finish(command.Unknown)
		} else {
			call.Finish(command.Forbidden) // which ends each try at once, and leaves the doubt
		}
	}).dial(t)
	_, err := c.ReserveCart(t.Context(), "order", time.Hour, client.Line{Key: "a", Quantity: 1})
	if c.AwaitCartsInDoubt(); !errors.Is(err, client.ErrUnknown) || released.Load() {
		t.Errorf("got %v; released: %v", err, released.Load())
	}
}

func TestACartIsSoldThoughACommitLookedForItTooEarly(t *testing.T) {
	s, named := newShop(t, ""), "#cart="+client.NewID()
	for _, early := range []client.Cart{{Hold: "order"}, {Hold: "#cart=" + client.NewID()}, {Hold: named, Name: named}} {
		early.Lines = s.lines
		s.refused(s.CommitCart(t.Context(), early), client.ErrNoHold)
		cart, err := s.reserve(early.Hold, s.lines...)
		check(t, err)
		check(t, s.CommitCart(t.Context(), cart))
	}
}

func TestACartsLongHoldIsNoIDForAnAdd(t *testing.T) {
	s, hold := newShop(t, ""), strings.Repeat("long", 20)
	for range 2 {
		_, err := s.reserve(hold, s.lines...)
		check(t, err)
		_, err = s.StockAdd(t.Context(), s.lines[0].Key, -1, hold)
		s.refused(err, client.ErrConflict)
	}
}

func TestAKeywordIsNoHoldForACart(t *testing.T) {
	s := newShop(t, "")
	_, err := s.reserve("force", s.lines...)
	s.refused(err, client.ErrInvalid)
}

func TestAReleaseUnderTheLastReleasesNameBarsTheCart(t *testing.T) {
	s := newShop(t, "")
	for _, l := range s.lines { // one of which that client would have drawn
		check(t, s.CartRelease(t.Context(), l.Key+"#hold=order"))
	}
	_, err := s.reserve("order", s.lines...)
	s.refused(err, client.ErrReleased)
}

func TestACommitOfAllIsRefusedAfterACommitOfPart(t *testing.T) {
	s := newShop(t, "")
	a, b := s.lines[0].Key, s.lines[1].Key
	commit := func(hold string, lines ...client.Line) error {
		return s.CommitCart(t.Context(), client.Cart{Hold: hold, Lines: lines})
	}
	_, err := s.reserve("order", client.Line{Key: a, Quantity: 4}, s.lines[1])
	check(t, err)
	check(t, commit("order", s.lines[:2]...))
	s.refused(commit("order", client.Line{Key: a}, client.Line{Key: b}), client.ErrConflict)
	check(t, commit("order", s.lines[0], client.Line{Key: b}))
	_, err = s.reserve("order", s.lines[:2]...)
	s.refused(err, client.ErrCommitted)

	_, err = s.reserve("other", s.lines...)
	check(t, err)
	for range 2 {
		check(t, commit("other", client.Line{Key: a}))
	}
	_, err = s.reserve("other", s.lines[0])
	s.refused(err, client.ErrRefused)
	s.want("7/0 8/0 9/0")
}

// See journal/bugs/go-refused-commit-sells-on-repeat.md for why this and the test of an early commit cannot both pass.
func TestACommitThatFoundNoCartStaysRefused(t *testing.T) {
	s := newShop(t, "")
	byKeys := client.Cart{Hold: "order", Lines: s.lines}
	s.refused(s.CommitCart(t.Context(), byKeys), client.ErrNoHold)
	_, err := s.reserve("order", s.lines...)
	check(t, err)
	var wrong error
	if s.CommitCart(t.Context(), byKeys) == nil {
		wrong = errors.New("the repeat sold the cart")
	}
	knownissue.Expect(t, "go-refused-commit-sells-on-repeat", wrong)
}

// A commit that was delayed could otherwise sell the cart after its caller had been told that there is none.
func TestNoCommitIsSentForACartThatWasNotFound(t *testing.T) {
	c := agreeable(t).dial(t)
	err := c.CommitCart(t.Context(), client.Cart{Hold: "order", Lines: []client.Line{{Key: "a", Quantity: 1}}})
	wantKinds(t, err, client.ErrRefused, client.ErrNoHold)
}

func TestACartInDoubtIsReleasedUnlessAnotherCallHasIt(t *testing.T) {
	s := newShop(t, "")
	cutShort := func(hold string, after time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), after)
		defer cancel()
		_, err := s.ReserveCart(ctx, hold, time.Hour, s.lines...)
		s.AwaitCartsInDoubt()
		return err
	}
	for i, doubts := 0, 0; doubts < 10; i++ {
		hold, after := fmt.Sprint("order-", i), 10*time.Microsecond<<(i%10)
		if err := cutShort(hold, after); errors.Is(err, client.ErrUnknown) {
			doubts++
		} else if err == nil {
			check(t, s.ReleaseCart(t.Context(), client.Cart{Hold: hold, Lines: s.lines}))
		}
		s.want("9/0 9/0 9/0")

		cart, err := s.reserve("confirmed-"+hold, s.lines...)
		check(t, err)
		_ = cutShort(cart.Hold, after)
		s.want("9/1 9/1 9/1")
		check(t, s.ReleaseCart(t.Context(), cart))
	}
}

// The cart that the release finds may be one of two that are racing for the hold.
func TestAReleaseBarsEveryKeyThoughItFindsACartOnSome(t *testing.T) {
	s := newShop(t, "")
	_, err := s.reserve("order", s.lines[0])
	check(t, err)
	check(t, s.ReleaseCart(t.Context(), client.Cart{Hold: "order", Lines: s.lines}))
	_, err = s.reserve("order", s.lines[1:]...)
	s.refused(err, client.ErrRefused)
	s.want("9/0 9/0 9/0")
}
