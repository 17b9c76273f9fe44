package sim

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/server/core"
)

// smallDisk is a cluster with one range of 100 rows, which take most of one follower's disk. That has a reserve of 41 rows.
type smallDisk struct {
	*testCluster
	t             *testing.T
	small, other  *cluster.Machine
	first         keyspace.Member // the range's replica on small
	rowBytes      int64
	rowsThatFit   int64
	slowestAnswer time.Duration
}

func newSmallDisk(t *testing.T, keepsLog bool) *smallDisk { return scaledSmallDisk(t, keepsLog, 1) }

// scaledSmallDisk makes the disk and its rows that many times larger. At 8, one message of entries is a small part of the reserve, as on a real disk.
func scaledSmallDisk(t *testing.T, keepsLog bool, scale int64) *smallDisk {
	return smallDiskAmong(t, 3, keepsLog, scale)
}

// smallDiskAmong has so many nodes, each with a replica of every range.
func smallDiskAmong(t *testing.T, nodes int, keepsLog bool, scale int64) *smallDisk {
	tuning := host.DefaultTuning(1, 64<<20)
	tuning.TreeBytes = 1 // or room is kept for the journal
	if !keepsLog {
		tuning.TrimEntries, tuning.FollowerPatience, tuning.SavePeriod, tuning.FlushPeriod = 1, time.Second, time.Second, time.Second
	}
	w := &smallDisk{testCluster: sizedTestCluster(t, 1, tuning, nodes, nodes), t: t, rowBytes: scale * 10 << 10, rowsThatFit: 200}
	leader, _ := w.Leader(w.RangeOf("0").ID)
	w.small, w.other = w.Machines[int(leader.ID)%nodes], w.Machines[int(leader.ID+1)%nodes]
	w.first, _ = w.RangeOf("0").On(w.small.ID)
	w.write(command.Set, 0, 100)
	w.run(time.Minute) // until all is flushed
	w.small.Disk.Size = uint64(scale) * 2 << 20
	return w
}

func (w *smallDisk) write(op command.Op, from, to int) { w.writeUnder("0/", op, from, to) }

func (w *smallDisk) writeUnder(prefix string, op command.Op, from, to int) {
	c := command.Command{Op: op}
	if op == command.Set {
		c.Value = string(make([]byte, w.rowBytes))
	}
	for i := from; i < to; i++ {
		w.insist(command.Request{Key: fmt.Sprint(prefix, i), Commands: []command.Command{c}}, time.Second, w.Now(), &w.slowestAnswer)
		w.Run(10 * time.Millisecond)
	}
}

// run lets time pass, in which the small disk's free space follows what is on it.
func (w *smallDisk) run(d time.Duration) {
	for end := w.Now() + d; w.Now() < end && w.Failure() == nil; w.Run(100 * time.Millisecond) {
		if w.small.Disk.Size < 1<<30 {
			first, _ := w.small.Replica(w.RangeOf("0").ID)
			second, _ := w.small.Replica(w.RangeOf("1").ID)
			w.small.Disk.Free = uint64(max(0, w.rowsThatFit*w.rowBytes-first.Bytes-second.Bytes))
		}
	}
}

// fill has the follower decline some writes, behind which some rows are deleted.
func (w *smallDisk) fill(deleted int) {
	w.rowsThatFit = 120
	w.run(2 * time.Second)
	w.write(command.Set, 30, 100)
	w.write(command.Del, 0, deleted)
}

// requireErasures holds the follower to its first replica, and to having erased its state just so many times.
func (w *smallDisk) requireErasures(want int) {
	w.t.Helper()
	now, _ := w.RangeOf("0").On(w.small.ID)
	if erasures := w.small.Events[observe.ErasedForSnapshot]; now.Replica != w.first.Replica || erasures != want {
		w.t.Errorf("it had replica %d, and has %d after %d erasures", w.first.Replica, now.Replica, erasures)
	}
}

func (w *smallDisk) requireWhole() {
	w.Settle(w.Now()+time.Second, w.Lagging)
	w.Settle(w.Now()+time.Second, w.NeedsRepair)
	w.VerifyAll(w.Now() + time.Minute)
}

