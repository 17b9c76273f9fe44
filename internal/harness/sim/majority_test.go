package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

// refusals sends a command for each range through a node, and counts those that are not answered.
func (w *testCluster) refusals(via *cluster.Machine, op command.Op) (refused int) {
	open := testRanges
	for range testRanges {
		via.Router().Submit([]*command.Call{{Request: w.next(op), Caller: command.CallerFunc(func(c *command.Call) {
			open--
			if c.Status != command.Done {
				refused++
			}
		})}})
	}
	w.Require("every command ends", time.Minute, func() bool { return open == 0 })
	return refused
}

func TestEveryNodeServesEveryRangeAcrossADeadLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newTestCluster(t, seed)
			a, _ := w.Leader(w.RangeOf("0").ID)
			b, bothWays := w.Machines[int(a.ID)%3], seed%2 == 0
			mend := w.Cut(func(from, to *cluster.Machine) bool { return from == a && to == b || bothWays && from == b && to == a })
			w.Run(2 * time.Second)
			for range 10 {
				for _, m := range w.Machines {
					if refused := w.refusals(m, command.StockAdd) + w.refusals(m, command.StockGet); refused > 0 {
						t.Fatalf("%v refused %d commands", m, refused)
					}
				}
				w.Run(200 * time.Millisecond)
			}
			if dead := b.Member().Relay.DeadLinks(); !slices.Equal(dead, []keyspace.NodeID{a.ID}) {
				t.Errorf("%v finds its links to %v dead, and not that to %v", b, dead, a)
			}

			mend()
			w.Run(3 * time.Second)
			a.Kill()
			w.Run(3 * time.Second)
			if dead := b.Member().Relay.DeadLinks(); len(dead) > 0 {
				t.Errorf("once the link is mended and the node dead, %v finds its links to %v dead", b, dead)
			}
		})
	}
}

func TestOnlyANodeThatIsCutOffSaysSo(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	lone := w.Machines[0]
	w.Isolate(lone)
	for range 6 {
		w.Run(10 * time.Second)
		for _, m := range w.Machines {
			if is := m.Member().CutOff(); is != (m == lone) {
				t.Fatalf("with %v cut off, %v says %v", lone, m, is)
			}
		}
	}
}

func TestAFollowerCatchesUpAcrossADeadLink(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	a, _ := w.Leader(w.RangeOf("0").ID)
	b, slowest := w.Machines[int(a.ID)%3], time.Duration(0)
	w.Cut(func(from, to *cluster.Machine) bool { return from == a && to == b || from == b && to == a })
	for range 60 * testRanges { // so that no range is idle, and looks for another leader
		w.insist(w.next(command.StockAdd), time.Second, w.Now(), &slowest)
		w.Run(time.Second / testRanges)
	}
	w.Run(100 * time.Millisecond)
	for _, d := range w.Ranges() {
		_, leading := w.Leader(d.ID)
		if s, _ := b.Replica(d.ID); s.Last+10 < leading.Last {
			t.Errorf("after a minute, %v has %d of the %d entries of r%d", b, s.Last, leading.Last, d.ID)
		}
	}
}

func TestAHungLeaderGivesWayThoughItCannotReachTheWholeMajority(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	a, _ := w.Leader(w.RangeOf("0").ID)
	b, c := w.Machines[a.ID%3], w.Machines[(a.ID+1)%3]
	defer a.HangDisk()()
	w.Cut(func(from, to *cluster.Machine) bool { return from == a && to == b || from == b && to == a })
	w.refusals(c, command.StockAdd)
	w.Run(5 * time.Second)
	if refused := w.refusals(c, command.StockAdd); refused > 0 {
		t.Errorf("%d ranges refused a write", refused)
	}
}

