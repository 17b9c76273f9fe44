package resp

import (
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/overload"
)

func TestAnOverloadedPortRefusesInOrderAndServesEndings(t *testing.T) {
	t.Parallel()
	f := new(fake)
	s, submitted := serve(t, f, Config{}), f.hold(func(*command.Call) bool { return true })
	overload.Impose(s.clients)
	c := s.dial(t)
	var want []string
	for _, run := range []int{1, maxTrailingRefusals, maxTrailingRefusals + 1, 100} {
		c.send("CART.RELEASE cart")
		c.sendAll(numbered("STOCK.ADD k%d 1 id", run))
		c.send("PING")
		want = slices.Concat(want, []string{"OK"}, slices.Repeat([]string{"-TRYAGAIN"}, run), []string{"PONG"})
	}
	for range 4 {
		call := next(t, submitted)
		if op := call.Commands[0].Op; op != command.CartRelease {
			t.Fatalf("op %d was submitted", op)
		}
		f.finish(call)
	}
	c.expect(want...)
}

// A loader waits out an overload, and a commit that waited behind its thousands of commands could come too late.
func TestAConnectionThatServesShoppersIsRefusedHoweverDeepItsPipeline(t *testing.T) {
	t.Parallel()
	for first, want := range map[string]string{"STOCK.GET first": "[0 0]", "STOCK.RESERVE first hold 1 1000": "-TRYAGAIN"} {
		f := new(fake)
		s, submitted := serve(t, f, Config{}), f.hold(func(*command.Call) bool { return true })
		c := s.dial(t)
		c.send(first, "CART.RELEASE second")
		c.sendAll(numbered("STOCK.GET k%d", loaderParts))
		var calls []*command.Call
		for range 2 + loaderParts {
			calls = append(calls, next(t, submitted))
		}
		overload.Impose(s.clients)
		c.send("STOCK.GET last", "CART.RELEASE sign")
		for calls[len(calls)-1].Key != "sign" {
			calls = append(calls, next(t, submitted))
		}
		for _, call := range calls {
			f.finish(call)
		}
		for range 2 + loaderParts {
			c.reply()
		}
		c.expect(want)
	}
}

// A commit that overtakes its reserve stays refused, so its cart could not be sold even once the reserve got through.
func TestACommitThatWasSentBehindItsRefusedReserveIsRefusedToo(t *testing.T) {
	t.Parallel()
	const carts = 40
	f := new(fake)
	s := serve(t, f, Config{})
	overload.Impose(s.clients)
	c := s.dial(t)
	c.sendAll(slices.Concat(numbered("CART.RESERVE c%d 1 1000 k 1", carts), numbered("CART.COMMIT c%d 1", carts)))
	reserves := make([]string, carts)
	for i := range reserves {
		reserves[i] = c.reply()
	}
	refused := -1
	for i, reserve := range reserves {
		if commit := c.reply(); commit != reserve {
			t.Errorf("cart %d got %q for its reserve, and %q for its commit", i, reserve, commit)
		} else if commit != "OK" {
			refused = i
		}
	}
	if refused < 0 {
		t.Fatal("no cart was refused")
	}

	// The client now knows of the refusal, and may well mean to sell an earlier version.
	c.send(numbered("CART.COMMIT c%d 1", carts)[refused])
	c.expect("OK")
}

func TestACommitThatComesAfterItsReserveWasRefusedIsRefusedOnce(t *testing.T) {
	t.Parallel()
	for _, refusal := range []command.Status{command.Unavailable, command.Overloaded, command.DiskFull} {
		f := new(fake)
		f.divert = func(c *command.Call) bool {
			refused := c.Commands[0].Op == command.CartReserve && c.Commands[0].M == 1000
			if refused {
				c.Finish(refusal)
			}
			return refused
		}
		c := serve(t, f, Config{}).dial(t)
		for _, line := range []string{
			"CART.RESERVE a 1 1000 k 1 => -TRYAGAIN", "CART.COMMIT a 1 => -TRYAGAIN", "CART.COMMIT a 1 => OK",
			"CART.RESERVE b 1 1000 k 1 => -TRYAGAIN", "CART.RESERVE b 1 2000 k 1 => OK", "CART.COMMIT b 1 => OK",
			"CART.RESERVE c 2 1000 k 1 => -TRYAGAIN", "CART.COMMIT c 1 => OK", "CART.RELEASE c => OK",
			"CART.SELL c 3 k 1 => -TRYAGAIN",
		} {
			c.script(line)
		}
	}
}
