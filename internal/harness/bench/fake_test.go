package bench

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
)

// fake is a stock store in memory. It applies calls late and out of order, and
// refuses some or hides their outcome, as a cluster in trouble would.
type fake struct {
	// doctor, if set, applies each command in place of apply.
	doctor func(f *fake, key string, c command.Command) command.Result
	// losesAnswer, if set, picks calls that end Unknown once they have been applied.
	losesAnswer func(*command.Call) bool

	mu      sync.Mutex
	stock   map[string]*fakeStock
	carts   map[string]*fakeCart
	pending []*command.Call
}

type fakeStock struct {
	onHand, held int64
	ids          map[string]*fakeID
	live         map[string]*fakeID
}

type fakeID struct {
	first    command.Result
	quantity int64
	expires  time.Duration
	ending   command.Code // OK while the hold lives
}

func (f *fake) Submit(calls []*command.Call) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.pending = append(f.pending, calls...)
}

func (f *fake) LoadBlock(_ context.Context, rows []client.Count) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range rows {
		f.at(r.Key).onHand = r.OnHand
	}
	return nil
}

// work applies about half of the pending calls.
func (f *fake) work() {
	f.mu.Lock()
	defer f.mu.Unlock()
	calls := f.pending
	f.pending = nil
	rand.Shuffle(len(calls), func(i, j int) { calls[i], calls[j] = calls[j], calls[i] })
	for _, c := range calls {
		switch luck := rand.Float64(); {
		case luck < 0.01:
			c.Finish(command.Overloaded)
		case luck < 0.02:
			c.Finish(command.Unknown)
		case luck < 0.03:
			f.answer(c)
			c.Finish(command.Unknown)
		case luck < 0.5:
			f.pending = append(f.pending, c)
		default:
			if f.answer(c); f.losesAnswer != nil && f.losesAnswer(c) {
				c.Finish(command.Unknown)
			} else {
				c.Finish(command.Done)
			}
		}
	}
}

func (f *fake) answer(c *command.Call) {
	apply := (*fake).apply
	if f.doctor != nil {
		apply = f.doctor
	}
	c.Results = append(c.Results, apply(f, c.Key, c.Commands[0]))
}

func (f *fake) at(key string) *fakeStock {
	if f.stock[key] == nil {
		f.stock[strings.Clone(key)] = &fakeStock{ids: map[string]*fakeID{}, live: map[string]*fakeID{}}
	}
	return f.stock[key]
}

func (s *fakeStock) end(id string, ending command.Code) {
	h := s.live[id]
	h.ending, s.held = ending, s.held-h.quantity
	if ending == command.Committed {
		s.onHand -= h.quantity
	}
	delete(s.live, id)
}

func (f *fake) apply(key string, c command.Command) command.Result {
	if c.Op.Cart() {
		return f.applyToCart(key, c)
	}
	s := f.at(key)
	if len(s.live) < 1000 { // a hot key's holds outlast any test
		now := clock()
		for id, h := range s.live {
			if h.expires <= now {
				s.end(id, command.Expired)
			}
		}
	}
	known := s.ids[c.ID]
	switch {
	case c.Op == command.StockGet:
		return command.Result{N: s.onHand, Held: s.held}
	case c.Op == command.Commit || c.Op == command.Release:
		return s.finish(c, known)
	case c.Op == command.Extend:
		return s.extend(c, known)
	case known != nil && (known.ending == command.Released || known.ending == command.Expired):
		return command.Result{Code: known.ending}
	case known != nil:
		return known.first
	}
	id := &fakeID{ending: command.NoHold}
	s.ids[c.ID] = id
	switch {
	case c.Op == command.StockSet:
		s.onHand = c.N
	case c.Op == command.StockAdd && s.onHand+c.N < s.held:
		id.first.Code = command.Insufficient
	case c.Op == command.StockAdd:
		s.onHand += c.N
		id.first.N = s.onHand
	case s.onHand-s.held < c.N:
		id.first.Code = command.Insufficient
	default:
		s.held += c.N
		id.first.N, id.quantity, id.ending = s.onHand-s.held, c.N, command.OK
		id.expires, s.live[c.ID] = clock()+time.Duration(c.M)*time.Millisecond, id
	}
	return id.first
}

func (s *fakeStock) extend(c command.Command, h *fakeID) command.Result {
	if h == nil {
		return command.Result{Code: command.NoHold}
	}
	h.expires = max(h.expires, clock()+time.Duration(c.M)*time.Millisecond)
	return command.Result{Code: h.ending}
}

func (s *fakeStock) finish(c command.Command, h *fakeID) command.Result {
	want := map[command.Op]command.Code{command.Commit: command.Committed, command.Release: command.Released}[c.Op]
	if h == nil {
		return command.Result{Code: command.NoHold}
	}
	if h.ending == command.OK {
		s.end(c.ID, want)
	}
	if h.ending == want || c.Op == command.Release && h.ending != command.Committed {
		return command.Result{}
	}
	return command.Result{Code: h.ending}
}
