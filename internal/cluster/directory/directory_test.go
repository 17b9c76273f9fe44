package directory

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/network/peer"
)

// testCluster is some directories on one thread and one clock, with a map for the directory range.
type testCluster struct {
	t      *testing.T
	rand   *rand.Rand
	now    time.Duration
	timers []timer

	nodes         map[keyspace.NodeID]*testNode
	records       map[string]command.Record
	version       uint64
	directoryNode keyspace.NodeID // holds the only replica
	down          bool            // the range takes no writes
	othersDown    bool            // no other range answers
	lostRate      float64         // of its answers
	distance      time.Duration   // to every range
}

type timer struct {
	at time.Duration
	f  func()
}

type testNode struct {
	sched.Runtime // for what a directory does not use
	*Directory
	c        *testCluster
	id       keyspace.NodeID
	mux      *peer.Mux
	files    files
	dead     bool
	standsBy error
}

type files map[string][]byte

func (f files) ReadFile(name string) ([]byte, error)     { return f[name], nil }
func (f files) WriteFile(name string, data []byte) error { f[name] = data; return nil }

func (n *testNode) Now() time.Duration          { return n.c.now }
func (n *testNode) Random() uint64              { return n.c.rand.Uint64() }
func (n *testNode) Pool(string, int) sched.Pool { return n }
func (n *testNode) Submit(t sched.Task)         { n.After(0, t.Run) }

func (n *testNode) After(d time.Duration, f func()) {
	n.c.after(d, func() {
		if !n.dead {
			f()
		}
	})
}

func (n *testNode) Send(to keyspace.NodeID, topic peer.Topic, message []byte) bool {
	if other := n.c.nodes[to]; other != nil {
		message = slices.Clone(message)
		other.After(n.c.delay(), func() {
			if err := other.mux.Deliver(n.id, topic, message); err != nil {
				n.c.t.Error(err)
			}
		})
	}
	return true
}

func (c *testCluster) delay() time.Duration {
	return time.Duration(c.rand.Int64N(int64(5 * time.Millisecond)))
}

func (c *testCluster) after(d time.Duration, f func()) {
	i, _ := slices.BinarySearchFunc(c.timers, c.now+d+1, func(t timer, at time.Duration) int { return int(t.at - at) })
	c.timers = slices.Insert(c.timers, i, timer{c.now + d, f})
}

func (c *testCluster) run(d time.Duration) {
	end := c.now + d
	for len(c.timers) > 0 && c.timers[0].at <= end {
		t := c.timers[0]
		c.timers, c.now = c.timers[1:], t.at
		t.f()
	}
	c.now = end
}

// Submit is the directory range, and answers reads of any other.
func (c *testCluster) Submit(calls []*command.Call) {
	for _, call := range calls {
		c.after(c.distance+c.delay(), func() {
			if c.down || c.othersDown && call.Commands[0].Op == command.Exists {
				call.Finish(command.Unavailable)
				return
			}
			if !call.Writes() {
				call.Results = []command.Result{{N: c.records[call.Key].Epoch, Value: c.records[call.Key].Value}}
				call.Finish(command.Done)
				return
			}
			call.Results = []command.Result{c.publish(command.Record{Name: call.Key, Epoch: call.Commands[0].N, Value: call.Commands[0].Value})}
			status := command.Done
			if c.rand.Float64() < c.lostRate {
				status = command.Unknown
			}
			c.after(c.delay(), func() { call.Finish(status) })
		})
	}
}

func (c *testCluster) publish(rec command.Record) command.Result {
	switch old := c.records[rec.Name]; {
	case rec.Epoch > old.Epoch:
		c.version++
		rec.Version = c.version
		c.records[rec.Name] = rec
		c.nodes[c.directoryNode].Apply([]command.Record{rec}, c.version)
	case rec.Epoch < old.Epoch || rec.Value != old.Value:
		return command.Result{Code: command.Mismatch, N: old.Epoch, Value: old.Value}
	}
	return command.Result{}
}

const testClusterID = 7

