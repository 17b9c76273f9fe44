package rebalancer_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

var stores = keyrules.Rule{Prefix: "s/*/", Together: true}

func product(store, i int) string { return fmt.Sprintf("s/%d/gtin/%04d", store, i) }

func (f *fleet) setRules(rules ...keyrules.Rule) {
	f.within(10*time.Second, nil)
	outcome := errors.New("no answer")
	f.Machine(1).Do(func(m *core.Member) {
		m.Directory.SetRules(m.Directory.Fleet().RulesVersion, keyrules.NewSet(rules...), func(err error) { outcome = err })
	})
	f.within(10*time.Second, func() error { return outcome })
	f.Run(time.Second) // for the other nodes to hear
}

func (f *fleet) put(key string, bytes int) {
	f.do(key, command.Command{Op: command.Set, Value: strings.Repeat("x", bytes)})
}

func (f *fleet) splitAt(key string) {
	f.Require("a split", 10*time.Second, func() bool {
		d := f.RangeOf(key)
		if leader, _ := f.Leader(d.ID); leader != nil && d.Start != key {
			leader.Do(func(m *core.Member) { m.Split(key, func(error) {}) })
		}
		return d.Start == key
	})
}

// boundaries returns the first key of every range but the first.
func (f *fleet) boundaries() (starts []string) {
	for _, d := range f.Ranges()[2:] {
		starts = append(starts, d.Start)
	}
	slices.Sort(starts)
	return starts
}

// follows is what larch status --wait waits for.
func (f *fleet) follows() error {
	for _, d := range f.Ranges() {
		if leader, _ := f.Leader(d.ID); leader == nil || !leader.Member().RuleProgress().Follows(d) {
			return fmt.Errorf("%v is not known to follow the rules", d)
		}
	}
	return nil
}

func (f *fleet) hasBoundaries(want string) func() error {
	return func() error {
		if got := strings.Join(f.boundaries(), " "); got != want {
			return fmt.Errorf("the boundaries are %q, want %q", got, want)
		}
		return nil
	}
}

// requireFollowed wants these boundaries at the first moment at which all leaders say that they follow the rules.
func (f *fleet) requireFollowed(limit time.Duration, want string) {
	f.t.Helper()
	f.within(limit, f.follows)
	if err := f.hasBoundaries(want)(); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fleet) checkNoReshaping() {
	f.t.Helper()
	before := f.count(observe.SplitCommitted, observe.MergeCommitted)
	f.Run(30 * time.Second)
	if after := f.count(observe.SplitCommitted, observe.MergeCommitted); after != before {
		f.t.Errorf("ranges still split or merge, and now begin at %q", f.boundaries())
	}
}

// keepReading sends a thousand reads a second until the test ends.
func (f *fleet) keepReading(next func() string) {
	for range 20 {
		f.send(next(), command.Command{Op: command.Get}, func(*command.Call) {})
	}
	f.After(20*time.Millisecond, func() { f.keepReading(next) })
}

func TestScatteredStoresComeTogetherUnderLoad(t *testing.T) {
	f := newFleet(t, 6, 1, func(c *cluster.Config) {
		c.Rebalancer.SplitBytes, c.Rebalancer.SplitRate, c.Rebalancer.MergeAfter = 16<<10, 100, 2*time.Second
	})
	for store := range 4 {
		for i := range 60 {
			f.put(product(store, i), 1000)
		}
		// One operator's boundary is at a store's first key, which would leave the names of its carts outside.
		f.splitAt(product(store, 0))
		f.splitAt(product(store, 25))
	}
	f.keepReading(func() string { return product(f.IntN(4), f.IntN(60)) })
	f.Run(20 * time.Second)
	if n := len(f.boundaries()); n < 20 {
		t.Fatalf("without a rule there are only %d boundaries", n)
	}
	f.setRules(stores)
	f.requireFollowed(time.Minute, "s/0/ s/1/ s/2/ s/3/")
	f.checkNoReshaping()

	f.put("s/4/cart/1", 1)
	f.within(5*time.Second, f.hasBoundaries("s/0/ s/1/ s/2/ s/3/ s/4/"))
	var refusal error
	leader, _ := f.Leader(f.RangeOf("s/0/").ID)
	leader.Do(func(m *core.Member) { m.Merge("s/1/", func(err error) { refusal = err }) })
	if f.Run(time.Second); !errors.Is(refusal, host.ErrUnmergeable) {
		t.Errorf("a merge of two stores got %v", refusal)
	}

	f.setRules()
	f.Require("the stores split again", time.Minute, func() bool { return len(f.boundaries()) >= 16 })
}

