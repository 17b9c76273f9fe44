package rebalancer

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/placement"
)

// This file gives away the leaderships of a node that is told to stop. The others will be near their limits without it.
// So each range goes to the voter with the most room, the busiest first, and only once that has the range in memory.

const (
	// handOverTime bounds all that. The host then transfers what is left, to whoever can take it.
	handOverTime = 3 * time.Second
	// A node with callers begins its transfers in so many steps, since many elections at once would overload the
	// others.
	handOverSteps, handOverPeriod = 15, 100 * time.Millisecond
)

// HandOver is for a node whose health says that it is leaving. It calls ended once, when it has no more to do or its
// time is up, even if the rebalancer's worker is held up.
func (s *Rebalancer) HandOver(ended func()) {
	ended = sync.OnceFunc(ended)
	deadline := s.now() + handOverTime
	s.cfg.Runtime.After(handOverTime, ended)
	s.post(func() {
		s.round()
		perStep := len(s.ledRanges)
		if s.leaders.hasCallers() {
			perStep = 1 + perStep/handOverSteps
		}
		s.leaders.handOver(s.balancer, perStep, deadline, ended)
	})
}

// handOver takes one step, and plans the next. All steps choose by one balancer, which counts each range as its heir's.
// A later round's would go by heartbeats that do not show the last steps yet, and choose the same heir again.
func (l *leaders) handOver(heirs *placement.Balancer, perStep int, deadline time.Duration, ended func()) {
	led := l.stillLed()
	slices.SortFunc(led, func(a, b *ledRange) int {
		return cmp.Or(cmp.Compare(b.meter.smooth, a.meter.smooth), cmp.Compare(a.ID, b.ID))
	})
	begun, isUnderWay := 0, false
	for _, w := range led {
		isUnderWay = isUnderWay || w.move != nil && w.move.transferee != 0
		if begun == perStep || w.busy() || w.isHandedOver || heirs == nil {
			continue
		}
		if heir := heirs.Heir(&w.Range, l.canInherit); heir != 0 {
			w.isHandedOver = true
			l.mover.begin(newTransfer(w, l.cfg.Node, heir, observe.TransferForStop))
			begun++
		}
	}
	if begun == 0 && !isUnderWay || l.now() >= deadline {
		ended()
		return
	}
	l.after(handOverPeriod, func() { l.handOver(heirs, perStep, deadline, ended) })
}

// canInherit allows for what has become of a node since the handover began.
func (l *leaders) canInherit(id keyspace.NodeID) bool {
	n := l.cfg.Liveness.Get(id)
	return n.Fit() && !n.Leaving
}

// stillLed returns, in no order, those of the last round's ranges that are led here now.
func (l *leaders) stillLed() (led []*ledRange) {
	for id, w := range l.ledRanges {
		if status, _ := l.cfg.Host.Replica(id); status.Leading {
			l.refresh(w, &status)
			led = append(led, w)
		}
	}
	return led
}
