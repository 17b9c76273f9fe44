package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// shop is three new products on a real node, with nine of each on hand, and a line of one unit for each.
type shop struct {
	*client.Client
	t     *testing.T
	lines []client.Line
}

func newShop(t *testing.T, prefix string) shop {
	s := shop{Client: connect(), t: t}
	t.Cleanup(func() { s.Close() })
	return s.restocked(prefix)
}

// restocked returns a shop of other products, on the same client.
func (s shop) restocked(prefix string) shop {
	s.lines = nil
	for range 3 {
		key := prefix + client.NewID()
		check(s.t, s.StockSet(s.t.Context(), key, 9, ""))
		s.lines = append(s.lines, client.Line{Key: key, Quantity: 1})
	}
	return s
}

func (s shop) reserve(hold string, lines ...client.Line) (client.Cart, error) {
	return s.ReserveCart(s.t.Context(), hold, time.Hour, lines...)
}

func (s shop) want(counts string) {
	s.t.Helper()
	stocks, err := s.StockGetMany(s.t.Context(), s.lines[0].Key, s.lines[1].Key, s.lines[2].Key)
	check(s.t, err)
	var got []string
	for _, stock := range stocks {
		got = append(got, fmt.Sprint(stock.OnHand, "/", stock.Held))
	}
	if strings.Join(got, " ") != counts {
		s.t.Fatalf("the counts are %v, want %s", got, counts)
	}
}

func (s shop) refused(err, want error) {
	s.t.Helper()
	if !errors.Is(err, want) {
		s.t.Fatalf("got %v, want %v", err, want)
	}
}

func TestAShortCartHoldsNothingAndNamesItsShortLines(t *testing.T) {
	s := newShop(t, "")
	s.lines[1].Quantity = 9
	_, err := s.reserve("", append(s.lines, s.lines[1])...)
	s.refused(err, client.ErrInsufficient)
	e, _ := errors.AsType[*client.Error](err)
	if want := (client.Shortage{Key: s.lines[1].Key, Available: 9}); e.Key != want.Key || e.Shortages[0] != want {
		t.Errorf("%+v", e)
	}
	s.want("9/0 9/0 9/0")
}

func TestACartIsFoundByItsHoldAndKeys(t *testing.T) {
	ctx, first := t.Context(), newShop(t, "")
	long := strings.Repeat("x", command.MaxIDBytes)
	for _, c := range []struct{ prefix, hold string }{{"", "cart-7"}, {"", "cart-7"}, {long, long}, {long, long}} {
		s := first.restocked(c.prefix)
		s.lines[0].Quantity = 2
		recalled := client.Cart{Hold: c.hold}
		for _, l := range slices.Backward(s.lines) {
			recalled.Lines = append(recalled.Lines, client.Line{Key: l.Key})
		}
		for _, counts := range []string{"9/2 9/1 9/1", "7/0 8/0 8/0"} { // the second time, all are repeats
			_, err := s.reserve(c.hold, s.lines...)
			check(t, err)
			s.want(counts)
			check(t, s.CommitCart(ctx, recalled))
		}
		s.refused(s.ReleaseCart(ctx, recalled), client.ErrCommitted)
		s.refused(s.ExtendCart(ctx, recalled, time.Hour), client.ErrCommitted)
		s.lines[0].Quantity = 3
		_, err := s.reserve(c.hold, s.lines...)
		s.refused(err, client.ErrCommitted)
		s.want("7/0 8/0 8/0")
	}
}

func TestACartCanBeSoldAsASmallerOne(t *testing.T) {
	first := newShop(t, "")
	holds := []string{"", "order", strings.Repeat("long order ", 5)}
	for i := range 8 * len(holds) { // so that it is not always named after the line that is kept
		s := first.restocked("")
		cart, err := s.reserve(holds[i%len(holds)], s.lines...)
		check(t, err)
		ctx, smaller := t.Context(), client.Cart{Hold: cart.Hold, Lines: s.lines[:1]}
		s.refused(s.ReleaseCart(ctx, smaller), client.ErrInvalid)
		if s.Release(ctx, s.lines[0].Key, cart.Hold) == nil {
			t.Fatal("one line is said to be released")
		}
		_, err = s.reserve(cart.Hold, smaller.Lines...)
		s.refused(err, client.ErrConflict)
		s.want("9/1 9/1 9/1")

		check(t, s.CommitCart(ctx, smaller))
		check(t, s.CommitCart(ctx, smaller))
		s.refused(s.ReleaseCart(ctx, smaller), client.ErrCommitted)
		s.want("8/0 9/0 9/0")
	}
}

