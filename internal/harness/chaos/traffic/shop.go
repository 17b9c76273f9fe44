package traffic

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/redcon"
	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/check"
	"github.com/larchkv/larch/internal/harness/shoppers"
)

const (
	// A shop begins a visit in each visitPeriod, unless maxVisits are under way.
	visitPeriod, maxVisits = 25 * time.Millisecond, 64
	// shopAPIs is how many of a shop's commands can be under way. Every other one is sent by the Redis protocol.
	shopAPIs = 64
)

// Shop is customers with carts and transfers, on a set of keys of its own.
type Shop struct {
	cfg     Config
	apis    chan api // those that are free
	stopped atomic.Bool
	running sync.WaitGroup

	mu      sync.Mutex
	scripts *shoppers.Shop
	history []check.Op
}

// OpenShop starts a shop, which runs until Close. It has a rate of its own.
func OpenShop(ctx context.Context, cfg Config) *Shop {
	s := &Shop{cfg: cfg, apis: make(chan api, shopAPIs)}
	s.scripts = shoppers.New(cfg.Prefix, rand.New(rand.NewPCG(cfg.Seed, shopAPIs)))
	s.scripts.KeepsToFormat10 = !cfg.Format11
	for i := range shopAPIs {
		s.apis <- newAPI(&s.cfg, i, rand.New(rand.NewPCG(cfg.Seed, uint64(i))))
	}
	s.running.Go(func() {
		var visits errgroup.Group
		visits.SetLimit(maxVisits)
		for ; !s.stopped.Load() && ctx.Err() == nil; time.Sleep(visitPeriod) {
			visits.TryGo(func() error { return s.visit(ctx) })
		}
		_ = visits.Wait() // only ctx can end one early
	})
	return s
}

// Close sends every customer away in the middle of its visit, and returns once the commands under way have ended.
func (s *Shop) Close() {
	s.stopped.Store(true)
	s.running.Wait()
	s.hangUp()
}

func (s *Shop) hangUp() {
	for range shopAPIs {
		a := <-s.apis
		a.close()
		s.apis <- a
	}
}

// SplitKey draws a place among the shop's keys.
func (s *Shop) SplitKey() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.scripts.SplitKey()
}

// Judge audits a closed shop, and judges its history. The cluster must have been healthy for longer than any ttl.
func (s *Shop) Judge(ctx context.Context, doubt check.Doubt) (*check.Report, []check.Op, error) {
	quiet := s.now()
	defer s.hangUp()
	for _, round := range s.scripts.Audit() {
		for i := range round {
			round[i].Attempts = math.MaxInt
		}
		if err := s.runRound(ctx, round, func() bool { return true }); err != nil {
			return nil, nil, err
		}
	}
	opts := check.CartOptions{IDWindow: s.cfg.IDWindow, Quiet: quiet, Doubt: doubt}
	return check.Carts(s.history, opts), s.history, nil
}

func (s *Shop) now() time.Duration { return time.Since(s.cfg.Began) }

// visit runs one customer, who sends nothing once its names may be near to being forgotten.
func (s *Shop) visit(ctx context.Context) error {
	s.mu.Lock()
	visit, until := s.scripts.Visit(), s.now()+s.cfg.IDWindow/2
	s.mu.Unlock()
	for _, round := range visit {
		if err := s.runRound(ctx, round, func() bool { return !s.stopped.Load() && s.now() < until }); err != nil {
			return err
		}
	}
	return nil
}

func (s *Shop) runRound(ctx context.Context, round shoppers.Round, present func() bool) error {
	var actions errgroup.Group
	actions.SetLimit(shopAPIs)
	for _, a := range round {
		actions.Go(func() error {
			for time.Sleep(a.Delay); a.Attempts > 0 && ctx.Err() == nil && !s.attempt(ctx, a, present); a.Attempts-- {
				time.Sleep(retryPause)
			}
			return ctx.Err()
		})
	}
	return actions.Wait()
}

// attempt sends a command once, if its customer is still present, and reports whether there is no more to do.
func (s *Shop) attempt(ctx context.Context, a shoppers.Action, present func() bool) (ended bool) {
	via := <-s.apis
	defer func() { s.apis <- via }()
	if !present() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, shortTimeout)
	defer cancel()
	ops := []check.Op{{Key: a.Key, Command: a.Command, Status: command.Unknown, Call: s.now(), Format10: s.cfg.Format10}}
	via.send(ctx, ops, func(o *check.Op) {
		o.Return = s.now()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.history = append(s.history, *o)
	})
	return ops[0].Status == command.Done || ops[0].Status == command.Stale // which says not to repeat it
}

// cartResult returns what the Go client has found of a cart, as the cluster sent it.
func cartResult(r *client.CartRecord) command.Result {
	cart := command.Cart{State: command.CartState(r.State), Version: r.Version, LastTried: r.LastTried}
	cart.MillisLeft = r.Left.Milliseconds()
	for _, l := range r.Lines {
		cart.Lines = append(cart.Lines, command.Line(l))
	}
	return command.Result{Found: true, Value: string(cart.Append(nil))}
}

// cartReply does the same for a reply of the form [state, version, last tried, ms left, [[key, quantity]...]].
func cartReply(reply redcon.RESP) (_ command.Result, shaped bool) {
	e := elements(reply)
	if len(e) != 5 {
		return command.Result{}, false
	}
	r := client.CartRecord{Left: time.Duration(e[3].Int()) * time.Millisecond}
	for state := client.CartOpen; state <= client.CartExpired; state++ {
		if e[0].String() == state.String() {
			r.State = state
		}
	}
	r.Version, r.LastTried, shaped = pair(e[1:3])
	lines, hasLines := linesReply(e[4])
	r.Lines = lines
	return cartResult(&r), shaped && hasLines && r.State != client.CartUnknown
}

// linesReply reads a reply of the form [[key, quantity]...].
func linesReply(reply redcon.RESP) (lines []client.Line, shaped bool) {
	for _, line := range elements(reply) {
		fields := elements(line)
		if len(fields) != 2 {
			return nil, false
		}
		lines = append(lines, client.Line{Key: fields[0].String(), Quantity: fields[1].Int()})
	}
	return lines, reply.Type == redcon.Array
}

// allocationResult returns the answer to a CartSource, as the cluster sent it.
func allocationResult(lines []client.Line) command.Result {
	var encoded []byte
	for _, l := range lines {
		encoded = command.AppendLines(encoded, command.Line(l))
	}
	return command.Result{Value: string(encoded)}
}
