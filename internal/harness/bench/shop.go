package bench

import (
	"context"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

const (
	readShare   = 0.75
	repeatShare = 0.01 // of writes: sent again on purpose, after their answer
	// expiryGrace is how long after its ttl a healthy cluster has expired a hold.
	expiryGrace = 2 * time.Second
)

// shoppers decide what a lane sends.
type shoppers interface {
	// share is the lane's part of the traffic of all lanes on all machines.
	share() float64
	// prepare makes the carts and holds that are to be there when a trial at this Plan.Rate begins.
	prepare(ctx context.Context, rate float64) error
	// next sends the one command that is due, elapsed after the start of a trial.
	next(due, elapsed time.Duration)

	// These tell what became of a hold. They must send nothing.
	granted(*hold)
	extended(*hold)
	gone(*hold) // it is closed, or nothing more can be learned of it

	// leave gives up all plans, since the holds are about to be released.
	leave()
}

const (
	restockShare = 0.05 // of new writes to a key that is not well stocked already
	releaseShare = 0.2  // of the holds that are ended rather than abandoned
)

// quickShoppers buy one product each, within a second. They are those of every profile but Larchmont.
type quickShoppers struct {
	*lane
	habits habits
	picker picker

	checkouts fifo[visit] // to commit or release
	abandoned fifo[visit] // to find the hold expired
}

// visit is a shopper's return to a hold.
type visit struct {
	at   time.Duration
	hold *hold
}

func (s *quickShoppers) share() float64 { return s.picker.share }

// prepare reserves until the profile's number of live holds is reached.
func (s *quickShoppers) prepare(ctx context.Context, _ float64) error {
	return s.pump(ctx, func() bool {
		if s.picker.share == 0 || s.checkouts.len()+s.inFlight >= s.habits.liveHolds {
			return false
		}
		s.reserveOrRestock(s.now, s.picker.pick(s.rng, 0))
		return true
	})
}

func (s *quickShoppers) next(due, elapsed time.Duration) {
	switch {
	case s.rng.Float64() < s.habits.reads:
		s.read(due, s.picker.pick(s.rng, elapsed))
	case s.rng.Float64() < repeatShare && s.repeat(due):
	case s.abandoned.len() > 0 && s.abandoned.front().at <= s.now:
		s.end(due, s.abandoned.pop().hold, command.Commit) // too late, which shows that it expired
	case s.checkouts.len() > s.habits.liveHolds && s.checkouts.front().at <= s.now:
		ending := command.Commit
		if s.rng.Float64() < releaseShare {
			ending = command.Release
		}
		s.end(due, s.checkouts.pop().hold, ending)
	default:
		s.reserveOrRestock(due, s.picker.pick(s.rng, elapsed))
	}
}

func (s *quickShoppers) reserveOrRestock(due time.Duration, slot int64) {
	a, quantity := s.ledger.open(slot), 1+s.rng.Int64N(maxQuantity)
	if !s.restock(due, a, quantity, restockShare) {
		s.reserve(due, a, s.newID(), quantity, s.habits.ttl)
	}
}

func (s *quickShoppers) granted(h *hold) {
	if s.rng.Float64() < s.habits.abandon {
		h.kind = abandoned
		s.abandoned.push(visit{s.now + s.habits.ttl + s.habits.grace, h})
	} else {
		s.checkouts.push(visit{s.now + s.habits.think, h})
	}
}

func (s *quickShoppers) extended(*hold) {}
func (s *quickShoppers) gone(*hold)     {}
func (s *quickShoppers) leave()         { s.checkouts, s.abandoned = fifo[visit]{}, fifo[visit]{} }