func (c *testCluster) start(self Node, f files) *testNode {
	if old := c.nodes[self.ID]; old != nil {
		old.dead = true
	}
	n := &testNode{c: c, id: self.ID, mux: &peer.Mux{}, files: f}
	c.nodes[self.ID] = n
	incarnations := fence.New(fence.Config{Runtime: n})
	tracker := liveness.New(liveness.Config{Runtime: n, Clock: clustertime.NewClock(n), Ticks: new(ticks.Heard), Network: n, Mux: n.mux, Fence: incarnations})
	var err error
	n.Directory, err = Open(Config{
		Cluster: testClusterID, Self: self, Runtime: n, Network: n, Mux: n.mux, Liveness: tracker, Fence: incarnations, Files: f,
		Logger: slog.New(slog.DiscardHandler), StandBy: func(why error) { n.standsBy = why },
	})
	if err != nil {
		c.t.Fatal(err)
	}
	tracker.Start(liveness.Self{
		Report: func() liveness.Report { return liveness.Report{Directory: n.Version()} },
		Vitals: func() liveness.Vitals { return liveness.Vitals{} }, Syncs: func() uint64 { return 1 }, Syncing: func() time.Duration { return 0 },
	})
	n.Start(c)
	return n
}

func newTestCluster(t *testing.T, nodes int) *testCluster {
	c := &testCluster{
		t: t, rand: rand.New(rand.NewPCG(1, 2)), directoryNode: keyspace.NodeID(nodes),
		nodes: map[keyspace.NodeID]*testNode{}, records: map[string]command.Record{},
	}
	bootstrappers := candidates(nodes)
	plan, err := Init(asBootstrappers(bootstrappers...), Settings{Replicas: 3}, testClusterID)
	if err != nil {
		t.Fatal(err)
	}
	for i, n := range plan.Nodes {
		c.start(n, bootstrappers[i].files)
	}
	c.run(5 * time.Second)
	return c
}

func (c *testCluster) checkCurrent() {
	c.t.Helper()
	for id, n := range c.nodes {
		for name, want := range c.records {
			if got := n.Record(name); got != want && !n.dead {
				c.t.Fatalf("n%d has %s at version %d, not %d", id, name, got.Version, want.Version)
			}
		}
	}
}

func manyRanges(n int) (ranges []*keyspace.Descriptor) {
	for i := range n {
		d := keyspace.Initial(keyspace.RangeID(10+i), []keyspace.Member{{Node: 1}})
		d.Start = fmt.Sprintf("%0300d", i) // so that they fill several pages
		ranges = append(ranges, d)
	}
	return ranges
}

func TestChangesReachEveryNodeThoughManyDie(t *testing.T) {
	c := newTestCluster(t, 40)
	c.checkCurrent()
	for id := range keyspace.NodeID(15) {
		c.nodes[id+1].dead = true // the low ids, which most nodes have for gossip parents
	}
	c.nodes[20].PublishRanges(manyRanges(2000), func() {})
	c.run(30 * time.Second)
	c.checkCurrent()
	if got := c.nodes[30].RangeCount(); got != 2001 {
		t.Errorf("n30 knows %d ranges", got)
	}
}

func TestARestartedNodeKnowsTheClusterWithoutTheDirectory(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[1].PublishRanges(manyRanges(10), func() {})
	c.run(10 * time.Second)
	c.down = true
	n := c.start(c.nodes[1].cfg.Self, c.nodes[1].files)
	if len(n.Fleet().Nodes) != 3 || n.RangeCount() != 11 || n.Version() != c.version || !n.Established() {
		t.Errorf("it has %+v and %d ranges, at version %d of %d", n.Fleet(), n.RangeCount(), n.Version(), c.version)
	}
}

func TestAnAddressGetsOneID(t *testing.T) {
	c := newTestCluster(t, 3)
	c.lostRate = 0.2
	given := map[string]keyspace.NodeID{}
	var apply func(addr string)
	apply = func(addr string) {
		c.nodes[keyspace.NodeID(1+c.rand.IntN(3))].Admit(Profile{Addr: addr}, func(w Welcome, err error) {
			if err != nil {
				c.after(c.delay(), func() { apply(addr) })
			} else if id, ok := given[addr]; ok && id != w.Node {
				t.Errorf("%s is both n%d and n%d", addr, id, w.Node)
			} else {
				given[addr] = w.Node
			}
		})
	}
	for i := range 150 {
		apply(fmt.Sprint("new", i%50))
	}
	c.run(10 * time.Second)
	fleet := c.nodes[1].Fleet()
	if len(given) != 50 || len(fleet.Nodes) != 53 {
		t.Fatalf("%d addresses were admitted, and the cluster has %d nodes", len(given), len(fleet.Nodes))
	}
	for addr, id := range given {
		if n, _ := fleet.Node(id); n.Addr != addr {
			t.Errorf("%s was given n%d, which is %s", addr, id, n.Addr)
		}
	}
}

