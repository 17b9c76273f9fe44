package directory

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

// restart keeps a node's incarnation, and forgets what it has heard.
func (c *testCluster) restart(n *testNode) *testNode { return c.start(n.cfg.Self, n.files) }

// reboot has a node run for a while in a new incarnation, and then restarts it, so that it shows that stay.
func (c *testCluster) reboot(n *testNode) *testNode {
	self := n.cfg.Self
	self.Store.Incarnation = self.Store.Incarnation.Next(c.rand.Uint64())
	n = c.start(self, n.files)
	c.run(2 * time.Second)
	return c.restart(n)
}

// pastOf returns what a folder shows that is older than what n3 has heard of its node, if n3 has heard anything.
func pastOf(n *testNode) Past {
	return Past{History: fence.History{{}, {Incarnation: 1}}, Stay: n.Stay()}
}

// dial has n1 dial n3 until it is heard, and reports whether that came to pass, and when.
func (c *testCluster) dial(p Past) (heard bool, after time.Duration) {
	for began := c.now; after < 20*time.Second; after = c.now - began {
		if c.nodes[3].Dialled(1, p) == nil {
			return true, after
		}
		c.run(100 * time.Millisecond)
	}
	return false, after
}

// withStagedCopy returns a cluster whose n1 has stopped, and n1 of another that began alike and had the same addresses.
func withStagedCopy(t *testing.T) (c *testCluster, copied *testNode) {
	c, staging := newTestCluster(t, 3), newTestCluster(t, 3)
	c.nodes[3].cfg.Liveness.Watch(1)
	c.run(time.Second)
	c.nodes[1].dead = true
	return c, staging.reboot(staging.nodes[1])
}

func TestACopyIsNotHeardAtItsOriginalsAddress(t *testing.T) {
	for name, is := range map[string]struct {
		othersDown bool
		distance   time.Duration
	}{
		"with nothing amiss":            {},
		"without its original's ranges": {othersDown: true},
		"while a leader waits for news": {distance: newsWait + time.Second},
	} {
		c, copied := withStagedCopy(t)
		c.othersDown, c.distance = is.othersDown, is.distance
		if heard, _ := c.dial(pastOf(copied)); heard {
			t.Errorf("%s, it is heard", name)
		}
		c.down = true
		c.restart(c.nodes[3])
		if heard, _ := c.dial(pastOf(copied)); heard {
			t.Errorf("%s, the proof is forgotten", name)
		}
	}
}

func TestANodeThatIsJustBackWaitsForAnothersProof(t *testing.T) {
	c, copied := withStagedCopy(t)
	c.distance = newsWait / 2 // a read and a write then take as long as a leader that is just back would
	c.nodes[3].cfg.Liveness.Watch(2)
	n2 := c.restart(c.nodes[2])
	n2.cfg.Liveness.Watch(1)
	n2.cfg.Liveness.Watch(3)
	c.run(newsWait / 4)
	for end := c.now + 4*newsWait; c.now < end; c.run(100 * time.Millisecond) {
		if c.nodes[3].Dialled(1, pastOf(copied)) == nil || n2.Dialled(1, pastOf(copied)) == nil {
			t.Fatal("the copy is heard")
		}
	}
}

func TestANodeWaitsForAnothersProofWhileItsDirectorysLeaderIsJustBack(t *testing.T) {
	c, copied := withStagedCopy(t)
	c.nodes[3].cfg.Liveness.Watch(2)
	n2 := c.restart(c.nodes[2])
	n2.cfg.Liveness.Watch(3)
	c.run(2 * newsWait)
	c.distance = newsWait
	c.after(newsWait/2, func() { c.distance = newsWait / 4 })
	for end := c.now + 4*newsWait; c.now < end; c.run(100 * time.Millisecond) {
		if c.nodes[3].Dialled(1, pastOf(copied)) == nil || n2.Dialled(1, pastOf(copied)) == nil {
			t.Fatal("the copy is heard")
		}
	}
}