func TestAHoldSellsAKeyOnceWhateverLinesARepeatLeavesOut(t *testing.T) {
	first := newShop(t, "")
	for range 8 {
		s := first.restocked("")
		cart, err := s.reserve("order", s.lines...)
		check(t, err)
		check(t, s.CommitCart(t.Context(), cart))
		_, err = s.reserve("order", s.lines[0])
		s.refused(err, client.ErrRefused)
		s.want("8/0 8/0 8/0")
		if status, err := s.StockStatus(t.Context(), s.lines[0].Key, "order"); status != client.StatusCommitted {
			t.Fatalf("the hold is %v: %v", status, err)
		}
	}
}

func TestCartsWithOneHoldOnOtherKeysStayApart(t *testing.T) {
	s := newShop(t, "")
	ours, theirs := client.Cart{Hold: "order", Lines: s.lines[:1]}, client.Cart{Hold: "order", Lines: s.lines[1:]}
	for _, cart := range []client.Cart{ours, theirs} {
		_, err := s.reserve(cart.Hold, cart.Lines...)
		check(t, err)
	}
	s.refused(s.ReleaseCart(t.Context(), client.Cart{Hold: "order", Lines: s.lines}), client.ErrInvalid)
	check(t, s.CommitCart(t.Context(), ours))
	s.want("8/0 9/1 9/1")
	check(t, s.ReleaseCart(t.Context(), theirs))
	s.want("8/0 9/0 9/0")
}

func TestACartCannotTakeTheNameOfASingleHold(t *testing.T) {
	s := newShop(t, "")
	_, err := s.Reserve(t.Context(), s.lines[1].Key, "order", 1, time.Hour)
	check(t, err)
	_, err = s.reserve("order", s.lines...)
	s.refused(err, client.ErrConflict)
	s.refused(s.ReleaseCart(t.Context(), client.Cart{Hold: "order", Lines: s.lines}), client.ErrInvalid)
	check(t, s.Commit(t.Context(), s.lines[1].Key, "order"))
	s.want("9/0 8/0 9/0")
}

func TestARepeatThatDiffersChangesNothing(t *testing.T) {
	first := newShop(t, "")
	for range 8 { // so that an added line is sometimes the first choice for the name
		s := first.restocked("")
		cart, err := s.reserve("order", s.lines[0])
		check(t, err)
		_, err = s.reserve("order", s.lines...)
		s.refused(err, client.ErrConflict)
		s.want("9/1 9/0 9/0")
		check(t, s.ReleaseCart(t.Context(), cart))
		_, err = s.reserve("order", s.lines[0])
		s.refused(err, client.ErrReleased)
		s.want("9/0 9/0 9/0")
	}
}

func TestASaleThatMeetsAReleaseAndAChangeIsWholeOrNothing(t *testing.T) {
	first := newShop(t, "")
	for range 20 {
		s := first.restocked("")
		cart, err := s.reserve("order", s.lines[:2]...)
		check(t, err)
		var released, changed error
		var others sync.WaitGroup
		others.Go(func() { released = s.ReleaseCart(t.Context(), cart) })
		others.Go(func() { _, changed = s.reserve("order", s.lines...) })
		others.Go(func() { err = s.CommitCart(t.Context(), cart) })
		others.Wait()
		s.refused(changed, client.ErrRefused)
		if err == nil {
			s.refused(released, client.ErrCommitted)
			s.want("8/0 8/0 9/0")
		} else {
			s.refused(err, client.ErrReleased)
			s.want("9/0 9/0 9/0")
		}
	}
}

