package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

// model is a cluster in which moves take no time, and in each round every
// leader proposes from loads that are a round old and checks against present ones, as a rebalancer does.
type model struct {
	rand   *rand.Rand
	fleet  *directory.Fleet
	layout *Layout
	ranges []*modelRange
	loads  []Load                  // by node, as they are now
	eager  map[keyspace.NodeID]int // rounds of probing left
	rates  []float64               // by range; if set, each round measures them anew, with an error

	rounds, copies, transfers int
}

type modelRange struct {
	Range
	leader keyspace.NodeID
}

// fleetOf returns a fleet with that many nodes in each zone, and no copysets.
func fleetOf(replicas int, zones ...int) *directory.Fleet {
	f := &directory.Fleet{Settings: directory.Settings{Replicas: replicas}}
	for i := range slices.Max(zones) {
		for zone, size := range zones {
			if i < size {
				f = joined(f, fmt.Sprint("z", zone))
			}
		}
	}
	return f
}

func joined(f *directory.Fleet, zone string) *directory.Fleet {
	next := *f
	next.Nodes = append(slices.Clone(f.Nodes), directory.Node{ID: keyspace.NodeID(len(f.Nodes) + 1), Zone: zone})
	return &next
}

func altered(f *directory.Fleet, id keyspace.NodeID, change func(*directory.Node)) *directory.Fleet {
	next := *f
	next.Nodes = slices.Clone(f.Nodes)
	change(&next.Nodes[id-1])
	return &next
}

func on(id keyspace.RangeID, set Copyset) *keyspace.Descriptor {
	var voters []keyspace.Member
	for _, node := range set {
		voters = append(voters, keyspace.Member{Node: node})
	}
	return keyspace.Initial(id, voters)
}

// newModel puts every range on one copyset, under one leader, as if just split from one.
func newModel(f *directory.Fleet, ranges int, weigh func(*rand.Rand) Weight) *model {
	m := &model{rand: rand.New(rand.NewPCG(1, 2)), eager: map[keyspace.NodeID]int{}}
	m.publish(f)
	first := m.layout.Sets[0]
	for i := range ranges {
		m.ranges = append(m.ranges, &modelRange{Range{Descriptor: on(keyspace.RangeID(i+2), first), Weight: weigh(m.rand)}, first[0]})
	}
	return m
}

func (m *model) publish(f *directory.Fleet) {
	m.layout = NewLayout(f)
	next := *f
	next.Copysets = m.layout.Sets
	m.fleet = &next
}

func (m *model) weigh() []Load {
	loads := make([]Load, len(m.fleet.Nodes)+1)
	for _, r := range m.ranges {
		loads[r.leader].Led = loads[r.leader].Led.Plus(1, r.Weight.Leading())
		for _, member := range r.Members {
			loads[member.Node].Held = loads[member.Node].Held.Plus(1, r.Weight)
		}
	}
	return loads
}

// settle runs rounds until many in a row have changed nothing, and returns what it took.
func (m *model) settle(t *testing.T) (rounds, copies int) {
	const stillRounds, maxRounds = 20, 300
	m.copies, m.transfers = 0, 0
	m.loads = m.weigh()
	for round := 1; round <= rounds+stillRounds; round++ {
		if round > maxRounds {
			t.Fatalf("still moving after %d rounds, %d copies and %d transfers", maxRounds, m.copies, m.transfers)
		}
		m.measure()
		stale, before := slices.Clone(m.loads), m.copies+m.transfers
		led := make([][]*modelRange, len(stale))
		for _, r := range m.ranges {
			led[r.leader] = append(led[r.leader], r)
		}
		m.rounds++
		for _, n := range m.fleet.Nodes {
			m.tend(m.view(n.ID, stale), led[n.ID])
		}
		if m.copies+m.transfers > before {
			rounds = round
		}
	}
	t.Logf("%d rounds, %d replicas copied, %d transfers", rounds, m.copies, m.transfers)
	return rounds, m.copies
}

// measure gives each range the rate that counting its commands for ten seconds might find.
func (m *model) measure() {
	for i, rate := range m.rates {
		m.ranges[i].Weight[Rate] = max(rate+m.rand.NormFloat64()*math.Sqrt(rate/10), 0.01)
	}
	if m.rates != nil {
		m.loads = m.weigh()
	}
}