// That may be because the directory needs this very node.
func TestANodeIsHeardThoughTheDirectoryThatCouldJudgeItNeverAnswers(t *testing.T) {
	c, later := withStagedCopy(t)
	c.down = true
	c.nodes[2].cfg.Liveness.Watch(3)
	c.restart(c.nodes[3]).cfg.Liveness.Watch(2)
	c.run(2 * newsWait)
	if heard, after := c.dial(pastOf(later)); !heard || after > moveWait+newsWait+newsWait/4 {
		t.Errorf("that it is heard is %v, after %v", heard, after)
	}
}

func TestASeedRefusesACopyThatHasSeenMovesThoughItIsAtItsOriginalsAddress(t *testing.T) {
	c := newTestCluster(t, 3)
	moved, self, got := address{node: 2, addr: "staging-2"}.record(1), c.nodes[1].cfg.Self, errors.New("no answer")
	moved.Version = 99
	copied := Profile{Addr: self.Addr, Store: self.Store, Cluster: testClusterID, Node: 1, Version: 99, Addresses: []command.Record{moved}}
	c.nodes[3].Admit(copied, func(_ Welcome, err error) { got = err })
	if c.run(5 * time.Second); !errors.Is(got, ErrForked) {
		t.Errorf("its answer is %v", got)
	}
}

func TestACopyThatHasMovedInItsOriginalsIncarnationIsNotHeard(t *testing.T) {
	c, staging := newTestCluster(t, 3), newTestCluster(t, 3)
	c.reboot(c.nodes[1]).dead = true
	self := c.nodes[1].cfg.Self
	self.Addr = "staging"
	copied := staging.start(self, staging.nodes[1].files)
	staging.run(5 * time.Second)
	if heard, _ := c.dial(pastOf(staging.restart(copied))); heard {
		t.Error("it is heard")
	}
}

func TestAStayThatGossipHasLeftOutIsNoProof(t *testing.T) {
	c, n1 := withStagedCopy(t)
	c.records[staysName(1)] = n1.Record(staysName(1)) // which no cache is told of
	if heard, _ := c.dial(pastOf(n1)); !heard {
		t.Error("the node is not heard")
	}
}

func TestAProofAgainstAStayEndsWhenThatIsOnRecord(t *testing.T) {
	c, n1 := withStagedCopy(t)
	c.dial(pastOf(n1))
	c.publish(n1.Record(staysName(1)))
	n1.believe(c.nodes[3].welcome(1))
	if err := c.nodes[3].Dialled(1, pastOf(n1)); err != nil || n1.standsBy != nil {
		t.Errorf("the answer is %v, and the reason to stand by is %v", err, n1.standsBy)
	}
}

func TestANodeRecordsNoStayUntilItsCacheHasHeardFromTheDirectory(t *testing.T) {
	c := newTestCluster(t, 3)
	c.run(2 * wholeDelay)
	self := c.nodes[1].cfg.Self
	self.Store.Incarnation = self.Store.Incarnation.Next(0)
	c.nodes[2].dead, c.nodes[3].dead = true, true // so its writes are answered, but no gossip comes
	before := c.records[staysName(1)]
	c.start(self, c.nodes[1].files)
	if c.run(5 * time.Second); c.records[staysName(1)] != before {
		t.Error("it has recorded one")
	}
}

func TestACopyWhoseDirectoryWasReformedIsNotHeardEither(t *testing.T) {
	c, copied := withStagedCopy(t)
	p := pastOf(copied)
	p.Stay.Version = 1 << 32
	c.nodes[3].cfg.Liveness.Watch(2)
	c.restart(c.nodes[2]) // so that it has to wait for n3's proof
	c.run(2 * newsWait)
	if err := c.nodes[2].Dialled(1, p); err == nil {
		t.Error("a node that never heard the original hears it at once")
	}
	if heard, _ := c.dial(p); heard || len(c.nodes[3].Shunned()) != 1 || !errors.Is(c.nodes[2].Dialled(1, p), ErrForked) {
		t.Errorf("that n3 hears it is %v, and n2's answer is %v", heard, c.nodes[2].Dialled(1, p))
	}
}