func TestALapsedCartSellsNothing(t *testing.T) {
	s := newShop(t, "")
	cart := client.Cart{Hold: "brief", Lines: s.lines}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if _, err := s.ReserveCart(t.Context(), cart.Hold, time.Millisecond, s.lines...); err != nil {
			s.refused(err, client.ErrExpired)
			break
		} else if time.Now().After(deadline) {
			t.Fatal("a repeat still succeeds")
		}
	}
	s.refused(s.CommitCart(t.Context(), cart), client.ErrExpired)
	s.want("9/0 9/0 9/0")
}

// A cart of the caller's naming may be another call's too, so its outcome is sought before it is given up.
func TestACancelledCartIsReleasedUnlessItMayBeShared(t *testing.T) {
	for hold, wantRelease := range map[string]bool{"": true, "order": false} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		releases, returned := make(chan string, 1024), make(chan struct{})
		c := newFake(t, func(_ keyspace.NodeID, call *command.Call) {
			switch op := call.Commands[0].Op; {
			case op == command.CartReserve && ctx.Err() == nil:
				cancel()
				t.Cleanup(func() { call.Finish(command.Unknown) })
				return
			case op == command.CartRelease:
				releases <- call.Key
			}
			go func() { // the caller must not have to wait for this answer
				<-returned
				answer(call, command.Result{})
			}()
		}).dial(t)
		_, err := c.ReserveCart(ctx, hold, time.Minute, client.Line{Key: "a", Quantity: 1})
		close(returned)
		c.AwaitCartsInDoubt()
		waited := strings.Contains(fmt.Sprint(err), "cart release")
		if cancel(); !errors.Is(err, context.Canceled) || waited || (len(releases) > 0) != wantRelease {
			t.Errorf("under the hold %q: %v, after %d releases", hold, err, len(releases))
		}
	}
}

func TestACartsEndingsWaitOutAnOverload(t *testing.T) {
	refusals := map[command.Op]int{}
	c := newFake(t, func(_ keyspace.NodeID, call *command.Call) {
		if refusals[call.Commands[0].Op]++; refusals[call.Commands[0].Op] <= 3 {
			call.Fail(command.Overloaded, command.NodeLoad)
		} else {
			answer(call, command.Result{})
		}
	}).dial(t)
	cart := client.Cart{Name: "c", Lines: []client.Line{{Key: "a", Quantity: 1}}}
	check(t, c.CommitCart(t.Context(), cart))
	check(t, c.ReleaseCart(t.Context(), cart))
}

func TestManyCountsComeInTheOrderAsked(t *testing.T) {
	s := newShop(t, "")
	keys := slices.Repeat([]string{s.lines[0].Key, "missing", "missing"}, 2000)
	stocks, err := s.StockGetMany(t.Context(), keys...)
	check(t, err)
	if !slices.Equal(stocks, slices.Repeat([]client.Stock{{OnHand: 9}, {}, {}}, 2000)) {
		t.Errorf("the counts begin %v", stocks[:6])
	}
	keys[4000] = ""
	_, err = s.StockGetMany(t.Context(), keys...)
	s.refused(err, client.ErrInvalid)
}

// Earlier builds made a cart of single holds. A cart's name has room only for a digest of a long one.
func TestSingleHoldsAreNotSoldAgainAsACart(t *testing.T) {
	ctx, first := t.Context(), newShop(t, "")
	for _, hold := range []string{"order", strings.Repeat("x", command.MaxIDBytes)} {
		s := first.restocked("")
		for _, l := range s.lines {
			_, err := s.Reserve(ctx, l.Key, hold, 1, time.Hour)
			check(t, err)
		}
		s.refused(s.ReleaseCart(ctx, client.Cart{Hold: hold, Lines: s.lines}), client.ErrInvalid)
		for _, l := range s.lines {
			check(t, s.Commit(ctx, l.Key, hold))
		}
		_, err := s.reserve(hold, s.lines...)
		s.refused(err, client.ErrConflict)
		s.want("8/0 8/0 8/0")
	}
}
