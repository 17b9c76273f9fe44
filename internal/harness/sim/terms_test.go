package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

var talliedKeys = []string{"0/a", "0/m", "0/z"}

// Followers compare every save, while terms change within moments of splits, merges, changes of members, restarts and
// stalls. Followers compare each save with its entries, and at the end each delivery must have counted once.
func TestSavesAreComparedRightlyAcrossTerms(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			tuning := host.DefaultTuning(1, 64<<20)
			tuning.CompareNodeRate, tuning.CompareRangeRate = 0, 0
			tuning.TrimEntries, tuning.FlushPeriod, tuning.FollowerPatience = 10, time.Second/2, time.Second/2
			w := sizedTestCluster(t, seed, tuning, 4, 3)
			stop := w.deliverSteadily()
			for range 30 {
				w.Run(w.Between(time.Second/4, 2*time.Second))
				w.upsetTerm(world.Pick(w.World, talliedKeys...))
			}
			reader := &feedReader{Cluster: w.Cluster, client: w.client}
			for key, sent := range stop() {
				get := command.Request{Key: key, Commands: []command.Command{{Op: command.StockGet}}}
				if got := reader.ask(get); got.N != sent {
					t.Errorf("%s has %d, after %d deliveries", key, got.N, sent)
				}
			}
			w.Run(5 * time.Second) // for the last fault to end
			w.Settle(w.Now()+recoveryLimit, w.Lagging)
			w.VerifyAll(w.Now() + recoveryLimit)
			compared := 0
			for _, m := range w.Machines {
				compared += m.Events[observe.SaveAudited]
			}
			if compared < 30 {
				t.Errorf("only %d saves were compared", compared)
			}
		})
	}
}

// deliverSteadily adds one unit to some key every 10 ms. stop waits until all are confirmed, and counts them by key.
func (w *testCluster) deliverSteadily() (stop func() map[string]int64) {
	sent, unconfirmed, stopped := map[string]int64{}, 0, false
	var insist func(command.Request)
	insist = func(q command.Request) {
		w.client.Submit([]*command.Call{{Request: q, Caller: command.CallerFunc(func(call *command.Call) {
			if call.Status == command.Done {
				unconfirmed--
			} else {
				w.After(100*time.Millisecond, func() { insist(q) })
			}
		})}})
	}
	var deliver func()
	deliver = func() {
		if key := world.Pick(w.World, talliedKeys...); !stopped {
			sent[key]++
			unconfirmed++
			add := command.Command{Op: command.StockAdd, ID: fmt.Sprint(sent[key]), N: 1}
			insist(command.Request{Key: key, Commands: []command.Command{add}})
			w.After(10*time.Millisecond, deliver)
		}
	}
	deliver()
	return func() map[string]int64 {
		stopped = true
		w.Require("every delivery is confirmed", recoveryLimit, func() bool { return unconfirmed == 0 })
		return sent
	}
}

// upsetTerm has a key's range change its leader once or twice, at about the moment when something else befalls it.
func (w *testCluster) upsetTerm(key string) {
	atLeader := func(f func(*core.Member)) {
		w.After(w.Spread(100*time.Microsecond, 60*time.Millisecond), func() {
			if leader, _ := w.Leader(w.RangeOf(key).ID); leader != nil {
				leader.Do(f)
			}
		})
	}
	anyMember := func() *cluster.Machine { return w.Machine(world.Pick(w.World, w.RangeOf(key).Members...).Node) }
	for range 1 + w.IntN(2) {
		atLeader(func(m *core.Member) { m.Host.Transfer(w.RangeOf(key).ID, anyMember().ID) })
	}
	switch victim, spell := anyMember(), w.Spread(10*time.Millisecond, 4*time.Second); w.IntN(6) {
	case 0:
		atLeader(func(m *core.Member) { m.Split(key, func(error) {}) })
	case 1:
		atLeader(func(m *core.Member) { m.Merge(w.RangeOf(key).End, func(error) {}) })
	case 2:
		atLeader(func(m *core.Member) { w.advanceMove(m, w.RangeOf(key)) })
	case 3:
		victim.Kill()
		w.After(spell, victim.Start)
	case 4:
		w.After(spell, w.Isolate(victim))
	case 5:
		if victim.Process() == nil {
			return
		}
		for _, pool := range victim.Process().Pools() {
			if pool.Name == "apply" || pool.Name == "apply-low" { // so that it may be elected and deposed unawares
				w.After(spell, pool.Stall())
			}
		}
	}
}

// advanceMove has a leader take the next step towards putting a learner in the place of its range's first voter.
func (w *testCluster) advanceMove(leader *core.Member, d *keyspace.Descriptor) {
	change := keyspace.Change{Step: keyspace.EnterJoint}
	for _, member := range d.Members[1:] {
		change.Voters = append(change.Voters, member.Node)
	}
	for _, m := range w.Machines {
		if _, isMember := d.On(m.ID); !isMember && m.Member() == nil {
			return
		} else if !isMember {
			change = keyspace.Change{Step: keyspace.AddLearner, Node: m.ID, Store: m.Member().Store}
		}
	}
	if d.IsJoint() {
		change = keyspace.Change{Step: keyspace.LeaveJoint}
	}
	leader.Host.Change(d.ID, d.Epoch, change, func(error) {})
}