func TestNodesThatWereGivenUpHearASurvivorThatHasRebooted(t *testing.T) {
	for _, justBack := range []bool{true, false} {
		c, survivor := withStagedCopy(t)
		p := Past{Stay: Stay{survivor.Stay().ID, 1 << 32}}
		if n3 := c.restart(c.nodes[3]); !justBack { // and they had heard every member of their directory
			c.restart(c.nodes[1])
			n3.cfg.Liveness.Watch(1)
			n3.cfg.Liveness.Watch(2)
			c.run(2 * newsWait)
		}
		if heard, after := c.dial(p); !heard || justBack && after > 0 {
			t.Errorf("just after their return (%v), that it is heard is %v, after %v", justBack, heard, after)
		}
	}
}

func TestNodesThatWereUnpluggedHearASurvivorThatHasRebootedAtOnce(t *testing.T) {
	c, survivor := withStagedCopy(t)
	c.nodes[2].dead = true
	n3 := c.restart(c.nodes[3])
	n3.cfg.Liveness.Watch(2)
	if c.run(2 * newsWait); !n3.Abreast(true) || n3.Abreast(false) {
		t.Fatal("n3 is not alone")
	}
	if heard, after := c.dial(Past{Stay: Stay{survivor.Stay().ID, 1 << 32}}); !heard || after > 0 {
		t.Errorf("that it is heard is %v, after %v", heard, after)
	}
}

func TestANodeThatHearsMostOfItsDirectoryServesNothingWhileItDoubtsAnother(t *testing.T) {
	c := newTestCluster(t, 3)
	c.run(time.Second)
	c.down, c.nodes[1].dead = true, true
	c.nodes[2].cfg.Liveness.Watch(3)
	n3 := c.restart(c.nodes[3])
	n3.cfg.Liveness.Watch(1)
	n3.cfg.Liveness.Watch(2)
	rebooted := Past{Stay: Stay{1 << 62, n3.Version()}}
	for c.run(newsWait / 4); n3.Dialled(1, rebooted) != nil; c.run(movePoll) {
		if n3.Abreast(false) {
			t.Fatal("it serves, and has yet to hear n1")
		}
	}
	if c.run(newsWait / 4); n3.Abreast(false) || !n3.NearlyAbreast() {
		t.Error("it gives n1 no time to dial again, or keeps the directory waiting too")
	}
	if c.run(newsWait / 2); !n3.Abreast(false) {
		t.Error("it goes on waiting")
	}
}

// Proof against a copy that has been reformed takes a read of another range.
func TestANodeThatIsJustBackServesDespiteADoubtOnceTheDirectoryHasAnswered(t *testing.T) {
	c, copied := withStagedCopy(t)
	c.nodes[2].cfg.Liveness.Watch(3)
	n3 := c.restart(c.nodes[3])
	n3.cfg.Liveness.Watch(1)
	n3.cfg.Liveness.Watch(2)
	for c.run(newsWait / 4); !n3.Abreast(false); c.run(movePoll) {
		if n3.Dialled(1, pastOf(copied)) == nil {
			t.Fatal("it believes the copy before it serves")
		}
	}
}

func TestDoubtsThatNeverEndDoNotKeepANodeWaiting(t *testing.T) {
	c := newTestCluster(t, 3)
	c.run(time.Second)
	c.down, c.nodes[1].dead = true, true
	c.nodes[2].cfg.Liveness.Watch(3)
	n3 := c.restart(c.nodes[3])
	n3.cfg.Liveness.Watch(1)
	n3.cfg.Liveness.Watch(2)
	for end := c.now + longestNewsWait + time.Second; c.now < end; c.run(newsWait / 4) {
		_ = n3.Dialled(1, Past{Stay: Stay{1<<62 + uint64(c.now), n3.Version()}})
	}
	if !n3.Abreast(false) {
		t.Error("it still waits")
	}
}

func TestANodeThatIsJustBackServesNothingWhileItDoubtsAnother(t *testing.T) {
	c := newTestCluster(t, 5) // the directory is on n1, n3 and n5
	c.run(time.Second)
	c.down, c.nodes[1].dead, c.nodes[5].dead = true, true, true
	c.nodes[2].cfg.Liveness.Watch(3)
	n3 := c.restart(c.nodes[3])
	n3.cfg.Liveness.Watch(1)
	n3.cfg.Liveness.Watch(2)
	rebooted := Past{Stay: Stay{1 << 62, n3.Version()}}
	for c.run(newsWait / 4); n3.Dialled(1, rebooted) != nil; c.run(movePoll) {
		if n3.Abreast(false) {
			t.Fatal("it serves, and has yet to hear n1")
		}
	}
}

