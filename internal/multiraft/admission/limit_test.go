package admission

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

func TestAPauseDoesNotEndARunOfRefusals(t *testing.T) {
	var l limit
	var now time.Duration
	for range 10 { // it refuses whenever it runs
		for range responseTime * 3 / 4 / samplePeriod {
			now += samplePeriod
			l.followRefusals(now, samplePeriod, 1)
		}
		now += 2 * linger
		l.followRefusals(now, 2*linger, 1)
	}
	if !l.overloaded(now) {
		t.Error("it is not found overloaded, so its arrears are excused")
	}
}

// expire has a call expire every millisecond.
func (n *node) expire(d, backlog time.Duration) (isOverloaded bool) {
	for range d / time.Millisecond {
		quota := n.Open(Serving, leastCalls)
		isOverloaded = quota.NoteExpired(uint16(backlog.Milliseconds()))
		quota.Close()
		n.Run(time.Millisecond)
	}
	return isOverloaded
}

func TestCallsThatExpireOnTheirWayAreNoOverload(t *testing.T) {
	n := newNode()
	if n.expire(10*responseTime, 0) {
		t.Error("an idle node is taken to be overloaded")
	}
	if n.main.wait = 3 * target; !n.expire(2*responseTime, 0) {
		t.Error("calls that expire behind late tasks are no overload either")
	}
}

func TestCallsThatKeepExpiringUnreadAreAnOverloadAndOneBurstOfThemIsNot(t *testing.T) {
	n := newNode()
	if n.expire(responseTime/2, 2*target) {
		t.Error("a burst is taken for an overload")
	}
	if !n.expire(responseTime, 2*target) {
		t.Error("the overload is not found")
	}
	if share := n.limits[Serving].share; share > 2*leastShare {
		t.Errorf("the bounds have shrunk only to %.2f", share)
	}
}

func TestBurstsOfRefusalsProlongAnOverloadOnlyWhileItsBoundsAreTightest(t *testing.T) {
	for share, want := range map[float64]bool{leastShare: true, 2 * leastShare: false} {
		l, now := limit{share: share}, time.Duration(0)
		l.overloadedUntil.Store(int64(staysInForce))
		for range 10 {
			for range 3 * linger / samplePeriod {
				now += samplePeriod
				l.followRefusals(now, samplePeriod, 0)
			}
			l.followRefusals(now, samplePeriod, 1)
		}
		if l.overloaded(now) != want {
			t.Errorf("with %.2f of its bounds, that it is overloaded is %v", share, !want)
		}
	}
}

func TestCallsThatWaitForSlowSyncsLeaveRoomForOthers(t *testing.T) {
	const waiting = 3 * leastCalls / 2 // of a thousand calls a second
	for syncTime, want := range map[time.Duration]bool{time.Millisecond: false, 300 * time.Millisecond: true} {
		n, read := newNode(), arrivalOf(command.StockGet)
		n.WatchSyncs(func() time.Duration { return syncTime })
		n.Settle(&Tally{calls: waiting})
		n.offer(read, waiting)
		n.main.wait = 3 * target
		n.offer(read, waiting)
		if got := n.offer(read, waiting); got != [stages]bool{want, want} {
			t.Errorf("with syncs of %v, the stages admit %v", syncTime, got)
		}
	}
}

// The node has been late, and its processors are now idle. Its calls under way wait for a starved follower.
func TestCallsThatWaitForAFollowerLeaveRoomForOthers(t *testing.T) {
	const waiting = 2 * burstCalls
	n, read := newNode(), arrivalOf(command.StockGet)
	n.main.wait = 3 * target
	n.offer(read, waiting)
	n.main.wait = 0
	if !n.offer(read, waiting)[Serving] {
		t.Error("a read is refused though no task has waited for a second")
	}
	n.main.wait = 3 * target
	n.offer(read, waiting)
	if n.offer(read, waiting)[Serving] {
		t.Error("the room has outlasted two seconds of late tasks")
	}
}
