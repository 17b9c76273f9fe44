package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
)

// awaitLeader returns the node that leads within a time, other than the first.
func (g *group) awaitLeader(limit time.Duration) *node {
	g.Helper()
	for range limit / tick {
		g.run(tick)
		if i := slices.IndexFunc(g.nodes[1:], func(n *node) bool { return n.reads != nil }); i >= 0 {
			return g.nodes[1+i]
		}
	}
	g.Fatalf("no leader after %v", limit)
	return nil
}

// submitBulky submits a write that is worth not sending twice.
func (n *node) submitBulky() {
	set := command.Command{Op: command.Set, Value: strings.Repeat("v", bulkyBytes)}
	n.Submit([]*command.Call{{Request: command.Request{Key: "k", Commands: []command.Command{set}}, Caller: new(write)}})
}

func TestAnElectionEndsOnSlowDisks(t *testing.T) {
	for _, syncs := range [][2]time.Duration{{0, 4 * time.Second}, {3 * time.Second, 3 * time.Second}} {
		g := newGroup(t, Settings{}, 3, 0)
		g.nodes[0].cutOff, g.nodes[1].syncTime, g.nodes[2].syncTime = true, syncs[0], syncs[1]
		g.awaitLeader(time.Minute)
	}
}

func TestAStalledReplicaLeadsIfNoOtherCan(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 0)
	g.nodes[2].cutOff = true
	g.expect(g.nodes[0].submitWrite(), "with one follower", command.Done)
	g.nodes[0].cutOff, g.nodes[1].stalled, g.nodes[2].cutOff = true, true, false
	g.awaitLeader(10 * time.Second)
}

func TestAHungDiskDoesNotHideALaterTermFromTheLeader(t *testing.T) {
	bothWays(t, func(g *group) {
		leader, hung := g.nodes[0], g.nodes[2]
		hung.syncsHeld, hung.stalled = true, true
		hung.moveToTerm(hung.term + 1) // as it does when it stands for election
		leader.RequestHeartbeat()      // as it does when a read is refused
		g.run(2 * time.Second)
		if !slices.ContainsFunc(g.nodes, func(n *node) bool { return n.reads != nil && n.reads.Term >= hung.term }) {
			g.Errorf("the hung replica refuses reads of any term before %d, and the leader is in %d", hung.term, leader.term)
		}
	})
}

func TestALeaderWithAHungDiskStepsDownThoughNobodyCanTakeOver(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 0)
	leader := g.nodes[0]
	g.nodes[1].losesEntries, g.nodes[2].losesEntries = true, true
	leader.syncsHeld, leader.fetchesHeld = true, true
	leader.submitBulky()
	g.run(time.Second)
	// The entry can now only be sent from the disk.
	leader.stalled, g.nodes[1].losesEntries, g.nodes[2].losesEntries = true, false, false
	g.awaitLeader(10 * time.Second)
}

func TestEntriesThatAreSlowAreNotSentAgainAndThoseThatAreLostAre(t *testing.T) {
	for lostFor, want := range map[time.Duration]int{time.Second: 1, 7 * time.Second: 2} {
		g := newGroup(t, Settings{}, 3, 0)
		leader, late := g.nodes[0], g.nodes[2]
		leader.catchUpTime, late.losesEntries = 5*time.Second, true
		leader.submitBulky()
		g.run(lostFor)
		late.losesEntries = false
		g.run(20 * time.Second)
		if late.log.Last() != leader.log.Last() || leader.caughtUp != want {
			t.Errorf("the follower has %v of %v, and the entry was fetched %d times, not %d", late.log.Last(), leader.log.Last(), leader.caughtUp, want)
		}
	}
}

func TestAFollowerGainsAtThePaceHoweverFastWritesCome(t *testing.T) {
	const missed, period = 100, 100 * time.Millisecond
	g := newGroup(t, Settings{}, 3, 0)
	leader, late := g.nodes[0], g.nodes[2]
	leader.timePerPacedByte = period / bulkyBytes
	write := func(entries int) (behind uint64) {
		for range entries {
			leader.submitBulky()
			g.run(period)
		}
		return leader.log.Last().Index - late.log.Last().Index
	}
	late.cutOff = true
	write(missed)
	late.cutOff = false
	if behind := write(missed / 2); behind < missed/3 {
		t.Errorf("half-way it is only %d entries behind", behind)
	}
	if behind := write(missed); behind > 1 {
		t.Errorf("it is still %d entries behind", behind)
	}
}

func TestAFollowersWindowGrowsWithDistanceAndNotOnANarrowLink(t *testing.T) {
	const answerTime, missed = 70 * time.Millisecond, 32 * maxMessageBytes / bulkyBytes
	for roundTrip, wantsWindow := range map[time.Duration]bool{answerTime: true, time.Millisecond: false} {
		g := newGroup(t, Settings{}, 3, 0)
		leader, late := g.nodes[0], g.nodes[2]
		late.cutOff, late.roundTrip, leader.catchUpTime = true, roundTrip, answerTime
		for range missed {
			leader.submitBulky()
			g.run(5 * time.Millisecond)
		}
		late.cutOff = false
		g.run(16 * answerTime)
		if hasAll := late.log.Last() == leader.log.Last(); hasAll != wantsWindow {
			t.Errorf("%v away, the follower has %+v, and the leader %+v", roundTrip, late.log.Last(), leader.log.Last())
		}
		g.requireCaughtUp(late)
	}
}

