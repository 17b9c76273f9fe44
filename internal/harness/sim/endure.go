package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

// servingLimit is how long one sick node, or one dead link, may keep a range from answering.
const servingLimit = 15 * time.Second

// endure gives a healthy cluster one fault under traffic, and mends it only once every range has served in spite of it.
// The fault phase cannot show that, since its faults end by themselves.
func (r *run) endure() {
	m, client := r.victim(), r.NewClient()
	var via command.Submitter = client
	var mend func()
	deadLink := false
	// Damage from the fault phase may not have been read yet. If it costs another node its store now, that is a second fault.
	damaged := slices.DeleteFunc(slices.Clone(r.Machines), func(other *cluster.Machine) bool { return other == m || !other.Damaged })
	secondFault := func() bool {
		return slices.ContainsFunc(damaged, func(other *cluster.Machine) bool { return !other.Damaged })
	}
	r.load.Burst(r.plan.burst)
	r.Run(r.Spread(100*time.Microsecond, 20*time.Millisecond))
	r.faults++
	switch r.IntN(4) {
	case 0:
		r.Logf("FAULT that lasts: %v's disk hangs", m)
		mend = m.HangDisk()
	case 1:
		r.Logf("FAULT that lasts: %v's disk crawls", m)
		mend = r.crawl(m)
	case 2:
		r.Logf("FAULT that lasts: the Go clients cannot reach %v", m)
		client.CutOffFrom(m)
		r.load.CutOffFrom(m)
		mend = func() { r.load.CutOffFrom() }
	default:
		r.Logf("FAULT that lasts: one of %v's links is dead", m)
		mend, deadLink = r.cutOneLink(m), true
		if m.Member() != nil {
			via = m.Router()
		}
	}
	for range 10 {
		r.load.Burst(1 + r.IntN(r.plan.burst))
		r.Run(r.Spread(10*time.Millisecond, time.Second))
	}
	write, read := r.probe(via, command.Del), r.probe(via, command.Exists)
	r.Settle(r.Now()+servingLimit, func() error {
		if secondFault() {
			return nil
		}
		return cmp.Or(write(), read())
	})
	if deadLink {
		r.Settle(r.Now()+recoveryLimit, r.Lagging)
	}
	r.Logf("the fault ends")
	mend()
	r.Settle(r.Now()+recoveryLimit, r.Lagging)
	r.Settle(r.Now()+repairLimit, r.NeedsRepair)
}