// apply has an empty folder ask a member until it is admitted, and says how long that took.
func (c *testCluster) apply(via keyspace.NodeID, addr string) (welcome Welcome, took time.Duration) {
	for began := c.now; welcome.Node == 0; took = c.now - began {
		if took > time.Minute {
			c.t.Fatalf("%s is never admitted", addr)
		}
		c.nodes[via].Admit(Profile{Addr: addr, Store: keyspace.StoreID{Disk: 99}}, func(w Welcome, err error) {
			if err == nil {
				welcome = w
			}
		})
		c.run(100 * time.Millisecond)
	}
	return welcome, took
}

func TestAnEmptiedNodeKeepsItsIDAndPublishesItsStore(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[1].dead = true
	self, emptied := c.nodes[1].cfg.Self, files{}
	self.Store.Disk = 99
	w, took := c.apply(2, self.Addr)
	if w.Node != 1 || took < successionSilence || took > successionSilence+time.Second || w.Save(emptied) != nil {
		t.Fatalf("welcomed as n%d after %v", w.Node, took)
	}
	c.down = true
	c.start(self, emptied)
	c.run(time.Second)
	c.down = false
	c.run(3 * time.Second)
	if n, _ := c.nodes[2].Fleet().Node(1); n != self {
		t.Errorf("the directory has %+v", n)
	}
}

func TestAnEmptyFolderDoesNotTakeTheIDOfANodeThatMoved(t *testing.T) {
	c := newTestCluster(t, 3)
	self := c.nodes[1].cfg.Self
	old := self.Addr
	c.nodes[1].dead, self.Addr = true, "elsewhere"
	c.after(2*time.Second, func() { c.start(self, c.nodes[1].files) })
	if w, _ := c.apply(2, old); w.Node != 4 {
		t.Errorf("welcomed as n%d", w.Node)
	}
}

func TestAnApplicantThatMovesBeforeItsWelcomeGetsOneID(t *testing.T) {
	c := newTestCluster(t, 3)
	first, _ := c.apply(2, "here")
	if second, _ := c.apply(2, "there"); second.Node != first.Node {
		t.Errorf("it is both n%d and n%d", first.Node, second.Node)
	}
}

func TestAnEmptyFolderIsAdmittedThoughItsRangesTakeLongToRead(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[2].PublishRanges(manyRanges(20_000), func() {})
	c.run(10 * time.Second)
	c.distance, c.nodes[1].dead = 50*time.Millisecond, true
	w, wait := Welcome{}, 20*time.Second
	for end := c.now + wait; w.Node == 0 && c.now < end; c.run(successionReadTimeout + time.Second) {
		c.nodes[2].Admit(Profile{Addr: c.nodes[1].cfg.Self.Addr, Store: keyspace.StoreID{Disk: 99}}, func(got Welcome, _ error) { w = got })
	}
	if ranges := c.nodes[2].RangeCount(); w.Node != 1 || ranges < 20_000 {
		t.Errorf("welcomed as n%d within %v, among %d ranges", w.Node, wait, ranges)
	}
}

func TestAnEmptyFolderWaitsUntilItsRangesAreServedWithoutIt(t *testing.T) {
	const outage = 45 * time.Second
	c := newTestCluster(t, 3)
	c.down, c.nodes[1].dead = true, true
	c.after(outage, func() { c.down = false })
	if w, took := c.apply(2, c.nodes[1].cfg.Self.Addr); w.Node != 1 || took < outage {
		t.Errorf("welcomed as n%d after %v", w.Node, took)
	}
}

func TestAnAddressSpreadsWhileTheDirectoryIsDown(t *testing.T) {
	c := newTestCluster(t, 40)
	c.down = true
	self := c.nodes[7].cfg.Self
	self.Addr = "elsewhere"
	c.start(self, c.nodes[7].files)
	c.run(20 * time.Second)
	for id, n := range c.nodes {
		if got, _ := n.Fleet().Node(7); got.Addr != self.Addr {
			t.Errorf("n%d looks for n7 at %s", id, got.Addr)
		}
	}
	c.down = false
	c.run(10 * time.Second)
	c.checkCurrent()
	if c.records[addressName(7)].Version == 0 {
		t.Error("the address was never published")
	}
}