func TestAFullFollowerCatchesUpWithTheDeletesThatItHasMissed(t *testing.T) {
	t.Parallel()
	for _, keepsLog := range []bool{false, true} {
		for _, deleted := range []int{40, 95} { // after 95, the snapshot fits beside the old state
			t.Run(fmt.Sprint(keepsLog, deleted), func(t *testing.T) {
				w := newSmallDisk(t, keepsLog)
				w.fill(deleted)
				w.run(time.Minute)
				w.requireWhole()
				w.requireErasures(map[int]int{40: 1, 95: 0}[deleted])
			})
		}
	}
}

func TestAFollowerCatchesUpThoughItsRangeIsLargerThanTheRoomLeft(t *testing.T) {
	t.Parallel()
	w := newSmallDisk(t, false)
	w.rowsThatFit = 180
	mend := w.Isolate(w.small)
	w.write(command.Set, 100, 105)
	w.run(10 * time.Second)
	mend()
	w.run(30 * time.Second)
	w.requireWhole()
}

func TestAFullFollowerKeepsItsStateIfItCouldNotKeepUpAfterwards(t *testing.T) {
	t.Parallel()
	w := newSmallDisk(t, false)
	w.fill(0)
	w.run(time.Minute)
	w.requireErasures(0)
}

func TestAFullFollowerThatGainsLittleErasesItsStateOnlyOnce(t *testing.T) {
	t.Parallel()
	w := newSmallDisk(t, false)
	w.fill(5)
	w.run(time.Minute)
	for i := range 30 {
		w.write(command.Set, 30+i, 31+i)
		w.run(2 * time.Second)
	}
	w.requireWhole()
	w.requireErasures(1)
}

// votes reports whether the follower is a voter of the first range, and has the state without which it cannot vote.
func (w *smallDisk) votes() bool {
	m, isMember := w.RangeOf("0").On(w.small.ID)
	_, hasState := w.small.Replica(w.RangeOf("0").ID)
	return isMember && !m.Learner && hasState
}

// awaitErasure returns once the follower has erased its state. It gets no snapshot of that range until release.
func (w *smallDisk) awaitErasure() (release func()) {
	for end := w.Now() + time.Minute; w.votes(); w.run(100 * time.Millisecond) {
		if w.Now() > end {
			w.t.Fatal("it never erased its state")
		}
	}
	return w.dropOffersOf(w.RangeOf("0"))
}

func TestAFollowerThatIsReplacedKeepsTheRoomThatItHasFreed(t *testing.T) {
	t.Parallel()
	for _, keepsLog := range []bool{false, true} { // the other range would catch up by a snapshot, or by entries
		t.Run(fmt.Sprint(keepsLog), func(t *testing.T) {
			w := scaledSmallDisk(t, keepsLog, 8)
			w.fill(40)
			w.writeUnder("1/", command.Set, 0, 70)
			release := w.awaitErasure() // the other range has a head start
			w.run(20 * time.Second)
			release()
			w.run(time.Minute)
			w.requireErasures(1)
			if !w.votes() {
				t.Errorf("%v cannot lose another node", w.RangeOf("0"))
			}
		})
	}
}

func TestRoomIsNotKeptForEverForAReplicaThatDoesNotCome(t *testing.T) {
	t.Parallel()
	w := scaledSmallDisk(t, true, 8)
	w.fill(40)
	w.writeUnder("1/", command.Set, 0, 70)
	defer w.awaitErasure()()
	w.run(90 * time.Second)
	if s, _ := w.small.Replica(w.RangeOf("1").ID); w.votes() || s.Bytes < 70*w.rowBytes {
		t.Errorf("the first range is %v, and the second has %d bytes here", w.RangeOf("0"), s.Bytes)
	}
}

