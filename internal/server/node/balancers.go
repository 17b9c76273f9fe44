package node

import (
	"maps"
	"sync"
	"time"
)

const (
	// maxBalancers bounds the load balancers that are remembered, since anyone may send a probe. More are not awaited.
	maxBalancers = 256
	// maxBalancerWait bounds the wait for them, whatever they ask for.
	maxBalancerWait = 30 * time.Second
	// assumedProbePeriod stands in until a balancer's second probe has shown its own. It is also the least that is
	// assumed, since a probe may come late.
	assumedProbePeriod = 2 * time.Second
)

// balancers learns from their probes which load balancers watch the node, so that a planned stop can wait until each
// has ceased to send it clients. No setting could be right for every balancer, and a node that none watches need not
// wait at all. It is safe for concurrent use. See journal/planned-stop.md.
type balancers struct {
	mu     sync.Mutex
	byName map[string]balancer
}

type balancer struct {
	probedAt time.Time
	period   time.Duration // between its last two probes
	needs    int           // failed probes, after which it sends no more clients
	warnings int           // probes that were told that the node is stopping
}

// gone reports whether the balancer has missed its turn, as one who probed by hand soon has.
func (b balancer) gone(now time.Time) bool {
	return now.Sub(b.probedAt) > max(b.period, assumedProbePeriod)*3/2
}

// probed notes a probe, from a balancer that acts after so many failures, and whether it is told of the stop.
func (bs *balancers) probed(name string, needs int, warned bool, now time.Time) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if bs.byName == nil {
		bs.byName = map[string]balancer{}
	}
	maps.DeleteFunc(bs.byName, func(_ string, b balancer) bool { return now.Sub(b.probedAt) > 2*maxBalancerWait })
	b, known := bs.byName[name]
	if known {
		b.period = now.Sub(b.probedAt)
	} else if len(bs.byName) == maxBalancers {
		return
	}
	if b.probedAt, b.needs = now, max(needs, 1); warned {
		b.warnings++
	}
	bs.byName[name] = b
}

// unaware counts the balancers that may still send the node clients.
func (bs *balancers) unaware(now time.Time) (count int) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for _, b := range bs.byName {
		if b.warnings < b.needs && !b.gone(now) {
			count++
		}
	}
	return count
}
