package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func TestAWriteWaitsForAMajorityOfDisks(t *testing.T) {
	for last := range 3 { // the leader's own disk is one like the others
		bothWays(t, func(g *group) {
			g.nodes[last].syncsHeld, g.nodes[(last+1)%3].syncsHeld = true, true
			w := g.nodes[0].submitWrite()
			g.expect(w, "on one disk")
			if fast := g.nodes[0].leaderFast.active() && g.nodes[1].followerFast.active(); fast == g.settings.NoFastPath {
				g.Errorf("the fast paths are in use: %v", fast)
			}
			g.nodes[last].syncsHeld = false
			g.expect(w, "on two disks", command.Done)
		})
	}
}

func TestALearnersDiskDoesNotCount(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 1)
	g.nodes[1].syncsHeld, g.nodes[2].syncsHeld = true, true
	g.expect(g.nodes[0].submitWrite(), "on the disks of the leader and a learner")
}

func TestEveryReplicaAppliesEachEntryOnceAndInOrder(t *testing.T) {
	const writes = 192
	bothWays(t, func(g *group) {
		for i := range writes {
			g.nodes[2].cutOff = i/10 == 5
			g.nodes[0].submitWrite()
			g.run(5 * time.Millisecond)
		}
		g.run(time.Second)
		for _, n := range g.nodes {
			for i, id := range n.applied {
				if id.Index != statedb.InitialApplied.Index+1+uint64(i) {
					g.Fatalf("n%d applied %v", n.id, n.applied)
				}
			}
			if len(n.applied) <= writes || !slices.Equal(n.applied, g.nodes[0].applied) {
				g.Errorf("n%d applied %d entries, and its leader %d", n.id, len(n.applied), len(g.nodes[0].applied))
			}
		}
	})
}

func TestAWriteThatMayYetCommitEndsUnknown(t *testing.T) {
	bothWays(t, func(g *group) {
		g.nodes[1].syncsHeld, g.nodes[2].syncsHeld = true, true
		w := g.nodes[0].submitWrite()
		g.expect(w, "on one disk")
		g.nodes[0].cutOff = true
		g.expect(w, "with its leader cut off", command.Unknown)
		g.expect(g.nodes[0].submitWrite(), "never proposed", command.Unavailable)
	})
}

func TestReadsWaitUntilANewLeaderHasAppliedItsFirstEntry(t *testing.T) {
	bothWays(t, func(g *group) {
		next := g.nodes[1]
		next.appliesHeld = true
		g.nodes[0].Transfer(next.id)
		g.expect(g.nodes[0].submitWrite(), "during a transfer", command.Redirect)
		if !next.Status().Leading || next.reads != nil || g.nodes[0].reads != nil {
			g.Fatalf("after a transfer: %+v, with read states %v and %v", next.Status(), next.reads, g.nodes[0].reads)
		}
		next.appliesHeld = false
		g.run(10 * time.Millisecond)
		if r := next.reads; r == nil || r.Term != next.term || r.Need.Lacks() != 1 || len(r.Voters) != 2 {
			g.Errorf("its read state is %+v", r)
		}
	})
}

// The leader's next heartbeat is answered with the new term while the transferee is still syncing its own vote.
// The leader then announces that it has no leader, with a commit index that the transferee has not heard.
func TestALeavingLeaderDoesNotSpoilItsSuccessorsElection(t *testing.T) {
	for syncTime := 10 * time.Millisecond; syncTime <= 130*time.Millisecond; syncTime += 20 * time.Millisecond {
		bothWays(t, func(g *group) {
			for _, n := range g.nodes {
				n.syncTime = syncTime
			}
			term := g.nodes[0].log.Term
			g.nodes[0].leaving = true
			g.run(2 * time.Second)
			next := g.nodes[1]
			if elections := next.log.Term - term; elections != 1 || next.leader == 0 {
				g.Errorf("with syncs of %v, there were %d elections, and the leader is %d", syncTime, elections, next.leader)
			}
		})
	}
}

func TestAnAilingLeaderSparesAPressedVoter(t *testing.T) {
	for pressed, heir := range map[int]int{1: 2, 2: 1} {
		g := newGroup(t, Settings{}, 3, 0)
		g.nodes[pressed].pressed, g.nodes[0].leaving = true, true
		if g.run(2 * time.Second); g.nodes[heir].leadership == nil {
			t.Errorf("n%d is pressed, and n%d does not lead", pressed+1, heir+1)
		}
	}
}