func TestAFullFollowerKeepsItsStateWhileNoMajorityWorksWithoutIt(t *testing.T) {
	t.Parallel()
	w := newSmallDisk(t, false)
	release := w.dropOffersOf(w.RangeOf("0"))
	w.fill(40)
	w.run(3 * time.Second)
	w.other.Kill()
	w.run(5 * time.Second) // the offers that were made before that are given up
	release()
	w.run(time.Minute)
	w.requireErasures(0)

	w.rowsThatFit = 200
	w.run(15 * time.Second)
	if refused := w.refusals(w.small, command.StockAdd); refused > 0 {
		t.Errorf("once it has been given room, %d ranges refuse a write", refused)
	}
}

// Of five replicas, one is dead, and one is as far behind as the full follower. That one still confirms reads, so the
// range serves them without the full follower. Only the leader's word shows that too few others have its entries.
func TestAFullFollowerKeepsItsStateWhileTheMajorityWithoutItIsBehind(t *testing.T) {
	t.Parallel()
	w := smallDiskAmong(t, 5, false, 1)
	behind := w.Machines[int(w.other.ID)%len(w.Machines)]
	behind.Disk.Free = 1 << 20 // so far into its reserve that erasing its own state would not help
	release := w.dropOffersOf(w.RangeOf("0"))
	w.fill(40)
	w.run(3 * time.Second)
	_, led := w.Leader(w.RangeOf("0").ID)
	w.other.Kill()
	w.run(5 * time.Second) // the offers that were made before that are given up
	release()
	w.run(time.Minute)
	if s, _ := behind.Replica(w.RangeOf("0").ID); s.Last >= led.Committed {
		t.Fatalf("%v has kept up, to entry %d", behind, s.Last)
	}
	w.requireErasures(0)

	w.other.Start()
	w.run(time.Minute)
	w.requireErasures(1)
}

// The other follower dies just as an offer leaves, which therefore still says that the others have everything.
func TestAnOfferFromBeforeADeathErasesNothing(t *testing.T) {
	t.Parallel()
	w := newSmallDisk(t, false)
	release := w.dropOffersOf(w.RangeOf("0"))
	w.fill(40)
	w.run(3 * time.Second)
	w.other.Kill()
	release()
	w.run(time.Minute)
	w.requireErasures(0)
}

func TestASnapshotNeedsOnlyTheRoomThatItTakesOnDisk(t *testing.T) {
	t.Parallel()
	w, slowest := newTestCluster(t, 1), time.Duration(0)
	key := strings.Repeat("0", 1000) // which each id's name begins with
	for i := range 2000 {
		w.insist(command.Request{Key: key, Commands: []command.Command{{Op: command.StockAdd, N: 1, ID: fmt.Sprint(i)}}}, time.Second, w.Now(), &slowest)
		w.Run(time.Millisecond)
	}
	w.Run(20 * time.Second)
	replaced := w.Machines[0]
	replaced.Kill()
	replaced.Disk = disk.New()
	replaced.Disk.Size, replaced.Disk.Free = 1<<20, 1<<20
	replaced.Start()
	w.Run(10 * time.Second)
	w.Settle(w.Now()+time.Minute, w.NeedsRepair)
}

func TestAnExhaustedFollowerTakesWhatItHasMissedOnlyIfItMust(t *testing.T) {
	t.Parallel()
	for _, must := range []bool{false, true} {
		t.Run(fmt.Sprint(must), func(t *testing.T) {
			w := newSmallDisk(t, true)
			w.fill(0)
			applied := func() uint64 { s, _ := w.small.Replica(w.RangeOf("0").ID); return s.Applied }
			w.rowsThatFit = 112
			w.run(2 * time.Second)
			before := applied()
			for _, m := range w.Machines {
				if m == w.other && must {
					m.Kill()
				} else if m != w.small && !must {
					m.Disk.Free = 5 << 19 // between the floor and the end of the reserve
				}
			}
			if w.run(30 * time.Second); (applied() != before) != must {
				t.Errorf("it went from entry %d to %d", before, applied())
			}
		})
	}
}

