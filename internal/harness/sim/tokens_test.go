package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

var stolen, good = command.Credential{Record: "token/stolen", Epoch: 1}, command.Credential{Record: "token/good", Epoch: 1}

// inform has nodes catch up with the directory, as those with tokens do when they start.
func (w *testCluster) inform(machines ...*cluster.Machine) {
	for _, m := range machines {
		m.Do(func(m *core.Member) { m.Directory.Inform(func(error) {}) })
		w.Require("it is informed", time.Minute, m.Member().Directory.Informed)
	}
	w.Run(time.Second)
}

// vouched reports whether a node finds a second to vouch for a token.
func (w *testCluster) vouched(m *cluster.Machine, token command.Credential) (vouched bool) {
	ended := false
	m.Do(func(m *core.Member) { m.Host.Vouch(token, func(v bool) { vouched, ended = v, true }) })
	w.Require("a verdict", 2*time.Second, func() bool { return ended })
	return vouched
}

// One node has not heard of a revocation, and nothing tells it so. It hands on a range that it leads, and is given it back.
func TestALeaderThatSleptThroughARevocationRunsNothingForTheToken(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 1} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			w := sizedTestCluster(t, 1, host.DefaultTuning(1, 64<<20), 3, replicas)
			d := w.RangeOf("0")
			if first := w.Machines[0]; replicas == 1 { // the directory's only voter cannot have missed a revocation, so the ranges must spread
				first.Do(func(m *core.Member) { m.SetState(first.ID, directory.Draining, func(error) {}) })
				w.Require("the first node is drained", time.Minute, func() bool { return len(first.Replicas()) == 0 })
				keeper, _ := w.Leader(keyspace.DirectoryRange)
				ranges := w.Ranges()
				d = ranges[slices.IndexFunc(ranges, func(d *keyspace.Descriptor) bool { return d.Members[0].Node != keeper.ID })]
			}
			sleeper, _ := w.Leader(d.ID)
			w.inform(w.Machines...)
			for _, m := range w.Machines {
				if m != sleeper { // without a version, it is not passed on
					m.Do(func(m *core.Member) { m.Directory.Apply([]command.Record{{Name: stolen.Record, Epoch: 2}}, 0) })
				}
			}
			served, sent := map[command.Credential]int{}, 0
			call := func(op command.Op, token command.Credential) []*command.Call {
				q := w.next(op)
				if q.Key, q.Credential = d.Start+"/"+q.Key, token; op == command.Holds {
					q.Commands[0].N = 1
				}
				return []*command.Call{{Request: q, Caller: command.CallerFunc(func(c *command.Call) {
					if c.Status == command.Done {
						served[token]++
					}
				})}}
			}
			send := func(m *core.Member) {
				for _, op := range []command.Op{command.StockAdd, command.StockGet, command.Holds} {
					m.Router.Submit(append(call(op, stolen), call(op, good)...))
					sent++
				}
				streamed := call(command.StockAdd, stolen) // which no redirect keeps away during the election
				streamed[0].Stamp = m.Ticks.Reading().Now
				m.Host.Submit(streamed)
			}
			for _, to := range []*cluster.Machine{w.Machines[sleeper.ID%3], sleeper} {
				leader, _ := w.Leader(d.ID)
				leader.Do(func(m *core.Member) { m.Host.Transfer(d.ID, to.ID) })
				for range 30 {
					sleeper.Do(send)
					w.Run(time.Millisecond)
				}
				w.Run(2 * time.Second)
			}
			if served[stolen] > 0 || served[good] != sent {
				t.Errorf("of %d commands with each token, these were served: %v", sent, served)
			}
			if w.vouched(sleeper, stolen) || !w.vouched(sleeper, good) {
				t.Error("the others should vouch for the good token, and only for that")
			}
			if w.Isolate(sleeper); w.vouched(sleeper, good) {
				t.Error("a node that hears nobody goes by its own word")
			}
		})
	}
}

// The third node is down, so the second cannot find out what it may have forgotten.
func TestANodeThatMayHaveAnOldDiskVouchesForNoToken(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	asker, second := w.Machines[0], w.Machines[1]
	w.inform(w.Machines...)
	w.Machines[2].Kill()
	for _, c := range []struct {
		after   string
		stop    func()
		vouches bool
	}{{"a restart", second.Kill, true}, {"a reboot", second.LosePower, false}, {"a restart since then", second.Kill, false}} {
		c.stop()
		second.Start()
		if w.Run(3 * time.Second); w.vouched(asker, good) != c.vouches {
			t.Errorf("after %s, that it vouches is %v", c.after, !c.vouches)
		}
	}
	w.Machines[2].Start()
	w.Run(5 * time.Second)
	w.inform(second)
	if w.Machines[2].Kill(); !w.vouched(asker, good) {
		t.Error("it does not vouch once it has caught up")
	}
}

// The node asks the directory just once, in vain, which stands for a directory that stays down.
func TestANodeThatCannotVouchHandsOnItsLeaderships(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	uninformed, id, failed := w.Machines[0], w.RangeOf("0").ID, false
	w.inform(w.Machines[1:]...)
	mend := w.Isolate(uninformed)
	w.Run(5 * time.Second)
	uninformed.Do(func(m *core.Member) { m.Directory.Inform(func(err error) { failed = err != nil }) })
	w.Require("it has failed to catch up", time.Minute, func() bool { return failed })
	mend()
	w.Run(10 * time.Second)
	leader, before := w.Leader(id)
	leader.Do(func(m *core.Member) { m.Host.Transfer(id, uninformed.ID) })
	w.Run(2 * time.Second)
	if leader, after := w.Leader(id); leader == nil || leader == uninformed || after.Term != before.Term+2 {
		t.Errorf("it was given the range in term %d, and in term %d the leader is %v", before.Term+1, after.Term, leader)
	}
}