func TestAnAddressOutbidsOneThatARebootForgot(t *testing.T) {
	c := newTestCluster(t, 3)
	id := c.directoryNode%3 + 1
	self := c.nodes[id].cfg.Self
	forgotten := address{id, "elsewhere", self.Store.Incarnation}.record(epochSpread + 1)
	for other, n := range c.nodes {
		if other != id {
			n.applyUnversioned(forgotten)
		}
	}
	self.Addr, self.Store.Incarnation = "elsewhere", self.Store.Incarnation.Next(0)
	n := c.start(self, c.nodes[id].files)
	c.run(10 * time.Second)
	if n.Record(addressName(id)).Version == 0 {
		t.Error("the node never hears that its address is published, and goes on publishing it")
	}
}

func TestAnOldCopyDrawsNoTraffic(t *testing.T) {
	c := newTestCluster(t, 3)
	later := c.nodes[1].cfg.Self
	later.Addr, later.Store.Incarnation = "later", later.Store.Incarnation.Next(0)
	c.start(later, c.nodes[1].files)
	c.run(2 * time.Second)
	claim := address{node: 1, addr: "old"}.record(1 << 40)
	c.nodes[2].Admit(Profile{Addr: "old", Cluster: testClusterID, Node: 1, Addresses: []command.Record{claim}}, func(Welcome, error) {})
	if n, _ := c.nodes[2].Fleet().Node(1); n.Addr != later.Addr {
		t.Errorf("n2 looks for n1 at %s", n.Addr)
	}
	// Should the claim get into the directory, the later copy answers it.
	c.publish(claim)
	c.run(3 * time.Second)
	if n, _ := c.nodes[2].Fleet().Node(1); n.Addr != later.Addr {
		t.Errorf("n2 still looks for n1 at %s", n.Addr)
	}
}

func TestNodesThatWereGivenUpBelieveOneThatHasJoinedSince(t *testing.T) {
	const reformed = 1 << 32
	moved := []command.Record{address{node: 3, addr: "elsewhere", incarnation: 1}.record(1)}
	for name, want := range map[string]struct {
		survivorHeard bool
		version       uint64
		ours, theirs  []command.Record
		err           error
	}{
		"the directory was reformed on a member that is away": {version: reformed},
		"that member had moved before":                        {version: reformed, ours: moved, theirs: moved},
		"it was never reformed":                               {version: 1, err: ErrForked},
		"every member has been heard":                         {version: reformed, survivorHeard: true, err: ErrForked},
		"it was reformed on a copy":                           {version: reformed, theirs: moved, err: ErrForked},
		"it was reformed on a copy, since removed":            {version: reformed, theirs: append(moved, Node{ID: 3, State: Removed}.record(2)), err: ErrForked},
		"it was reformed on a folder that was left behind":    {version: reformed, ours: moved, err: ErrForked},
	} {
		c := newTestCluster(t, 3)
		c.nodes[3].dead = !want.survivorHeard
		returned := c.start(c.nodes[1].cfg.Self, c.nodes[1].files)
		returned.applyUnversioned(want.ours...)
		returned.cfg.Liveness.Watch(2)
		returned.cfg.Liveness.Watch(3)
		c.run(time.Second)
		theirs := NewCache()
		theirs.applyUnversioned(want.theirs...)
		got := errors.New("no answer")
		newcomer := Profile{Addr: "new", Cluster: testClusterID, Node: 4, Version: want.version, Addresses: theirs.Addresses()}
		returned.Admit(newcomer, func(_ Welcome, err error) { got = err })
		c.run(5 * time.Second)
		if !errors.Is(got, want.err) {
			t.Errorf("%s: the answer is %v, and not %v", name, got, want.err)
		}
	}
}

// reform stands for larch recover on one node: the range goes on with what that node knew, in a new generation.
func (c *testCluster) reform(survivor *testNode) {
	c.directoryNode, c.version, c.records = survivor.id, 1<<32, map[string]command.Record{}
	for _, rec := range survivor.Salvage() {
		c.publish(rec)
	}
}

