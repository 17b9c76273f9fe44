package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/server/core"
)

// These tests are of what distance costs. Each range stands for a store, which is led and called from one region.

// continent is a testCluster in three regions, with a client in each.
type continent struct {
	*testCluster
	clients map[string]*cluster.Client
	token   command.Credential // that the clients' commands carry
}

func newContinent(t *testing.T, seed uint64, nodes int) *continent {
	c := &continent{clients: map[string]*cluster.Client{}}
	c.testCluster = customTestCluster(t, seed, acrossRegions, func(cfg *cluster.Config) { cfg.Nodes = nodes })
	c.inform(c.Machines...)
	for _, region := range c.Config.Regions {
		c.clients[region] = c.NewClient()
		c.clients[region].Locate(region)
	}
	for store := range testRanges {
		d := c.RangeOf(fmt.Sprint(store))
		c.Require("a store is led from its home", time.Minute, func() bool {
			leader, _ := c.Leader(d.ID)
			if leader != nil && leader != c.home(store) {
				leader.Do(func(m *core.Member) { m.Host.Transfer(d.ID, c.home(store).ID) })
				c.Run(time.Second)
			}
			return leader == c.home(store)
		})
	}
	// A client may spend one command on learning a range, and one on learning its leader. No later one is excused.
	c.trade(1, time.Second, command.StockAdd)
	c.trade(1, time.Second, command.StockAdd)
	c.Run(2 * time.Second)
	return c
}

// home returns the machine that should lead a store. The first three have every range.
func (c *continent) home(store int) *cluster.Machine { return c.Machines[store%3] }

// nearest returns the round trip from a store's home to the nearest other region.
func (c *continent) nearest(store int) time.Duration {
	var trips []time.Duration
	for other := 1; other < 3; other++ {
		trips = append(trips, 2*c.Net.OneWay(c.home(store).Region(), c.home(store+other).Region()))
	}
	return slices.Min(trips)
}

// call sends a command from a store's home, as the shop's callers do: with a deadline of 250 ms, until it is answered.
func (c *continent) call(store int, op command.Op, done func(took time.Duration)) {
	q, began := c.next(op), c.Now()
	q.Key, q.Credential = fmt.Sprint(store, "/", q.Key), c.token
	var attempt func()
	answer := command.CallerFunc(func(call *command.Call) {
		if call.Status == command.Done {
			done(c.Now() - began)
		} else {
			c.After(c.Between(5*time.Millisecond, 20*time.Millisecond), attempt)
		}
	})
	attempt = func() {
		c.clients[c.home(store).Region()].SubmitWithin(&command.Call{Request: q, Caller: answer}, 250*time.Millisecond)
	}
	attempt()
}

// trade sends each store so many commands a second for a time, and returns what each store's took, quickest first.
func (c *continent) trade(rate int, lasting time.Duration, ops ...command.Op) [testRanges][]time.Duration {
	var stores []int
	for store := range testRanges {
		stores = append(stores, store)
	}
	return c.tradeIn(stores, rate, lasting, ops...)
}

// tradeIn is trade in some of the stores.
func (c *continent) tradeIn(stores []int, rate int, lasting time.Duration, ops ...command.Op) (took [testRanges][]time.Duration) {
	sent, answered := 0, 0
	for _, store := range stores {
		for range rate * int(lasting/time.Millisecond) / 1000 {
			op := ops[sent%len(ops)]
			sent++
			c.After(c.Between(0, lasting), func() {
				c.call(store, op, func(d time.Duration) { took[store], answered = append(took[store], d), answered+1 })
			})
		}
	}
	c.Require("every command is answered", lasting+time.Minute, func() bool { return answered == sent })
	for store := range took {
		slices.Sort(took[store])
	}
	return took
}

// expectOneRoundTrip checks the p99 of each store against 1.25 times its round trip, and 10 ms.
func (c *continent) expectOneRoundTrip(t *testing.T, took [testRanges][]time.Duration) {
	t.Helper()
	for store, all := range took {
		p99, goal := all[len(all)*99/100], c.nearest(store)*5/4+10*time.Millisecond
		t.Logf("store %d, at %v: p50 %v, p99 %v", store, c.nearest(store), all[len(all)/2], p99)
		if p99 > goal {
			t.Errorf("store %d has a p99 of %v, which is over %v", store, p99, goal)
		}
	}
}

func (c *continent) count(e observe.Event) (n int) {
	for _, m := range c.Machines {
		n += m.Events[e]
	}
	return n
}

func TestACommandPaysForDistanceOnce(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{10, 40, 150, 600, 2000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			c, lasting := newContinent(t, 1, 3), min(time.Minute, 6000*time.Second/time.Duration(rate))
			c.expectOneRoundTrip(t, c.trade(rate, lasting, command.StockAdd))
			c.expectOneRoundTrip(t, c.trade(rate, time.Second, command.StockGet))
		})
	}
}

