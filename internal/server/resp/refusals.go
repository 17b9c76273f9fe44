package resp

import "time"

// A node refuses far faster than redis-cli --pipe takes refusals. That client first buffers all that its socket has,
// and then moves the rest of its buffer for each kilobyte that it parses. Once it is a few megabytes behind, it needs
// many minutes to catch up. So the refusals of a long flow are brief, and go in bursts, at about the rate of service.

const (
	// refusalsInBurst go in each burstPeriod: under 5 MB a second.
	refusalsInBurst = 2048
	burstPeriod     = 16 * time.Millisecond

	unfinishedPipeline = tryAgain + "a resend would apply this twice, and its pipeline is too long or too slow; send it in a shorter one"
	// unfinishedInBrief takes its place after the first burst.
	unfinishedInBrief = tryAgain + "pipeline too long or slow"
)

// refusals are the writes of one flow that have been refused for want of its end. After one, so are all like it.
type refusals struct {
	count   int
	burstAt time.Time // when the latest burst began
	// slowed means that the flow has been kept waiting, so its library may run out of time and send it again.
	// No plain write of it has been applied, and none will be.
	slowed bool
}

// refuseUnfinished turns c.next into a refusal, and reports whether it has. If not, the connection gets another turn.
// A pipeline that a resend would harm is never kept waiting.
func (c *conn) refuseUnfinished() bool {
	p := &c.pipeline
	r := &p.flow.refusals
	if r.count%refusalsInBurst == 0 {
		if next := r.burstAt.Add(burstPeriod); !p.resendHarms() && p.now.Before(next) {
			r.slowed = true
			p.wakeBy(next)
			return false
		}
		r.burstAt = p.now
	}
	if r.count++; r.count <= refusalsInBurst {
		c.next.refuse(unfinishedPipeline)
	} else {
		c.next.refuse(unfinishedInBrief)
	}
	return true
}
