package rebalancer_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

var unequalNodes = flag.Int("unequal-nodes", 12, "the size of the fleet in TestUnequalNodesComeToRest")

const (
	storesPerNode = 8
	// nodeRate is the commands a second that a chain offers for each of its nodes.
	nodeRate = 2000
	// readsPerCall keeps a simulated command cheap.
	readsPerCall = 20
	queuePeriod  = 100 * time.Millisecond
)

// chain is a fleet with one range for each store, of which the largest has ten times the traffic of the smallest.
//
// Simulated tasks take no time, so a queue stands in for each machine's processors: the nearer a node is to its limit,
// the later it answers. As on real virtual machines, the process gets only part of the cores that it saturates.
type chain struct {
	*fleet
	rates  []float64 // by store
	limits []float64 // the commands a second that each machine can serve
	// lateSeconds adds up, over the nodes, the time for which they have answered later than 20 ms.
	lateSeconds float64
}

func newChain(t *testing.T, nodes int) *chain {
	c := &chain{fleet: newFleet(t, nodes, 3, func(c *cluster.Config) {
		c.Rebalancer.SplitRate, c.Rebalancer.MergeAfter, c.Rebalancer.VerifyPeriod = 0, 0, 0
	})}
	stores := storesPerNode * nodes
	c.split(stores)
	c.Run(30 * time.Second)
	const meanSize = 9 / math.Ln10
	for store := range stores {
		c.rates = append(c.rates, math.Pow(10, c.Float64())/meanSize*nodeRate/storesPerNode)
		c.sell(store)
	}
	c.limits = slices.Repeat([]float64{math.Inf(1)}, nodes)
	for _, m := range c.Machines {
		c.queue(m)
	}
	return c
}

func (c *chain) sell(store int) {
	reads := command.Request{Key: key(store), Commands: slices.Repeat([]command.Command{{Op: command.Exists}}, readsPerCall)}
	c.client.Submit([]*command.Call{{Request: reads, Caller: command.CallerFunc(func(*command.Call) {})}})
	gap := time.Duration(readsPerCall / c.rates[store] * float64(time.Second))
	c.After(c.Between(gap/2, gap*3/2), func() { c.sell(store) })
}

// led returns the commands a second of the stores that a machine leads.
func (c *chain) led(m *cluster.Machine) (rate float64) {
	for _, s := range m.Replicas() {
		if store := 0; s.Leading && !s.Range.IsDirectory() {
			_, _ = fmt.Sscanf(s.Range.Start, "k%d", &store) // the first store's range begins with the empty key
			rate += c.rates[store]
		}
	}
	return rate
}

func (c *chain) queue(m *cluster.Machine) {
	const serviceTime, mostUse, processShare = float64(time.Millisecond), 0.98, 0.55
	use := min(c.led(m)/c.limits[m.ID-1], mostUse)
	delay := time.Duration(serviceTime / (1 - use))
	if delay > 20*time.Millisecond {
		c.lateSeconds += queuePeriod.Seconds()
	}
	m.Busy, m.Occupied = processShare*use, use
	mend := c.Net.Slow(m.ID, delay)
	c.After(queuePeriod, func() {
		mend()
		c.queue(m)
	})
}

// watch lets some time pass, logs its transfers by cause, and returns their number.
func (c *chain) watch(d time.Duration) int {
	events := append(slices.Clone(observe.Transfers), observe.FoundSlow, observe.CapacityLowered, observe.MembersChanged)
	counts, elected := map[observe.Event]int{}, c.count(observe.Elected)
	for _, e := range events {
		counts[e] = c.count(e)
	}
	c.lateSeconds = 0
	c.Run(d)
	report := ""
	for _, e := range events {
		if n := c.count(e) - counts[e]; n > 0 {
			report += fmt.Sprintf(", %d %s", n, e)
		}
	}
	elected = c.count(observe.Elected) - elected
	c.t.Logf("until %.0f s: %d elections%s; nodes were late for %.0f s", c.Now().Seconds(), elected, report, c.lateSeconds)
	return elected
}

// One machine in four can serve only 70% of an even share. The others have room for the rest.
func TestUnequalNodesComeToRest(t *testing.T) {
	if testing.Short() {
		t.Skip("takes some seconds, and minutes with the race detector")
	}
	c := newChain(t, *unequalNodes)
	c.watch(30 * time.Second)
	isWeak := func(i int) bool { return i%4 == 0 }
	for i := range c.limits {
		if c.limits[i] = 1.6 * nodeRate; isWeak(i) {
			c.limits[i] = 0.7 * nodeRate
		}
	}
	c.watch(time.Minute)
	// With most seeds there is none. Churn would be many times as many.
	if elections := c.watch(time.Minute); elections > len(c.Machines)/4 {
		t.Errorf("there were %d elections in the second minute", elections)
	}
	var weakShares []float64
	for i, m := range c.Machines {
		if c.led(m) > c.limits[i] {
			t.Errorf("%v leads %.0f commands a second, and can serve %.0f", m, c.led(m), c.limits[i])
		}
		if isWeak(i) {
			weakShares = append(weakShares, c.led(m)/c.limits[i])
		}
	}
	least := slices.Min(weakShares)
	if t.Logf("the weak nodes lead from %.2f to %.2f of what they can", least, slices.Max(weakShares)); least < 0.25 {
		t.Error("one of them is all but idle")
	}
}

