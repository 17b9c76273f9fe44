package frame

import (
	"slices"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/wire"
)

// Ledger is the asking side: the calls that await replies from one node.
// Whoever takes a call out of it must finish that call. It has no lock of its own.
type Ledger struct {
	calls   map[uint64]*command.Call
	next    uint64 // the next tag
	swept   uint64 // what next was at the last Sweep
	reached uint64 // the tag after the highest that has been answered
}

// NewLedger returns a Ledger whose tags count up from first. If replies meant
// for an earlier ledger can reach this one, their tags must not meet.
func NewLedger(first uint64) *Ledger {
	return &Ledger{calls: map[uint64]*command.Call{}, next: first, swept: first, reached: first}
}

// Len counts the calls.
func (l *Ledger) Len() int { return len(l.calls) }

// Next is the tag that the next call will get.
func (l *Ledger) Next() uint64 { return l.next }

// Reached is the first tag of which no reply has shown that the node has read it.
func (l *Ledger) Reached() uint64 { return l.reached }

// Add enters c and queues its request.
func (l *Ledger) Add(c *command.Call, q *Queue) (tag uint64) {
	tag = l.next
	l.next++
	l.calls[tag] = c
	q.AddRequest(tag, &c.Request)
	return tag
}

// Take takes out the call with a tag, or returns nil if it is gone.
func (l *Ledger) Take(tag uint64) *command.Call {
	c := l.calls[tag]
	delete(l.calls, tag)
	return c
}

// Settle takes out the calls that a frame answers, and appends them to settled
// with their replies filled in. Replies to calls that are gone are dropped.
func (l *Ledger) Settle(frame []byte, settled []*command.Call) ([]*command.Call, error) {
	r := wire.Read(frame)
	for r.More() {
		tag := r.Uint()
		if r.Err() != nil {
			break
		}
		c := l.Take(tag)
		if c == nil {
			readReply(&r, new(command.Reply))
			continue
		}
		l.reached = max(l.reached, tag+1)
		readReply(&r, &c.Reply)
		if c.Status == command.Done && len(c.Results) != len(c.Commands) {
			r.Fail()
		}
		if r.Err() != nil {
			c.Reply = command.Reply{Status: command.Unknown, Reason: "the reply was malformed"}
		}
		settled = append(settled, c)
	}
	return settled, r.Err()
}

// Sweep takes out the calls that were already here at the last Sweep, oldest first.
func (l *Ledger) Sweep() []*command.Call {
	old := l.takeBefore(l.swept)
	l.swept = l.next
	return old
}

// Drain takes out every call, oldest first.
func (l *Ledger) Drain() []*command.Call { return l.takeBefore(l.next) }

func (l *Ledger) takeBefore(end uint64) []*command.Call {
	var tags []uint64
	for tag := range l.calls {
		if tag < end {
			tags = append(tags, tag)
		}
	}
	slices.Sort(tags)
	calls := make([]*command.Call, len(tags))
	for i, tag := range tags {
		calls[i] = l.Take(tag)
	}
	return calls
}
