package upkeep

import (
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// compactions is how many may be under way at once, so that a long one does not keep memory from being freed.
const compactions = statedb.MaxLongMerges + 1

// Compactor runs the store's compactions a step at a time, and gives back the space that they free.
type Compactor struct {
	cfg                 Config
	flusher             *Flusher
	lowPriority, urgent sched.Pool
	workers             [compactions]*sched.Serial
	sweeper, reclaimer  *sched.Serial
}

// NewCompactor returns a Compactor that is idle. The inputs of a compaction are deleted after one of flusher's flushes.
func NewCompactor(cfg Config, flusher *Flusher) *Compactor {
	c, rt := &Compactor{cfg: cfg, flusher: flusher}, cfg.Runtime
	c.lowPriority, c.urgent = rt.LowPriorityPool("compact", compactions), rt.DiskPool("compact-behind", compactions)
	c.sweeper = sched.NewSerial(rt.Pool("sweep", 1), func() { c.putOff("delete files", c.cfg.Store.State.Sweep()) })
	c.reclaimer = sched.NewSerial(rt.Pool("reclaim", 1), func() { c.putOff("reclaim space", c.cfg.Store.State.Reclaim()) })
	for i := range c.workers {
		var running *statedb.Compaction
		c.workers[i] = sched.NewSerial(c, func() {
			running = c.step(running)
			if running != nil {
				c.workers[i].Wake()
			}
		})
	}
	return c
}

// Submit implements sched.Pool. Compactions yield to commands until the store finds them urgent.
func (c *Compactor) Submit(step sched.Task) {
	if c.cfg.Store.State.CompactionUrgent() {
		c.urgent.Submit(step)
	} else {
		c.lowPriority.Submit(step)
	}
}

// Pass follows each check of the disk. It tells the store what room there is, and takes up whatever was put off.
func (c *Compactor) Pass() {
	c.cfg.Store.State.SetPolicy(c.cfg.Disk.Policy())
	c.Wake()
	c.reclaim()
}

// Wake begins compactions, if the store may need any.
func (c *Compactor) Wake() {
	if c.cfg.Store.State.MayHaveWork() {
		for _, w := range c.workers {
			w.Wake()
		}
	}
}

// step advances a compaction, if there is one, by one turn, and returns the one to go on with.
func (c *Compactor) step(running *statedb.Compaction) *statedb.Compaction {
	if running == nil {
		return c.cfg.Store.State.NextCompaction()
	}
	ended, err := running.Step()
	for steps := 1; !ended && steps < c.cfg.Store.State.CompactionStepsPerTurn(); steps++ {
		ended, err = running.Step()
	}
	if !ended {
		return running
	}
	if c.noteEnded(err); err != nil {
		return nil // until the next pass
	}
	return c.cfg.Store.State.NextCompaction()
}

// Assist runs one compaction that frees memory on the caller's goroutine, which waits for the disk meanwhile. It is for
// work that fills the journal and cannot be refused: that then goes only as fast as the journal can be emptied.
// It calls yield between its steps.
func (c *Compactor) Assist(yield func()) {
	running := c.cfg.Store.State.Eviction()
	for ; running != nil; yield() {
		if ended, err := running.Step(); ended {
			c.noteEnded(err)
			return
		}
	}
}

// noteEnded is told how a compaction has ended, and sees to the space that it has freed.
func (c *Compactor) noteEnded(err error) {
	switch {
	case err != nil:
		c.putOff("compact", err)
	case c.cfg.Disk.Reclaiming():
		c.flusher.Soon(c.reclaim)
	case c.cfg.Disk.Tight(): // the inputs take their space until the next flush
		c.flusher.Shortly(c.reclaim)
	default:
		c.flusher.Eventually(c.reclaim)
	}
}

func (c *Compactor) reclaim() {
	c.sweeper.Wake()
	c.reclaimer.Wake()
}

// putOff takes the error, if any, of work that can be tried again, unless the disk has failed.
func (c *Compactor) putOff(work string, err error) {
	if statedb.Failed(err) {
		c.cfg.Store.Fail(err)
	} else if err != nil {
		c.cfg.Logger.Debug("cannot "+work+" just now", "error", err)
	}
}
