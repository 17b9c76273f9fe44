package multiraft

import (
	"time"

	"github.com/larchkv/larch/internal/observe"
	"github.com/larchkv/larch/internal/outlier"
)

func (h *Host) newDetector() *outlier.Detector {
	cfg := &h.cfg
	return outlier.New(outlier.Config{
		Runtime: cfg.Runtime, Network: cfg.Network, Mux: cfg.Mux, Tuning: cfg.Outliers,
		Neighbours: cfg.Liveness.All, Syncing: cfg.Store.Log.Stuck, DiskReads: cfg.Store.State.DiskReads, OnChange: h.noteSlow,
		Commands: func() uint64 { return h.served.Load() + h.written.Load() },
		CPUTime:  func() time.Duration { return cfg.CPUTime() / time.Duration(max(1, cfg.Cores)) },
	})
}

func (h *Host) noteSlow(cause outlier.Cause) {
	if cause == "" {
		h.cfg.Logger.Info("this node answers promptly again, and will lead its share")
		return
	}
	h.cfg.Logger.Warn("this node is slow; handing over leaderships", "cause", cause)
	h.cfg.Observer.Event(observe.FoundSlow, 0)
	h.shed()
}

// shed has a slow node's leaders look for heirs. It is repeated, since one that found none goes back to sleep.
func (h *Host) shed() {
	if h.outlier.Slow() != "" && h.leaders.Load() > 0 {
		h.wakeLeaders()
	}
}

// Slow implements replica.Host.
func (g *group) Slow() bool { return g.host.outlier.Slow() != "" }
