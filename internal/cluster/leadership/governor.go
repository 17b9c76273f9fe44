// Package leadership decides how much a node leads.
//
// A node has a capacity, which its heartbeats carry. Package placement has neighbours lead in proportion to their
// capacities, and package rebalancer makes the transfers, for which a node pays from its Budget. The capacity is the
// node's cores, times a level that falls while the node cannot cope and its neighbours can; see Gauge.
//
// Only a node that is slow whatever it leads gives up all its leaderships. That goes by way of its health, as for one
// that is stalled or full, and so waits for no rebalancer and no budget.
//
// All of this decides who had better lead, and never who may.
package leadership

import (
	"log/slog"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/network/liveness"
)

// Config is what a Governor needs.
type Config struct {
	Runtime  sched.Runtime
	Liveness *liveness.Tracker
	// Processors describes the node's cores as they are now. It must not block.
	Processors func() liveness.Processors
	Observer   observe.Observer
	Logger     *slog.Logger
}

// Self is the node that a Governor looks after. None of the functions may block.
type Self struct {
	Shedding  func() bool   // see Signs
	Importing func() bool   // see Signs
	Commands  func() uint64 // see Signs
	Load      func() string // as its heartbeats carry it
}

// Governor feeds a running node's Gauge, and publishes the outcome. Any goroutine may read that.
type Governor struct {
	cfg     Config
	gauge   Gauge // belongs to Look
	outcome atomic.Pointer[Outcome]
}

// New returns a Governor that reports the node's full capacity until it has looked.
func New(cfg Config) *Governor {
	g := &Governor{cfg: cfg}
	g.outcome.Store(new(g.gauge.Observe(cfg.Runtime.Now(), Signs{Processors: cfg.Processors()})))
	return g
}

// Outcome returns how much the node should lead.
func (g *Governor) Outcome() Outcome { return *g.outcome.Load() }

// Slow returns why the node has withdrawn from leading, if it has.
func (g *Governor) Slow() health.Slowness { return g.outcome.Load().Slow }

// Look takes in the signs of the node. It is to be called after each tick of the node's liveness.Tracker.
func (g *Governor) Look(self Self) {
	was, signs := g.Outcome(), Signs{Processors: g.cfg.Processors(), Finding: g.cfg.Liveness.Finding(), Shedding: self.Shedding()}
	if isUntroubled := signs == (Signs{Processors: signs.Processors}) && was.Level == 1 && was.Slow == ""; !isUntroubled {
		signs.Neighbourhood, signs.Importing = g.survey(self), self.Importing()
	}
	signs.Commands = self.Commands()
	if is := g.gauge.Observe(g.cfg.Runtime.Now(), signs); is != was {
		g.outcome.Store(&is)
		g.report(was, is)
	}
}

func (g *Governor) survey(self Self) (around Neighbourhood) {
	around.Own, _ = usage(self.Load())
	for _, n := range g.cfg.Liveness.All() {
		if n.Live && !n.Leaving {
			used, strain := usage(n.Load)
			around.Add(used, strain, n.Slow != "")
		}
	}
	return around
}

func usage(encodedLoad string) (Usage, placement.Strain) {
	load, _ := placement.ParseLoad(encodedLoad)
	return UsageOf(load), load.Strain
}

func (g *Governor) report(was, is Outcome) {
	switch logger := g.cfg.Logger; {
	case is.Slow != "" && was.Slow == "":
		logger.Warn("this node is slow; transferring leaderships", "cause", is.Slow)
		g.cfg.Observer.Event(observe.FoundSlow, 0)
	case is.Slow == "" && was.Slow != "":
		logger.Info("this node will lead again", "capacity", is.Capacity)
	case is.Capacity < was.Capacity:
		logger.Warn("this node will lead less, since it can do less than its neighbours", "capacity", is.Capacity)
		g.cfg.Observer.Event(observe.CapacityLowered, 0)
	case is.Capacity > was.Capacity:
		logger.Info("this node will lead more", "capacity", is.Capacity)
	}
}