func TestWhatIsNotYetSavedCountsAgainstTheDisk(t *testing.T) {
	t.Parallel()
	tuning := host.DefaultTuning(1, 64<<20)
	tuning.SavePeriod = time.Hour
	w := &smallDisk{testCluster: sizedTestCluster(t, 1, tuning, 3, 3), rowBytes: 10 << 10}
	m := w.Machines[0]
	w.write(command.Set, 0, 8)
	m.Disk.Size, m.Disk.Free = 2<<20, uint64(115*w.rowBytes)
	w.Run(2 * time.Second)
	m.Disk.Free = uint64(45 * w.rowBytes)
	if w.Run(600 * time.Millisecond); !m.Member().Host.Health().Full {
		t.Error("it is not full, though the rows that it has yet to save will take it below its reserve")
	}
}

func TestAFullReplicaThatFallsBehindJustAfterItsSnapshotIsSentAnother(t *testing.T) {
	t.Parallel()
	for _, rowsThatFit := range []int64{100, 84} { // with the second, its 60 rows only just leave half of the reserve
		t.Run(fmt.Sprint(rowsThatFit), func(t *testing.T) {
			w := newSmallDisk(t, false)
			w.fill(40)
			w.awaitErasure()()
			w.rowsThatFit = 100
			w.small.Disk.Free = uint64(w.rowsThatFit * w.rowBytes)
			before := w.small.Events[observe.SnapshotIngested]
			for end := w.Now() + time.Minute; w.small.Events[observe.SnapshotIngested] == before && w.Now() < end; {
				w.Run(100 * time.Microsecond)
			}
			mend := w.Isolate(w.small)
			w.write(command.Set, 40, 45)
			w.rowsThatFit = rowsThatFit
			w.run(10 * time.Second)
			if w.Lagging() == nil || !w.small.Member().Host.Health().Full {
				t.Fatal("it should be behind, and full")
			}
			mend()
			w.run(32 * time.Second)
			w.requireWhole()
		})
	}
}

func TestAFullNodeTakesTheRangeThatItHasMadeRoomFor(t *testing.T) {
	t.Parallel()
	for _, meanwhile := range []string{"nothing", "a kill", "a power cut"} {
		t.Run(meanwhile, func(t *testing.T) {
			w := newSmallDisk(t, false)
			w.fill(40)
			release := w.awaitErasure()
			w.rowsThatFit = 100
			w.run(20 * time.Second)
			if w.votes() || !w.small.Member().Host.Health().Full {
				t.Fatalf("it should be full, and without its state of %v", w.RangeOf("0"))
			}
			if stop := map[string]func(){"a kill": w.small.Kill, "a power cut": w.small.LosePower}[meanwhile]; stop != nil {
				stop()
				w.small.Start()
			}
			release()
			w.run(20 * time.Second)
			w.requireWhole()
		})
	}
}

func TestARangeSurvivesTheLossOfANodeWhileAFullFollowerHasNoState(t *testing.T) {
	t.Parallel()
	for _, leaderDies := range []bool{false, true} {
		t.Run(fmt.Sprint(leaderDies), func(t *testing.T) {
			w := newSmallDisk(t, false)
			w.fill(40)
			release, lost := w.awaitErasure(), w.other
			if leaderDies {
				lost, _ = w.Leader(w.RangeOf("0").ID)
			}
			lost.Kill()
			w.run(5 * time.Second)
			release()
			w.run(15 * time.Second)
			if refused := w.refusals(w.small, command.StockAdd); refused > 0 {
				t.Errorf("%d ranges refuse a write", refused)
			}
		})
	}
}

// A Redis connection submits such a write again and again, and refuses its key until it ends Done or Stale.
func TestAWriteInDoubtIsSettledOnFullDisks(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	for _, m := range w.Machines {
		m.Disk.Size, m.Disk.Free = 1<<30, 200<<20
	}
	w.Run(2 * time.Second)
	leader, _ := w.Leader(w.RangeOf("0").ID)
	if h := leader.Member().Host.Health(); !h.Full || h.ReserveExhausted {
		t.Fatalf("the leader's disk should be full, with its reserve left: %+v", h)
	}
	late := requireDoubtSettled(t, w, command.Command{Op: command.Set, Value: "x"})
	for _, m := range w.Machines {
		m.Disk.Free = 1 << 30
	}
	w.Run(5 * time.Second)
	if _, submit := submitter(w, w.Machines[0], late); submit() != command.Stale {
		t.Error("a copy that came once there was space was not refused")
	}
}

