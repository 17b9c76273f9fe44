package multiraft

import (
	"bytes"
	"time"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/peer"
	"github.com/larchkv/larch/internal/sched"
	"github.com/larchkv/larch/internal/wire"
)

// reportDelay gathers what a leader has found, for less time than its followers gather entries.
const reportDelay = 60 * time.Millisecond

const maxReports = 64

func (a *applier) reportSoon() {
	if h := a.group.host; a.machine.Reporting() && !a.reportSet {
		a.reportSet = true
		h.wheel.At(h.cfg.Runtime.Now()+reportDelay, sched.Func(func() { a.do(a.report) }))
	}
}

func (a *applier) report() error {
	if a.reportSet = false; a.machine == nil {
		return nil
	}
	h, message := a.group.host, a.machine.Report(wire.Uint(nil, a.group.id))
	for _, m := range a.machine.Meta().Range.Members {
		if m.Node != h.self.Node {
			h.cfg.Network.Send(m.Node, peer.Found, message)
		}
	}
	return nil
}

func (h *Host) receiveReport(_ keyspace.NodeID, message []byte) error {
	r := wire.Read(message)
	if g := h.group(keyspace.RangeID(r.Uint())); g != nil {
		a := &g.applier
		a.mu.Lock()
		if len(a.reports) < maxReports {
			a.reports = append(a.reports, bytes.Clone(r.Rest()))
		}
		a.mu.Unlock()
	}
	return r.Err()
}

func (a *applier) hearReports() {
	a.mu.Lock()
	reports := a.reports
	a.reports = nil
	a.mu.Unlock()
	for _, report := range reports {
		a.machine.Hear(report)
	}
}
