package directory

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// historyWith adds an incarnation to those that a folder lists, as its label would.
func (f files) historyWith(present keyspace.Incarnation) fence.History {
	r := wire.Read(f["history"])
	h := fence.ReadHistory(&r)
	if len(h) == 0 || h.Present() != present {
		h = h.With(fence.Position{Incarnation: present, Syncs: 1})
	}
	f["history"] = h.Append(nil)
	return h
}

// restart keeps a node's incarnation, and forgets what it has heard.
func (c *testCluster) restart(n *testNode) *testNode { return c.start(n.cfg.Self, n.files) }

// reboot has a node run for a while in a new incarnation, and then restarts it.
func (c *testCluster) reboot(n *testNode) *testNode {
	self := n.cfg.Self
	self.Store.Incarnation = self.Store.Incarnation.Next(c.rand.Uint64())
	n = c.start(self, n.files)
	c.run(2 * time.Second)
	return c.restart(n)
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

// withStaging returns a cluster whose n1 has stopped, and another that began alike, in which the given nodes are
// clones.
func withStaging(t *testing.T, cloned ...keyspace.NodeID) (c, staging *testCluster) {
	c, staging = newTestCluster(t, 3), newTestCluster(t, 3)
	c.nodes[3].cfg.Liveness.Watch(1)
	c.run(time.Second)
	c.nodes[1].dead = true
	for _, id := range cloned {
		staging.reboot(staging.nodes[id])
	}
	return c, staging
}

// leftBehind makes a past that of a folder from before the syncs that the others have heard of.
func leftBehind(p Past) Past {
	p.History = slices.Concat(fence.History{{}}, p.History)
	return p
}

func TestACloneIsNeverHeardByANodeThatWasClonedWithIt(t *testing.T) {
	c, staging := withStaging(t, 1, 3)
	c.down = true
	c.restart(c.nodes[3])
	if heard, _ := c.dial(staging.nodes[1].PastFor(3)); heard {
		t.Error("it is heard by a node that has no directory, and knows nothing else against it")
	}
}

func TestACloneIsNotHeardByANodeThatWasNotCloned(t *testing.T) {
	for name, prepare := range map[string]func(*testCluster){
		"with nothing amiss":            func(*testCluster) {},
		"without its original's ranges": func(c *testCluster) { c.othersDown = true },
		"while a leader waits for news": func(c *testCluster) { c.distance = newsWait + time.Second },
		"by a node that has restarted":  func(c *testCluster) { c.restart(c.nodes[3]) },
	} {
		c, staging := withStaging(t, 1)
		prepare(c)
		if heard, _ := c.dial(staging.nodes[1].PastFor(3)); heard {
			t.Errorf("%s, it is heard", name)
		}
		c.down = true
		c.restart(c.nodes[3])
		if heard, _ := c.dial(staging.reboot(staging.nodes[1]).PastFor(3)); heard {
			t.Errorf("%s, the proof is forgotten", name)
		}
	}
}

func TestACloneThatItsNodeHasLeftBehindIsNotHeardWithoutTheDirectory(t *testing.T) {
	c, staging := withStaging(t, 1)
	c.down = true
	if heard, _ := c.dial(leftBehind(staging.nodes[1].PastFor(3))); heard {
		t.Error("it is heard")
	}
}

func TestANodeThatWasAwayHearsOneThatHasRebootedMeanwhile(t *testing.T) {
	for _, down := range []bool{false, true} {
		c := newTestCluster(t, 4)
		c.nodes[3].dead = true
		rebooted := c.reboot(c.nodes[1])
		c.down, c.nodes[1].dead, c.nodes[2].dead, c.nodes[4].dead = down, true, true, true
		c.restart(c.nodes[3])
		limit := map[bool]time.Duration{false: time.Second, true: doubtLasts}[down]
		if heard, after := c.dial(rebooted.PastFor(3)); !heard || after > limit {
			t.Errorf("with the directory down: %v, it is heard: %v, after %v", down, heard, after)
		}
	}
}

func TestABackupIsHeardOnlyIfItIsFromTheLatestIncarnation(t *testing.T) {
	c := newTestCluster(t, 3)
	restored := func(backup Past) Past {
		backup.History = backup.History.With(fence.Position{Incarnation: 9 << 32})
		return backup
	}
	earlier := c.reboot(c.nodes[1]).PastFor(3)
	latest := c.reboot(c.nodes[1]).PastFor(3)
	if heard, after := c.dial(restored(leftBehind(latest))); !heard || after > 0 {
		t.Errorf("the latest is heard: %v, after %v", heard, after)
	}
	if heard, _ := c.dial(restored(earlier)); heard {
		t.Error("an earlier one is heard, since its incarnation is the highest")
	}
}

func TestOnlyAFolderThatIsOutnumberedAndCanBeDoneWithoutIsReplaced(t *testing.T) {
	for name, is := range map[string]struct{ elsewhere, needed, heard, oneRefusal, mayBeLast, replaced bool }{
		"at its original's address":    {replaced: true},
		"at another address":           {elsewhere: true},
		"while a range needs it":       {needed: true},
		"while it has a neighbour":     {heard: true},
		"on one node's word":           {oneRefusal: true},
		"if its original never ran on": {mayBeLast: true},
	} {
		c, staging := withStaging(t, 1, 3)
		clone := staging.nodes[1]
		if is.elsewhere {
			clone.cfg.Self.Addr = "elsewhere"
		}
		c.othersDown, staging.nodes[2].dead, staging.nodes[3].dead = is.needed, !is.heard, true
		clone.cfg.Liveness.Watch(2)
		staging.run(3 * time.Second)
		c.run(3 * time.Second)
		if !is.mayBeLast {
			clone.cfg.History = leftBehind(clone.Past()).History
		}
		if !is.oneRefusal {
			clone.Greet(Welcome{Seed: 2, Refusal: ErrOtherHistory.Error()})
		}
		if err := c.ask(clone, c.nodes[3]); err == nil || clone.replaced != is.replaced {
			t.Errorf("%s, the answer is %v, and it is replaced: %v", name, err, clone.replaced)
		}
	}
}

// The second cluster is the real one here. Its n2 and n3 have fallen back to the folders that they have in the first.
func TestTheLastWitnessOfAHistoryDoesNotGiveWay(t *testing.T) {
	for name, is := range map[string]struct{ rebooted, moved, outrun bool }{
		"after a restart":              {},
		"after a reboot":               {rebooted: true},
		"after a move":                 {rebooted: true, moved: true},
		"if its node ran on elsewhere": {rebooted: true, moved: true, outrun: true},
	} {
		old, current := withStaging(t, 2, 3)
		witness := current.nodes[1]
		if is.rebooted {
			witness = current.reboot(witness)
		}
		current.run(3 * time.Second)
		current.nodes[2].dead, current.nodes[3].dead = true, true
		witness = current.restart(witness)
		witness.movedAtOpen = is.moved
		if is.outrun {
			witness.cfg.History = leftBehind(witness.Past()).History
		}
		current.run(3 * time.Second)
		old.run(3 * time.Second)
		witness.Greet(Welcome{Seed: 2, Refusal: ErrOtherHistory.Error()})
		if err := old.ask(witness, old.nodes[3]); err == nil || witness.replaced != is.outrun {
			t.Errorf("%s, the answer is %v, and it is replaced: %v", name, err, witness.replaced)
		}
	}
}

func TestAnOriginalIsNotReplacedByAClusterOfClones(t *testing.T) {
	c, staging := withStaging(t, 1, 2, 3)
	original, seed, clone := c.nodes[2], staging.nodes[1], staging.nodes[2]
	seed.applyUnversioned(address{2, "staging", clone.cfg.Self.Store.Incarnation}.record(1 << 50))
	c.nodes[1].dead, c.nodes[3].dead, clone.dead = true, true, true
	seed.cfg.Liveness.Watch(2)
	staging.run(3 * time.Second)
	c.run(3 * time.Second)
	if err := staging.ask(original, seed); err == nil || original.replaced {
		t.Errorf("the answer is %v, and the original is replaced: %v", err, original.replaced)
	}
}

func TestANodeFreezesOnlyForATrueSurvivor(t *testing.T) {
	later := keyspace.NewLineage(5, 0)
	for name, is := range map[string]struct {
		cloned          []keyspace.NodeID
		outrun, freezes bool
	}{
		"the very folder":                                          {freezes: true},
		"one that has rebooted":                                    {cloned: []keyspace.NodeID{1}, freezes: true},
		"one that its node left behind":                            {cloned: []keyspace.NodeID{1}, outrun: true},
		"one that has met our successor":                           {cloned: []keyspace.NodeID{1, 3}, freezes: true},
		"a clone that has met ours, and that its node left behind": {cloned: []keyspace.NodeID{1, 3}, outrun: true},
	} {
		c, staging := withStaging(t, is.cloned...)
		p := staging.nodes[1].PastFor(3)
		if p.Lineage = later; is.outrun {
			p = leftBehind(p)
		}
		heard, _ := c.dial(p)
		if n := c.nodes[3]; heard || (n.frozenBy == later) != is.freezes || n.Abreast(false) == is.freezes {
			t.Errorf("%s: heard %v, frozen by %v, serving %v", name, heard, n.frozenBy, n.Abreast(false))
		}
	}
}

// Copies of all folders were recovered, and a node has joined them. It has no past that their originals could check.
func TestANodeDoesNotFreezeForAStrangerThatHasMetItsCopy(t *testing.T) {
	c, staging := withStaging(t, 1, 3)
	p := staging.nodes[1].PastFor(3)
	p.Lineage = keyspace.NewLineage(5, 0)
	const stranger = 9
	n := c.nodes[3]
	if n.meetLaterLineage(stranger, p); n.frozenBy != 0 {
		t.Error("it has frozen")
	}
}

// Each side has removed the other, and the side that was given up has a token that the survivor never heard of.
func TestNothingPassesBetweenLineagesButTheNewsOfTheLater(t *testing.T) {
	for _, survivorAsks := range []bool{false, true} {
		old, recovered := newTestCluster(t, 3), newTestCluster(t, 3)
		recovered.lineage = keyspace.NewLineage(5, 0)
		givenUp, survivor := old.nodes[1], recovered.restart(recovered.nodes[3])
		givenUp.UpdateNode(3, func(n *Node) { n.State = Removed }, func(error) {})
		survivor.UpdateNode(1, func(n *Node) { n.State = Removed }, func(error) {})
		old.publish(command.Record{Name: "token/lost", Epoch: 1})
		old.run(2 * time.Second)
		recovered.run(2 * time.Second)

		err := recovered.ask(givenUp, survivor)
		if survivorAsks {
			givenUp = old.restart(givenUp)
			err = old.ask(survivor, givenUp)
		}
		if err == nil || errors.Is(err, ErrRemoved) || givenUp.frozenBy != recovered.lineage {
			t.Errorf("the answer is %v, and the node that was given up is frozen by %v", err, givenUp.frozenBy)
		}
		if own, _ := survivor.Fleet().Node(3); own.State == Removed || survivor.frozenBy != 0 ||
			survivor.Record("token/lost").Epoch != 0 {
			t.Errorf("the survivor has taken something from the old lineage: %v", survivor.Records(""))
		}
	}
}

func TestAnIncarnationThatOneNodeHasMetBecomesKnownToAll(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[2].cfg.Fence.Learn(1, 7<<32)
	c.run(3 * reconcilePeriod)
	if heard, _ := c.dial(c.nodes[1].PastFor(3)); heard {
		t.Error("n3 goes on hearing a folder that n2 never will")
	}
}
