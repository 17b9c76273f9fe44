package admission

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

const (
	roundTime   = 1500 * time.Microsecond // whatever its calls
	callTime    = 8 * time.Microsecond
	refusalTime = time.Microsecond
	roundCalls  = 768  // are read in one
	turnCalls   = 7200 // are read before a connection has its next turn
	callRounds  = 3    // pass before a call is answered
	// capacity is the calls a second that full rounds serve.
	capacity = roundCalls * float64(time.Second) / float64(roundTime+roundCalls*callTime)
)

// busyNode works in rounds, on input that waits in its sockets.
type busyNode struct {
	*node
	otherWork time.Duration // in each round

	unread    float64
	counted   int // of the unread calls, at countedAt
	countedAt time.Duration
	begun     [callRounds]int64
	rounds    int
}

type outcome struct {
	servedShare float64 // of the capacity
	refused     int
	lastWait    time.Duration // of input, at the end
}

func newBusyNode() *busyNode {
	n := &busyNode{node: newNode()}
	n.WatchFront(func() time.Duration { return time.Duration(min(n.unread, turnCalls)) * callTime })
	n.run(0.6, 3*time.Second)
	return n
}

// run offers a multiple of the capacity.
func (n *busyNode) run(load float64, d time.Duration) (o outcome) {
	for end := n.Now() + d; n.Now() < end; {
		admitted, refused := n.read()
		took := roundTime + n.otherWork + time.Duration(admitted)*callTime + time.Duration(refused)*refusalTime
		n.main.wait, n.disk.wait = took, took
		n.pass(load, took)
		o.servedShare, o.refused = o.servedShare+float64(admitted)/capacity/d.Seconds(), o.refused+refused
	}
	o.lastWait = time.Duration(n.unread / (load * capacity) * float64(time.Second))
	return o
}

func (n *busyNode) pass(load float64, d time.Duration) {
	n.unread += load * capacity * d.Seconds()
	n.Run(d)
}

func (n *busyNode) read() (admitted int64, refused int) {
	if n.counted <= 0 {
		n.counted, n.countedAt = int(n.unread), n.Now()
	}
	call, calls := arrivalOf(command.StockGet), min(int(n.unread), roundCalls)
	call.BacklogMillis = uint16((n.Now() - n.countedAt).Milliseconds())
	n.unread, n.counted, n.rounds = n.unread-float64(calls), n.counted-calls, n.rounds+1

	n.begun[n.rounds%callRounds] = 0
	quota := n.Open(Serving, n.begun[0]+n.begun[1]+n.begun[2])
	defer quota.Close()
	for range calls {
		if quota.Take(call) {
			admitted++
		}
	}
	n.begun[n.rounds%callRounds] = admitted
	return admitted, calls - int(admitted)
}

// Its calls under way never reach their floor, so only the wait of its input can have any refused.
func TestAnOverloadedNodeKeepsItsInputShortAndGoesOnServing(t *testing.T) {
	const load = 1.5 // which is what routers send to a node that refuses
	n := newBusyNode()
	if o := n.run(load, 20*time.Second); o.servedShare < 0.75 || o.lastWait > 100*time.Millisecond {
		t.Errorf("during the overload: %+v", o)
	}
	n.run(0.6, 500*time.Millisecond)
	if o := n.run(0.6, time.Second); o.refused > 0 || o.lastWait > 10*time.Millisecond {
		t.Errorf("half a second after it: %+v", o)
	}
}

func TestOnlyTheConnectionWithABacklogIsRefused(t *testing.T) {
	n, prompt := newNode(), arrivalOf(command.StockGet)
	n.main.wait = 3 * target
	n.offer(prompt, leastCalls-1)
	for range 1000 { // so that the floor rises
		quota := n.Open(Serving, leastCalls/2)
		for range leastCalls / 2 {
			quota.Take(prompt)
		}
		quota.Close()
		n.Run(time.Millisecond)
	}
	late, lateRelease := arrivalOf(command.StockGet), arrivalOf(command.Release)
	late.BacklogMillis = uint16(leastPatience.Milliseconds()) + 1
	lateRelease.BacklogMillis = late.BacklogMillis
	quota := n.Open(Serving, 2*leastCalls)
	if got := [...]bool{quota.Take(prompt), quota.Take(late), quota.Take(lateRelease)}; got != [...]bool{true, false, true} {
		t.Errorf("a prompt read, a late one and a late release are admitted: %v", got)
	}
}

// As during a catch-up, or on a machine whose host takes its processors.
func TestANodeThatKeepsUpRefusesNothingThoughItsTasksWait(t *testing.T) {
	n := newBusyNode()
	n.otherWork = 7 * time.Millisecond
	if o := n.run(0.45, 10*time.Second); o.refused > 0 || n.Delay() <= target {
		t.Errorf("with tasks that wait for %v: %+v", n.Delay(), o)
	}
}

