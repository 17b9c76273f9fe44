package reactor

import (
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// batch is the turns that one task gives, and the calls that they have read. Between tasks it is empty.
type batch struct {
	outboxes []outbox
	calls    int     // in all of them
	senders  []*Conn // whose turns end only when their calls have been submitted, which keeps each one's calls in order
}

// outbox is a batch's calls for one destination.
type outbox struct {
	to    command.Submitter
	calls []*command.Call
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) turn(c *Conn, now time.Time) {
	before := b.calls
	if c.turn(b, now); b.calls > before {
		b.senders = append(b.senders, c)
	} else {
		c.endTurn()
	}
}

func (b *batch) add(to command.Submitter, calls []*command.Call) {
	i := slices.IndexFunc(b.outboxes, func(o outbox) bool { return o.to == to })
	if i < 0 {
		i = len(b.outboxes)
		b.outboxes = slices.Grow(b.outboxes, 1)[:i+1] // with the slice that an earlier task left there
	}
	o := &b.outboxes[i]
	o.to, o.calls = to, append(o.calls, calls...)
	b.calls += len(calls)
}

// end submits the calls, and gives up the batch.
func (b *batch) end() {
	for i := range b.outboxes {
		o := &b.outboxes[i]
		o.to.Submit(o.calls)
		clear(o.calls)
		o.to, o.calls = nil, o.calls[:0]
	}
	for _, c := range b.senders {
		c.endTurn()
	}
	clear(b.senders)
	b.outboxes, b.senders, b.calls = b.outboxes[:0], b.senders[:0], 0
	spareBatches.Put(b)
}
