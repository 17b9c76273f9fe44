package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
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
	s.lines[1].Quantity = 10
	err := s.CartReserve(t.Context(), client.NewID(), 1, time.Hour, s.lines...)
	s.refused(err, client.ErrInsufficient)
	if e, _ := errors.AsType[*client.Error](err); !slices.Equal(e.Shortages, []client.Shortage{{Key: s.lines[1].Key, Available: 9}}) {
		t.Errorf("the short lines are %v", e.Shortages)
	}
	s.want("9/0 9/0 9/0")
}

func TestACommitThatFoundNoCartStaysRefused(t *testing.T) {
	s, cart := newShop(t, ""), client.NewID()
	s.refused(s.CartCommit(t.Context(), cart, 1), client.ErrNoHold)
	check(t, s.CartReserve(t.Context(), cart, 1, time.Hour, s.lines...))
	s.refused(s.CartCommit(t.Context(), cart, 1), client.ErrNoHold)
	s.want("9/1 9/1 9/1")
}

func TestANewNameMayNotEndInAHold(t *testing.T) {
	s := newShop(t, "")
	err := s.CartReserve(t.Context(), s.lines[0].Key+"#hold=order", 1, time.Hour, s.lines...)
	if s.refused(err, client.ErrInvalid); !strings.Contains(err.Error(), "CartReserve") {
		t.Errorf("the error does not name the step to take: %v", err)
	}
	s.want("9/0 9/0 9/0")
}

func TestALostCartAndAnUndecidedKeyAreNoRefusals(t *testing.T) {
	for code, want := range map[command.Code]error{command.Lost: client.ErrStale, command.Undecided: client.ErrTryAgain} {
		c := newFake(t, func(_ keyspace.NodeID, call *command.Call) { answer(call, command.Result{Code: code}) }).dial(t)
		_, err := c.Do(t.Context(), client.CartCommit("c", 1))
		if !errors.Is(err, want) || errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), code.Advice()) {
			t.Errorf("%v became %v", code, err)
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
	check(t, c.CartCommit(t.Context(), "c", 1))
	check(t, c.CartRelease(t.Context(), "c"))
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

func agreeable(t *testing.T) *fake {
	return newFakeWithWindow(t, time.Hour, func(_ keyspace.NodeID, call *command.Call) { answer(call, command.Result{}) })
}

func TestALoneReadOfManyKeysKeepsWithinTheClientsBound(t *testing.T) {
	c, err := client.Dial(t.Context(), agreeable(t).addrs[:1],
		client.WithToken(fakeToken), client.WithTimeout(time.Minute), client.WithMaxPending(3))
	check(t, err)
	defer c.Close()
	var keys []string
	for i := range 200 {
		keys = append(keys, fmt.Sprint("k", i))
	}
	_, err = c.StockGetMany(t.Context(), keys...)
	check(t, err)
}
