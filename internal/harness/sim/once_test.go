package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/network"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

// An ordinary seed is short and never idle, so its processes seldom disagree about
// the time by an id window. Here they nearly always do: long quiet spells and
// outages set cluster time back, while clients and some nodes live on.
func TestNoWriteAppliesTwiceWhileClocksDisagree(t *testing.T) {
	t.Parallel()
	seeds := uint64(40)
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds {
		if err := newTimeWarp(seed).run(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// A suspended machine's clock stands still, and the nodes that could tell it so have been down themselves.
func TestNoWriteAppliesTwiceThroughSuspensions(t *testing.T) {
	t.Parallel()
	seeds := uint64(20)
	if testing.Short() {
		seeds = 2
	}
	for seed := range seeds {
		w := newTimeWarp(seed)
		w.sleepThroughOutage((*cluster.Machine).Kill)
		w.sleepThroughOutage((*cluster.Machine).Kill)
		w.sleepThroughOutage((*cluster.Machine).LosePower)
		if err := w.judge(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		w.Close()
	}
}

// A node gets no heartbeats from those that are not its neighbours, and must still know that they have been silent.
func TestNoWriteAppliesTwiceThoughItsNodeSleepsAfterDistantOnes(t *testing.T) {
	t.Parallel()
	seeds := uint64(30) // it is a race, which about half of them would lose
	if testing.Short() {
		seeds = 2
	}
	for seed := range seeds {
		if countAfterDistantSleep(t, seed, false) == 2 {
			t.Fatalf("seed %d: the write counted twice", seed)
		}
	}
}

// So must a client that can ask only such a node.
func TestNoWriteAppliesTwiceThoughItsClientSleepsAfterDistantNodes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		if countAfterDistantSleep(t, seed, true) == 2 {
			t.Fatalf("seed %d: the write counted twice", seed)
		}
	}
}

// A node that hears the others, and is not heard, finds no silence in them. Their clocks can be far behind all the same.
func TestNoWriteAppliesTwiceThoughItsNodeSleepsUnheard(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := newTimeWarp(seed)
		defer w.Close()
		sleeper := w.Machine(w.RangeOf("k").Members[0].Node)
		var others []*world.Process
		var heals []func()
		for _, m := range w.Machines {
			if m != sleeper {
				others, heals = append(others, m.Process()), append(heals, w.Net.Hold(sleeper.ID, m.ID))
			}
		}
		wake := suspend(others...)
		w.Run(3 * warpWindow)
		wake()
		w.Run(3 * time.Second)

		b := &bump{Request: command.Request{Key: "k", Commands: []command.Command{{Op: command.StockAdd, N: 1, ID: "id"}}}}
		sleeper.Router().Submit([]*command.Call{{Request: b.Request, Caller: command.CallerFunc(func(*command.Call) {})}})
		w.Run(300 * time.Millisecond)
		wake = suspend(sleeper.Process())
		w.ask(w.Machine(w.RangeOf("k").Members[1].Node).Router(), b.Request)
		w.Run(forgetting)
		wake()
		for _, heal := range heals {
			heal()
		}
		w.Run(warpWindow)
		if n := w.count(b); n != 1 || w.Failure() != nil {
			t.Errorf("seed %d: the count is %d: %v", seed, n, w.Failure())
		}
	}
}

// The member that a write is sent to may have been as far ahead of the others as its sender, and have slept with it.
func TestNoWriteAppliesTwiceThoughItsNodeSleepsWithAMember(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) { // it is a race, which some of them would lose
		if err := sleepWithAMember(seed, false); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestNoWriteAppliesTwiceThoughItsClientSleepsWithAMember(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		if err := sleepWithAMember(seed, true); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func sleepWithAMember(seed uint64, byClient bool) error {
	w := newTimeWarp(seed)
	defer w.Close()
	d := w.RangeOf("k")
	member, outsider := w.Machine(d.Members[0].Node), w.Machines[0]
	var others []*cluster.Machine
	var processes []*world.Process
	for _, m := range w.Machines {
		if _, has := d.On(m.ID); !has {
			outsider = m
		} else if m != member {
			others, processes = append(others, m), append(processes, m.Process())
		}
	}
	var via command.Submitter = outsider.Router()
	asleep := outsider.Process()
	if byClient {
		c := w.NewClient()
		via, asleep = c, c.Process
	}
	lead := func() {
		w.Settle(w.Now()+recoveryLimit, func() error {
			leader, _ := w.Leader(d.ID)
			if leader == member {
				return nil
			} else if leader != nil {
				leader.Do(func(m *core.Member) { m.Host.Transfer(d.ID, member.ID) })
			}
			return fmt.Errorf("%v does not lead", member)
		})
	}
	lead()
	w.ask(via, command.Request{Key: "k", Commands: []command.Command{{Op: command.Get}}})
	var heals []func()
	for _, m := range others {
		heals = append(heals, w.Net.Hold(member.ID, m.ID), w.Net.Hold(outsider.ID, m.ID))
	}
	if c, ok := via.(interface{ CutOffFrom(...*cluster.Machine) }); ok {
		c.CutOffFrom(others...)
	}
	wake := suspend(processes...)
	w.Run(warpWindow * 3 / 2)
	wake()
	w.Run(3 * time.Second)

	b := &bump{Request: command.Request{Key: "k", Commands: []command.Command{{Op: command.StockAdd, N: 1, ID: "id"}}}}
	via.Submit([]*command.Call{{Request: b.Request, Caller: command.CallerFunc(func(*command.Call) {})}})
	w.Run(time.Millisecond / 2) // before any refusal of it
	wake, wakeMember := suspend(asleep), suspend(member.Process())
	wakeOutsider := func() {}
	if byClient {
		wakeOutsider = suspend(outsider.Process())
	}
	w.ask(others[0].Router(), b.Request)
	w.Run(world.Pick(w.World, warpWindow*5/4, forgetting))
	wakeMember()
	wakeOutsider()
	for _, heal := range heals {
		heal()
	}
	w.Run(time.Second)
	lead()
	wake()
	w.Run(warpWindow)
	return cmp.Or(w.countedOnce(b), w.Failure())
}

func TestAClientsWriteDoesNotHangOnceEveryNodeHasRestarted(t *testing.T) {
	t.Parallel()
	w := newTimeWarp(0)
	defer w.Close()
	w.Run(2 * warpWindow)
	w.ask(w.clients[0], command.Request{Key: "k", Commands: []command.Command{{Op: command.Get}}})
	for _, m := range w.Machines {
		m.Kill()
	}
	w.After(500*time.Millisecond, func() {
		for _, m := range w.Machines {
			m.Start()
		}
	})
	began := w.Now()
	c := w.ask(w.clients[0], command.Request{Key: "k", Commands: []command.Command{{Op: command.StockAdd, N: 1, ID: "id"}}})
	if took := w.Now() - began; took > 2500*time.Millisecond || c.Status != command.Done {
		t.Errorf("it ended %v after %v", c.Status, took)
	}
}

// A lag that is too small to be held against the others still hides as much of a suspension.
func TestALateRepeatIsKnownThoughItsNodeSleepsUnheard(t *testing.T) {
	t.Parallel()
	for _, hasReplica := range []bool{true, false} {
		for _, lag := range []time.Duration{warpWindow * 3 / 16, warpWindow * 3 / 8} {
			for _, sleep := range []time.Duration{warpWindow / 2, forgetting} {
				if err := repeatLateAndSleep(hasReplica, lag, sleep); err != nil {
					t.Errorf("with a replica: %v, a lag of %v and a sleep of %v: %v", hasReplica, lag, sleep, err)
				}
			}
		}
	}
}

func repeatLateAndSleep(hasReplica bool, lag, sleep time.Duration) error {
	w := newTimeWarp(0)
	defer w.Close()
	d := w.RangeOf("k")
	sleeper := w.Machines[slices.IndexFunc(w.Machines, func(m *cluster.Machine) bool {
		_, member := d.On(m.ID)
		return member == hasReplica
	})]
	var others []*world.Process
	var heals []func()
	for _, m := range w.Machines {
		if m != sleeper {
			others, heals = append(others, m.Process()), append(heals, w.Net.Hold(sleeper.ID, m.ID))
		}
	}
	wake := suspend(others...)
	w.Run(lag)
	wake()
	w.Run(3 * time.Second)

	b := &bump{Request: command.Request{Key: "k", Commands: []command.Command{{Op: command.StockAdd, N: 1, ID: "id"}}}}
	w.ask(w.Machine(d.Members[1].Node).Router(), b.Request)
	w.Run(warpWindow * 31 / 32)
	sleeper.Router().Submit([]*command.Call{{Request: b.Request, Caller: command.CallerFunc(func(*command.Call) {})}})
	w.Run(100 * time.Millisecond)
	wake = suspend(sleeper.Process())
	w.Run(sleep)
	wake()
	for _, heal := range heals {
		heal()
	}
	w.Run(warpWindow)
	return w.countedOnce(b)
}

// A repeat comes at the end of the window. Cluster time has just jumped, and then its majority is suspended.
func TestALateRepeatIsKnownThoughAMajorityLeapsAndSleeps(t *testing.T) {
	t.Parallel()
	var err error
	for seed := uint64(0); seed < 32 && err == nil; seed++ { // it is a race
		err = leapAndSleep(seed, false)
	}
	for seed := uint64(0); seed < 2 && err == nil; seed++ {
		err = leapAndSleep(seed, true)
	}
	if err != nil {
		t.Error(err)
	}
}

// leapAndSleep can also keep the repeat on its way until its id is forgotten, so that only its stamp can stop it.
func leapAndSleep(seed uint64, untilForgotten bool) error {
	w := newTimeWarp(seed)
	defer w.Close()
	members := w.RangeOf("k").Members
	awake, sleeper := w.Machine(members[0].Node), w.Machine(members[1].Node)
	b := &bump{Request: command.Request{Key: "k", Commands: []command.Command{{Op: command.StockAdd, N: 1, ID: "id"}}}}
	w.ask(awake.Router(), b.Request)
	w.Run(warpWindow * 15 / 16)

	var side []*cluster.Machine
	var processes []*world.Process
	for _, m := range w.Machines {
		if m != awake {
			side, processes = append(side, m), append(processes, m.Process())
		}
	}
	heal := w.Isolate(side...)
	sleeper.Member().Clock.Observe(sleeper.Member().Clock.Now() + warpWindow)
	w.Run(420 * time.Millisecond)
	for _, m := range w.Machines {
		if untilForgotten && m != sleeper {
			w.After(forgetting, w.Net.Hold(sleeper.ID, m.ID))
		}
	}
	sleeper.Router().Submit([]*command.Call{{Request: b.Request, Caller: command.CallerFunc(func(*command.Call) {})}})
	w.Run(10 * time.Millisecond)
	wake := suspend(processes...)
	w.Run(warpWindow * 7 / 32)
	wake()
	heal()
	if untilForgotten {
		wake = suspend(sleeper.Process())
		w.Run(forgetting)
		wake()
	}
	w.Run(warpWindow)
	return w.countedOnce(b)
}

func TestANameIsRememberedForTheWindowAndForgottenInTheEnd(t *testing.T) {
	t.Parallel()
	w := newTimeWarp(0)
	defer w.Close()
	b := &bump{Request: command.Request{Key: "k", Commands: []command.Command{{Op: command.StockAdd, N: 1, ID: "id"}}}}
	for i, wait := range []time.Duration{0, warpWindow, forgetting - warpWindow} {
		w.Run(wait)
		if w.ask(w.Machines[0].Router(), b.Request); w.count(b) != int64(max(i, 1)) {
			t.Errorf("after %v more, the count is %d", wait, w.count(b))
		}
	}
}

// A node that has just started cannot tell how far behind the members are that it has yet to hear.
func TestNoWriteAppliesTwiceThoughItsNodeRestartsAndSleeps(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		if err := restartAndSleep(seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func restartAndSleep(seed uint64) error {
	w := newWideTimeWarp(seed)
	defer w.Close()
	d := w.RangeOf("k")
	sleeper := w.Machine(d.Members[0].Node)
	side, others := []*cluster.Machine{sleeper}, []*world.Process{}
	for _, m := range w.Machines {
		if _, member := d.On(m.ID); !member && len(side) == 1 && sleeper.Member().Liveness.Get(m.ID).Live {
			side = append(side, m)
		} else if m != sleeper {
			others = append(others, m.Process())
		}
	}
	heal, wake := w.Isolate(side...), suspend(others...)
	w.Run(4 * warpWindow)
	wake()
	w.Run(3 * time.Second)
	sleeper.Kill()
	sleeper.Start()
	w.Run(1200 * time.Millisecond)

	b := &bump{Request: command.Request{Key: "k", Commands: []command.Command{{Op: command.StockAdd, N: 1, ID: "id"}}}}
	sleeper.Router().Submit([]*command.Call{{Request: b.Request, Caller: command.CallerFunc(func(*command.Call) {})}})
	w.Run(100 * time.Millisecond)
	wake = suspend(sleeper.Process(), side[len(side)-1].Process())
	w.ask(w.Machine(d.Members[1].Node).Router(), b.Request)
	w.Run(forgetting)
	heal()
	wake()
	w.Run(warpWindow)
	return w.countedOnce(b)
}

func (w *timeWarp) countedOnce(b *bump) error {
	if n := w.count(b); n != 1 {
		return fmt.Errorf("the count is %d", n)
	}
	return nil
}

func suspend(processes ...*world.Process) (wake func()) {
	for _, p := range processes {
		p.Pause()
		p.FreezeClock(true)
	}
	return func() {
		for _, p := range processes {
			p.FreezeClock(false)
			p.Resume()
		}
	}
}

func TestAnIdleNodeIsNotRefusedByDistantOnes(t *testing.T) {
	t.Parallel()
	w := newWideTimeWarp(0)
	defer w.Close()
	w.Run(2 * warpWindow)
	for _, m := range w.Machines {
		if c := w.ask(m.Router(), command.Request{Key: "k", Commands: []command.Command{{Op: command.Incr, N: 1}}}); c.Status != command.Done {
			t.Errorf("a write through n%d ended %v: %s", m.ID, c.Status, c.Reason)
		}
	}
}

// A node that has just started meets its neighbours one by one, and more when ranges split or move.
func TestNeitherARestartNorNewNeighboursHaveAWriteRefused(t *testing.T) {
	t.Parallel()
	w := newWideTimeWarp(0)
	defer w.Close()
	young, other := w.Machines[len(w.Machines)-1], w.Machines[0]
	inHand := command.Request{Key: "k", Commands: []command.Command{{Op: command.Incr, N: 1}}}
	inHand.Stamp = other.Member().Ticks.Reading().Now
	young.Kill()
	young.Start()
	w.Run(warpWindow / 2)
	young.Do(func(member *core.Member) {
		for _, m := range w.Machines[:len(w.Machines)-1] {
			member.Liveness.Watch(m.ID)
		}
	})
	w.Run(2 * time.Second)
	if c := w.ask(other.Router(), inHand); c.Status != command.Done {
		t.Errorf("a write that was in hand meanwhile ended %v: %s", c.Status, c.Reason)
	}
}

// newWideTimeWarp has too many nodes for all to be neighbours.
func newWideTimeWarp(seed uint64) *timeWarp {
	w := newTimeWarp(seed)
	w.StallRebalancers() // so that the range stays where it is
	for range 11 {
		m := w.Add()
		m.Start()
		w.Require("a node joins", recoveryLimit, func() bool { return m.Member() != nil })
	}
	w.Run(20 * time.Second)
	return w
}

func countAfterDistantSleep(t *testing.T, seed uint64, byClient bool) int64 {
	w := newWideTimeWarp(seed)
	defer w.Close()
	var sleeper *cluster.Machine
	var distant []*cluster.Machine // a majority of the range
	for i := 0; len(distant) < 2; i++ {
		if i == len(w.Machines) {
			return 1 // they all happen to be neighbours
		}
		sleeper, distant = w.Machines[i], nil
		for _, m := range w.RangeOf("k").Members {
			if m.Node != sleeper.ID && !sleeper.Member().Liveness.Get(m.Node).Live {
				distant = append(distant, w.Machine(m.Node))
			}
		}
	}
	var via command.Submitter = sleeper.Router()
	asleep, reach := sleeper.Process(), func(...*cluster.Machine) {}
	if byClient {
		c := w.NewClient()
		via, asleep, reach = c, c.Process, func(machines ...*cluster.Machine) {
			c.CutOffFrom(slices.DeleteFunc(slices.Clone(w.Machines), func(m *cluster.Machine) bool { return slices.Contains(machines, m) })...)
		}
	}
	var majority []*world.Process
	for _, m := range distant {
		majority = append(majority, m.Process())
	}
	b := &bump{Request: command.Request{Key: "k", Commands: []command.Command{{Op: command.StockAdd, N: 1, ID: "id"}}}}

	reach(sleeper)
	heal, wake := w.Isolate(distant...), suspend(majority...)
	w.Run(3 * warpWindow)
	via.Submit([]*command.Call{{Request: b.Request, Caller: command.CallerFunc(func(*command.Call) {})}})
	w.Run(300 * time.Millisecond)
	wake()
	wake = suspend(asleep)
	reach(distant...)
	w.Isolate(append(distant, sleeper)...)
	w.Run(3 * time.Second)
	w.ask(distant[0].Router(), b.Request)
	w.Run(forgetting)
	if !byClient { // or the nodes would hear of the time that they had lost
		heal()
	}
	wake()
	w.Run(warpWindow)
	n := w.count(b)
	if n == 0 || w.Failure() != nil {
		t.Fatalf("seed %d: the count is %d: %v", seed, n, w.Failure())
	}
	return n
}

// warpWindow is the id window. Half of it lets a caller time out once, and repeat its id.
const warpWindow = 8 * time.Second

// forgetting is long enough for an idle range to forget an id, though it must first elect a leader.
const forgetting = 4 * warpWindow

type timeWarp struct {
	*cluster.Cluster
	clients []command.Submitter
	writes  []*bump
	quietAt time.Duration // when the last fault ends
}

// bump adds one to a key of its own.
type bump struct {
	command.Request
	done, inDoubt bool
}

func newTimeWarp(seed uint64) *timeWarp {
	host, balancing := host.DefaultTuning(2, 1<<20), rebalancer.DefaultTuning()
	host.IDWindow, balancing.Still, balancing.VerifyPeriod = warpWindow, true, 0
	c := cluster.Bootstrap(world.New(seed, nil), cluster.Config{
		Nodes: 4, Replicas: 3, Zones: 1, Host: host, Rebalancer: balancing, SegmentBytes: 64 << 10,
		Conditions: network.Conditions{Delay: time.Millisecond}, Latency: 50 * time.Microsecond, SyncTime: time.Millisecond, Drift: 0.0005,
	})
	return &timeWarp{Cluster: c, clients: []command.Submitter{c.NewClient(), c.NewClient()}}
}

func (w *timeWarp) run() error {
	defer w.Close()
	for range 3 {
		w.Run(w.upTo(10))
		restart := func() { w.outage((*cluster.Machine).Kill) }
		world.Pick(w.World, restart, restart, w.holdOne, w.pauseOne)()
		w.Run(2 * time.Second)
		w.volley()
	}
	w.outage((*cluster.Machine).LosePower) // only a reboot loses the time for which a node was down
	w.Run(2 * time.Second)
	w.volley()
	return w.judge()
}

func (w *timeWarp) judge() error {
	w.Run(max(w.quietAt, w.Net.LastRequest, w.Now()) - w.Now() + warpWindow)
	w.Settle(w.Now()+recoveryLimit, w.Lagging)
	for _, b := range w.writes {
		if n := w.count(b); n > 1 || b.done && n == 0 || !b.done && !b.inDoubt && n != 0 {
			w.Failf("%s was applied %d times (answered: %v, in doubt: %v)", b.Key, n, b.done, b.inDoubt)
		}
	}
	return w.Failure()
}

// upTo draws a time of at most that many windows.
func (w *timeWarp) upTo(windows time.Duration) time.Duration { return w.Between(0, windows*warpWindow) }

func (w *timeWarp) undoWithin(windows time.Duration, undo func()) {
	lasts := w.upTo(windows)
	w.quietAt = max(w.quietAt, w.Now()+lasts)
	w.After(lasts, undo)
}

// outage restarts every machine, or all but one, which the others then do not hear for long.
func (w *timeWarp) outage(stop func(*cluster.Machine)) {
	survivor := world.Pick(w.World, nil, w.Any())
	for _, m := range w.Machines {
		if m == survivor {
			w.hold(m)
		} else {
			stop(m)
		}
	}
	w.Run(w.upTo(4))
	for _, m := range w.Machines {
		m.Start()
	}
}

// sleepThroughOutage suspends a node that has writes in hand, at the end of the others' outage. They may restart again before it wakes.
func (w *timeWarp) sleepThroughOutage(stop func(*cluster.Machine)) {
	w.Run(w.upTo(5))
	sleeper := w.Any()
	others := func(do func(*cluster.Machine)) {
		for _, m := range w.Machines {
			if m != sleeper {
				do(m)
			}
		}
	}
	others(stop)
	w.Run(w.upTo(world.Pick[time.Duration](w.World, 0, 1, 5)))
	w.volley()
	w.Run(w.Between(time.Millisecond, time.Second))
	p := sleeper.Process()
	p.Pause()
	p.FreezeClock(true)
	for range 1 + w.IntN(2) {
		others((*cluster.Machine).Kill)
		others((*cluster.Machine).Start)
		w.Run(w.upTo(4))
	}
	p.FreezeClock(false)
	p.Resume()
}

func (w *timeWarp) holdOne() { w.hold(w.Any()) }

func (w *timeWarp) hold(from *cluster.Machine) {
	for _, to := range w.Machines {
		w.undoWithin(12, w.Net.Hold(from.ID, to.ID))
	}
}

func (w *timeWarp) pauseOne() {
	p := w.Any().Process()
	p.Pause()
	w.undoWithin(4, p.Resume)
}

// volley sends writes at one moment, before any answer can correct a clock. Those of clients are held up on their way.
func (w *timeWarp) volley() {
	for _, client := range w.clients {
		w.ask(client, command.Request{Key: "k", Commands: []command.Command{{Op: command.Get}}}) // to find the leader
	}
	for range 40 {
		b := &bump{Request: command.Request{Key: fmt.Sprint("k", len(w.writes))}}
		b.Commands = []command.Command{world.Pick(w.World,
			command.Command{Op: command.Incr, N: 1}, command.Command{Op: command.StockAdd, N: 1, ID: "id"})}
		w.writes, w.HoldUp = append(w.writes, b), w.upTo(12)
		w.send(b, w.Now())
	}
	w.HoldUp = 0
}

// send repeats a command with an id as a caller may: by any way, while the id is sure to be remembered.
func (w *timeWarp) send(b *bump, first time.Duration) {
	via := world.Pick(w.World, w.Any().Router(), world.Pick(w.World, w.clients...))
	via.Submit([]*command.Call{{Request: b.Request, Caller: command.CallerFunc(func(c *command.Call) {
		b.done = b.done || c.Status == command.Done
		b.inDoubt = b.inDoubt || c.Status == command.Unknown || c.Status == command.Stale
		if c.Status == command.Unknown && b.Commands[0].ID != "" && w.Now()-first < warpWindow/2 {
			w.After(0, func() { w.send(b, first) })
		}
	})}})
}

func (w *timeWarp) ask(via command.Submitter, q command.Request) *command.Call {
	answered := false
	call := &command.Call{Request: q, Caller: command.CallerFunc(func(*command.Call) { answered = true })}
	via.Submit([]*command.Call{call})
	w.Require("an answer comes", recoveryLimit, func() bool { return answered })
	return call
}

func (w *timeWarp) count(b *bump) int64 {
	read := command.Command{Op: command.StockGet}
	if b.Commands[0].Op == command.Incr {
		read.Op = command.Get
	}
	call := w.ask(w.clients[0], command.Request{Key: b.Key, Commands: []command.Command{read}})
	if call.Status != command.Done || len(call.Results) == 0 {
		w.Failf("a healthy cluster answered a read with %v", call.Status)
		return 0
	}
	plain, _ := strconv.ParseInt(call.Results[0].Value, 10, 64) // a missing key counts zero
	return plain + call.Results[0].N
}
