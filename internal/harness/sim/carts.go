package sim

import (
	"fmt"

	"github.com/larchkv/larch/internal/harness/shoppers"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/routing/cartaudit"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// usesCarts reports whether a seed has a shop beside its other traffic.
func usesCarts(seed uint64) bool { return seed%3 == 0 }

// openShop adds customers with carts to the fault phase, and splits among their keys.
// A cart meets a full disk only if a majority has one, which faults on single machines seldom bring about.
func (r *run) openShop() {
	const visits, splits, audits = 150, 8, 20
	p := &r.plan
	r.repeat(p.length/visits, r.shop.Begin)
	r.repeat(p.length/splits, func() { r.splitAt(r.shop.SplitKey()) })
	r.splitAt(r.shop.SplitKey())
	r.repeat(p.length/audits, r.auditCarts)
	if r.Chance(0.4) {
		r.later(r.Between(0, p.length), r.fillDisksOfRange)
	}
}

// auditCarts compares one page of records and lines in the midst of traffic and faults. It must find no difference.
func (r *run) auditCarts() {
	page := cartaudit.Request{From: carts.Cursor{Key: r.RangeOf(r.shop.SplitKey()).Start}}
	r.Any().Do(func(m *core.Member) {
		cartaudit.Run(m.Router, page, func(found cartaudit.Findings, _ error) {
			if len(found.Differences) > 0 {
				r.Failf("lines differ from their records: %+v", found.Differences)
			}
		})
	})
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
// It then reads what is left of every cart and key.
func (r *run) closeShop() {
	left := func() bool { return r.shop.Visits == 0 }
	r.Require("every customer leaves", recoveryLimit, left)
	lastRequest := max(r.Now(), r.Net.LastRequest)
	r.Run(lastRequest - r.Now() + shoppers.LongestTTL*101/100 + expiryLimit)
	if err := r.unfinishedCarts(); err != nil {
		r.Failf("%w", err)
	}
	if r.Failure() == nil { // or the audit's claim that every cart has ended would be false
		r.shop.BeginAudit()
		r.Require("the shop is audited", recoveryLimit, left)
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
