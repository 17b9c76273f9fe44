package admission

import (
	"testing"
	"time"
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

func TestCallsThatKeepExpiringUnreadAreAnOverloadAndOneBurstOfThemIsNot(t *testing.T) {
	n := newNode()
	expire := func(d time.Duration) (isOverloaded bool) {
		for range d / time.Millisecond {
			quota := n.Open(Serving, 0)
			isOverloaded = quota.NoteExpired()
			quota.Close()
			n.Run(time.Millisecond)
		}
		return isOverloaded
	}
	if expire(responseTime / 2) {
		t.Error("a burst is taken for an overload")
	}
	if !expire(responseTime) {
		t.Error("the overload is not found")
	}
	if share := n.limits[Serving].share; share > 2*leastShare {
		t.Errorf("the bounds have shrunk only to %.2f", share)
	}
}