// A range refuses a cart that has lines outside the token's prefix, and keeps no record of that either.
func TestAForbiddenCartWriteInDoubtIsSettled(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	lines := string(command.AppendLines(nil, command.Line{Key: "other", Quantity: 1}))
	release := command.Command{Op: command.CartRelease, Expect: "0"}
	for _, step := range []struct {
		key     string
		command command.Command
		want    command.Status
	}{
		{"other", command.Command{Op: command.StockAdd, ID: "delivery", N: 1}, command.Done},
		{"0", command.Command{Op: command.CartReserve, N: 1, M: time.Hour.Milliseconds(), Value: lines}, command.Done},
		{"0", release, command.Forbidden},
	} {
		_, submit := submitter(w, w.Machines[0], command.Request{Key: step.key, Commands: []command.Command{step.command}})
		if status := submit(); status != step.want {
			t.Fatalf("%+v ended %v", step, status)
		}
	}
	requireDoubtSettled(t, w, release)
}

// submitter returns a call, and a function that has a machine route it once more, and waits for its end.
func submitter(w *testCluster, via *cluster.Machine, q command.Request) (*command.Call, func() command.Status) {
	var ended bool
	call := &command.Call{Caller: command.CallerFunc(func(*command.Call) { ended = true })}
	call.Request = q
	return call, func() command.Status {
		ended = false
		via.Do(func(m *core.Member) { m.Router.Submit([]*command.Call{call}) })
		w.Require("the call ends", time.Minute, func() bool { return ended })
		return call.Status
	}
}

// requireDoubtSettled has a write of the key "0" end in doubt, and submits it again to a healthy cluster.
// It returns the write's first copy.
func requireDoubtSettled(t *testing.T, w *testCluster, write command.Command) (first command.Request) {
	leader, _ := w.Leader(w.RangeOf("0").ID)
	follower, other := w.Machines[leader.ID%3], w.Machines[(leader.ID+1)%3]
	call, submit := submitter(w, follower, command.Request{Key: "0", Commands: []command.Command{write}})
	leader.Process().Pause()
	other.Process().Pause()
	if status := submit(); status != command.Unknown {
		t.Fatalf("while two nodes were paused, the write ended %v", status)
	}
	leader.Process().Resume()
	other.Process().Resume()
	w.Run(5 * time.Second)
	first = call.Request
	first.Resent = false
	if status := submit(); status != command.Stale {
		t.Fatalf("with every node up, the write ended %v", status)
	}
	return first
}

func TestAFullFollowerTakesASnapshotOnlyIfItsRangeNeedsIt(t *testing.T) {
	t.Parallel()
	for _, rows := range []int{2, 4, 12} { // the second would leave too little for the ends of holds, and the third would exhaust its reserve
		t.Run(fmt.Sprint(rows), func(t *testing.T) {
			w := scaledSmallDisk(t, false, 24) // on a smaller disk, all that a follower has once it declines entries is for the ends of holds
			w.rowsThatFit = 120
			w.run(2 * time.Second)
			mend := w.Isolate(w.small)
			w.writeUnder("1/", command.Set, 0, rows)
			w.run(10 * time.Second) // the others trim their logs
			mend()
			w.run(10 * time.Second)
			took := func() bool { s, _ := w.small.Replica(w.RangeOf("1").ID); return s.Bytes >= w.rowBytes }
			if took() {
				t.Fatal("it took rows while a majority did without it")
			}
			w.other.Kill()
			if w.run(15 * time.Second); took() != (rows == 2) {
				t.Errorf("once it was needed, it took them: %v", took())
			}
			if refused := w.refusals(w.small, command.StockGet); rows == 2 && refused > 0 {
				t.Errorf("%d ranges refuse a read", refused)
			}
		})
	}
}

