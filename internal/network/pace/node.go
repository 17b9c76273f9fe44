package pace

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/sched"
)

// DefaultBusyRate suits a server. The journal says how it and the periods were chosen.
const DefaultBusyRate = 16_000

const (
	// manyClients make the shortest period worthwhile at manyClientsShare of the busy rate, and twice as many, twice that period.
	// Each client sends a packet in a period however little it has to say, so this bounds a node's packets a second.
	manyClients, manyClientsShare = 12, 0.4
	// stickiness keeps a steady load from changing its period back and forth.
	stickiness = 0.75
)

// Node is the Ticker of a node, whose period follows its traffic.
type Node struct {
	Ticker
	busyRate float64

	clients, commands atomic.Int64
	began             atomic.Int64 // the present review
}

// NewNode returns the Ticker of a node that works in rounds from so many commands a second on.
// Twice as many make the period twice as long.
func NewNode(rt sched.Runtime, clock *clustertime.Clock, busyRate int) *Node {
	return &Node{Ticker: Ticker{rt: rt, clock: clock, lags: true}, busyRate: float64(busyRate)}
}

// Enter counts a client that keeps to the period, until Leave.
func (n *Node) Enter() { n.clients.Add(1) }

// Leave undoes Enter.
func (n *Node) Leave() { n.clients.Add(-1) }

// Count notes commands that have arrived.
func (n *Node) Count(commands int) {
	n.commands.Add(int64(commands))
	now, began := n.rt.Now(), n.began.Load()
	if elapsed := now - time.Duration(began); elapsed >= reviewPeriod && n.began.CompareAndSwap(began, int64(now)) {
		rate := float64(n.commands.Swap(0)) / elapsed.Seconds()
		n.period.Store(int64(min(max(n.Period(), n.periodFor(rate)), n.periodFor(rate/stickiness))))
	}
}

func (n *Node) periodFor(rate float64) time.Duration {
	times := rate / n.busyRate
	if times >= manyClientsShare {
		times = max(times, float64(n.clients.Load())/manyClients)
	}
	for period := LongestPeriod; period >= shortestPeriod; period /= 2 {
		if times >= float64(period/shortestPeriod) {
			return period
		}
	}
	return 0
}
