package admission

import (
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

// lagging is a pool in which every task waits for so long.
type lagging struct {
	rt   sched.Runtime
	wait time.Duration
}

func (p *lagging) Submit(t sched.Task) { p.rt.After(p.wait, t.Run) }

type node struct {
	*world.World
	*Controller
	main, disk lagging
	lag        float64 // of its followers
}

func newNode() *node {
	n := &node{World: world.New(1, nil)}
	rt := n.Spawn(0)
	n.main.rt, n.disk.rt = rt, rt
	n.Controller = New(Config{Runtime: rt, Main: &n.main})
	n.WatchRanges(func() float64 { return n.lag }, &n.disk)
	return n
}

func callOf(op command.Op, value string) *command.Call {
	return &command.Call{Request: command.Request{Key: "k", Commands: []command.Command{{Op: op, Value: value}}}}
}

func arrivalOf(op command.Op) Arrival { return Arrival{Rank: op.Rank()} }

// offer asks each stage, a thousand times in a second, for one more call beside those under way. It returns the last answers.
func (n *node) offer(call Arrival, underWay int64) (admitted [stages]bool) {
	for range 1000 {
		for stage := range stages {
			quota := n.Open(stage, underWay)
			admitted[stage] = quota.Take(call)
			quota.Close()
		}
		n.Run(time.Millisecond)
	}
	return admitted
}

func TestOnlyTheStagesThatWaitForAPoolAreLimitedByIt(t *testing.T) {
	n, read := newNode(), arrivalOf(command.StockGet)
	for _, c := range []struct {
		main, disk time.Duration
		want       [stages]bool
	}{
		{target / 3, target / 3, [stages]bool{true, true}},
		{0, 3 * target, [stages]bool{Routing: true}},
		{3 * target, 0, [stages]bool{}},
		{0, 0, [stages]bool{true, true}},
	} {
		n.main.wait, n.disk.wait = c.main, c.disk
		n.offer(read, 0)
		if got := n.offer(read, 4*burstCalls); got != c.want {
			t.Errorf("with waits of %v and %v, the stages admit %v", c.main, c.disk, got)
		}
	}
}

func TestAStuckRangeLeavesMemoryForOthersAndLargeWritesForStock(t *testing.T) {
	var stuck, other Share
	n, large, stock := newNode(), callOf(command.Set, strings.Repeat("v", largeCallBytes)), callOf(command.Reserve, "")
	var tally Tally
	for n.Charge(&tally, &stuck, large) {
	}
	if !n.Charge(&tally, &stuck, stock) {
		t.Error("large writes have shut out stock")
	}
	for n.Charge(&tally, &stuck, stock) {
	}
	if !n.Charge(&tally, &other, stock) {
		t.Error("one range has shut out another")
	}
	n.Release(&other, stock)
	if !other.Idle() {
		t.Error("a range with no calls has memory booked")
	}
}

func TestConnectionsThatWaitForTheirTurnsLimitEveryStage(t *testing.T) {
	n, read := newNode(), arrivalOf(command.StockGet)
	n.WatchFront(func() time.Duration { return 3 * target })
	if got := n.offer(read, 4*burstCalls); got != [stages]bool{} {
		t.Errorf("the stages admit %v", got)
	}
}

// The clients keep their pipelines full, so their connections wait for as long whatever the node answers.
func TestConnectionsThatAlwaysWaitCannotHaveNearlyEverythingRefused(t *testing.T) {
	const readEachMillisecond, millisecondsEach = 1000, 30
	n, read := newNode(), arrivalOf(command.StockGet)
	n.WatchFront(func() time.Duration { return 3 * target })
	var begun [millisecondsEach]int64
	var underWay, admitted int64
	for ms := range 4000 {
		slot := &begun[ms%millisecondsEach]
		underWay, *slot = underWay-*slot, 0
		quota := n.Open(Routing, underWay)
		for range readEachMillisecond {
			if quota.Take(read) {
				*slot++
			}
		}
		quota.Close()
		if underWay += *slot; ms >= 3000 {
			admitted += *slot
		}
		n.Run(time.Millisecond)
	}
	if percent := admitted / (10 * readEachMillisecond); percent < 6 || percent > 10 {
		t.Errorf("%d%% of the last second's calls were admitted", percent)
	}
}

func TestNewCommandsAreRefusedFirstAndTheDriversWritesNever(t *testing.T) {
	n := newNode()
	n.main.wait = 3 * target
	n.offer(arrivalOf(command.CartReserve), 4*burstCalls)
	for _, c := range []struct {
		op     command.Op
		behind int64 // the fewest of the queues below behind which it is refused, or zero
	}{
		{command.StockAdd, 2 * leastCalls}, {command.CartPeek, 100 * leastCalls},
		{command.CartCommit, 100 * leastCalls}, {command.CartRelease, 100 * leastCalls},
		{command.CartLine, 0}, {command.CartNote, 0}, {command.CartTend, 0}, {command.StockSettle, 0},
	} {
		for _, underWay := range []int64{leastCalls / 2, 2 * leastCalls, 3 * leastCalls, 100 * leastCalls} {
			quota := n.Open(Serving, underWay)
			if want := c.behind == 0 || underWay < c.behind; quota.Take(arrivalOf(c.op)) != want {
				t.Errorf("op %d behind %d calls: admitted is not %v", c.op, underWay, want)
			}
		}
	}
}

// Each batch finds room for 128 more calls, and is offered 1,024 of which every other is a reserve.
func TestReservesAreFavouredButCannotShutOutReads(t *testing.T) {
	n := newNode()
	n.main.wait = 3 * target
	n.offer(arrivalOf(command.StockGet), 4*burstCalls)
	var admitted [command.Reserving + 1]int
	for range 100 {
		quota := n.Open(Serving, leastCalls/2)
		for i := range 1024 {
			if rank := command.Rank(i % 2); quota.Take(Arrival{Rank: rank}) {
				admitted[rank]++
			}
		}
		quota.Close()
	}
	reads, reserves := admitted[command.Ordinary], admitted[command.Reserving]
	if paid, earned := (reserves-reads)*callsPerFavour, reads+reserves; paid < earned-mostCredit || paid > earned+mostCredit {
		t.Errorf("%d reads and %d reserves were admitted", reads, reserves)
	}
}

func TestACallThatHasBeenRoutedIsRefusedAfterOneThatHasNot(t *testing.T) {
	n := newNode()
	n.main.wait = 3 * target
	n.offer(arrivalOf(command.StockGet), 4*burstCalls)
	near, far := n.Open(Serving, leastCalls*3/2), n.Open(Serving, 3*leastCalls)
	got := [...]bool{near.Take(Arrival{}), near.Take(Arrival{Routed: true}), far.Take(Arrival{Routed: true})}
	if got != [...]bool{false, true, false} {
		t.Errorf("a direct call, a routed one and one behind a far longer queue are admitted: %v", got)
	}
}