func TestAnAcknowledgementThatEndsACatchUpMayCommitAnEntryOfTheFastPath(t *testing.T) {
	bothWays(t, func(g *group) {
		leader := g.nodes[0]
		g.nodes[1].syncTime, g.nodes[2].syncsHeld = 20*time.Millisecond, true
		before := leader.log.Last().Index
		w := leader.submitWrite()
		g.run(10 * time.Millisecond)
		leader.leadership.follower(g.nodes[1].self).catchUp = catchUp{out: true, after: before}
		g.expect(w, "once a follower has synced", command.Done)
	})
}

func TestAFollowerThatHadTheFetchedEntriesIsSentTheNextAtOnce(t *testing.T) {
	g := newGroup(t, Settings{NoFastPath: true}, 3, 0)
	leader, needed := g.nodes[0], g.nodes[2]
	fetched := leader.log.Last().Index
	g.expect(leader.submitWrite(), "with both followers", command.Done)
	g.run(time.Second)

	// An entry that it has is on its way to it, so raft's one probe is withheld.
	g.nodes[1].syncsHeld, leader.sent = true, nil
	leader.leadership.follower(needed.self).catchUp = catchUp{fetching: true, out: true, after: fetched - 1}
	leader.CaughtUp(needed.self)
	w := leader.submitWrite()
	g.run(10 * time.Millisecond)
	if needed.log.Last() == leader.log.Last() {
		t.Fatal("the next entry was not withheld")
	}
	needed.Send(needed.wrap(&pb.Message{Type: pb.MsgAppResp.Enum(), To: new(uint64(leader.self)), Term: new(leader.term), Index: &fetched}))
	g.expect(w, "once the follower has answered", command.Done)
	if slices.Contains(leader.sent, pb.MsgHeartbeat) {
		t.Error("it took a heartbeat")
	}
}

func TestALateAnswerLeavesNoGapInWhatIsSentNext(t *testing.T) {
	const missed = 100
	g := newGroup(t, Settings{}, 3, 0)
	leader, late := g.nodes[0], g.nodes[2]
	late.cutOff = true
	for range missed {
		leader.submitBulky()
		g.run(10 * time.Millisecond)
	}
	// The first entries are slow enough to be asked after, and the answer comes while the second are on their way.
	late.cutOff, leader.catchUpTime = false, catchUpTimeout*3/2
	for leader.caughtUp == 0 {
		g.run(time.Millisecond)
	}
	leader.catchUpTime = catchUpTimeout * 8 / 10
	g.run(15 * time.Second)
	if late.log.Last() != leader.log.Last() || leader.caughtUp > missed {
		t.Errorf("the follower has %v of %v, and %d entries were fetched for the %d that it missed", late.log.Last(), leader.log.Last(), leader.caughtUp, missed)
	}
}

func TestAVoterDoesNotStandWhileItsVoteIsBeingSynced(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 0)
	slow := g.nodes[2]
	g.nodes[0].cutOff, slow.syncTime = true, 2*time.Second
	for slow.log.Vote != uint64(g.nodes[1].self) {
		slow.election.campaignAt = slow.now + time.Second // so that the other is first
		g.run(time.Millisecond)
	}
	g.nodes[1].election.campaignAt, slow.sent = time.Hour, nil
	g.run(slow.syncTime + tick)
	if slices.Contains(slow.sent, pb.MsgPreVote) || g.nodes[1].leadership == nil {
		t.Errorf("the voter sent %v, and the candidate follows %d", slow.sent, g.nodes[1].leader)
	}
}

func TestNoLeadershipIsPassedOnWhileAnElectionWouldNeedASlowDisk(t *testing.T) {
	g := newGroup(t, Settings{}, 5, 0)
	leader := g.nodes[0]
	g.nodes[2].syncTime, g.nodes[3].cutOff, g.nodes[4].cutOff = 750*time.Millisecond, true, true
	g.run(time.Second)
	term := leader.term
	leader.Transfer(g.nodes[1].id)
	g.run(3 * time.Second)
	if leader.term != term {
		t.Errorf("the term has gone from %d to %d", term, leader.term)
	}
}

func TestATransferEndsThoughEveryDiskIsSlow(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 0)
	for _, n := range g.nodes {
		n.syncTime = 2 * transferLimit
	}
	g.nodes[0].Transfer(g.nodes[1].id)
	g.awaitLeader(10 * time.Second)
}

func TestAFullFollowerIsSentTheSameEntriesOnlyNowAndThen(t *testing.T) {
	for _, submit := range []func(*node){(*node).submitBulky, func(n *node) { n.submitWrite() }} {
		// It takes entries again with a little more room, with plenty, or once it is needed.
		for mend, within := range map[string]time.Duration{"a little": maxFullBackoff, "plenty": 0, "needed": 0} {
			g := newGroup(t, Settings{}, 3, 0)
			leader, full := g.nodes[0], g.nodes[2]
			full.full, full.losesEntries = true, true
			submit(leader)
			g.run(3 * maxFullBackoff)
			full.lost = 0
			if g.run(3 * maxFullBackoff); full.lost > 3 || leader.offers > 6 {
				t.Errorf("the entries were sent %d times in %v, and a snapshot offered %d times in all", full.lost, 3*maxFullBackoff, leader.offers)
			}
			for lost := full.lost; full.lost == lost; {
				g.run(tick)
			}
			full.full, full.losesEntries, g.nodes[1].cutOff = mend != "plenty", false, mend == "needed"
			if g.run(within + 3*time.Second); full.log.Last() != leader.log.Last() {
				t.Errorf("%s: the follower has %v of %v", mend, full.log.Last(), leader.log.Last())
			}
		}
	}
}