func TestAGroupSplitsOnlyAboveItsOwnSize(t *testing.T) {
	f := newFleet(t, 3, 1, func(c *cluster.Config) { c.Rebalancer.SplitBytes, c.Rebalancer.GroupBytes = 8<<10, 128<<10 })
	f.setRules(stores)
	for i := range 100 {
		f.put(product(1, i), 1000)
		f.put(product(2, i), 1000)
	}
	f.Run(5 * time.Second)
	f.requireFollowed(time.Second, "s/1/ s/2/")
	if merges := f.count(observe.MergeCommitted); merges > 0 {
		t.Errorf("the load cut its stores, and %d merges mended that", merges)
	}
	for i := range 50 {
		f.put(product(1, 100+i), 1000)
	}
	f.within(20*time.Second, func() error {
		if len(f.boundaries()) != 3 {
			return fmt.Errorf("the boundaries are %q", f.boundaries())
		}
		return f.follows()
	})
	f.checkNoReshaping()
}

func TestTinyGroupsShareRangesAndAreNeverCut(t *testing.T) {
	const groups = 1000
	f := newFleet(t, 3, 1, func(c *cluster.Config) { c.Rebalancer.SplitBytes, c.Rebalancer.SplitRate = 1<<20, 100 })
	for store := range groups {
		for i := range 3 {
			f.send(product(store, i), command.Command{Op: command.Set, Value: "x"}, func(*command.Call) {})
		}
		f.Run(time.Millisecond)
	}
	f.setRules(stores)
	for i := range 100 {
		f.put(product(500, i), 12_000)
	}
	// The traffic is of several groups, with one in the middle that has the most.
	f.keepReading(func() string { return product([]int{200, 201, 201, 202}[f.IntN(4)], f.IntN(3)) })
	f.Run(30 * time.Second)
	f.within(time.Minute, f.follows)
	rules := keyrules.NewSet(stores)
	if starts := f.boundaries(); len(starts) > 3*64 || slices.ContainsFunc(starts, rules.PartsGroup) {
		t.Errorf("%d groups lie in ranges that begin at %q", groups, starts)
	}
	if d := f.RangeOf(product(500, 0)); d.Start != "s/500/" || d.End != "s/501/" {
		t.Errorf("the one large group is in %v", d)
	}
	if f.RangeOf(product(200, 0)).ID == f.RangeOf(product(202, 0)).ID {
		t.Error("the busy groups still share a range")
	}
	if merges := f.count(observe.MergeCommitted); merges > 0 {
		t.Errorf("groups were cut, and %d merges mended that", merges)
	}
	f.checkNoReshaping()
}

func TestAGroupSplitsForLoadOnlyWhileItsWorkerIsSaturated(t *testing.T) {
	f := newFleet(t, 3, 1, func(c *cluster.Config) { c.Rebalancer.SplitRate, c.Rebalancer.MergeAfter = 100, 10*time.Second })
	f.setRules(stores)
	f.put(product(1, 0), 1)
	f.within(5*time.Second, f.hasBoundaries("s/1/"))
	var write func()
	write = func() {
		set := command.Command{Op: command.Set, Value: "x"}
		f.send(product(1, f.IntN(1000)), set, func(*command.Call) { f.After(f.Between(0, 100*time.Millisecond), write) })
	}
	for range 30 {
		write()
	}
	f.checkNoReshaping()

	// From now on each entry of the store takes 5 ms to apply, so that its worker is never idle.
	isSlow := true
	for _, m := range f.Machines {
		var slowDown func()
		slowDown = func() {
			m.Set(&cluster.Trap{Event: observe.ApplyStarting, Range: f.RangeOf("s/1/").ID, Spring: func() error {
				if isSlow {
					slowDown()
					f.Wait(func(wake func()) { f.After(5*time.Millisecond, wake) })
				}
				return nil
			}})
		}
		slowDown()
		m.Occupied = 1
	}
	f.checkNoReshaping() // since a second worker would have no processor
	for _, m := range f.Machines {
		m.Occupied = 0
	}
	f.Require("the store splits", 15*time.Second, func() bool { return len(f.boundaries()) == 2 })
	f.Run(2 * time.Second)
	isSlow = false
	f.Require("the pieces follow the rules", 3*time.Second, func() bool { return f.follows() == nil })
	if len(f.boundaries()) != 2 {
		t.Errorf("just after the load, the boundaries are %q", f.boundaries())
	}
	f.Require("the store merges again", time.Minute, func() bool { return len(f.boundaries()) == 1 })
	f.checkNoReshaping()
}

func TestRangesAreCutWhereThePlacementChanges(t *testing.T) {
	f := newFleet(t, 3, 1, func(c *cluster.Config) {
		c.Geography, c.Rebalancer.MergeAfter = cluster.ThreeRegions(), time.Second
	})
	for _, key := range strings.Fields("s/1/a s/2/a s/2/log/1 s/2/z s/3/a") {
		f.put(key, 1)
	}
	region := keyrules.Placement{Survive: keyrules.SurviveRegion}
	f.setRules(keyrules.Rule{Prefix: "empty/", Placement: region}, keyrules.Rule{Prefix: "s/*/log/", Placement: region})
	f.requireFollowed(20*time.Second, "empty/ empty0 s/2/log/ s/2/log0")
	f.checkNoReshaping()
	f.setRules()
	f.within(time.Minute, f.hasBoundaries(""))
}