func TestACopyThatDialsOnlyOtherCopiesStandsByAtItsOriginalsAddress(t *testing.T) {
	c, copied := withStagedCopy(t)
	copied.c.nodes[2].dead, copied.c.directoryNode = true, 1
	copied.c.publish(address{node: 2, addr: "staging"}.record(1))
	p := Profile{Addr: "a00", Cluster: testClusterID, Node: 1, Addresses: copied.Addresses(), Past: pastOf(copied)}
	c.nodes[3].Admit(p, func(Welcome, error) {})
	c.run(5 * time.Second)
	c.nodes[3].Admit(p, func(w Welcome, err error) {
		if err == nil {
			copied.believe(w)
		}
	})
	if c.run(5 * time.Second); copied.standsBy == nil {
		t.Error("it does not")
	}
}

// Its twins are the two tests that follow.
func TestACopyIsNotHeardByANodeThatKnowsNothingAgainstIt(t *testing.T) {
	c, copied := withStagedCopy(t)
	c.restart(c.nodes[3])
	var shown error
	if heard, _ := c.dial(pastOf(copied)); heard {
		shown = errors.New("its connections are accepted")
	}
	knownissue.Expect(t, "copies-come-home", shown)
}

func TestANodeThatWasAwayHearsOneThatHasRebootedMeanwhile(t *testing.T) {
	c := newTestCluster(t, 3)
	c.directoryNode, c.nodes[3].dead = 2, true
	n1 := c.reboot(c.nodes[1])
	c.down, n1.dead, c.nodes[2].dead = true, true, true
	c.restart(c.nodes[3])
	if heard, after := c.dial(pastOf(n1)); !heard || after == 0 || after > moveWait+time.Second {
		t.Errorf("that it is heard is %v, after %v", heard, after)
	}
}

func TestADirectoryThatWasPutBackHearsALaterFolder(t *testing.T) {
	c, later := withStagedCopy(t)
	c.restart(c.nodes[3])
	if heard, _ := c.dial(pastOf(later)); !heard {
		t.Error("it is not heard")
	}
}

// Its twin is the test that follows.
func TestACopyIsNotHeardWithoutTheDirectory(t *testing.T) {
	c, copied := withStagedCopy(t)
	c.down = true
	var shown error
	if heard, _ := c.dial(pastOf(copied)); heard {
		shown = errors.New("its connections are accepted")
	}
	knownissue.Expect(t, "copies-come-home", shown)
}

func TestANodeThatWasCutOffHearsOneThatWasRestoredMeanwhile(t *testing.T) {
	c := newTestCluster(t, 3)
	n3 := c.nodes[3]
	n3.cfg.Liveness.Watch(1)
	c.run(time.Second)
	c.directoryNode = 2
	delete(c.nodes, 3)
	restored := c.reboot(c.nodes[1])
	c.down, restored.dead, c.nodes[2].dead, c.nodes[3] = true, true, true, n3
	if p := pastOf(restored); !n3.outran(1, p) || n3.lackedStay(1, p.Stay) == "" {
		t.Fatal("n3 has nothing against it")
	}
	if heard, _ := c.dial(pastOf(restored)); !heard || len(n3.Shunned()) != 0 {
		t.Errorf("that it is heard is %v, and n3 shuns %v", heard, n3.Shunned())
	}
}

func TestACacheFromALaterBackupThanTheDirectorysProvesNothing(t *testing.T) {
	c, n1 := withStagedCopy(t)
	rec := n1.Record(staysName(1))
	c.records[rec.Name] = rec
	rec.Value, rec.Version = withStay("", 1), 99
	c.nodes[3].Apply([]command.Record{rec}, rec.Version)
	if heard, _ := c.dial(pastOf(n1)); !heard {
		t.Error("the node is not heard")
	}
}