func (m *model) view(self keyspace.NodeID, stale []Load) *View {
	v := &View{Layout: m.layout, Self: self, Ranges: len(m.ranges), Nodes: map[keyspace.NodeID]*Node{}}
	sets, probes := slices.Clone(m.layout.Around(self)), 0
	v.Nodes[self] = &Node{Load: m.loads[self]}
	m.eager[self]--
	if m.eager[self] > 0 && v.Surplus() > 0 {
		probes = min(8, 1+v.Surplus()/4)
	} else if (m.rounds+int(self))%40 == 0 {
		probes = 1
	}
	for range probes {
		sets = append(sets, m.layout.Sets[m.rand.IntN(len(m.layout.Sets))])
	}
	for _, id := range slices.Concat(sets...) {
		if id != self {
			v.Nodes[id] = &Node{Load: stale[id]}
		}
	}
	return v
}

func (m *model) tend(v *View, led []*modelRange) {
	const maxCopies = 1000
	b, fruitless, before := NewBalancer(v), 0, m.copies
	m.rand.Shuffle(len(led), func(i, j int) { led[i], led[j] = led[j], led[i] })
	for _, r := range led[:min(len(led), 32)] {
		b.Preview(&r.Range)
	}
	for _, r := range led {
		if !v.Settled(&r.Range) {
			m.move(r, v.Destination(&r.Range))
			continue
		}
		if home := b.Homeward(&r.Range, func(keyspace.NodeID) bool { return true }); home != 0 {
			m.lead(r, home)
			continue
		}
		fruitless++
		if fruitless > 32 || m.copies > before+maxCopies {
			continue
		}
		if transferee := b.Transfer(&r.Range); transferee != 0 {
			if b.WorthTransferring(r.Weight, m.loads[r.leader], m.loads[transferee]) {
				m.lead(r, transferee)
			}
			fruitless = 0
		} else if to := b.Move(&r.Range); to != nil {
			if b.WorthMoving(r.Weight, v.parties(nil, &r.Range, to, m.load), false) {
				m.move(r, to)
			}
			m.eager[v.Self], fruitless = 10, 0
		}
	}
}

func (m *model) load(id keyspace.NodeID) Load { return m.loads[id] }

func (m *model) move(r *modelRange, to Copyset) {
	newcomers := Newcomers(&r.Range, to)
	m.copies += len(newcomers)
	if !slices.Contains(to, r.leader) {
		slices.Reverse(newcomers)
		m.lead(r, slices.MinFunc(newcomers, func(a, b keyspace.NodeID) int {
			return m.fleet.HomeRank(r.Descriptor, a) - m.fleet.HomeRank(r.Descriptor, b)
		}))
	}
	for _, member := range r.Members {
		m.loads[member.Node].Held = m.loads[member.Node].Held.Plus(-1, r.Weight)
	}
	for _, id := range to {
		m.loads[id].Held = m.loads[id].Held.Plus(1, r.Weight)
	}
	span := r.Span
	r.Descriptor = on(r.ID, to)
	r.Span = span
}

func (m *model) lead(r *modelRange, transferee keyspace.NodeID) {
	m.loads[r.leader].Led = m.loads[r.leader].Led.Plus(-1, r.Weight.Leading())
	m.loads[transferee].Led = m.loads[transferee].Led.Plus(1, r.Weight.Leading())
	r.leader = transferee
	m.transfers++
}

// checkEven requires every node in service to be within 15% of its zone's mean.
func (m *model) checkEven(t *testing.T) {
	t.Helper()
	loads, report := m.weigh(), ""
	for _, measure := range []struct {
		name string
		of   func(Load) float64
	}{
		{"replicas", func(l Load) float64 { return l.Held[Count] }},
		{"bytes", func(l Load) float64 { return l.Held[Bytes] }},
		{"leaders", func(l Load) float64 { return l.Led[Count] }},
		{"served", func(l Load) float64 { return l.Led[Rate] }},
	} {
		sums, sizes, worst := map[string]float64{}, map[string]float64{}, 0.0
		serving := slices.DeleteFunc(slices.Clone(m.fleet.Nodes), func(n directory.Node) bool { return !n.InService() })
		for _, n := range serving {
			sums[n.Zone] += measure.of(loads[n.ID])
			sizes[n.Zone]++
		}
		for _, n := range serving {
			if sums[n.Zone] > 0 {
				worst = max(worst, math.Abs(measure.of(loads[n.ID])/sums[n.Zone]*sizes[n.Zone]-1))
			}
		}
		report += fmt.Sprintf(" %s %.1f%%", measure.name, 100*worst)
		if worst > 0.15 {
			t.Errorf("%s: a node is %.0f%% off its zone's mean", measure.name, 100*worst)
		}
	}
	t.Log("furthest from the mean:" + report)
}

func empty(*rand.Rand) Weight { return Weight{Count: 1} }

// stocked ranges have 64 to 128 MB and 60 commands a second, and one in a hundred has ten times that.
func stocked(r *rand.Rand) Weight {
	w := Weight{Count: 1, Bytes: (64 + 64*r.Float64()) * (1 << 20), Rate: 60 * r.ExpFloat64()}
	if r.IntN(100) == 0 {
		w[Rate] = 600
	}
	return w
}

