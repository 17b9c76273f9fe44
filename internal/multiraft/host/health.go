package host

import (
	"time"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/network/liveness"
)

const (
	// stallLimit is how long one sync may take before the node gives up its leaderships.
	stallLimit = time.Second
	// hurtingStallLimit replaces it if the workers are held up as well, as they are by reads from the same disk.
	hurtingStallLimit = 400 * time.Millisecond
	healthPeriod      = hurtingStallLimit / 3
	// shedPeriod is how often an ailing node's leaders look for heirs, since one that found none goes back to sleep.
	shedPeriod = 500 * time.Millisecond
)

// Health returns the node's. It is cheap.
func (h *Host) Health() health.State {
	s := h.cfg.Liveness.Health()
	s.Leaving, s.Stalled, s.Full, s.ReserveExhausted = h.leaving.Load(), h.stalled.Load(), h.space.isFull(), h.space.get().ReserveExhausted()
	return s
}

// Health implements replica.Host.
func (g *group) Health() health.State { return g.host.Health() }

// Vitals returns what the node's slowness is judged by, besides its answers.
func (h *Host) Vitals() (v liveness.Vitals) {
	v.CPUTime, v.Commands = h.cfg.CPUTime()/time.Duration(max(1, h.cfg.Cores)), h.served.Load()+h.written.Load()
	v.DiskReads, v.DiskReadTime = h.cfg.Store.State.DiskReads()
	return v
}

// healthWatch finds a stalled disk, and has an ailing node hand over its leaderships, whatever ails it.
type healthWatch struct {
	host   *Host
	was    health.State
	shedAt time.Duration
}

func (w *healthWatch) look() {
	h := w.host
	stuck, now := h.cfg.Store.Log.Stuck(), h.cfg.Runtime.Now()
	h.stalled.Store(stuck > stallLimit || stuck > hurtingStallLimit && (w.was.Stalled || h.admission.Delay() > hurtingStallLimit))
	is := h.Health()
	w.report(is)
	if is.Ailing() && h.leaders.Load() > 0 && (is != w.was || now >= w.shedAt+shedPeriod) {
		w.shedAt = now
		h.wakeLeaders()
	}
	w.was = is
}

func (w *healthWatch) report(is health.State) {
	cfg := &w.host.cfg
	if is.Stalled && !w.was.Stalled {
		cfg.Logger.Warn("the disk has stalled; handing over leaderships")
	}
	switch {
	case is.Slow == w.was.Slow:
	case is.Slow == "":
		cfg.Logger.Info("this node answers promptly again, and will lead its share")
	default:
		cfg.Logger.Warn("this node is slow; handing over leaderships", "cause", is.Slow)
		cfg.Observer.Event(observe.FoundSlow, 0)
	}
}
