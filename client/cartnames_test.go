package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

func TestACartWithoutItsLinesIsNeverSaidToHaveEnded(t *testing.T) {
	s, ctx := newShop(t, ""), t.Context()
	for _, hold := range []string{"", "order"} {
		cart, err := s.ReserveCart(ctx, hold, time.Hour, s.lines...)
		check(t, err)
		cart.Lines = nil
		for _, bare := range []client.Cart{cart, {Hold: cart.Hold}, {Name: cart.Name}} {
			wantKinds(t, s.CommitCart(ctx, bare), client.ErrInvalid)
		}
		wantKinds(t, s.ReleaseCart(ctx, cart), client.ErrInvalid)
		saved := client.Cart{Hold: cart.Hold}
		if hold != "" { // which only its keys can lead to
			wantKinds(t, s.ExtendCart(ctx, saved, 48*time.Hour), client.ErrInvalid)
			wantKinds(t, s.ReleaseCart(ctx, saved), client.ErrInvalid)
			saved.Name = cart.Name
		}
		check(t, s.ExtendCart(ctx, saved, 48*time.Hour))
		if record, err := s.CartGet(ctx, cart.Name); record.Left <= time.Hour {
			t.Errorf("the extension left %+v: %v", record, err)
		}
		check(t, s.ReleaseCart(ctx, saved))
		s.want("9/0 9/0 9/0")
	}
}

func TestKeysAloneCommitACartThatHasAProductTwice(t *testing.T) {
	s := newShop(t, "")
	milk, bread := s.lines[0].Key, s.lines[1].Key
	one := func(key string) client.Line { return client.Line{Key: key, Quantity: 1} }
	_, err := s.ReserveCart(t.Context(), "order", time.Hour, one(milk), one(bread), one(milk))
	check(t, err)
	for _, last := range []client.Line{{Key: milk}, one(milk)} {
		check(t, s.CommitCart(t.Context(), client.Cart{Hold: "order", Lines: []client.Line{{Key: milk}, {Key: bread}, last}}))
	}
	s.want("7/0 8/0 9/0")
}

func TestASingleHoldCanBeReleasedWhateverItsName(t *testing.T) {
	s := newShop(t, "")
	_, err := s.Reserve(t.Context(), s.lines[0].Key, "page#cart=7", 1, time.Hour)
	check(t, err)
	check(t, s.Release(t.Context(), s.lines[0].Key, "page#cart=7"))
	s.want("9/0 9/0 9/0")
}

func agreeable(t *testing.T) *fake {
	return newFakeWithWindow(t, time.Hour, func(_ keyspace.NodeID, call *command.Call) { answer(call, command.Result{}) })
}

// These are the names that the last release's client gives.
func TestACallersHoldGivesTheSameNameInEveryRelease(t *testing.T) {
	c := agreeable(t).dial(t)
	for _, want := range []string{"s17/kettle#hold=open", "s17/mug#hold=gone", "s17/kettle#hold=short"} {
		lines := []client.Line{{Key: "s17/kettle", Quantity: 1}, {Key: "s17/mug", Quantity: 1}}
		if cart, err := c.ReserveCart(t.Context(), command.HoldOf(want), time.Hour, lines...); cart.Name != want {
			t.Errorf("got %q, want %q: %v", cart.Name, want, err)
		}
	}
}

func TestAMadeUpHoldShowsOnlyWhatItsKeysHaveInCommon(t *testing.T) {
	c := agreeable(t).dial(t)
	lines := []client.Line{{Key: "eu/é/cup", Quantity: 1}, {Key: "eu/è/secret", Quantity: 1}}
	for range 20 {
		cart, err := c.ReserveCart(t.Context(), "", time.Hour, lines...)
		check(t, err)
		if rest, ok := strings.CutPrefix(cart.Name, "eu/"); !ok || strings.Contains(rest, "/") || !utf8.ValidString(rest) {
			t.Errorf("the cart is named %q", cart.Name)
		}
	}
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
