package overload

import (
	"math"
	"time"

	"github.com/larchkv/larch/internal/sched"
)

const (
	// excess is how many calls a node is sent for each that it serves. Its refusals are how we learn that it has room again.
	excess = 1.5
	// benefit is how many refusals are put down to chance.
	benefit = 8
	// recall is the time in which an outcome loses all but 1/e of its weight.
	recall = 200 * time.Millisecond
)

// Throttle refuses calls on behalf of a node that has lately refused a good part of
// them itself. It is the adaptive throttling of Google's "Site Reliability Engineering",
// with a much shorter memory. The zero Throttle allows everything. It has no lock of its own.
type Throttle struct {
	served, refused float64 // the latter by the node or by us
	agedAt          time.Duration
	until           time.Duration // it lapses unless the node goes on refusing, as one that has handed over its ranges does not
}

// Served notes a call that the node has answered.
func (t *Throttle) Served() { t.served++ }

// Refused notes a call that the node had no time for.
func (t *Throttle) Refused(now time.Duration) { t.refused, t.until = t.refused+1, now+recall/2 }

// Allows reports whether to send a call.
func (t *Throttle) Allows(rt sched.Runtime, now time.Duration) bool {
	if elapsed := now - t.agedAt; elapsed >= recall/16 {
		kept := math.Exp(-float64(elapsed) / float64(recall))
		t.served, t.refused, t.agedAt = t.served*kept, t.refused*kept, now
	}
	if now >= t.until {
		t.refused = 0
	}
	asked, wanted := t.served+t.refused, excess*t.served+benefit
	if asked <= wanted || float64(rt.Random())/math.MaxUint64 < wanted/asked {
		return true
	}
	t.refused++
	return false
}