func TestANodeOfTheSameRegionVouchesForAWrite(t *testing.T) {
	t.Parallel()
	c := newContinent(t, 1, 6)
	c.token = good
	c.expectOneRoundTrip(t, c.trade(100, 5*time.Second, command.StockAdd, command.StockGet))

	// The others still vouch, when the one that is near has stopped.
	c.Machines[3].Process().Pause()
	if all := c.trade(100, 2*time.Second, command.StockAdd)[0]; all[len(all)-1] > 4*c.nearest(0) {
		t.Errorf("without its voucher, a write took %v", all[len(all)-1])
	}

	for _, m := range without(c.Machines, []*cluster.Machine{c.home(1)}) { // that leader sleeps through a revocation
		m.Do(func(m *core.Member) { m.Directory.Apply([]command.Record{{Name: stolen.Record, Epoch: 2}}, 0) })
	}
	c.token = stolen
	c.call(1, command.StockAdd, func(time.Duration) { t.Error("a write with a revoked token was served") })
	c.Run(time.Second)
}

func TestDroppedPacketsCauseNoElection(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{1, 60} { // without probes, and with them
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			c := newContinent(t, 1, 3)
			campaigns, elections := c.count(observe.Campaigned), c.count(observe.Elected)
			c.Net.Drops, c.Net.Jitter = 0.01, 10*time.Millisecond
			c.trade(rate, 5*time.Minute, command.StockAdd, command.StockGet)
			campaigns, elections = c.count(observe.Campaigned)-campaigns, c.count(observe.Elected)-elections
			// A packet that is dropped three times running still has one follower ask for votes, which the other refuses.
			if elections > 0 || campaigns > testRanges {
				t.Errorf("there were %d campaigns, and %d new leaders", campaigns, elections)
			}
		})
	}
}

func TestEveryStoreIsServedWithinThreeSecondsOfLosingARegion(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*continent, *cluster.Machine){
		"killed":    func(_ *continent, m *cluster.Machine) { m.Kill() },
		"powerless": func(_ *continent, m *cluster.Machine) { m.LosePower() },
		"frozen":    func(_ *continent, m *cluster.Machine) { m.Process().Pause() },
		"cut off":   func(c *continent, m *cluster.Machine) { c.Isolate(m) },
		"cannot say": func(c *continent, m *cluster.Machine) {
			c.Cut(func(from, _ *cluster.Machine) bool { return from == m })
		},
		"cannot hear": func(c *continent, m *cluster.Machine) { c.Cut(func(_, to *cluster.Machine) bool { return to == m }) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var slowest time.Duration
			for seed := range 6 {
				c, rate := newContinent(t, uint64(seed), 3), []int{60, 8}[seed/3]
				c.After(c.Between(2*time.Second, 3*time.Second), func() { fault(c, c.Machines[seed%3]) })
				for _, all := range c.trade(rate, 7*time.Second, command.StockAdd, command.StockGet) {
					slowest = max(slowest, all[len(all)-1])
				}
			}
			if t.Log(slowest); slowest > 3*time.Second {
				t.Errorf("a command took %v", slowest)
			}
		})
	}
}

// Its callers have seen both other regions hand the store on, as they do whenever a leadership goes home.
func TestABusyStoreIsServedWithinThreeSecondsByARegionThatHasLedItBefore(t *testing.T) {
	t.Parallel()
	const rate = 400
	for seed := range 6 {
		c, store := newContinent(t, uint64(seed), 3), seed%3
		id, home := c.RangeOf(fmt.Sprint(store)).ID, c.home(store)
		for _, next := range []*cluster.Machine{c.home(store + 1), c.home(store + 2), home} {
			leader, _ := c.Leader(id)
			c.After(300*time.Millisecond, func() { leader.Do(func(m *core.Member) { m.Host.Transfer(id, next.ID) }) })
			c.tradeIn([]int{store}, rate, time.Second, command.StockAdd, command.StockGet)
		}
		c.After(time.Second, func() { c.Cut(func(_, to *cluster.Machine) bool { return to == home }) })
		took := c.tradeIn([]int{store}, rate, 6*time.Second, command.StockAdd, command.StockGet)[store]
		if slowest := took[len(took)-1]; slowest > 3*time.Second {
			t.Errorf("with seed %d, a command took %v", seed, slowest)
		}
	}
}

// The distant follower of a busy range always lacks the entries that are on their way to it.
func TestABusyRangeCanBeHandedToItsFarthestFollower(t *testing.T) {
	t.Parallel()
	c := newContinent(t, 1, 3)
	id, east, west := c.RangeOf("0").ID, c.home(0), c.home(2)
	c.After(time.Second, func() { east.Do(func(m *core.Member) { m.Host.Transfer(id, west.ID) }) })
	took := c.trade(600, 2*time.Second, command.StockAdd)[0]
	if leader, _ := c.Leader(id); leader != west || took[len(took)-1] > 750*time.Millisecond {
		t.Errorf("%v leads, and a write took %v", leader, took[len(took)-1])
	}
	t.Log(took[len(took)-1])
}

// Such a region goes on sending heartbeats, so only what those say shows the others that it leads in vain.
func TestABusyRegionThatCannotHearIsGivenUpBeforeItsEchoesLapse(t *testing.T) {
	t.Parallel()
	c := newContinent(t, 1, 3)
	east, central := c.home(0), c.home(1)
	c.After(3*time.Second, func() { c.Cut(func(_, to *cluster.Machine) bool { return to == central }) })
	c.After(4100*time.Millisecond, func() {
		if east.Member().Liveness.Get(central.ID).Live {
			t.Error("after 1.1 s, its nearest neighbour still counts it live")
		}
	})
	c.trade(60, 5*time.Second, command.StockAdd, command.StockGet)
}
