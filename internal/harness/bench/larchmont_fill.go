package bench

import (
	"context"
	"math"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// Fill says what a Larchmont cluster is given before a trial, so that a short one meets what a long one would.
type Fill string

const (
	// FillNone leaves it to the warm-up, which then needs a ttl and an id window.
	FillNone Fill = "none"
	// FillHolds makes as many holds as an unscaled run at the trial's rate keeps alive.
	FillHolds Fill = "holds"
	// FillAll also makes as many ids as that run remembers. They last only for the cluster's id window.
	FillAll Fill = "all"
)

// LarchmontClients is the fewest Go clients that the shop has.
const LarchmontClients = 48

// LarchmontIDWindow is what a time scale divides to give the id window, and how many of the shop's ids FillAll makes.
const LarchmontIDWindow = 10 * time.Minute

// steadyState is what an unscaled run at some rate comes to.
type steadyState struct{ shopped, abandoned, ids float64 }

func steadyStateAt(rate float64) steadyState {
	writes := rate * (1 - readShare)
	holds := writes * lineShare * grantShare
	meanThink := (maxThink - minThink).Seconds() / math.Log(float64(maxThink/minThink))
	return steadyState{
		shopped:   holds * (1 - cartsAbandoned) * meanThink,
		abandoned: holds * cartsAbandoned * cartTTL.Seconds(),
		ids:       writes * (lineShare + otherShare) * LarchmontIDWindow.Seconds(),
	}
}

// prepare adds what is missing. The carts come last, since their time is shortest.
//
// A time scale leaves only its part of the long run's holds in carts. Standing holds make up for the others.
func (s *larchmontShoppers) prepare(ctx context.Context, rate float64) error {
	var want steadyState
	if s.cfg.Fill != FillNone {
		want = steadyStateAt(rate * s.share())
	}
	inCarts := 1 / s.cfg.TimeScale
	if err := s.keepStanding(ctx, int(float64(s.cfg.ExtraHolds)*s.share()+(want.shopped+want.abandoned)*(1-inCarts))); err != nil {
		return err
	}
	ids := float64(s.cfg.ExtraIDs) * s.share()
	if s.cfg.Fill == FillAll {
		ids += want.ids
	}
	if missing := int(ids) - s.filledIDs; missing > 0 {
		s.filledIDs += missing
		s.totals.FilledIDs += int64(missing)
		if err := s.fill(ctx, missing, func() { s.otherWrite(s.now) }); err != nil {
			return err
		}
	}
	return s.fillCarts(ctx, want.shopped*inCarts, want.abandoned*inCarts)
}

// keepStanding takes several passes, since some shelves turn out to be empty.
func (s *larchmontShoppers) keepStanding(ctx context.Context, want int) error {
	const passes = 6
	if err := s.releaseStanding(ctx, s.live[standing]-want); err != nil {
		return err
	}
	for range passes {
		if err := s.fill(ctx, want-s.live[standing], s.reserveStanding); err != nil {
			return err
		}
	}
	return nil
}

// releaseStanding gives up n holds that a higher rate called for. It waits until
// their ids are forgotten, so that the trial does not pay for that all at once.
func (s *larchmontShoppers) releaseStanding(ctx context.Context, n int) error {
	var next uint32
	err := s.fill(ctx, n, func() {
		for ; next < s.holds.made; next++ {
			if h := s.holds.at(next); h.idle && h.kind == standing {
				s.end(s.now, h, command.Release)
				return
			}
		}
	})
	if neverForgotten := s.cfg.IDWindow > LarchmontIDWindow; err != nil || n <= 0 || neverForgotten {
		return err
	}
	forgotten := clock() + s.scaled(LarchmontIDWindow)
	return s.pump(ctx, func() bool { return s.attendExpiries() || s.now < forgotten })
}

// reserveStanding gives a few holds a shorter life, so that some expire, and are probed, during any trial.
func (s *larchmontShoppers) reserveStanding() {
	a, ttl := s.ledger.open(s.popularKey()), s.cfg.StandingTTL
	if s.restock(s.now, a, 1, 0) {
		return
	}
	if s.rng.IntN(probeStanding) == 0 {
		ttl = s.someOf(ttl)
	}
	s.reserve(s.now, a, s.newID(), 1, ttl).kind = standing
	s.live[standing]++
}

// fillCarts makes carts as they would be found at some moment of a long run, with part of their time gone.
func (s *larchmontShoppers) fillCarts(ctx context.Context, toShop, toAbandon float64) error {
	missing := func(want float64, kind holdKind) int { return int((want - float64(s.live[kind])) / grantShare) }
	ttl := s.scaled(cartTTL)
	err := s.fill(ctx, missing(toAbandon, abandoned), func() {
		s.beginCart(0, s.someOf(ttl), 0)
		s.runErrand(s.now)
	})
	if err != nil {
		return err
	}
	return s.fill(ctx, missing(toShop, shopped), func() {
		think := minThink + s.someOf(maxThink-minThink) // a cart is found in proportion to how long it stays
		s.beginCart(s.pickEnding(1-cartsAbandoned), ttl, s.someOf(s.scaled(think)))
		s.runErrand(s.now)
	})
}

func (s *larchmontShoppers) someOf(d time.Duration) time.Duration {
	return time.Duration(s.rng.Float64() * float64(d))
}

// fill sends about n writes as fast as they are answered. begin sends one, and may queue errands.
func (s *larchmontShoppers) fill(ctx context.Context, n int, begin func()) error {
	if n > 0 {
		n += s.errands.len() // those that were left over go first, and are not what was asked for
	}
	s.toWalk.Add(int64(max(0, n)))
	return s.pump(ctx, func() bool {
		if n <= 0 || s.attendExpiries() {
			return n > 0
		}
		if !s.runErrand(s.now) {
			begin()
		}
		n--
		s.walked.Add(1)
		return true
	})
}

// attendExpiries does between trials what next does during them, and reports whether it sent anything.
func (s *larchmontShoppers) attendExpiries() bool {
	s.watchExpiries()
	return s.takeLastLook(s.now) || s.probe(s.now)
}

// AwaitExpiry lets Larchmont's standing holds run out, and probes a sample of them before and after.
func (b *Bench) AwaitExpiry(ctx context.Context) error {
	return b.step(ctx, "awaiting expiry", func(l *lane, ctx context.Context) error {
		s, ok := l.shoppers.(*larchmontShoppers)
		if !ok {
			return nil
		}
		s.toWalk.Store(int64(s.live[standing]))
		return s.pump(ctx, func() bool {
			s.attendExpiries()
			s.walked.Store(s.toWalk.Load() - int64(s.live[standing]))
			return s.live[standing] > 0
		})
	})
}