func TestAFullVoterCatchesUpWithARangeThatHasNotShrunk(t *testing.T) {
	t.Parallel()
	w := newSmallDisk(t, false)
	w.rowsThatFit = 135 // full, but it takes entries
	w.run(2 * time.Second)
	mend := w.Isolate(w.small)
	w.write(command.Set, 0, 5)
	w.run(10 * time.Second)
	mend()
	w.run(2 * time.Minute)
	if err := w.Lagging(); err != nil {
		t.Error(err)
	}
}

// The id of a delete keeps its room for a day. If deletes could take all of the reserve, sales would wait that long.
func TestTheLastOfTheReserveIsKeptForTheEndsOfHolds(t *testing.T) {
	t.Parallel()
	w := newTimeWarp(0)
	defer w.Close()
	expect := func(want command.Status, key string, op command.Op) {
		t.Helper()
		c := command.Command{Op: op, ID: "hold", N: 1, M: time.Hour.Milliseconds()}
		if op == command.StockAdd || op == command.StockDel {
			c.ID = fmt.Sprint(op)
		}
		if got := w.ask(w.clients[0], command.Request{Key: key, Commands: []command.Command{c}}); got.Status != want {
			t.Errorf("%+v on %q ended %v, not %v", c, key, got.Status, want)
		}
	}
	leave := func(freeBytes uint64) {
		for _, m := range w.Machines {
			m.Disk.Free = freeBytes
		}
		w.Run(2 * time.Second)
	}
	for _, key := range []string{"sold", "released", "delisted", "kept"} {
		expect(command.Done, key, command.StockAdd)
	}
	expect(command.Done, "sold", command.Reserve)
	expect(command.Done, "released", command.Reserve)
	leave(1 << 20)
	expect(command.Done, "delisted", command.StockDel)
	leave(216 << 10)
	expect(command.DiskFull, "kept", command.StockDel)
	expect(command.Done, "sold", command.Commit)
	expect(command.Done, "released", command.Release)
}

func TestALeaderReportsTheHistoryThatAnotherNodesDiskAllows(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	leader, _ := w.Leader(w.RangeOf("0").ID)
	before := leader.Member().Host.History().ShortestWindow()
	follower := w.Machines[leader.ID%3]
	follower.Disk.Size, follower.Disk.Free = 1<<30, 200<<20
	w.Run(3 * time.Second)
	if after := leader.Member().Host.History().ShortestWindow(); before != time.Hour || after != 10*time.Second {
		t.Errorf("it reports %v, and %v once the follower is full", before, after)
	}
}

// dropOffersOf loses the offers of a range's snapshots, until release.
func (w *smallDisk) dropOffersOf(d *keyspace.Descriptor) (release func()) {
	offerEnd := d.Append(nil)
	w.Net.Lose = func(topic peer.Topic, message []byte) bool {
		return topic == peer.Snapshot && bytes.HasSuffix(message, offerEnd)
	}
	return func() { w.Net.Lose = nil }
}

func TestBarsLeaveTheLastOfTheReserveForTheEndsOfHolds(t *testing.T) {
	t.Parallel()
	w := newTimeWarp(0)
	defer w.Close()
	for serial, step := range []struct {
		freeBytes uint64
		want      command.Status
	}{{1 << 20, command.Stale}, {216 << 10, command.Unknown}} {
		for _, m := range w.Machines {
			m.Disk.Free = step.freeBytes
		}
		w.Run(2 * time.Second)
		deleteOfNothing := command.Request{
			Key: "missing", Commands: []command.Command{{Op: command.Del}}, Resent: true,
			Nonce: command.Nonce{Sender: 1, Serial: uint64(serial)}, Stamp: w.Machines[0].Member().Ticks.Reading().Now,
		}
		if got := w.ask(w.clients[0], deleteOfNothing); got.Status != step.want {
			t.Errorf("with %d bytes free, a write in doubt ended %v", step.freeBytes, got.Status)
		}
	}
}