// Each node in turn loses three eighths of its processors for 30 s, as to a virtual machine's host.
func TestNodesWhoseHostsStealTimeComeToRest(t *testing.T) {
	if testing.Short() {
		t.Skip("takes some seconds, and minutes with the race detector")
	}
	c := newChain(t, 6)
	spell := func(victim int) (elections int) {
		c.limits = slices.Repeat([]float64{1.6 * nodeRate}, len(c.Machines))
		c.limits[victim] *= 5.0 / 8
		return c.watch(30 * time.Second)
	}
	c.watch(30 * time.Second)
	spell(0)
	spell(1)
	if elections := spell(2) + spell(3); elections > 0 {
		t.Errorf("there were %d elections in the second minute", elections)
	}
}

func TestAnOverloadThatAllNodesShareMovesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("takes some seconds, and minutes with the race detector")
	}
	c := newChain(t, 6)
	c.watch(time.Minute)
	for i := range c.limits {
		c.limits[i] = nodeRate / 2
	}
	moves := c.count(observe.MembersChanged)
	if elections := c.watch(time.Minute); elections > 0 || c.count(observe.MembersChanged) != moves {
		t.Error("ranges were moved")
	}
}

func TestANodeThatLosesHalfItsCoresLeadsHalfAsMuchAsTheOthers(t *testing.T) {
	c := newChain(t, 3)
	m := c.Machine(2)
	checkShare := func(want float64) {
		t.Helper()
		c.watch(15 * time.Second)
		if elections := c.watch(45 * time.Second); elections > 0 {
			t.Errorf("there were %d more elections", elections)
		}
		if share := c.led(m) / (c.led(c.Machine(1)) + c.led(m) + c.led(c.Machine(3))); math.Abs(share-want) > 0.08 { // a store has up to 0.1
			t.Errorf("it leads %.2f of the traffic, and should lead %.2f", share, want)
		}
	}
	m.Cores = 1
	checkShare(1.0 / 5)
	m.Cores = 2
	checkShare(1.0 / 3)
}

func TestCapacitiesThatKeepChangingCannotOutrunTheBudget(t *testing.T) {
	c := newChain(t, 3)
	flap := func(d time.Duration) (transfers int) {
		before := c.count(observe.TransferForBalance)
		for end := c.Now() + d; c.Now() < end; c.Run(3 * time.Second) {
			c.Machine(2).Cores = 9 - max(c.Machine(2).Cores, 1)
		}
		return c.count(observe.TransferForBalance) - before
	}
	if early, late := flap(90*time.Second), flap(time.Minute); early < 32 || late > 2*len(c.Machines) {
		t.Errorf("there were %d transfers at first, and then %d in a minute", early, late)
	}
}

func TestANodeThatHasSpentItsBudgetStillRelievesAPressedOne(t *testing.T) {
	c := newChain(t, 3)
	for turn := range 60 { // each node in turn is the largest, until none can pay for another leadership
		c.Machines[turn%3].Cores = 16
		c.Run(3 * time.Second)
		c.Machines[turn%3].Cores = 0
	}
	busiest := slices.MaxFunc(c.Machines, func(a, b *cluster.Machine) int { return cmp.Compare(c.led(a), c.led(b)) })
	limit := 0.4 * c.led(busiest)
	c.limits[busiest.ID-1] = limit
	if c.Run(70 * time.Second); c.led(busiest) > limit {
		t.Errorf("%v still leads %.0f commands a second, and can serve %.0f", busiest, c.led(busiest), limit)
	}
}

// The followers of a busy node always have some entries to apply, though it keeps up.
func TestAPressedNodeIsRelievedByNeighboursWhoseFollowersAreBusy(t *testing.T) {
	if testing.Short() {
		t.Skip("takes some seconds")
	}
	c := newChain(t, 3)
	c.Run(20 * time.Second)
	for _, m := range c.Machines[1:] {
		defer stallPools(m, "apply-low")()
	}
	for store := range c.rates {
		c.do(key(store), command.Command{Op: command.Set, Value: strings.Repeat("v", 64<<10)})
	}
	c.limits[0] = 0.7 * nodeRate
	if c.watch(90 * time.Second); c.led(c.Machines[0]) > c.limits[0] {
		t.Errorf("it leads %.0f commands a second, and can serve %.0f", c.led(c.Machines[0]), c.limits[0])
	}
}
