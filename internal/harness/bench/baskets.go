package bench

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// This file is the shop under Config.SingleHolds: each line is a hold, with commands of its own.

// basket is up to maxLines holds in one store, under one name.
type basket struct {
	id      int64
	holds   [maxLines]holdRef
	kept    int        // how many of those were granted, or at the checkout extended
	waiting int        // lines whose reserve or extension is not yet answered
	paying  bool       // it is at the checkout
	ending  command.Op // zero if it is abandoned
	ttl     time.Duration
	think   time.Duration
}

// beginBasket queues a new basket's reserves, and returns their number.
func (s *larchmontShoppers) beginBasket(ending command.Op, ttl, think time.Duration) int {
	index, c := s.baskets.take()
	*c = basket{id: s.newID(), waiting: 1 + s.rng.IntN(maxLines), ending: ending, ttl: ttl, think: think}
	store := s.aisle.store(s.rng)
	for lines := make([]int64, 0, maxLines); len(lines) < c.waiting; {
		if slot := s.aisle.popular(s.rng, store); !slices.Contains(lines, slot) {
			lines = append(lines, slot)
			s.ledger.rows.prefetch(slot)
			s.errands.push(errand{op: command.Reserve, slot: slot, basket: index})
		}
	}
	return c.waiting
}

func (s *larchmontShoppers) reserveLine(due time.Duration, e errand) {
	c, a, quantity := s.baskets.at(e.basket), s.ledger.open(e.slot), 1+s.rng.Int64N(maxQuantity)
	if s.restock(due, a, quantity, 0) {
		s.lineAnswered(e.basket)
		return
	}
	h := s.reserve(due, a, c.id, quantity, c.ttl)
	if c.ending == 0 {
		h.kind = abandoned
		s.lineAnswered(e.basket) // nobody waits for it
	} else {
		h.basket, h.awaited = e.basket, true
	}
	s.live[h.kind]++
}

func (s *larchmontShoppers) granted(h *hold) {
	if h.kind == shopped {
		s.keep(h)
	} else {
		s.abandon(h)
	}
}

func (s *larchmontShoppers) extended(h *hold) { s.keep(h) }

func (s *larchmontShoppers) keep(h *hold) {
	c := s.baskets.at(h.basket)
	c.holds[c.kept], h.awaited = h.holdRef, false
	c.kept++
	s.lineAnswered(h.basket)
}

// gone leaves a line that was refused out of its basket. One that is lost at the checkout spoils the sale.
func (s *larchmontShoppers) gone(h *hold) {
	s.live[h.kind]--
	if !h.awaited {
		return
	}
	if c := s.baskets.at(h.basket); c.paying {
		c.ending = command.Release
	}
	s.lineAnswered(h.basket)
}

func (s *larchmontShoppers) lineAnswered(index uint32) {
	c := s.baskets.at(index)
	c.waiting--
	switch {
	case c.waiting > 0:
	case c.paying || c.kept == 0:
		s.endBasket(index)
	default:
		s.checkouts.add(s.trading+c.think, index)
	}
}

// checkOut extends every line of a basket that is to be sold. The commits follow the last answer.
func (s *larchmontShoppers) checkOut(index uint32) {
	c := s.baskets.at(index)
	if c.ending != command.Commit {
		s.endBasket(index)
		return
	}
	for _, ref := range c.holds[:c.kept] {
		s.find(ref).awaited = true
		s.errands.push(errand{op: command.Extend, hold: ref})
	}
	c.paying, c.waiting, c.kept = true, c.kept, 0
}

func (s *larchmontShoppers) endBasket(index uint32) {
	c := s.baskets.at(index)
	for _, ref := range c.holds[:c.kept] {
		prefetch.Write(s.holds.at(ref.index))
		s.errands.push(errand{op: c.ending, hold: ref})
	}
	s.baskets.free(index)
}

// abandon leaves a hold to expire. Every answer about its key shows whether it did so
// on time, but most keys are seldom asked about, so a sample of holds is probed.
func (s *larchmontShoppers) abandon(h *hold) {
	oneIn := probeAbandoned
	if h.kind == standing {
		oneIn = probeStanding
	}
	probe := s.rng.IntN(oneIn) == 0 || h.kind == standing && h.ttl < s.cfg.StandingTTL.Truncate(time.Millisecond)
	if probe {
		s.lastLooks.add(max(s.now, h.earliest-probeLead), h.holdRef)
	}
	s.expiries.add(s.now+h.ttl+s.grace+holdGrain, expiry{hold: h.holdRef, probe: probe})
}
