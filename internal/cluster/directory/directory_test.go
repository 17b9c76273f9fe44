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
	"github.com/larchkv/larch/internal/base/formats"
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
	lineage       keyspace.Lineage // of the nodes that start
	directoryNode keyspace.NodeID  // holds the only replica
	down          bool             // the range takes no writes
	othersDown    bool             // no other range answers
	lostRate      float64          // of its answers
	distance      time.Duration    // to every range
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
	frozenBy keyspace.Lineage
	replaced bool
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
	incarnations := fence.New(fence.Config{Runtime: n, Save: func(fence.Incarnations) bool { return true }})
	tracker := liveness.New(liveness.Config{Runtime: n, Clock: clustertime.NewClock(n), Ticks: new(ticks.Heard), Network: n, Mux: n.mux, Fence: incarnations})
	var err error
	n.Directory, err = Open(Config{
		FolderFormat: func() formats.Version { return formats.V9 },
		Cluster:      testClusterID, Self: self, Runtime: n, Network: n, Mux: n.mux, Liveness: tracker, Fence: incarnations, Files: f,
		Logger: slog.New(slog.DiscardHandler), Lineage: c.lineage, History: f.historyWith(self.Store.Incarnation),
		GivenUp: func(by keyspace.Lineage) { n.frozenBy = by }, Replaced: func(Welcome) { n.replaced = true },
		AwaitsAnswerFrom: func(keyspace.NodeID) bool { return false },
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
		d.Start, d.End = fmt.Sprintf("%0300d", i), fmt.Sprintf("%0300d", i+1) // so that they fill several pages
		d.Epoch++                                                             // as a split of the first range leaves it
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
	if w.Node != 1 || took < replacementSilence || took > replacementSilence+time.Second || w.Save(emptied) != nil {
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
	for end := c.now + wait; w.Node == 0 && c.now < end; c.run(replacementReadTimeout + time.Second) {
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

// ask has a member ask a seed, as it does when it starts.
func (c *testCluster) ask(n, seed *testNode) error {
	got, self := errors.New("no answer"), n.cfg.Self
	p := Profile{
		Addr: self.Addr, Store: self.Store, Cluster: testClusterID, Node: self.ID,
		Addresses: n.Addresses(), Past: n.Past(),
	}
	seed.Admit(p, func(w Welcome, err error) {
		if got = err; err == nil {
			n.Greet(w)
		}
		if w.Refusal != "" {
			got = errors.New(w.Refusal)
		}
	})
	c.run(5 * time.Second)
	return got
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
