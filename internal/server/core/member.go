package core

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/leadership"
	"github.com/larchkv/larch/internal/cluster/loan"
	"github.com/larchkv/larch/internal/cluster/readiness"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/cluster/ticker"
	"github.com/larchkv/larch/internal/cluster/upgrade"
	"github.com/larchkv/larch/internal/multiraft/admission"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/cartaudit"
	"github.com/larchkv/larch/internal/routing/cartdriver"
	"github.com/larchkv/larch/internal/routing/forward"
	"github.com/larchkv/larch/internal/routing/relay"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// clockTimeout is how long a starting node waits to hear the latest tick before it calls itself ready anyway.
const clockTimeout = 2 * time.Second

// Member is a node that is part of a cluster: all the parts that run, wired together by assemble. Its methods never
// block.
type Member struct {
	datadir.Identity
	Clock     *clustertime.Clock
	Workers   sched.Pool     // read streams and step ranges
	Rounds    *pace.Node     // paces its rounds
	Ticks     *ticks.Heard   // the latest tick, and with it the id window
	Ticker    *ticker.Ticker // reads and changes those in the directory
	Liveness  *liveness.Tracker
	Governor  *leadership.Governor  // decides how much the node leads
	Admission *admission.Controller // decides what it refuses, in the Host and in the Router
	Host      *host.Host
	Directory *directory.Directory
	Readiness *readiness.Probe
	Upgrader  *upgrade.Upgrader
	Carts     *cartdriver.Driver
	Keeper    *loan.Keeper   // has the marks that other nodes have lent to this one
	Router    *router.Router // runs calls wherever their ranges are led
	Links     *forward.Links // carries them there
	Relay     *relay.Network // takes every message round dead links

	rt         sched.Runtime
	started    time.Duration
	hasNews    atomic.Bool
	history    atomic.Int64 // the history window, which every entry asks for
	fence      *fence.Fence
	rebalancer *rebalancer.Rebalancer
	mender     *cartaudit.Mender

	mu     sync.Mutex
	routed *directory.Fleet // whose nodes the router has
}

// Ready reports whether the node can route commands: it has a map of a cluster
// that has worked, and has heard the tick with which to stamp them, or has nobody to hear it from.
func (m *Member) Ready() bool {
	return (m.HasNews() || m.rt.Now()-m.started > clockTimeout) && m.Directory.Established()
}

// HasNews reports whether there has been a reason, since the start, to believe that the
// node's tick is recent: a neighbour's heartbeat, or a range that it can lead by itself.
func (m *Member) HasNews() bool {
	if m.hasNews.Load() {
		return true
	}
	alone := len(m.Directory.Fleet().Nodes) == 1 || m.Host.Stats().Leaders > 0
	heard := alone && m.Directory.Abreast(true) // a clone that is about to be turned away must not draw the clients
	for _, n := range m.Liveness.All() {
		heard = heard || n.Boot != 0
	}
	if heard {
		m.hasNews.Store(true)
	}
	return heard
}

// Time returns what the node tells those whose calls it serves.
func (m *Member) Time() call.Time {
	return call.Time{Boot: m.Liveness.Boot(), Clock: m.Clock, Ticks: m.Ticks}
}
