package host

import (
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// compactions is how many may be under way at once, so that a long one does not keep memory from being freed.
const compactions = statedb.MaxLongMerges + 1

// compactor runs the store's compactions a step at a time, and gives back the space that they free.
type compactor struct {
	host                *Host
	lowPriority, urgent sched.Pool
	workers             [compactions]*sched.Serial
	sweeper, reclaimer  *sched.Serial
}

func (c *compactor) start(h *Host) {
	rt := h.cfg.Runtime
	c.host, c.lowPriority, c.urgent = h, rt.LowPriorityPool("compact", compactions), rt.DiskPool("compact-behind", compactions)
	c.sweeper = sched.NewSerial(rt.Pool("sweep", 1), func() { c.putOff("delete files", h.cfg.Store.State.Sweep()) })
	c.reclaimer = sched.NewSerial(rt.Pool("reclaim", 1), func() { c.putOff("reclaim space", h.cfg.Store.State.Reclaim()) })
	for i := range c.workers {
		var running *statedb.Compaction
		c.workers[i] = sched.NewSerial(c, func() {
			running = c.step(running)
			if running != nil {
				c.workers[i].Wake()
			}
		})
	}
}

// Submit implements sched.Pool. Compactions yield to commands until the store finds them urgent.
func (c *compactor) Submit(step sched.Task) {
	if c.host.cfg.Store.State.CompactionUrgent() {
		c.urgent.Submit(step)
	} else {
		c.lowPriority.Submit(step)
	}
}

// pass is the compactor's part of the janitor's.
func (c *compactor) pass() {
	c.host.cfg.Store.State.SetPolicy(c.host.disk.Policy())
	c.wake()
	c.reclaim()
}

func (c *compactor) wake() {
	if c.host.cfg.Store.State.MayHaveWork() {
		for _, w := range c.workers {
			w.Wake()
		}
	}
}

// step advances a compaction, if there is one, and returns the one to go on with.
func (c *compactor) step(running *statedb.Compaction) *statedb.Compaction {
	h := c.host
	if running == nil {
		return h.cfg.Store.State.NextCompaction()
	}
	switch ended, err := running.Step(); {
	case !ended:
		return running
	case err != nil:
		c.putOff("compact", err)
		return nil // until the next pass
	case h.disk.Reclaiming():
		h.flusher.soon(c.reclaim)
	case h.disk.Tight(): // the inputs take their space until the next flush
		h.flusher.shortly(c.reclaim)
	default:
		h.flusher.eventually(c.reclaim)
	}
	return h.cfg.Store.State.NextCompaction()
}

func (c *compactor) reclaim() {
	c.sweeper.Wake()
	c.reclaimer.Wake()
}

// putOff takes the error, if any, of work that can be tried again, unless the disk has failed.
func (c *compactor) putOff(work string, err error) {
	if statedb.Failed(err) {
		c.host.failed(err)
	} else if err != nil {
		c.host.cfg.Logger.Debug("cannot "+work+" just now", "error", err)
	}
}
