package host

import (
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/multiraft/readindex"
	"github.com/larchkv/larch/internal/statemachine/apply"
)

// fetchersPerCore is for the reads whose rows are not even in the page cache. They are looked up by workers
// that do nothing else, and of which there are enough to keep a disk busy. So no read waits behind another's.
const fetchersPerCore = 8

// coldRead is a read whose row is looked up while its leader is being confirmed.
// Both come after the read began, so every write that had been answered by then is in the value. Any later write
// that it shows was applied here as leader, since the look-up counts only if the read state still lasts after it.
type coldRead struct {
	group   *group
	state   *readState
	call    *command.Call
	standIn command.Call // is confirmed in its place

	awaited atomic.Int32 // of the look-up and the confirmation
	found   bool
	dropped bool // its caller gave up before its turn came
}

var spareColdReads = sync.Pool{New: func() any { return new(coldRead) }}

// readCold begins the look-up for an admitted call, and returns what is to be confirmed.
func (g *group) readCold(call *command.Call, r *readState) readindex.Read {
	c := spareColdReads.Get().(*coldRead)
	c.group, c.state, c.call, c.standIn.Caller = g, r, call, c
	c.standIn.Credential = call.Credential
	c.awaited.Store(2)
	g.host.chargedUnconfirmed.Add(1)
	g.host.pools.fetch.Submit(c)
	return readindex.Read{Call: &c.standIn, State: r.ReadState}
}

// Run makes the look-up.
func (c *coldRead) Run() {
	h := c.group.host
	c.dropped = c.call.PastDeadline(h.cfg.Runtime)
	if !c.dropped {
		outcome, err := c.state.rows.Read(c.call, true)
		c.found = !h.failed(err) && outcome == apply.Found && c.group.stillReads(c.state.ReadState)
	}
	c.arrive()
}

// Answer implements command.Caller, for the stand-in.
func (c *coldRead) Answer(*command.Call) {
	c.group.host.chargedUnconfirmed.Add(-1)
	c.arrive()
}

// arrive finishes the call once both the look-up and the confirmation have ended.
func (c *coldRead) arrive() {
	if c.awaited.Add(-1) > 0 {
		return
	}
	g, call, r, status, found := c.group, c.call, c.state, c.standIn.Status, c.found
	if c.dropped {
		status = command.Unavailable
	}
	call.Reason, c.standIn = c.standIn.Reason, command.Call{}
	c.group, c.state, c.call = nil, nil, nil
	spareColdReads.Put(c)
	if status == command.Done && !found {
		g.applier.queueRead(readindex.Read{Call: call, State: r.ReadState})
		return
	}
	g.release(call)
	call.Finish(status)
}
