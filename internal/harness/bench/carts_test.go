package bench

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// fakeCart keeps its lines as holds of the fake, which it makes and ends all at once.
type fakeCart struct {
	version int64
	answer  command.Result
	hold    string
	lines   []command.Line
	expires time.Duration
	ending  command.Code
}

func (f *fake) applyToCart(name string, c command.Command) command.Result {
	if f.carts == nil {
		f.carts = map[string]*fakeCart{}
	}
	expires := clock() + time.Duration(c.M)*time.Millisecond
	if f.carts[name] == nil {
		f.carts[name] = &fakeCart{expires: expires}
	}
	cart := f.carts[name]
	if cart.ending == command.OK && cart.expires <= clock() {
		f.endCart(cart, command.Expired)
	}
	want := map[command.Op]command.Code{command.CartCommit: command.Committed, command.CartRelease: command.Released}[c.Op]
	switch {
	case cart.ending != command.OK:
	case want != command.OK:
		f.endCart(cart, want)
	default:
		if c.N > cart.version {
			cart.version, cart.hold = c.N, fmt.Sprint(name, c.N)
			cart.answer = f.reserveLines(cart, c)
		}
		cart.expires = expires
		for _, l := range cart.lines {
			f.at(l.Key).ids[cart.hold].expires = expires
		}
		return cart.answer
	}
	if cart.ending == want || c.Op == command.CartRelease && cart.ending == command.Expired {
		return command.Result{}
	}
	return command.Result{Code: cart.ending}
}

func (f *fake) reserveLines(cart *fakeCart, c command.Command) command.Result {
	lines, _ := c.SummedLines(nil)
	var shortages []byte
	for i, l := range lines {
		if counts := f.apply(l.Key, command.Command{Op: command.StockGet}); counts.N-counts.Held < l.Quantity {
			shortages = command.AppendShortage(shortages, i, counts.N-counts.Held)
		}
	}
	if shortages != nil {
		return command.Result{Code: command.Insufficient, Value: string(shortages)}
	}
	cart.lines = lines
	for _, l := range lines {
		s, line := f.at(l.Key), &fakeID{quantity: l.Quantity}
		s.ids[cart.hold], s.live[cart.hold], s.held = line, line, s.held+l.Quantity
	}
	return command.Result{}
}

func (f *fake) endCart(cart *fakeCart, ending command.Code) {
	cart.ending = ending
	for _, l := range cart.lines {
		if s := f.at(l.Key); s.live[cart.hold] != nil {
			s.end(cart.hold, ending)
		}
	}
}

func TestCartsPassACorrectStore(t *testing.T) {
	for _, hot := range []bool{false, true} {
		f := newFake(t)
		b := loadedShop(t, f, Config{Carts: true, HotProduct: hot})
		report := trade(t, b, shortPlan)
		g := report.Ledger
		must(t, g.Err())
		if g.Commits == 0 || g.Refused == 0 || g.Unsettled != 0 || report.Trials[0].Carts.Count == 0 {
			t.Errorf("ledger: %+v", g)
		}
		if left := f.liveHolds() + b.lanes[0].holds.len(); left != 0 {
			t.Errorf("%d lines are left", left)
		}
	}
}

func TestCartsCatchADoctoredStore(t *testing.T) {
	// endLine ends one line by itself, before the command ends the others.
	endLine := func(ending command.Code, hot bool) doctor {
		return func(f *fake, name string, c command.Command) command.Result {
			if c.Op == command.CartCommit || c.Op == command.CartRelease {
				cart := f.carts[name]
				for _, l := range cart.lines {
					if s := f.at(l.Key); s.live[cart.hold] != nil && hot == (s.onHand > hotCount/2) {
						s.end(cart.hold, ending)
						break
					}
				}
			}
			return f.apply(name, c)
		}
	}
	for name, doctor := range map[string]doctor{
		"a line is not sold":          endLine(command.Released, false),
		"a released line is sold":     endLine(command.Committed, false),
		"the hot product is not sold": endLine(command.Released, true),
		"a cart is refused for nothing": func(f *fake, name string, c command.Command) command.Result {
			if c.Op != command.CartReserve {
				return f.apply(name, c)
			}
			return command.Result{Code: command.Insufficient, Value: string(command.AppendShortage(nil, 0, 0))}
		},
		"a cart expires early": func(f *fake, name string, c command.Command) command.Result {
			c.M /= 2
			return f.apply(name, c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFake(t)
			f.setDoctor(doctor)
			cfg := Config{Carts: true, HotProduct: name == "the hot product is not sold"}
			if tradeUntilWrong(t, loadedShop(t, f, cfg)) == nil {
				t.Error("nothing was found wrong")
			}
		})
	}
}
