package sim

import (
	"fmt"

	"github.com/larchkv/larch/internal/harness/shoppers"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

// usesCarts reports whether a seed has a shop beside its other traffic.
func usesCarts(seed uint64) bool { return seed%3 == 0 }

// openShop adds customers with carts to the fault phase, and splits among their keys.
// A cart meets a full disk only if a majority has one, which faults on single machines seldom bring about.
func (r *run) openShop() {
	const visits, splits = 150, 8
	p := &r.plan
	r.repeat(p.length/visits, r.shop.Begin)
	r.repeat(p.length/splits, func() { r.splitAt(r.shop.SplitKey()) })
	r.splitAt(r.shop.SplitKey())
	if r.Chance(0.4) {
		r.later(r.Between(0, p.length), r.fillDisksOfRange)
	}
}

func (r *run) fillDisksOfRange() {
	free := world.Pick[uint64](r.World, 900<<20, 900<<20, 1<<20)
	for _, member := range r.RangeOf(r.shop.SplitKey()).Members {
		m := r.Machine(member.Node)
		m.Disk.Free = free
		r.fault(func() { m.Disk.Free = m.Disk.Size / 2 }, "%v's disk has only %d bytes free", m, free)
	}
}

// closeShop requires a healthy cluster to finish every cart on time, though no caller comes back.
// It then judges what the customers saw.
func (r *run) closeShop() {
	left := func() bool { return r.shop.Visits == 0 }
	r.Require("every customer leaves", recoveryLimit, left)
	lastRequest := max(r.Now(), r.Net.LastRequest)
	r.Run(lastRequest - r.Now() + shoppers.LongestTTL*101/100 + expiryLimit)
	if err := r.unfinishedCarts(); err != nil {
		r.Failf("%w", err)
	}
	r.shop.BeginAudit()
	r.Require("the shop is audited", recoveryLimit, left)
	if r.Failure() == nil {
		if err := r.shop.Check(); err != nil {
			r.Failf("%w", err)
		}
	}
}

func (r *run) unfinishedCarts() error {
	for _, m := range r.Machines {
		if m.Member() == nil {
			continue
		}
		if s := m.Member().Carts.Stats(); s.OpenCarts != 0 || s.OwedLines != 0 {
			return fmt.Errorf("%v has carts that should have been finished: %+v", m, s)
		}
	}
	return nil
}
