package reactor

import (
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/multiraft/admission"
)

// batch is the turns that one task gives, and the calls that they have read. Between tasks it is empty.
type batch struct {
	outboxes []outbox
	calls    int // in all of them
	// held are connections whose turns end with the batch. Those that have read calls thus submit them in order,
	// and those that want another turn wait for it behind the pool's other tasks.
	held []*Conn

	// These are for Conn.Admit, which opens the quota when it is first called.
	door  *Door
	quota admission.Quota
	asked int
}

// outbox is a batch's calls for one destination.
type outbox struct {
	to    command.Submitter
	calls []*command.Call
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) turn(c *Conn, now time.Time) {
	before := b.calls
	c.turn(b, now)
	if b.calls > before || !c.endLastTurn() {
		b.held = append(b.held, c)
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

// Run submits the calls, and gives up the batch.
func (b *batch) Run() {
	if b.door != nil {
		b.quota.Close()
		b.door.Count(b.asked)
		b.door, b.quota, b.asked = nil, admission.Quota{}, 0
	}
	for i := range b.outboxes {
		o := &b.outboxes[i]
		o.to.Submit(o.calls)
		clear(o.calls)
		o.to, o.calls = nil, o.calls[:0]
	}
	for _, c := range b.held {
		c.endTurn()
	}
	clear(b.held)
	b.outboxes, b.held, b.calls = b.outboxes[:0], b.held[:0], 0
	spareBatches.Put(b)
}