func TestReadsWaitFromWhenASplitIsProposed(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 0)
	leader := g.nodes[0]
	split := entry.AdminCommand{Kind: entry.Split, Epoch: leader.desc.Epoch, Key: "m", Child: 9}
	var ends []error
	for range 2 {
		leader.ProposeAdmin(split, func(err error) { ends = append(ends, err) })
	}
	if leader.reads != nil {
		t.Error("reads go on")
	}
	g.run(50 * time.Millisecond)
	if leader.reads == nil || !slices.Equal(ends, []error{ErrBusy, nil}) {
		t.Errorf("two splits at once ended %v, and the read state is %v", ends, leader.reads)
	}
}

func TestAnIdleRangeSendsNothing(t *testing.T) {
	bothWays(t, func(g *group) {
		g.nodes[0].sent = nil
		g.run(quiescedHeartbeatPeriod / 2)
		if len(g.nodes[0].sent) > 0 {
			g.Errorf("its leader sent %v", g.nodes[0].sent)
		}
	})
}

func TestAQuiescedLeaderAnswersAFollowerThatHasLostIt(t *testing.T) {
	bothWays(t, func(g *group) {
		leader, lost := g.nodes[0], g.nodes[2]
		lost.suspicious = true
		g.run(time.Second)
		if lost.leader != 0 || !leader.leadership.quiesced() {
			g.Fatalf("the follower follows %d, and the leader is quiesced: %v", lost.leader, leader.leadership.quiesced())
		}
		lost.suspicious = false
		lost.NeighbourChanged()
		if g.run(2 * time.Second); lost.leader != leader.self {
			g.Errorf("the follower follows %d", lost.leader)
		}
	})
}

func TestAQuiescedLeaderSendsAHeartbeatEveryFifteenSeconds(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 0)
	for range 2 {
		g.nodes[0].sent = nil
		if g.run(15 * time.Second); !slices.Contains(g.nodes[0].sent, pb.MsgHeartbeat) {
			t.Fatalf("it sent %v", g.nodes[0].sent)
		}
	}
}

func TestAFollowerGetsASnapshotIfTheFastPathHasTrimmedWhatItLacks(t *testing.T) {
	for name, lose := range map[string]func(*node) *bool{
		"absent": func(n *node) *bool { return &n.cutOff },
		"deaf":   func(n *node) *bool { return &n.losesEntries },
	} {
		g := newGroup(t, Settings{CrossCheck: true}, 3, 0)
		leader, late := g.nodes[0], g.nodes[2]
		*lose(late), late.needsSnapshot = true, true
		g.expect(leader.submitWrite(), "with one follower", command.Done)
		leader.Flushed(leader.log.Last().Index)
		if leader.Vacate(0, KeepForNone); !leader.leaderFast.active() || leader.log.Base() != leader.log.Last() {
			t.Fatalf("%s: the log was not trimmed on the fast path: %+v", name, leader.Status())
		}
		*lose(late) = false
		if g.run(time.Second); leader.offers == 0 {
			t.Errorf("%s: no snapshot was sent", name)
		}
	}
}

func TestALeaderThatLeavesTheFastPathSendsAndWritesNothing(t *testing.T) {
	g := newGroup(t, Settings{CrossCheck: true}, 3, 0)
	leader := g.nodes[0]
	g.nodes[2].syncsHeld = true
	g.expect(leader.submitWrite(), "with one follower", command.Done)
	g.nodes[1].syncsHeld = true
	w := leader.submitWrite()
	g.run(5 * time.Millisecond)
	leader.sent = nil
	state, fast := leader.log.State, leader.leaderFast.active()
	leader.rawNode()
	leader.processReady()
	if !fast || len(leader.sent) > 0 || leader.log.State != state || leader.disk.BacklogBytes() > 0 {
		t.Errorf("on the fast path: %v; it sent %v, and went from %+v to %+v",
			fast, leader.sent, state, leader.log.State)
	}
	g.nodes[1].syncsHeld = false
	g.expect(w, "once raft has heard of a second disk", command.Done)
}

func TestAChangeOfMembersIsLoggedStraightFromTheFastPath(t *testing.T) {
	g := newGroup(t, Settings{CrossCheck: true}, 3, 0)
	leader := g.nodes[0]
	leader.appliesHeld = true
	for range 3 {
		leader.submitWrite()
		g.run(10 * time.Millisecond)
	}
	fast := leader.leaderFast.active()
	index := leader.ProposeAdmin(entry.AdminCommand{Kind: entry.Change, Epoch: leader.desc.Epoch}, func(error) {})
	if !fast || index == 0 || !leader.log.HasChange(index-1, index) {
		t.Errorf("on the fast path: %v; entry %d is no change", fast, index)
	}
}

