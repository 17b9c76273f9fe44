package bench

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// Fill says what a Larchmont cluster is given before a trial, so that a short one meets what a long one would.
type Fill string

const (
	// FillNone leaves it to the warm-up, which then needs a ttl and an id window.
	FillNone Fill = "none"
	// FillHolds makes as many open carts, or single holds, as an unscaled run at the trial's rate keeps.
	FillHolds Fill = "holds"
)

// LarchmontClients is the fewest Go clients that the shop has.
const LarchmontClients = 48

// LarchmontIDWindow is what a time scale divides to give the id window.
const LarchmontIDWindow = 10 * time.Minute

// SteadyAfter is how long an unscaled shop takes to fill by itself, after which carts end as fast as they are made.
const SteadyAfter = cartTTL

// population is the carts, or the single holds, that an unscaled run keeps open.
type population struct{ shopped, abandoned float64 }

// populationAt takes the number that are granted in a second.
func populationAt(rate float64) population {
	meanThink := (maxThink - minThink).Seconds() / math.Log(float64(maxThink/minThink))
	return population{rate * (1 - cartsAbandoned) * meanThink, rate * cartsAbandoned * cartTTL.Seconds()}
}

// prepare adds what is missing, and releases what is too much.
//
// A time scale shortens the shoppers' stay, so they keep only its part of the long run's carts or holds.
// Standing ones make up for the others.
func (s *larchmontShoppers) prepare(ctx context.Context, rate float64) error {
	extraHolds := float64(s.cfg.ExtraHolds) * s.share()
	if s.cfg.SingleHolds {
		var want population
		if s.cfg.Fill != FillNone {
			want = populationAt(rate * s.share() * (1 - readShare) * lineShare * grantShare)
		}
		shopping := 1 / s.cfg.TimeScale
		if err := s.keepStanding(ctx, int(extraHolds+(want.shopped+want.abandoned)*(1-shopping))); err != nil {
			return err
		}
		return s.fillBaskets(ctx, want.shopped*shopping, want.abandoned*shopping)
	}
	rates := s.cfg.cartRates(rate)
	s.aisle.sale.share = rates[onSale] / (rates[ordinary] + rates[onSale])
	if err := s.keepStanding(ctx, int(extraHolds)); err != nil || s.cfg.Fill == FillNone {
		return err
	}
	var want cartCounts
	for g, rate := range rates {
		all, shopping := populationAt(rate*s.share()), 1/s.cfg.TimeScale
		want[g][shopped], want[g][abandoned] = int(all.shopped*shopping), int(all.abandoned*shopping)
		want[g][standing] = int((all.shopped + all.abandoned) * (1 - shopping))
	}
	if err := s.releaseSurplus(ctx, &want); err != nil {
		return err
	}
	return s.fillCarts(ctx, &want)
}

// releaseSurplus releases, at random, the carts that a higher rate has left.
func (s *larchmontShoppers) releaseSurplus(ctx context.Context, want *cartCounts) error {
	const tolerated = 1.05 // a steady run's counts vary by themselves
	var chance [groups][standing + 1]float64
	for g := range want {
		for kind, open := range s.openCarts[g] {
			if float64(open) > tolerated*float64(want[g][kind]) {
				chance[g][kind] = 1 - float64(want[g][kind])/float64(open)
				s.toWalk.Add(int64(open - want[g][kind]))
			}
		}
	}
	return s.releaseCarts(ctx, func(c *cart) bool { return s.rng.Float64() < chance[s.groupOf(int64(c.store))][c.kind] })
}