// ask has a member ask a seed, as it does when it starts.
func (c *testCluster) ask(n, seed *testNode) error {
	got, self := errors.New("no answer"), n.cfg.Self
	p := Profile{Addr: self.Addr, Store: self.Store, Cluster: testClusterID, Node: self.ID, Version: n.Version(), Addresses: n.Addresses(), Past: Past{Stay: n.Stay()}}
	seed.Admit(p, func(w Welcome, err error) {
		if got = err; err == nil {
			n.Greet(w)
		}
	})
	c.run(5 * time.Second)
	return got
}

// divide has n1 go on without n3, which is then recovered.
func (c *testCluster) divide(meanwhile func(n1 *testNode)) (n1, n3 *testNode) {
	n1, n3 = c.nodes[1], c.nodes[3]
	n3.dead, c.nodes[2].dead, c.directoryNode = true, true, 1
	meanwhile(n1)
	c.run(10 * time.Second)
	for _, n := range c.nodes {
		n.dead = true
	}
	n3 = c.start(n3.cfg.Self, n3.files)
	c.reform(n3)
	return n1, n3
}

func TestARemovalThatWasGivenUpDoesNotStopTheSurvivor(t *testing.T) {
	c := newTestCluster(t, 3)
	n1, n3 := c.divide(func(n1 *testNode) { n1.UpdateNode(3, func(n *Node) { n.State = Removed }, func(error) {}) })
	n1 = c.start(n1.cfg.Self, n1.files)
	if err := c.ask(n3, n1); err != nil {
		t.Fatal(err)
	}
	for _, n := range []*testNode{n1, n3} {
		if entry, _ := n.Fleet().Node(3); entry.State != Active {
			t.Errorf("n%d has the survivor for %v", n.id, entry.State)
		}
	}
}

func TestARemovedNodeHearsOfTheReformThatGaveItUp(t *testing.T) {
	c := newTestCluster(t, 3)
	n1, n3 := c.divide(func(*testNode) {})
	n3.UpdateNode(1, func(n *Node) { n.State = Removed }, func(error) {})
	c.run(time.Second)
	n1 = c.start(n1.cfg.Self, n1.files)
	if err := c.ask(n1, n3); err != nil || n1.Version() != n3.Version() {
		t.Errorf("the answer is %v, and its directory is at %d of %d", err, n1.Version(), n3.Version())
	}
	if err := c.ask(n1, n3); !errors.Is(err, ErrRemoved) {
		t.Errorf("once it knows, the answer is %v", err)
	}
}

func TestTokensThatWereGivenUpDoNotComeBack(t *testing.T) {
	c := newTestCluster(t, 3)
	c.publish(command.Record{Name: "token/changed", Epoch: 1, Value: "kept"})
	c.run(time.Second)
	n1, n3 := c.divide(func(*testNode) {
		c.publish(command.Record{Name: "token/changed", Epoch: 2, Value: "given up"})
		c.publish(command.Record{Name: "token/new", Epoch: 1, Value: "given up"})
	})
	n1 = c.start(n1.cfg.Self, n1.files)
	told := map[string]bool{}
	n1.OnChange(func(records []command.Record) {
		for _, rec := range records {
			told[rec.Name] = true
		}
	})
	old := n1.Records("token/")
	if err := c.ask(n3, n1); err != nil {
		t.Fatal(err)
	}
	n1.Apply(old, 0) // as its replica of the old directory might
	for _, n := range []*testNode{n1, n3} {
		if got := n.Records("token/"); len(got) != 1 || got[0].Value != "kept" || !told["token/new"] {
			t.Errorf("n%d has %v, and n1's listeners were told of %v", n.id, got, told)
		}
	}
}

func TestAnOlderCopyIsStillKnownAfterTheClustersOwnReform(t *testing.T) {
	for whole, want := range map[bool]error{false: ErrForked, true: nil} {
		c := newTestCluster(t, 3)
		_, n3 := c.divide(func(*testNode) {})
		c.version = 2 << 32
		ranges := n3.Ranges()
		for _, r := range ranges {
			if r.IsDirectory() || whole { // then the copy can overrule nothing
				c.publish(rangeRecord(r.Reformed(3, keyspace.StoreID{}, 2)))
			}
		}
		got := errors.New("no answer")
		copied := Profile{Addr: "staging", Store: c.nodes[1].cfg.Self.Store, Cluster: testClusterID, Node: 1, Version: 1 << 32}
		copied.Reformed = ranges[0].Reformed(1, keyspace.StoreID{}, 1)
		n3.Admit(copied, func(_ Welcome, err error) { got = err })
		c.run(5 * time.Second)
		if !errors.Is(got, want) {
			t.Errorf("with every range reformed (%v), the answer is %v", whole, got)
		}
	}
}