func TestTheFastPathBoundsWhatAFollowerHasInFlight(t *testing.T) {
	g := newGroup(t, Settings{CrossCheck: true}, 3, 0)
	leader, slow := g.nodes[0], g.nodes[2]
	slow.syncsHeld = true
	from, value := slow.log.Last().Index, strings.Repeat("x", bulkyBytes-1000)
	for range 2 * maxUnacknowledgedBytes / bulkyBytes {
		w := leader.submit(command.Command{Op: command.Set, Value: value})
		if g.run(5 * time.Millisecond); len(w.ends) == 0 {
			t.Fatal("a write waited for the slow follower")
		}
		fast, sent := leader.leaderFast.active(), slow.log.BytesAfter(from)
		if fast != (sent-len(value) < maxUnacknowledgedBytes) {
			t.Fatalf("with %d bytes in flight, the fast path is in use: %v", sent, fast)
		}
	}
}

// It would count the votes of the old members.
func TestAFollowerDoesNotStandBeforeItHasAppliedAChangeOfMembers(t *testing.T) {
	bothWays(t, func(g *group) {
		leader, next := g.nodes[0], g.nodes[1]
		next.appliesHeld = true
		change := leader.ProposeAdmin(entry.AdminCommand{Kind: entry.Change, Epoch: leader.desc.Epoch}, func(error) {})
		if g.run(time.Second); change == 0 || next.dispatcher.last != change {
			g.Fatalf("the change is entry %d, and the follower has dispatched %d", change, next.dispatcher.last)
		}
		timeoutNow := func() {
			leader.Send(leader.wrap(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), To: new(uint64(next.self)), Term: new(leader.term)}))
			g.run(50 * time.Millisecond)
		}
		if timeoutNow(); slices.Contains(next.sent, pb.MsgVote) {
			g.Fatal("it stood with the change unapplied")
		}
		next.appliesHeld = false
		g.run(time.Second)
		if timeoutNow(); !next.Status().Leading {
			g.Error("it does not lead once it has applied the change")
		}
	})
}

func TestARebootedReplicaTakesNoPartUntilEveryMemberHasAnswered(t *testing.T) {
	bothWays(t, func(g *group) {
		rebooted, absent := g.nodes[1], g.nodes[0]
		absent.cutOff, rebooted.sent = true, nil
		rebooted.reboot()
		g.run(3 * time.Second)
		if s := rebooted.Status(); !slices.Equal(s.Waiting, []keyspace.NodeID{absent.id}) || rebooted.term != 0 {
			g.Fatalf("it waits for %v, and confirms reads of term %d", s.Waiting, rebooted.term)
		}
		if slices.Contains(rebooted.sent, pb.MsgPreVoteResp) || g.nodes[2].Status().Leading {
			g.Fatal("it has voted")
		}
		absent.cutOff = false
		g.run(3 * time.Second)
		if s := rebooted.Status(); s.Recovering || s.Leader == 0 {
			g.Errorf("once all have answered: %+v", s)
		}
	})
}

func TestTheLogKeepsWhatIsUnflushedAndWhatAFollowerLacks(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 0)
	leader, start := g.nodes[0], g.nodes[0].Status()
	truncated := func(when string, want uint64) {
		t.Helper()
		g.run(time.Second)
		if got := leader.Status().Truncated; got != want {
			t.Fatalf("%s, the log is truncated to %d, not %d", when, got, want)
		}
	}
	g.nodes[2].cutOff = true
	g.expect(leader.submitWrite(), "with one follower", command.Done)
	truncated("before a flush", start.Truncated)
	leader.Flushed(start.Last + 1)
	truncated("while a follower lacks the last entry", start.Last)
	g.nodes[2].cutOff = false
	truncated("once it has that", start.Last+1)
}

// Otherwise larch status would call its range available, and larch recover would leave it alone.
func TestAnIdleLeaderStepsDownOnceItsMajorityIsLost(t *testing.T) {
	bothWays(t, func(g *group) {
		leader := g.nodes[0]
		for _, lost := range g.nodes[1:] { // their nodes stay live
			leader.SnapshotEnded(lost.self, false, true)
		}
		for range 5 * time.Second / time.Millisecond {
			g.world.Run(time.Millisecond)
			leader.runStep()
		}
		if leader.Status().Leading {
			g.Error("it still leads")
		}
	})
}