func TestWritesAreTakenWhenOnlyAFullNodeReachesBothOthers(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	a, b, c := w.Machines[0], w.Machines[1], w.Machines[2]
	require := func(commands ...command.Command) {
		w.attempt(command.Request{Key: "0", Commands: commands}, time.Second, func(s command.Status, _ time.Duration) {
			if s != command.Done {
				t.Errorf("%v: %v", commands[0].Op, s)
			}
		})
		w.Run(2 * time.Second)
	}
	require(command.Command{Op: command.StockAdd, N: 1, ID: "id"}, command.Command{Op: command.Reserve, N: 1, M: 600_000, ID: "hold"})
	w.Cut(func(from, to *cluster.Machine) bool { return from == a && to == b || from == b && to == a })
	w.Run(5 * time.Second)
	c.Disk.Free = 900 << 20
	w.Run(10 * time.Second)
	require(command.Command{Op: command.Commit, ID: "hold"})
	if refused := w.refusals(c, command.StockAdd); refused > 0 {
		t.Errorf("%d ranges refused a delivery", refused)
	}
}

// The range has no voter that reaches both the others, and its follower will need a snapshot.
func TestAFollowerCatchesUpThoughEveryVoterHasADeadLink(t *testing.T) {
	t.Parallel()
	tuning := host.DefaultTuning(1, 64<<20)
	tuning.TrimEntries, tuning.FollowerPatience, tuning.SavePeriod, tuning.FlushPeriod = 10, time.Second, time.Second, time.Second
	w, slowest := sizedTestCluster(t, 1, tuning, 4, 3), time.Duration(0)
	d := w.RangeOf("0")
	late := w.Machine(d.Members[0].Node)
	w.Cut(func(from, to *cluster.Machine) bool {
		_, a := d.On(from.ID)
		_, b := d.On(to.ID)
		return a && b && (from == late || to == late)
	})
	for range 30 * testRanges {
		w.insist(w.next(command.StockAdd), time.Second, w.Now(), &slowest)
		w.Run(time.Second / testRanges)
	}
	w.Run(time.Second)
	_, leading := w.Leader(d.ID)
	if s, _ := late.Replica(d.ID); s.Last != leading.Last {
		t.Errorf("%v has %d of the %d entries", late, s.Last, leading.Last)
	}
}

func TestADrainEndsThoughALeaderCannotReachTheNodeThatIsToTakeOver(t *testing.T) {
	t.Parallel()
	w := sizedTestCluster(t, 1, host.DefaultTuning(1, 64<<20), 4, 3)
	d := w.RangeOf("0")
	leader, _ := w.Leader(d.ID)
	var drained, outsider *cluster.Machine
	for _, m := range w.Machines {
		if _, member := d.On(m.ID); !member {
			outsider = m
		} else if m != leader {
			drained = m
		}
	}
	w.Cut(func(from, to *cluster.Machine) bool {
		return from == leader && to == outsider || from == outsider && to == leader
	})
	drained.Do(func(m *core.Member) { m.SetState(drained.ID, directory.Draining, func(error) {}) })
	w.Require("the node is drained", time.Minute, func() bool { return len(drained.Replicas()) == 0 })
}

// The client may also reach one member, which reaches no other.
func TestAClientIsServedThoughItReachesNoMemberOfTheRange(t *testing.T) {
	t.Parallel()
	for reached := range 2 {
		t.Run(fmt.Sprint(reached), func(t *testing.T) {
			w := sizedTestCluster(t, 1, host.DefaultTuning(1, 64<<20), 5, 3)
			var members []*cluster.Machine
			for _, m := range w.RangeOf("0").Members {
				members = append(members, w.Machine(m.Node))
			}
			w.Isolate(members[:reached]...)
			w.client.CutOffFrom(members[reached:]...)
			require := func(want command.Status, c command.Command) (n int64) {
				t.Helper()
				call := &command.Call{Request: command.Request{Key: "0", Commands: []command.Command{c}}, Caller: command.CallerFunc(func(c *command.Call) { c.Tag++ })}
				w.client.SubmitWithin(call, 3*time.Second)
				if w.Require("it ends", time.Minute, func() bool { return call.Tag > 0 }); call.Status != want {
					t.Fatalf("%v ended %v", c.Op, call.Status)
				} else if want == command.Done {
					n = call.Results[0].N
				}
				return n
			}
			for i := range int64(20) {
				if n := require(command.Done, command.Command{Op: command.Incr, N: 1}); n != i+1 {
					t.Fatalf("increment %d made %d", i+1, n)
				}
			}
			require(command.Done, command.Command{Op: command.Exists})
			for _, m := range members {
				m.Kill()
			}
			w.Run(time.Second)
			require(command.Unavailable, command.Command{Op: command.Incr, N: 1}) // and not Unknown
		})
	}
}

