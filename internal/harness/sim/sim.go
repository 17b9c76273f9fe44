// Package sim turns a seed into a cluster, a workload and a run of bad luck,
// and says whether Larch kept its promises.
//
// The nodes are the production core on the real log and real Pebble. Below
// them, packages world, network and disk stand in for the operating system; one
// seed gives one run, event for event. Packages cluster and workload check
// invariants throughout and the history at the end.
//
// A run begins with a fault phase, in which traffic, admin commands and faults are
// all drawn at random. Then every fault is undone, and the cluster must recover,
// repair itself, serve beside one fault that lasts, and pass the last checks, each within a limit of simulated time.
package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/loan"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/workload"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

const (
	// recoveryLimit is the promise: this long after the faults end, every replica applies new writes.
	recoveryLimit = 60 * time.Second
	// repairLimit is how much longer it may take to replace lost replicas and remove spare ones.
	repairLimit = 3 * time.Minute
	// expiryLimit is the promise of how late a hold may expire on a healthy cluster.
	expiryLimit = 2 * time.Second
	// minCommands is how many commands every seed has answered.
	minCommands = 1000
)

// Result is what came of one seed.
type Result struct {
	Seed     uint64
	Failure  string // empty if the seed passed
	Digest   uint64 // of every event and message
	Commands int    // answered
	Faults   int
	Restores int           // of ranges, each compared with what the range held
	Elapsed  time.Duration // virtual
	Recovery time.Duration // from the end of the faults until every replica applied a new write
	Events   map[observe.Event]int
}

// run is one seed under way.
type run struct {
	*cluster.Cluster
	plan      plan
	load      *workload.Workload
	shop      *workload.Shop // nil unless the seed uses carts
	feed      *feedReader    // nil unless it follows the feed
	injecting bool           // faults and traffic are being drawn
	undos     []func()       // of the faults so far; each does nothing the second time
	faults    int
	healedAt  time.Duration // when the fault phase ended

	images   []takenImage
	restores int // that have been compared

	trapped *cluster.Machine // the one that sprang the trap, if the fault being started waited for an event
	harmed  *cluster.Machine // nil if every disk is sound
	drained bool
	staging bool // copies of folders are running
	// unmounted are the machines that run on empty folders for now.
	unmounted []*cluster.Machine
	// relocating is until when the operators are busy with a move.
	relocating time.Duration
	saleEnds   time.Duration
	recovering bool // they are busy with larch recover
	recovered  bool // they have run it without need
}

// Run runs one seed. If trace is not nil, the story of the run is written to it.
func Run(seed uint64, trace io.Writer) Result { return newRun(seed, trace).toEnd(seed) }

// newRun founds a seed's cluster, and plans what will be done to it.
func newRun(seed uint64, trace io.Writer) *run {
	w := world.New(seed, trace)
	r := &run{plan: drawPlan(w)}
	r.plan.RecentLogBytes = [...]int{1, 2 << 10, 32 << 10}[seed%3]
	r.plan.Host.ContendOneIn = [...]uint64{0, 100, 0, 8}[seed%4]
	r.plan.Host.NoFastPath = seed%10 == 6             // raft alone must keep every promise too
	r.plan.Host.LongReplay *= time.Duration(seed % 2) // with none, any backlog asks for a shortcut
	r.plan.takeAim(seed)
	r.plan.cutRuns(seed)
	r.plan.sizePools(seed)
	r.plan.allowResizing(seed)
	r.plan.shipSaves(seed)
	r.plan.pipelineApplying(seed)
	r.plan.mergeSoon(seed)
	r.plan.chooseBuilds(seed)
	r.plan.spreadOverRegions(seed)
	w.Logf("seed %d: %+v", seed, r.plan)
	r.Cluster = cluster.Bootstrap(w, r.plan.Config)
	r.load = workload.New(r.Cluster, r.plan.keys)
	r.load.BeganBeforeFormat12 = upgrades(seed) && !rehearses(seed)
	if usesCarts(seed) {
		r.shop = r.load.NewShop()
	}
	if followsFeed(seed) {
		r.feed = followFeed(r.Cluster)
	}

	if mergesRanges(seed) {
		r.planMerges()
	}
	if setsRules(seed) {
		r.planRules()
	}
	if upgrades(seed) {
		r.planUpgrade()
	}
	return r
}

