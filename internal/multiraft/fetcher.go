package multiraft

import (
	"strings"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/apply"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/confirm"
	"github.com/larchkv/larch/internal/sched"
)

// What is not in memory is looked up by workers that do nothing else, and of which there
// are enough to keep a disk busy. So no range waits behind another's look-up, and no command
// behind another's in its own range, unless it is a write that follows it in the log.

const (
	fetchersPerCore = 8
	// lookupsPerTask shares a plan out among the workers.
	lookupsPerTask = 8
	// maxEarlyFetches bounds the rows being fetched for writes that are still to be committed. More wait for their plans.
	maxEarlyFetches = 4096
)

// coldRead is a read whose row is looked up while its leader is being confirmed.
// Both must come after the read began, and the look-up before the reign ends.
type coldRead struct {
	group   *group
	reign   *reign
	call    *command.Call
	standIn command.Call // is confirmed in its place

	awaited atomic.Int32 // of the look-up and the confirmation
	found   bool
	dropped bool // its caller gave up before its turn came
}

var spareColdReads = sync.Pool{New: func() any { return new(coldRead) }}

// readCold begins the look-up for an admitted call, and returns what is to be confirmed.
func (g *group) readCold(call *command.Call, r *reign) confirm.Read {
	c := spareColdReads.Get().(*coldRead)
	c.group, c.reign, c.call, c.standIn.Caller = g, r, call, c
	c.awaited.Store(2)
	g.host.fetchers.Submit(c)
	return confirm.Read{Call: &c.standIn, Reign: r.Reign}
}

// Run makes the look-up.
func (c *coldRead) Run() {
	h := c.group.host
	if c.dropped = c.call.Forsaken(h.cfg.Clock); !c.dropped {
		found, err := c.reign.rows.ReadStored(c.call)
		c.found = !h.failed(err) && found && c.group.reigns(c.reign.Reign)
	}
	c.Answer(nil)
}

// Answer implements command.Caller, for the stand-in.
func (c *coldRead) Answer(*command.Call) {
	if c.awaited.Add(-1) > 0 {
		return
	}
	g, call, r, status, found := c.group, c.call, c.reign, c.standIn.Status, c.found
	if c.dropped {
		status = command.Unavailable
	}
	c.group, c.reign, c.call = nil, nil, nil
	spareColdReads.Put(c)
	if status == command.Done && !found {
		g.applier.queue(job{read: confirm.Read{Call: call, Reign: r.Reign}})
		return
	}
	g.discharge(call)
	call.Finish(status)
}

// fetchEarly has a write's row brought into memory while the write is being replicated.
func (h *Host) fetchEarly(rows apply.Shared, key string) {
	if rows.Cached(key) || h.earlyFetches.Load() >= maxEarlyFetches {
		return
	}
	h.earlyFetches.Add(1)
	own := strings.Clone(key)
	h.fetchers.Submit(sched.Func(func() {
		_, _, err := rows.Fetch(own)
		h.failed(err)
		h.earlyFetches.Add(-1)
	}))
}

// fetch carries out a plan, and then wakes the applier.
func (a *applier) fetch(plan apply.Plan) {
	h, pool := a.group.host, a.group.host.fetchers
	if a.trails() {
		pool = h.trailingFetchers
	}
	a.fetching.Store(int64(plan.Lookups))
	for from := 0; from < plan.Lookups; from += lookupsPerTask {
		to := min(from+lookupsPerTask, plan.Lookups)
		pool.Submit(sched.Func(func() {
			if !h.failed(plan.Fetch(from, to)) && a.fetching.Add(int64(from-to)) == 0 {
				a.serial.Wake()
			}
		}))
	}
}

// scanHolds runs a scan in turns with other work that can wait, and hands it back to the machine that began it.
func (a *applier) scanHolds(m *apply.Machine, scan apply.Scan) {
	a.group.host.trailingFetchers.Submit(sched.Func(func() {
		if !scan.Run() {
			a.scanHolds(m, scan)
			return
		}
		a.do(func() error {
			if a.machine != m {
				return nil
			}
			return m.FinishScan(scan)
		})
	}))
}