func TestAFullNodeLeadsIfNoOtherCanVouch(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	full, uninformed := w.Machines[0], w.Machines[1:]
	w.inform(full)
	for _, m := range uninformed {
		mend, failed := w.Isolate(m), false
		w.Run(5 * time.Second)
		m.Do(func(m *core.Member) { m.Directory.Inform(func(err error) { failed = err != nil }) })
		w.Require("it has failed to catch up", time.Minute, func() bool { return failed })
		mend()
		w.Run(10 * time.Second)
	}
	requireLeader := func(when string) {
		w.Run(10 * time.Second)
		for _, d := range w.Ranges() {
			if leader, _ := w.Leader(d.ID); leader != full {
				t.Fatalf("%s, %v leads %v", when, leader, d)
			}
		}
	}
	full.Disk.Free = 900 << 20
	requireLeader("once it is full")
	full.Kill()
	w.Run(5 * time.Second)
	full.Start()
	w.Run(5 * time.Second)
	w.inform(full)
	requireLeader("after its restart")
}

// A range's majority must serve while the directory is down, so it cannot refuse a token that was revoked behind a
// network partition. larch token revoke fails meanwhile, and can succeed once the partition has healed.
func TestAMajorityThatWasCutOffFromTheDirectoryRefusesARevokedTokenOnceItIsBack(t *testing.T) {
	t.Parallel()
	w := sizedTestCluster(t, 1, host.DefaultTuning(1, 64<<20), 9, 3)
	for _, founder := range w.Machines[:3] { // so that the ranges spread
		founder.Do(func(m *core.Member) { m.SetState(founder.ID, directory.Draining, func(error) {}) })
		w.Require("a node is drained", time.Minute, func() bool { return len(founder.Replicas()) == 0 })
	}
	w.StallRebalancers()
	w.inform(w.Machines...)
	_, registry := w.Leader(keyspace.DirectoryRange)
	for _, d := range w.Ranges() {
		var side []*cluster.Machine
		for _, member := range d.Members {
			if _, knows := registry.Range.On(member.Node); !knows {
				side = append(side, w.Machine(member.Node))
			}
		}
		if len(side) < 2 {
			continue
		}
		heal := w.Isolate(side...)
		w.Run(5 * time.Second)
		revoked := false
		becomes := func(value string) func(string) (string, error) {
			return func(string) (string, error) { return value, nil }
		}
		leader, _ := w.Leader(keyspace.DirectoryRange)
		leader.Do(func(m *core.Member) {
			m.Directory.Update(stolen.Record, becomes("made"), func(error) {
				m.Directory.Update(stolen.Record, becomes("revoked"), func(err error) { revoked = err == nil })
			})
		})
		w.Require("the token is revoked", time.Minute, func() bool { return revoked })
		if w.Run(10 * time.Second); !w.vouched(side[0], good) {
			t.Errorf("%v refuse a good token without the directory", side)
		}
		heal()
		if w.Run(10 * time.Second); w.vouched(side[0], stolen) || !w.vouched(side[0], good) {
			t.Errorf("%v do not tell the revoked token from a good one", side)
		}
		return
	}
	t.Fatal("no range has a majority apart from the directory")
}

// A revocation does not wait for a retired node, so no node may lean on one, even if it has not heard of the removal.
func TestARemovedNodeRetiresItselfAndVouchesForNoToken(t *testing.T) {
	t.Parallel()
	w := sizedTestCluster(t, 1, host.DefaultTuning(1, 64<<20), 5, 3)
	w.inform(w.Machines...)
	first, unaware, removed := w.Machines[0], w.Machines[3], w.Machines[4]
	first.Do(func(m *core.Member) { m.SetState(removed.ID, directory.Draining, func(error) {}) })
	w.Require("the node is drained", time.Minute, func() bool { return len(removed.Replicas()) == 0 })
	if first.Member().Directory.Retired(removed.ID) {
		t.Fatal("a drained node is retired")
	}

	// The removed node hears of its removal in a way that it passes on to nobody.
	heal := w.Isolate(unaware, removed)
	unaware.Do(func(m *core.Member) { m.Liveness.Watch(removed.ID) })
	if w.Run(2 * time.Second); !w.vouched(unaware, good) {
		t.Fatal("the pair does not vouch even before the removal")
	}
	first.Do(func(m *core.Member) { m.SetState(removed.ID, directory.Removed, func(error) {}) })
	w.Require("the node is removed", time.Minute, func() bool { return first.Member().Removed(removed.ID) })
	news := first.Member().Directory.Record(fmt.Sprint("node/", uint64(removed.ID)))
	news.Version = 0
	removed.Do(func(m *core.Member) { m.Directory.Apply([]command.Record{news}, 0) })
	if w.Run(time.Millisecond); w.vouched(unaware, good) {
		t.Error("a node that knows of its removal vouches for a token")
	}
	if unaware.Member().Removed(removed.ID) || !removed.Member().Removed(removed.ID) {
		t.Fatal("the news has not reached just the removed node")
	}
	heal()
	w.Require("the node is retired", time.Minute, func() bool { return first.Member().Directory.Retired(removed.ID) })
	if w.Run(2 * time.Second); w.vouched(removed, good) {
		t.Error("a member vouches to a removed node")
	}
}