// It shows what a node would that was given up, and had seen a move which the survivor missed. So it must not serve on, either.
func TestACopyThatWasNeverReformedIsStillKnownAfterTheClustersReform(t *testing.T) {
	for name, want := range map[string]struct {
		node           keyspace.NodeID
		addr           string
		whole, shunned bool
	}{
		"a copy":                       {node: 1, addr: "staging-1", shunned: true},
		"a node that joined the copy":  {node: 4, addr: "staging-4", shunned: true},
		"a node at its own address":    {node: 1, addr: "a00"},
		"with every range reformed":    {node: 1, addr: "elsewhere", whole: true},
		"a late joiner, with the same": {node: 4, addr: "late", whole: true},
	} {
		c := newTestCluster(t, 3)
		n1, n3 := c.divide(func(*testNode) {
			c.publish(address{node: 2, addr: "staging-2"}.record(1))
			c.publish(Node{ID: 4, Addr: want.addr}.record(1))
		})
		for _, r := range n3.Ranges() {
			if r.IsDirectory() || want.whole {
				c.publish(rangeRecord(r.Reformed(3, keyspace.StoreID{}, 1)))
			}
		}
		self, _ := n1.Fleet().Node(want.node)
		self.Addr = want.addr
		n := c.start(self, n1.files)
		n.dead = true // as no peer is heard until it is on record
		err := c.ask(n, n3)
		moved, _ := n3.Fleet().Node(2)
		asker, _ := n3.Fleet().Node(want.node)
		if believed := moved.Addr == "staging-2"; err != nil || believed == want.shunned || (asker.Addr == want.addr) == want.shunned || (n.standsBy != nil) != want.shunned {
			t.Errorf("%s: the answer is %v, the survivor has n2 at %s, and the reason to stand by is %v", name, err, moved.Addr, n.standsBy)
		}
	}
}

func TestOnlyALaterDirectoryThatHasItElsewhereAndLacksItsMovesShunsANode(t *testing.T) {
	const reformed = 1 << 32
	moved := address{node: 2, addr: "moved"}.record(1)
	for name, want := range map[string]struct {
		version        uint64
		addr           string
		moves, shunned bool
	}{
		"all three":                      {version: reformed, addr: "elsewhere", shunned: true},
		"a seed that is only behind":     {version: 1, addr: "elsewhere"},
		"a seed that has it where it is": {version: reformed, addr: "a00"},
		"a seed that has the move":       {version: reformed, addr: "elsewhere", moves: true},
	} {
		c := newTestCluster(t, 3)
		c.nodes[2].dead, c.directoryNode = true, 1
		c.publish(moved)
		entry := Node{ID: 1, Addr: want.addr}.record(1)
		entry.Version = want.version
		w := Welcome{Seed: 3, Records: []command.Record{entry}}
		if want.moves {
			w.Records = append(w.Records, moved)
		}
		n := c.nodes[1]
		if n.believe(w); (n.standsBy != nil) != want.shunned {
			t.Errorf("%s: the reason to stand by is %v", name, n.standsBy)
		}
	}
}

func TestAnIDThatIsGivenOutAgainInheritsNothingFromTheNodeThatWasGivenUp(t *testing.T) {
	c := newTestCluster(t, 3)
	old := Node{ID: 4, Addr: "old", Store: keyspace.StoreID{Disk: 4, Incarnation: 1<<32 - 1}}
	c.nodes[2].dead = true
	c.publish(address{node: 2, addr: "second"}.record(1))
	c.run(time.Second)
	n1, n3 := c.divide(func(*testNode) {
		c.publish(address{node: 2, addr: "third"}.record(2))
		c.publish(old.record(1))
		c.publish(address{node: 4, addr: "moved"}.record(1))
	})
	c.publish(Node{ID: 4, Addr: "new", Store: keyspace.StoreID{Disk: 5}}.record(1))
	if first := n3.welcome(4).Predecessor().Incarnation; first < old.Store.Incarnation {
		t.Errorf("the new node's incarnations begin after %d", first)
	}
	n1 = c.start(n1.cfg.Self, n1.files)
	c.run(10 * time.Second)
	if n, _ := n1.Fleet().Node(4); n.Addr != "new" || !slices.Equal(n1.Addresses(), n3.Addresses()) {
		t.Errorf("the node that has returned has n4 at %s, and the moves %v", n.Addr, n1.Addresses())
	}
}

