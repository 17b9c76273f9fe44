package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/multiraft/host"
)

// These repairs happen at the default settings. Meanwhile a healthy node must go on serving a busy connection.

// repairSite is a cluster with a client that sends a pipeline of deliveries on one connection, twice a second.
type repairSite struct {
	*testCluster
	conn              *cluster.Conn
	servedAt, longest time.Duration // without a pipeline that was done in full
}

func newRepairSite(t *testing.T, nodes int) *repairSite {
	t.Parallel()
	w := &repairSite{testCluster: sizedTestCluster(t, 1, host.DefaultTuning(1, 64<<20), nodes, 3)}
	w.Run(12 * time.Minute) // so that the ranges have horizons
	return w
}

func (w *repairSite) connect(m *cluster.Machine) {
	w.conn, w.servedAt = m.OpenPort().Dial(), w.Now()
	w.pipeline()
}

func (w *repairSite) pipeline() {
	const deliveries = 2
	done := 0
	count := command.CallerFunc(func(c *command.Call) {
		if c.Status == command.Done {
			done++
		}
		if done == deliveries {
			w.servedAt = w.Now()
		}
	})
	for i := range deliveries {
		delivery := command.Command{Op: command.StockAdd, N: 1, ID: fmt.Sprint(w.Now(), i)}
		q := command.Request{Key: fmt.Sprint(w.IntN(testRanges)), Commands: []command.Command{delivery}}
		w.conn.Submit([]*command.Call{{Request: q, Caller: count}})
	}
	w.longest = max(w.longest, w.Now()-w.servedAt)
	w.After(500*time.Millisecond, w.pipeline)
}

// requireService lets more ticks come, and also has the repaired machine take a write as soon as it is ready.
func (w *repairSite) requireService(repaired *cluster.Machine) {
	w.Require("the machine is ready", recoveryLimit, repaired.Ready)
	first := &command.Call{Caller: command.CallerFunc(func(*command.Call) {})}
	first.Key, first.Commands, first.Status = "first", []command.Command{{Op: command.Incr, N: 1}}, command.Unknown
	repaired.OpenPort().Dial().Submit([]*command.Call{first})
	w.Run(130 * time.Second)
	if w.longest > 2*time.Second || w.conn.Frozen() || first.Status != command.Done {
		w.Failf("the client went unserved for %v; its connection is to be closed: %v; a first write ended %v",
			w.longest, w.conn.Frozen(), first.Status)
	}
}

func TestAMachineThatBootsBeforeItsNetworkShutsNobodyOut(t *testing.T) {
	w := newRepairSite(t, 5)
	late := w.Machines[2]
	late.LosePower()
	heal := w.Isolate(late)
	late.Start()
	w.Run(205 * time.Second)
	w.connect(w.Machines[0])
	w.Run(5 * time.Second)
	heal()
	w.requireService(late)
}

func TestAMachineThatReturnsAfterItWasReplacedShutsNobodyOut(t *testing.T) {
	w := newRepairSite(t, 5)
	away := w.Machines[2]
	away.LosePower()
	w.Run(rebalancer.DefaultTuning().ReplaceAfter + 2*time.Minute)
	if _, member := w.RangeOf("0").On(away.ID); member {
		t.Fatal("the machine was not replaced")
	}
	w.connect(w.Machines[0])
	away.Start()
	w.requireService(away)
}

func TestANewMachineInThePlaceOfADeadOneShutsNobodyOut(t *testing.T) {
	w := newRepairSite(t, 3)
	w.Machines[2].LosePower()
	w.Run(time.Second)
	w.connect(w.Machines[0])
	w.Run(time.Second)
	replacement := w.Add()
	replacement.Start()
	w.requireService(replacement)
}

// Logical times follow cluster time. If that began again at zero, they would all but stop.
func TestClusterTimeGoesOnFromTheRangesAfterEveryMachineHasRebooted(t *testing.T) {
	w := newRepairSite(t, 3)
	before, write := w.Machines[0].Member().Clock.Now(), []command.Command{{Op: command.Incr, N: 1}}
	w.insist(command.Request{Key: "0", Commands: write}, time.Second, w.Now(), new(time.Duration))
	w.Run(time.Second)
	for _, m := range w.Machines {
		m.LosePower()
	}
	for _, m := range w.Machines {
		m.Start()
	}
	w.Run(5 * time.Second)
	for _, m := range w.Machines {
		if now := m.Member().Clock.Now(); now < before {
			t.Errorf("on %v it has gone back from %v to %v", m, before, now)
		}
	}
}