func TestAFolderThatWasTakenInIsNotDoubtedForAnEarlierStay(t *testing.T) {
	c, later := withStagedCopy(t)
	p, self := pastOf(later), later.cfg.Self
	self.Store.Incarnation = self.Store.Incarnation.Next(0)
	c.publish(self.record(c.records[nodeName(1)].Epoch + 1))
	if c.nodes[3].Dialled(1, p) == nil {
		t.Error("a folder that lacks the incarnation on record is heard")
	}
	p.History = p.History.With(fence.Position{Incarnation: self.Store.Incarnation})
	if err := c.nodes[3].Dialled(1, p); err != nil {
		t.Error(err)
	}
}

func TestEveryBackupIsHeardAtOnce(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[3].cfg.Liveness.Watch(1)
	var backups []Past
	for range 2 * maxStays {
		backups = append(backups, pastOf(c.reboot(c.nodes[1])))
	}
	for i, p := range backups {
		if err := c.nodes[3].Dialled(1, p); err != nil || p.Stay.ID == 0 {
			t.Errorf("backup %d shows %+v, and the answer is %v", i, p.Stay, err)
		}
	}
}

func TestAStayThatRecoverHasLostIsNoTrace(t *testing.T) {
	c := newTestCluster(t, 3)
	c.run(2 * wholeDelay)
	var lost *testNode
	c.divide(func(n1 *testNode) { lost = c.reboot(n1) })
	if err := c.nodes[3].Dialled(1, pastOf(lost)); err != nil || lost.Stay().ID == 0 {
		t.Errorf("it shows %+v, and the answer is %v", lost.Stay(), err)
	}
}

func TestACopyStandsByOnlyAtItsOriginalsAddress(t *testing.T) {
	for _, addr := range []string{"a00", "staging"} {
		c, copied := withStagedCopy(t)
		c.dial(pastOf(copied))
		self := copied.cfg.Self
		self.Addr = addr
		copied = copied.c.start(self, maps.Clone(copied.files))
		copied.believe(c.nodes[3].welcome(1))
		if err := c.ask(copied, c.nodes[3]); (err == nil) != (addr == "a00") || (copied.standsBy != nil) != (addr == "a00") {
			t.Errorf("at %s the answer is %v, and the reason to stand by is %v", addr, err, copied.standsBy)
		}
	}
}

func TestALaterGenerationsStayIsDoubtedOnReturnIfAnythingIsKnownAgainstIt(t *testing.T) {
	c, copied := withStagedCopy(t)
	p := pastOf(copied)
	p.Stay.Version = 1 << 32
	c.nodes[3].absence.asking.Store(true)
	if c.nodes[3].Dialled(1, p) == nil {
		t.Error("a node that has heard the original hears it")
	}
	c.dial(p)
	if err := c.restart(c.nodes[3]).Dialled(1, p); !errors.Is(err, ErrForked) {
		t.Errorf("the answer of a node that has proof is %v", err)
	}
}

func TestANodeIsNotShunnedOnceItHasBeenHeard(t *testing.T) {
	c, _ := withStagedCopy(t)
	n3 := c.nodes[3]
	n3.shunned.Store(c.nodes[1].id, n3.cfg.Liveness.Seen(1).Incarnation)
	if shunned := n3.Shunned(); len(shunned) != 0 {
		t.Errorf("n3 shuns %v", shunned)
	}
}

func TestASeedWithoutAMajorityRefusesAReformOfAFolderThatItHasSeenLeftBehind(t *testing.T) {
	c := newTestCluster(t, 3)
	n3, self := c.nodes[3], c.nodes[1].cfg.Self
	n3.cfg.Liveness.Watch(1)
	c.run(time.Second)
	c.down, c.nodes[1].dead, c.nodes[2].dead = true, true, true
	p := Profile{Addr: self.Addr, Store: self.Store, Cluster: testClusterID, Node: 1, Past: pastOf(c.nodes[1])}
	p.Reformed = n3.Range(keyspace.DirectoryRange).Reformed(1, self.Store, 1)
	var got error
	n3.Admit(p, func(_ Welcome, err error) { got = err })
	if c.run(10 * time.Second); got == nil || errors.Is(got, ErrOutrun) || len(n3.Shunned()) != 1 {
		t.Errorf("its answer is %v, and it shuns %v", got, n3.Shunned())
	}
}