func TestANodeThatTheSurvivorNeverHeardOfReturns(t *testing.T) {
	late := Node{ID: 4, Addr: "late", Store: keyspace.StoreID{Disk: 4}}
	for _, reused := range []bool{false, true} {
		c := newTestCluster(t, 3)
		_, n3 := c.divide(func(n1 *testNode) {
			c.publish(late.record(1))
			f := files{}
			_ = n1.welcome(late.ID).Save(f)
			c.start(late, f)
		})
		if reused {
			c.publish(Node{ID: 4, Addr: "later", Store: keyspace.StoreID{Disk: 5}}.record(1))
		}
		n4 := c.start(late, c.nodes[4].files)
		if n4.Overlooks(n3.welcome(4)) == reused {
			t.Errorf("that the survivor overlooks it should be %v", !reused)
		}
		err := c.ask(n4, n3)
		if listed, _ := ParseNode(c.records[nodeName(4)]); reused && !errors.Is(err, ErrRemoved) || !reused && (err != nil || listed != late) {
			t.Errorf("with its id used again (%v), the answer is %v, and the directory has %+v", reused, err, listed)
		}
	}
}

func TestACacheIsCurrentOnlyWhenNobodyMayKnowBetter(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[1]
	expect := func(want bool, when string) {
		t.Helper()
		if n.Current() != want {
			t.Errorf("%s, that it is current should be %v", when, want)
		}
	}
	expect(false, "before the seeds have answered")
	c.run(strangersWithin)
	expect(false, "while a seed is silent")
	n.HearSeeds(n.Version() + 1)
	expect(false, "while a seed is ahead")
	c.publish(command.Record{Name: "news", Epoch: 1})
	_ = n.Dialled(2, Past{})
	expect(false, "when a stranger has just dialled")
	c.run(strangersWithin)
	expect(true, "once that has stopped")
}

func TestWhoIsRefused(t *testing.T) {
	c := newTestCluster(t, 3)
	expect := func(want error) func(error) {
		return func(err error) {
			if !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	}
	d := c.nodes[2]
	d.UpdateNode(1, func(n *Node) { n.State = Removed }, expect(nil))
	c.run(time.Second)
	d.UpdateNode(1, func(n *Node) { n.State = Active }, expect(ErrRemoved))
	d.UpdateNode(9, func(n *Node) { n.State = Draining }, expect(ErrNoNode))
	d.Admit(Profile{Addr: "a00", Cluster: testClusterID, Node: 1}, func(_ Welcome, err error) { expect(ErrRemoved)(err) })
	d.Admit(Profile{Addr: "b", Cluster: 9, Node: 1}, func(_ Welcome, err error) { expect(ErrOtherCluster)(err) })
}

func TestRangeIDsAreNeverGivenTwice(t *testing.T) {
	c := newTestCluster(t, 10)
	c.lostRate = 0.2
	given := map[keyspace.RangeID]bool{keyspace.DirectoryRange: true, keyspace.FirstRange: true}
	take := func(id keyspace.RangeID, err error) {
		if err == nil && given[id] {
			t.Fatalf("r%d was given twice", id)
		}
		given[id] = err == nil
	}
	for range 5000 {
		c.nodes[keyspace.NodeID(1+c.rand.IntN(10))].NewRangeID(take)
		c.run(100 * time.Microsecond)
	}
	c.lostRate = 0
	c.run(time.Second)
	c.nodes[1].PrefetchRangeIDs()
	c.run(time.Second)
	c.down = true
	before := len(given)
	for range blockSize / 2 {
		c.nodes[1].NewRangeID(take)
	}
	if len(given) != before+blockSize/2 || before < 3000 {
		t.Errorf("%d ids were given, and %d more with the directory down", before, len(given)-before)
	}
}