func TestANodeCatchesUpAfterAPauseWithoutRefusing(t *testing.T) {
	n := newBusyNode()
	n.run(0.75, 2*time.Second)
	n.pass(0.75, 150*time.Millisecond)
	if o := n.run(0.75, 2*time.Second); o.refused > 0 {
		t.Errorf("%+v", o)
	}
}

// Each pause but the first comes before the last one's arrears have been worked off.
func TestANodeCatchesUpAfterLongPausesWithoutRefusing(t *testing.T) {
	n := newBusyNode()
	for _, running := range []time.Duration{300 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second} {
		n.pass(0.6, 400*time.Millisecond)
		if o := n.run(0.6, running); o.refused > 0 || n.Shedding() {
			t.Fatalf("%+v", o)
		}
	}
	if o := n.run(0.6, time.Second); o.lastWait > 10*time.Millisecond {
		t.Errorf("afterwards: %+v", o)
	}
}

// It answers more than is usual whenever it runs, but it runs for only a third of the time.
func TestANodeThatPausesMoreThanItCanMakeUpForRefuses(t *testing.T) {
	n, last := newBusyNode(), outcome{}
	for range 30 {
		n.pass(0.6, 400*time.Millisecond)
		last = n.run(0.6, 200*time.Millisecond)
	}
	if last.refused == 0 || last.lastWait > longestCatchUp {
		t.Errorf("%+v", last)
	}
}

func TestArrearsThatDoNotShrinkAreAnOverload(t *testing.T) {
	n := newBusyNode()
	n.otherWork = 9 * time.Millisecond
	if o := n.run(0.6, 3*time.Second); o.refused == 0 || !n.Shedding() || o.lastWait > 200*time.Millisecond {
		t.Errorf("%+v", o)
	}
}

func TestTheCallsOfARangeThatIsTakenOverAreUsualFromTheStart(t *testing.T) {
	const callsPerSec, burst = 100_000, 4 * burstCalls
	for _, isTold := range []bool{false, true} {
		n := newNode()
		n.WatchFront(func() time.Duration { return 3 * target })
		if isTold {
			n.Expect(callsPerSec)
		}
		n.Run(samplePeriod)
		if quota := n.Open(Serving, burst); quota.Take(Arrival{}) != isTold {
			t.Errorf("that it was told is %v, and that it refuses a call behind %d others is too", isTold, burst)
		}
	}
}

func TestABurstThatIsRefusedIsNoSignOfPressure(t *testing.T) {
	n := newNode()
	n.main.wait = 3 * target
	n.offer(arrivalOf(command.StockGet), leastCalls-1)
	quota := n.Open(Serving, 100*burstCalls)
	isAdmitted := quota.Take(Arrival{})
	quota.Close()
	n.Run(samplePeriod)
	if n.Open(Serving, 0); isAdmitted || !n.Refusing() || n.Shedding() {
		t.Errorf("admitted is %v, refusing is %v, and shedding is %v", isAdmitted, n.Refusing(), n.Shedding())
	}
}

// The node of TestANodeThatKeepsUpRefusesNothingThoughItsTasksWait only seems to keep up, if its followers do not.
func TestANodeWhoseFollowersAreBehindLeavesThemTime(t *testing.T) {
	n := newBusyNode()
	n.otherWork, n.lag = 7*time.Millisecond, floorEndsAt[Serving]
	if o := n.run(0.45, 5*time.Second); o.servedShare > 0.3 {
		t.Errorf("while they are behind: %+v", o)
	}
	n.otherWork, n.lag = 0, 0
	n.run(0.45, time.Second)
	if o := n.run(0.45, time.Second); o.refused > 0 {
		t.Errorf("a second after they have caught up: %+v", o)
	}
}

// The lag of an overloaded node's followers hovers around the point at which they begin to compete.
func TestFollowersThatHaveJustBegunToCompeteLeaveTheBatchesLarge(t *testing.T) {
	served := func(lag float64) float64 {
		n := newBusyNode()
		n.otherWork, n.lag = 2*time.Millisecond, lag
		return n.run(1.2, 10*time.Second).servedShare
	}
	if competing, farBehind := served(1.1), served(floorEndsAt[Serving]); competing < 1.25*farBehind {
		t.Errorf("it serves %.2f of its capacity, and %.2f when they are far behind", competing, farBehind)
	}
}

// Routers hold the excess back for a while after a refusal, and then send it all again.
func TestALimitOutlastsTheThrottlesOfItsRouters(t *testing.T) {
	n := newBusyNode()
	n.run(1.5, 3*time.Second)
	n.run(0.6, 500*time.Millisecond)
	late := arrivalOf(command.StockGet)
	late.BacklogMillis = 100
	if quota := n.Open(Serving, 2*leastCalls); quota.Take(late) {
		t.Error("the node has forgotten its overload")
	}
}