// toEnd takes a new run through its faults, its recovery and its checks.
func (r *run) toEnd(seed uint64) Result {
	w := r.World
	r.runFaults()
	if r.feed != nil {
		r.feed.resting = true
	}
	r.recover()
	recovery := r.Now() - r.healedAt
	r.Settle(r.Now()+repairLimit, func() error {
		r.emptyGivenUp() // one that was waiting for its keepers finds that out late
		for _, m := range r.Machines {
			if m.Process() != nil && m.Member() == nil {
				return fmt.Errorf("%v runs, but is no member", m)
			}
		}
		return r.NeedsRepair()
	})
	if upgrades(seed) {
		r.finishUpgrade()
	}
	r.Require("every node is ready", repairLimit, r.AllReady)
	if setsRules(seed) {
		r.requireRulesFollowed()
	}
	if r.Config.Replicas > 1 && r.Chance(0.3) {
		r.endure()
	}
	if r.Config.Replicas > 1 && mergesRanges(seed) && r.plan.trimsSoon() {
		r.skipMerge()
	}
	if r.Config.Replicas > 1 && mergesUnequalClocks(seed) {
		r.mergeUnequalClocks()
	}
	r.inspect()
	r.restoreWholeRun()
	r.Require("larch recover ends", repairLimit, func() bool { return !r.recovering })
	r.requireNoneDisplaced()

	result := Result{
		Seed: seed, Digest: w.Digest(), Commands: r.load.Answered, Faults: r.faults, Restores: r.restores,
		Elapsed: w.Now(), Recovery: recovery, Events: map[observe.Event]int{},
	}
	for _, m := range r.Machines {
		for e, n := range m.Events {
			result.Events[e] += n
		}
	}
	if err := r.verdict(); err != nil {
		result.Failure = err.Error()
	}
	r.Close()
	if result.Failure == "" && w.Failure() != nil {
		result.Failure = w.Failure().Error()
	}
	return result
}

// runFaults is the fault phase. It runs traffic, operators and faults side by side, and then ends every fault.
func (r *run) runFaults() {
	p := &r.plan
	r.injecting = true
	r.repeat(p.length*time.Duration(p.burst+1)/(2*minCommands), func() { r.load.Burst(1 + r.IntN(p.burst)) })
	r.repeat(p.length/time.Duration(p.adminCommands), r.adminCommand)
	for range p.faults {
		r.After(r.Between(0, p.length), r.injectFault)
	}
	if p.harms {
		r.planHarm()
	}
	if r.shop != nil {
		r.openShop()
	}
	for _, aim := range p.aims {
		aim(r)
	}
	r.planRestores()
	r.Run(p.length)

	r.Logf("the faults end")
	r.injecting, r.healedAt = false, r.Now()
	for _, undo := range r.undos {
		undo()
	}
	r.Net.Loss, r.Net.Repeat, r.Net.Straggle = 0, 0, 0
	for _, m := range r.Machines {
		m.Start()
	}
}

// repeat calls f at random moments, that far apart on average, while the fault phase lasts.
func (r *run) repeat(gap time.Duration, f func()) {
	r.later(time.Duration(r.ExpFloat64()*float64(gap)), func() {
		f()
		r.repeat(gap, f)
	})
}

// later calls f after d, if the fault phase lasts that long.
func (r *run) later(d time.Duration, f func()) {
	r.After(d, func() {
		if r.injecting {
			f()
		}
	})
}

// when calls f once ready is true, unless limit passes or the fault phase ends first.
func (r *run) when(limit time.Duration, ready func() bool, f func()) {
	const period = 20 * time.Millisecond
	if ready() {
		f()
	} else if limit > 0 {
		r.later(period, func() { r.when(limit-period, ready, f) })
	}
}

// recover requires that within recoveryLimit every range takes a new write, and every replica applies it.
func (r *run) recover() {
	write := r.probe(r.NewClient(), command.Del)
	trouble := func() error {
		r.recoverIfNeeded()
		if err := r.Lagging(); err != nil {
			return err
		}
		return write()
	}
	deadline := r.healedAt + recoveryLimit
	mustOutwait := false
	r.Settle(deadline, func() error {
		if mustOutwait = r.mustOutwaitTicket(); mustOutwait {
			return nil
		}
		return trouble()
	})
	if mustOutwait { // see the scenario rollback-past-excuse, in which an earlier excuse loses a write
		r.settleBesideTicket(deadline)
		r.Settle(deadline+loan.LapsedAfter, trouble)
	}
}

// settleBesideTicket holds the ranges that need no excuse to the usual deadline.
func (r *run) settleBesideTicket(deadline time.Duration) {
	others := func() []*keyspace.Descriptor { return slices.DeleteFunc(slices.Clone(r.Ranges()), r.awaitsExcuse) }
	write := r.probeSome(others, r.NewClient(), command.Del)
	r.Settle(deadline, func() error {
		for _, d := range others() {
			if err := r.LaggingIn(d, r.harmed); err != nil {
				return err
			}
		}
		return write()
	})
}

