package leadership

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/placement"
)

const (
	modelRound    = 500 * time.Millisecond
	modelNodeRate = 10_000
)

// modelFleet runs the real Gauge, Budget and Balancer of each node, in a fleet that is too large to simulate whole.
// Replicas stay where they are. As in a rebalancer, a leader proposes from figures that are a round old and a little
// wrong, and checks its proposal against the taker's present ones.
type modelFleet struct {
	*rand.Rand
	now    time.Duration
	layout *placement.Layout
	nodes  []*modelNode // from 1
}

type modelNode struct {
	served     float64 // by measuredAt
	measuredAt time.Duration
	id         keyspace.NodeID
	limit      float64
	replicas   float64
	led        []*modelStore
	neighbours []keyspace.NodeID
	gauge      Gauge
	budget     Budget
	restsAt    time.Duration
	load       placement.Load
}

type modelStore struct {
	placement.Range
	rate float64
}

// newModelFleet has eight stores for each node, whose rates differ tenfold.
func newModelFleet(nodes int) *modelFleet {
	f, fleet := &modelFleet{Rand: rand.New(rand.NewPCG(1, 2)), nodes: []*modelNode{nil}}, &directory.Fleet{}
	for id := keyspace.NodeID(1); int(id) <= nodes; id++ {
		fleet.Nodes = append(fleet.Nodes, directory.Node{ID: id, Zone: fmt.Sprint(id % 3)})
		f.nodes = append(f.nodes, &modelNode{id: id, limit: math.Inf(1)})
	}
	fleet.Replicas = 3
	f.layout = placement.NewLayout(fleet)
	for _, n := range f.nodes[1:] {
		n.neighbours = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.layout.Of(n.id)...))))
		for i := range 8 {
			var voters []keyspace.Member
			sets := f.layout.Of(n.id)
			for _, id := range sets[i%len(sets)] {
				voters = append(voters, keyspace.Member{Node: id})
				f.nodes[id].replicas++
			}
			rate := math.Pow(10, f.Float64()) / (9 / math.Ln10) * modelNodeRate / 8
			n.led = append(n.led, &modelStore{placement.Range{Descriptor: keyspace.Initial(2, voters)}, rate})
		}
	}
	return f
}

func (n *modelNode) rate() (sum float64) {
	for _, s := range n.led {
		sum += s.rate
	}
	return sum
}

func (f *modelFleet) run(d time.Duration) (transfers int) {
	for end := f.now + d; f.now < end; f.now += modelRound {
		heard := make([]placement.Load, len(f.nodes))
		for _, n := range f.nodes[1:] {
			heard[n.id] = n.load
		}
		for _, n := range f.nodes[1:] {
			f.measure(n, heard)
		}
		for _, n := range f.nodes[1:] {
			transfers += f.balance(n, heard)
		}
	}
	return transfers
}

func (f *modelFleet) measure(n *modelNode, heard []placement.Load) {
	signs := Signs{Processors: cores(4), Shedding: n.rate() > n.limit, Neighbourhood: Neighbourhood{Own: UsageOf(n.load)}}
	n.served, n.measuredAt = n.served+min(n.rate(), n.limit)*(f.now-n.measuredAt).Seconds(), f.now
	signs.Commands = uint64(n.served)
	for _, id := range n.neighbours {
		if id != n.id {
			signs.Add(UsageOf(heard[id]), heard[id].Strain, false)
		}
	}
	n.load = placement.Load{Ability: n.gauge.Observe(f.now, signs).Ability}
	for _, s := range n.led {
		s.Weight = placement.Weight{placement.Count: 1, placement.Rate: s.rate + f.NormFloat64()*math.Sqrt(s.rate/10)}
		n.load.Led = n.load.Led.Plus(1, s.Weight)
	}
}

// balance makes a node's best transfer, if it has one.
func (f *modelFleet) balance(n *modelNode, heard []placement.Load) (transfers int) {
	view := &placement.View{Layout: f.layout, Self: n.id, Nodes: map[keyspace.NodeID]*placement.Node{}}
	for _, id := range n.neighbours {
		view.Nodes[id] = &placement.Node{Load: heard[id]}
	}
	view.Nodes[n.id].Load, view.IsResting = n.load, f.now >= n.restsAt
	b, best, bestGain := placement.NewBalancer(view), 0, 0.0
	var taker *modelNode
	for i, s := range n.led {
		if id, gain := b.BetterLeader(&s.Range); gain > bestGain {
			taker, best, bestGain = f.nodes[id], i, gain
		}
	}
	if taker == nil {
		return 0
	}
	s := n.led[best]
	if !b.WorthTransferring(s.Weight, n.load, taker.load) || !taker.budget.Take(f.now, taker.replicas, false) {
		return 0
	}
	n.led, n.load.Led = slices.Delete(n.led, best, best+1), n.load.Led.Plus(-1, s.Weight)
	taker.led, taker.load.Led = append(taker.led, s), taker.load.Led.Plus(1, s.Weight)
	n.restsAt = f.now + placement.RestsAfter
	return 1
}

// One machine in four can serve only 70% of an even share.
func TestLargeUnequalFleetsComeToRest(t *testing.T) {
	if testing.Short() {
		t.Skip("takes some seconds")
	}
	for _, nodes := range []int{120, 1000} {
		f := newModelFleet(nodes)
		t.Logf("%d nodes even out with %d transfers", nodes, f.run(30*time.Second))
		for _, n := range f.nodes[1:] {
			if n.limit = 1.6 * modelNodeRate; n.id%4 == 1 {
				n.limit = 0.7 * modelNodeRate
			}
		}
		first, later := f.run(firstCutAfter+50*time.Second), f.run(3*time.Minute)
		overloaded := 0
		for _, n := range f.nodes[1:] {
			if n.rate() > n.limit {
				overloaded++
			}
		}
		t.Logf("%d transfers at first and %d in three more minutes; %d nodes stay overloaded", first, later, overloaded)
		if later > nodes/100 || overloaded > 0 {
			t.Error("the fleet has not come to rest")
		}
	}
}