// fillCarts makes carts as they would be found at some moment of a long run, each with part of its time gone. They
// then end and expire at the long run's rates from a trial's first second. The oldest kinds are made first.
func (s *larchmontShoppers) fillCarts(ctx context.Context, want *cartCounts) error {
	began, ttl := clock(), s.scaled(cartTTL)
	type times func() (ttl, think time.Duration)
	for _, step := range []struct {
		kind holdKind
		draw times
	}{
		{standing, func() (_, _ time.Duration) { return s.cfg.StandingTTL + s.someOf(cartTTL), 0 }},
		{abandoned, func() (_, _ time.Duration) { return s.someOf(ttl), 0 }},
		{shopped, func() (_, _ time.Duration) {
			stay := s.scaled(minThink + s.someOf(maxThink-minThink)) // a cart is found in proportion to its stay
			age := s.someOf(stay)
			return ttl - age, stay - age
		}},
		// Abandoned carts have expired meanwhile. These stand for the ones that a long run would have made in that time.
		{abandoned, func() (_, _ time.Duration) { return ttl - s.someOf(min(ttl, clock()-began)), 0 }},
	} {
		for g := range groups {
			err := s.fill(ctx, want[g][step.kind]-s.openCarts[g][step.kind], func() {
				store := s.aisle.sale.store
				if g == ordinary {
					store = s.aisle.ordinaryStore(s.rng)
				}
				ttl, think := step.draw()
				s.beginCart(s.now, store, step.kind, ttl, think)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// MakeIDs has the store remember so many more names, by all shards together, as after a day of Larchmont's trade. They
// are the names of carts that are ended as soon as they are granted, and the ids of other writes, in the shop's
// proportions. With bareCarts, each such name is made by the release of a cart that never came. That is several times
// as quick, but the store then has no lines to remember.
func (b *Bench) MakeIDs(ctx context.Context, ids int64, bareCarts bool) error {
	if b.cfg.Profile != Larchmont || b.saleProduct != nil {
		return errors.New("only the larchmont profile makes ids beforehand, and not in the same run as a sale")
	}
	b.report.Shop.BareCarts = bareCarts
	return b.step(ctx, "making ids", func(l *lane, ctx context.Context) error {
		s, n := l.shop(), int(float64(ids)*l.shoppers.share())
		s.totals.FilledIDs += int64(n)
		if err := s.fill(ctx, n, func() { s.makeID(bareCarts) }); err != nil {
			return err
		}
		return s.finishErrands(ctx)
	})
}

// makeID sends a write under a new name.
func (s *larchmontShoppers) makeID(bareCarts bool) {
	// One otherWrite can be a whole delivery, so it is drawn that much less often.
	const otherDraws = otherShare / rowsPerOtherWrite
	store := s.aisle.store(s.rng)
	switch {
	case s.cfg.SingleHolds || s.rng.Float64()*(otherDraws+cartShare) < otherDraws:
		s.otherWrite(s.now)
	case bareCarts:
		s.sendTo(s.now, s.cartName(store, s.newID()), store, command.Command{Op: command.CartRelease})
	default:
		s.beginCart(s.now, store, shopped, cartTTL, 0)
	}
}

// finishErrands returns when none is left, and nothing is in flight that could lead to one.
func (s *larchmontShoppers) finishErrands(ctx context.Context) error {
	for s.errands.len() > 0 {
		if err := s.pump(ctx, func() bool { return s.runErrand(s.now) }); err != nil {
			return err
		}
	}
	return nil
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

// fillBaskets is fillCarts for single holds.
func (s *larchmontShoppers) fillBaskets(ctx context.Context, toShop, toAbandon float64) error {
	missing := func(want float64, kind holdKind) int { return int((want - float64(s.live[kind])) / grantShare) }
	ttl := s.scaled(cartTTL)
	err := s.fill(ctx, missing(toAbandon, abandoned), func() {
		s.beginBasket(0, s.someOf(ttl), 0)
		s.runErrand(s.now)
	})
	if err != nil {
		return err
	}
	return s.fill(ctx, missing(toShop, shopped), func() {
		think := minThink + s.someOf(maxThink-minThink) // a cart is found in proportion to how long it stays
		s.beginBasket(s.pickEnding(1-cartsAbandoned), ttl, s.someOf(s.scaled(think)))
		s.runErrand(s.now)
	})
}

func (s *larchmontShoppers) someOf(d time.Duration) time.Duration {
	return time.Duration(s.rng.Float64() * float64(d))
}

// fill sends about n writes as fast as they are answered. begin sends one, and may queue errands.
func (s *larchmontShoppers) fill(ctx context.Context, n int, begin func()) error {
	if n <= 0 {
		return nil
	}
	s.toWalk.Add(int64(n))
	leftOver := s.errands.len()
	return s.pump(ctx, func() bool {
		if n <= 0 || s.attendExpiries() || s.restockLowShelf(s.now) {
			return n > 0
		}
		// Errands that were left over go first. They and the endings of carts are not what was asked for.
		if s.errands.len() > 0 && (leftOver > 0 || s.errands.front().op.Cart()) {
			leftOver--
			s.runErrand(s.now)
			return true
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