func TestAClientIsServedThoughItCannotReachTheLeader(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	leader, _ := w.Leader(w.RangeOf("0").ID)
	w.client.CutOffFrom(leader)
	served := 0
	for _, op := range []command.Op{command.StockGet, command.StockAdd} {
		for range testRanges {
			w.attempt(w.next(op), 2*time.Second, func(s command.Status, _ time.Duration) {
				if s == command.Done {
					served++
				}
			})
		}
	}
	w.Run(3 * time.Second)
	if served != 2*testRanges {
		t.Errorf("%d of %d commands were served", served, 2*testRanges)
	}
}

func TestNoLeadershipGoesToADiskThatStallsOnAndOff(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	leader, _ := w.Leader(w.RangeOf("0").ID)
	slow, slowest := w.Machines[int(leader.ID)%3], time.Duration(0)
	write := func() { w.insist(w.next(command.StockAdd), 10*time.Second, w.Now(), &slowest) }
	slow.SlowSync = 1500 * time.Millisecond
	for range 5 {
		write()
		w.Run(2 * time.Second) // the disk stalls, and then looks well, and its node has every entry
		leader.Do(func(m *core.Member) { m.Host.Transfer(w.RangeOf("0").ID, slow.ID) })
		w.Run(time.Millisecond)
		for range testRanges {
			write()
		}
		w.Run(4 * time.Second)
	}
	if slowest > 100*time.Millisecond { // even a transfer that is given up holds writes for longer
		t.Errorf("a write took %v", slowest)
	}
}

func TestAClusterWhoseDisksAreAllSlowGoesOnServing(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{500 * time.Millisecond, 1200 * time.Millisecond, 2 * time.Second} {
		t.Run(sync.String(), func(t *testing.T) {
			w, slowest := newTestCluster(t, 1), time.Duration(0)
			for _, m := range w.Machines {
				m.SlowSync = sync
			}
			for range 60 {
				w.insist(w.next(command.StockAdd), 10*time.Second, w.Now(), &slowest)
				w.Run(time.Second)
			}
			w.Run(time.Minute)
			t.Log(slowest)
			if slowest > 8*sync {
				t.Errorf("a write took %v", slowest)
			}
		})
	}
}

func TestADrainEndsThoughEveryDiskIsSlow(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{700 * time.Millisecond, 1300 * time.Millisecond, 2 * time.Second} {
		t.Run(sync.String(), func(t *testing.T) {
			w := sizedTestCluster(t, 1, host.DefaultTuning(1, 64<<20), 4, 3)
			drained, _ := w.Leader(w.RangeOf("0").ID)
			for _, m := range w.Machines {
				m.SlowSync = sync
			}
			var asked bool
			drained.Do(func(m *core.Member) {
				m.SetState(drained.ID, directory.Draining, func(err error) { asked = err == nil })
			})
			w.Require("the drain is recorded", time.Minute, func() bool { return asked })
			w.Require("the drain ends", 3*time.Minute, func() bool { return len(drained.Replicas()) == 0 })
		})
	}
}

func TestADiskHasStalledOnlyIfItIsSlowerThanItsNeighbours(t *testing.T) {
	t.Parallel()
	const sync = 1500 * time.Millisecond
	w, slowest := newTestCluster(t, 1), time.Duration(0)
	first := w.Machines[0]
	stallsWithin := func(d time.Duration) (stalled bool) {
		for end := w.Now() + d; w.Now() < end; w.Run(100 * time.Millisecond) {
			w.insist(w.next(command.StockAdd), 10*time.Second, w.Now(), &slowest)
			stalled = stalled || first.Member().Host.Health().Stalled
		}
		return stalled
	}
	for i, m := range w.Machines {
		m.SlowSync = sync
		stallsWithin(10 * time.Second)
		if stalled := stallsWithin(5 * time.Second); stalled != (i < 2) {
			t.Errorf("with %d slow disks of three, stalled is %v", i+1, stalled)
		}
	}
	w.Require("the operator is still told", 10*time.Second, func() bool {
		w.insist(w.next(command.StockAdd), 10*time.Second, w.Now(), &slowest)
		return first.Member().Host.Stats().Overdue
	})
	defer first.HangDisk()()
	if !stallsWithin(2*sync + 1500*time.Millisecond) {
		t.Error("a disk that hangs among slow ones is not found")
	}
}

