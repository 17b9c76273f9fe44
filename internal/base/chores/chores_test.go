package chores

import (
	"math"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

const cores, pieceTime = 4, time.Millisecond

// node is a simulated one, whose callers take a share of its processors.
type node struct {
	*world.World
	*Budget
	rt          sched.Runtime
	callersLoad float64
	spent       [kinds]time.Duration
}

func newNode(t *testing.T, callersLoad float64) *node {
	n := &node{World: world.New(1, nil), callersLoad: callersLoad}
	t.Cleanup(n.Close)
	n.rt = n.Spawn(0)
	start := n.rt.Now()
	callersTime := func() time.Duration { return time.Duration(float64(n.rt.Now()-start) * n.callersLoad * cores) }
	n.Budget = New(Config{
		Runtime: n.rt, Cores: cores, BytesPerSec: 1 << 20,
		Commands: func() uint64 { return uint64(callersTime() / (20 * time.Microsecond)) },
		CPUTime: func() time.Duration {
			used := callersTime()
			for _, spent := range n.spent {
				used += spent
			}
			return used
		},
	})
	return n
}

// work starts so many chores of a kind, which never end. Each could keep a processor busy.
func (n *node) work(k Kind, chores int) {
	var next func()
	next = func() {
		n.Budget.Await(k, Cost{Time: pieceTime}, func() {
			n.spent[k] += pieceTime
			n.rt.After(pieceTime, next)
		})
	}
	for range chores {
		next()
	}
}

// shares returns the share of the processors that each kind takes in the next seconds, once it has settled.
func (n *node) shares() (shares [kinds]float64) {
	const period = 4 * time.Second
	n.World.Run(time.Second)
	before := n.spent
	n.World.Run(period)
	for k := range kinds {
		shares[k] = float64(n.spent[k]-before[k]) / float64(cores*period)
	}
	return shares
}

func isNear(got, want float64) bool { return math.Abs(got-want) <= want/8 }

func TestAChoreTakesWhatCallersLeaveAndAtLeastTheFloor(t *testing.T) {
	for callersLoad, want := range map[float64]float64{0: 1, 0.2: busyLoad - 0.2, busyLoad: 1. / 16, 0.95: 1. / 16} {
		n := newNode(t, callersLoad)
		n.work(Import, cores)
		if got := n.shares()[Import]; !isNear(got, want) {
			t.Errorf("beside callers that take %v of the node, a chore takes %.3f, want %.3f", callersLoad, got, want)
		}
	}
}

func TestARepairGoesFirstAndTheOtherChoresStillGetOn(t *testing.T) {
	n := newNode(t, 0.9)
	n.work(Repair, 1)
	n.work(Import, 64)
	n.work(Routine, 1)
	got := n.shares()
	if !isNear(got[Repair]+got[Import]+got[Routine], 1./8) || !isNear(got[Repair], 8*got[Import]) || got[Routine] == 0 {
		t.Errorf("the shares are %.4f", got)
	}
}

func TestAVoterIsHeldBackOnlyForAWhile(t *testing.T) {
	n := newNode(t, 0.9)
	n.work(CatchUp, cores)
	early := n.shares()[CatchUp]
	n.World.Run(catchUpPatience)
	if late := n.shares()[CatchUp]; !isNear(early, 1./8) || !isNear(late, 1) {
		t.Errorf("catching up takes %.3f of the node at first, and %.3f later", early, late)
	}
}

func TestTheKindsThatRestoreCopiesMayMoveMoreBytesBesideCallers(t *testing.T) {
	for kind, want := range map[Kind]float64{CatchUp: 32, Repair: 32, Move: 4} {
		n, turns := newNode(t, 0.9), 0
		n.World.Run(time.Second)
		for range 100 {
			n.Budget.Await(kind, Cost{Bytes: 1 << 16}, func() { turns++ })
		}
		if n.World.Run(time.Second - 10*time.Millisecond); !isNear(float64(turns), want) {
			t.Errorf("%d pieces of kind %d began in a second, want %v", turns, kind, want)
		}
	}
}

func TestBytesAreLimitedAndNoneAreSavedUp(t *testing.T) {
	n, turns := newNode(t, 0), 0
	n.World.Run(time.Minute)
	for range 100 {
		n.Budget.Await(Move, Cost{Bytes: 1 << 16}, func() { turns++ })
	}
	if n.World.Run(time.Second - 10*time.Millisecond); turns != 16 {
		t.Errorf("%d pieces of 64 KiB began in a second, at 1 MiB a second", turns)
	}
	if n.TakeTurn(Move, Cost{}) || !n.TakeTurn(Backup, Cost{}) {
		t.Error("a piece must wait behind those of its own kind, and no others")
	}
}

func TestABusyNodeStillSendsAQuarterOfItsBytes(t *testing.T) {
	n, turns := newNode(t, 0.9), 0
	n.World.Run(time.Second)
	for range 100 {
		n.Budget.Await(Move, Cost{Bytes: 1 << 16}, func() { turns++ })
	}
	if n.World.Run(4*time.Second - 10*time.Millisecond); turns != 16 {
		t.Errorf("%d pieces of 64 KiB began in four seconds, on a busy node of 1 MiB a second", turns)
	}
}

func TestAKindHasTheWholeNodeOnlyWhileItGoesOnWithoutCallers(t *testing.T) {
	idle, busy := newNode(t, 0), newNode(t, 0.2)
	for _, n := range []*node{idle, busy} {
		n.World.Run(time.Second)
		n.TakeTurn(Import, Cost{})
	}
	if !idle.HasWholeNode(Import) || idle.HasWholeNode(Scan) || busy.HasWholeNode(Import) {
		t.Error("only the import on the idle node has all of it")
	}
	if idle.World.Run(2 * longPause); idle.HasWholeNode(Import) {
		t.Error("an import that has ended still has its node")
	}
}

func TestJobsRunAFewAtATimeAndAllEnd(t *testing.T) {
	for callersLoad, want := range map[float64]int{0.9: cores / 2, 0: cores} {
		n := newNode(t, callersLoad)
		n.World.Run(time.Second)
		running, most, ended := 0, 0, 0
		for range 10 {
			steps := 0
			n.Budget.Run(Verify, func() (bytes int, last bool) {
				if steps++; steps == 1 {
					running++
				}
				if most, last = max(most, running), steps == 5; last {
					running, ended = running-1, ended+1
				}
				return 1 << 10, last
			})
		}
		if n.World.Run(time.Minute); ended != 10 || most != want {
			t.Errorf("beside callers that take %v, %d of 10 jobs ended, and up to %d ran at once", callersLoad, ended, most)
		}
	}
}

// An export reads one page at a time from one node, and fails if it outlasts the history.
func TestAtThePeakAnExportOfANodesRowsTakesUnderHalfOfTheHistory(t *testing.T) {
	const rows, history = 900_000_000, time.Hour
	const rowTime = 600 * time.Nanosecond // that a host charges for a row, as measured beside checkout
	n := newNode(t, 0.7)
	n.work(Scan, 1)
	if took := time.Duration(float64(rows*rowTime) / (n.shares()[Scan] * cores)); took > history/2 {
		t.Errorf("it takes %v", took)
	}
}