// probe returns a function that sends a command to each range which has yet to answer one, and fails until all have.
func (r *run) probe(via command.Submitter, op command.Op) func() error {
	return r.probeSome(r.Ranges, via, op)
}

func (r *run) probeSome(ranges func() []*keyspace.Descriptor, via command.Submitter, op command.Op) func() error {
	asked, open := map[keyspace.RangeID]bool{}, 0
	return func() error {
		for _, d := range ranges() {
			if d.IsDirectory() || asked[d.ID] {
				continue
			}
			asked[d.ID] = true
			open++
			// The probe leaves nothing behind that a scan would see.
			probe := command.Request{Key: d.Start + "\x00", Commands: []command.Command{{Op: op}}}
			via.Submit([]*command.Call{{Request: probe, Caller: command.CallerFunc(func(c *command.Call) {
				asked[d.ID] = c.Status == command.Done
				open--
			})}})
		}
		if open > 0 {
			return fmt.Errorf("not every range has answered a new %v", op)
		}
		return nil
	}
}

// inspect puts a healthy cluster through what checks are left.
func (r *run) inspect() {
	idle := func() bool { return r.load.Open() == 0 }
	for r.Failure() == nil && r.load.Answered < minCommands {
		r.Require("every request ends", recoveryLimit, idle) // a burst sends nothing while those that the faults lost fill the workload
		before := r.load.Answered
		r.load.Burst(20)
		r.Run(2 * time.Millisecond)
		r.Require("a healthy cluster answers", recoveryLimit, func() bool { return idle() && r.load.Answered > before })
	}
	r.Require("every request ends", recoveryLimit, idle)

	if r.shop != nil {
		r.closeShop()
	}
	r.awaitExpiry()

	answered, sent := r.load.Answered, r.load.Sent()
	r.load.ReadAll()
	r.Require("every key is read", recoveryLimit, idle)
	if r.load.Answered-answered != r.load.Sent()-sent {
		r.Failf("a healthy cluster refused a read\n%s", r.Describe())
	}
	if err := r.load.NoneHeld(sent); err != nil {
		r.Failf("%w", err)
	}
	if r.feed != nil {
		// The counts must stand still, and a request that has been held up may change them as late as it comes.
		r.Run(max(r.Net.LastRequest-r.Now(), 0))
		r.awaitExpiry()
		r.feed.finish()
	}
	if r.Config.Host.IDWindow < time.Minute && r.Chance(0.5) {
		r.quietSpell()
	}
	r.VerifyAll(r.Now() + recoveryLimit)
}

// verdict returns all that went wrong. It judges the histories even if the run was cut short, since a cluster that
// does not settle may also have lost a write, and that matters more.
func (r *run) verdict() error {
	var ofShop error
	if r.shop != nil {
		ofShop = r.shop.Check()
	}
	return errors.Join(r.load.Check(), ofShop, r.Failure())
}

// quietSpell lets some products lie idle until their first ids are forgotten. Sometimes a node restarts meanwhile,
// so that the replicas differ in what they have saved, compacted and cached when the next visit comes.
func (r *run) quietSpell() {
	length := r.load.Quiet()
	if m := r.Any(); r.Chance(0.3) && m.Member() != nil {
		r.After(r.Between(0, length), func() { m.Kill(); m.Start() })
	}
	r.Run(length)
	r.Require("every request ends", recoveryLimit, func() bool { return r.load.Open() == 0 })
	r.Settle(r.Now()+recoveryLimit, r.Lagging)
}

// awaitExpiry requires every hold to end on time, reckoned from the last moment that can have made or lengthened one.
// It goes by the ranges' calendars, so the reads that follow must show that those are right.
func (r *run) awaitExpiry() {
	const limit = workload.LongestHold*101/100 + expiryLimit // a ttl is padded for the drift of clocks
	from := max(r.Now(), r.Net.LastRequest)                  // a reserve or an extension of unknown outcome may still be on its way
	r.Settle(from+limit, r.liveHolds)
}

func (r *run) liveHolds() error {
	for _, d := range r.Ranges() {
		switch leader, s := r.Leader(d.ID); {
		case leader == nil || s.Applied < s.Last:
			return fmt.Errorf("r%d has no leader that can tell of its holds", d.ID)
		case s.Holds > 0:
			return fmt.Errorf("r%d has %d holds that should have expired", d.ID, s.Holds)
		}
	}
	return nil
}