func TestRangesScatterEvenlyAndComeToRest(t *testing.T) {
	for _, c := range []struct {
		name   string
		fleet  *directory.Fleet
		ranges int
		weigh  func(*rand.Rand) Weight
	}{
		{"3 nodes", fleetOf(3, 3), 500, stocked},
		{"4 nodes", fleetOf(3, 4), 500, stocked},
		{"6 nodes", fleetOf(3, 6), 1000, stocked},
		{"12 nodes, 3 zones", fleetOf(3, 4, 4, 4), 2000, stocked},
		{"unequal zones", fleetOf(3, 8, 6, 4), 3000, stocked},
		{"2 zones", fleetOf(3, 6, 6), 2000, stocked},
		{"5 replicas", fleetOf(5, 6, 6, 6), 2000, stocked},
		{"1 replica", fleetOf(1, 6), 1000, stocked},
		{"120 nodes", fleetOf(3, 40, 40, 40), 20_000, stocked},
	} {
		t.Run(c.name, func(t *testing.T) {
			m := newModel(c.fleet, c.ranges, c.weigh)
			m.settle(t)
			m.checkEven(t)
		})
	}
}

func TestNodesComeAndGoWithFewCopies(t *testing.T) {
	const share = 200 // replicas a node
	m := newModel(fleetOf(3, 10, 10, 10), 10*share, stocked)
	m.settle(t)
	for _, step := range []struct {
		name   string
		change func(*directory.Fleet) *directory.Fleet
	}{
		{"a node joins", func(f *directory.Fleet) *directory.Fleet { return joined(f, "z0") }},
		{"another joins", func(f *directory.Fleet) *directory.Fleet { return joined(f, "z1") }},
		{"one is gone", func(f *directory.Fleet) *directory.Fleet {
			return altered(f, 7, func(n *directory.Node) { n.Gone = true })
		}},
	} {
		t.Log(step.name)
		m.publish(step.change(m.fleet))
		if _, copies := m.settle(t); copies > 2*share {
			t.Errorf("%s: %d replicas were copied for the sake of %d", step.name, copies, share)
		}
		m.checkEven(t)
	}
	if held := m.weigh()[7].Held[Count]; held != 0 {
		t.Errorf("the node that is gone still has %v replicas", held)
	}
}

// A rebuild lasts as long as its busiest receiver takes, and what that has too much must then be copied again.
func TestADeadNodesReplicasGoToManyHeirs(t *testing.T) {
	const zone, share = 8, 200
	for dead := keyspace.NodeID(1); dead <= 3; dead++ {
		m := newModel(fleetOf(3, zone, zone, zone), zone*share, stocked)
		m.settle(t)
		m.publish(altered(m.fleet, dead, func(n *directory.Node) { n.Gone = true }))
		before := m.weigh()
		m.loads, m.copies = m.weigh(), 0
		for _, r := range m.ranges {
			if v := m.view(r.leader, m.loads); !v.Settled(&r.Range) {
				m.move(r, v.Destination(&r.Range))
			}
		}
		lost := before[dead].Held[Count]
		for id, load := range m.loads {
			if taken := load.Held[Count] - before[id].Held[Count]; taken > 0.3*lost {
				t.Errorf("n%d took %v of n%d's %v replicas", id, taken, dead, lost)
			}
		}
		repairs := m.copies
		if _, later := m.settle(t); float64(repairs) != lost || float64(later) > lost/2 {
			t.Errorf("n%d's %v replicas took %d copies, and balancing %d more", dead, lost, repairs, later)
		}
	}
}

func TestBalanceComesToRestAroundHotKeys(t *testing.T) {
	for _, c := range []struct {
		zone, ranges int
		rate         float64
	}{{4, 2000, 120_000}, {40, 10_000, 1_200_000}, {40, 10_000, 24_000}} {
		m := newModel(fleetOf(3, c.zone, c.zone, c.zone), c.ranges, empty)
		m.settle(t)
		// By Zipf's law, the first key has a twentieth of the traffic. Half of it is spread evenly.
		for rank := range m.ranges {
			m.rates = append(m.rates, c.rate/20/float64(rank+1)+c.rate/2/float64(c.ranges))
		}
		if _, copies := m.settle(t); copies > c.ranges/20 {
			t.Errorf("%v: traffic alone had %d replicas copied", c, copies)
		}
	}
}

func TestAThousandNodes(t *testing.T) {
	if testing.Short() {
		t.Skip("takes some seconds")
	}
	m := newModel(fleetOf(3, 334, 333, 333), 30_000, empty)
	m.settle(t)
	m.checkEven(t)
}