func TestASlowVoterDoesNotSplitTheVote(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newTestCluster(t, seed)
			dead, _ := w.Leader(w.RangeOf("0").ID)
			w.Machines[int(dead.ID)%3].SlowSync = 800 * time.Millisecond
			dead.Kill()
			w.Require("every range has a leader", 8*time.Second, func() bool {
				return !slices.ContainsFunc(w.Ranges(), func(d *keyspace.Descriptor) bool {
					leader, _ := w.Leader(d.ID)
					return leader == nil
				})
			})
		})
	}
}

func TestCatchingUpWaitsForCompactionsUnlessTheRangeWaitsForIt(t *testing.T) {
	t.Parallel()
	tuning := host.DefaultTuning(1, 64<<20)
	tuning.JournalBytes, tuning.SaveBytes = 4<<20, 1
	w, slowest := tunedTestCluster(t, 1, tuning), time.Duration(0)
	id := w.RangeOf("0").ID
	leader, _ := w.Leader(id)
	late, other := w.Machines[leader.ID%3], w.Machines[(leader.ID+1)%3]
	set := func(prefix string, bytes int) {
		q := w.next(command.Set)
		q.Key, q.Commands[0].ID, q.Commands[0].Value = prefix+q.Key, "", strings.Repeat("v", bytes)
		w.insist(q, time.Second, w.Now(), &slowest)
		w.Run(100 * time.Millisecond)
	}
	for _, pool := range late.Process().Pools() {
		if strings.HasPrefix(pool.Name, "compact") {
			defer pool.Stall()()
		}
	}
	for !late.Member().Host.Stats().CompactionBehind {
		set("1", 512<<10)
	}
	mend := w.Isolate(late)
	set("0", 600<<10) // too large to share a message with a later entry
	set("0", 1)
	mend()
	w.Run(3 * time.Second)
	_, led := w.Leader(id)
	if s, _ := late.Replica(id); s.Last >= led.Last {
		t.Error("the follower caught up while its compactions were behind")
	}

	other.Kill()
	set("0", 1)
	w.Require("the follower catches up once it is needed", 3*time.Second, func() bool {
		s, _ := late.Replica(id)
		return s.Committed > led.Last
	})
}

func TestADiskThatHangsAmongSlowOnesGivesUpItsRanges(t *testing.T) {
	t.Parallel()
	const slow = 1300 * time.Millisecond
	for _, own := range []time.Duration{slow, 0} {
		t.Run(fmt.Sprint(own), func(t *testing.T) {
			w, slowest := newTestCluster(t, 1), time.Duration(0)
			write := func(d time.Duration) {
				for end := w.Now() + d; w.Now() < end; w.Run(100 * time.Millisecond) {
					w.insist(w.next(command.StockAdd), 10*time.Second, w.Now(), &slowest)
				}
			}
			hung, _ := w.Leader(w.RangeOf("0").ID)
			for _, m := range w.Machines {
				m.SlowSync = slow
			}
			hung.SlowSync = own
			write(20 * time.Second)
			waiting := func() []*keyspace.Descriptor {
				return slices.DeleteFunc(w.Ranges(), func(d *keyspace.Descriptor) bool {
					leader, _ := w.Leader(d.ID)
					return leader != nil && leader != hung
				})
			}
			defer hung.HangDisk()()
			if write(18 * time.Second); own == slow && len(waiting()) > testRanges/2 { // some votes are split
				t.Errorf("after 18 s, no other node leads %v", waiting())
			}
			if write(time.Minute); len(waiting()) > 0 {
				t.Errorf("a minute later, no other node leads %v", waiting())
			}
		})
	}
}
