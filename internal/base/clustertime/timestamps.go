// Package clustertime has the clock by which writes are timestamped, and converts a write's timestamp from the clock
// that gave it to the clock of the node that is to propose it.
//
// A range remembers its answer to a write only for the id window, and refuses a write whose timestamp is older than
// that. So a timestamp that is too early at worst has a write refused, but one that is too late could let a delayed
// copy apply again after the first had been forgotten.
//
// The two clocks usually agree. But cluster time stands still while a range's nodes are all down, and goes on wherever
// a process survives. Taken as it is, a survivor's timestamp would lie in the node's future, and a copy that had been
// held up would look new once the node's clock got there. So only a write's age crosses a link. The age is counted back
// from a reading that the receiver itself has given, which yields this package's promise:
//
// The timestamp that a node proposes is no later than the one given, nor than the node's own clock was when the write
// began. It may be earlier, by a message's delay.
package clustertime

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
)

// Header travels with requests, and says how to read their timestamps.
type Header struct {
	Boot  uint64        // the receiver's run, of which the sender knows; a message can outlive it, and its clock
	Sent  time.Duration // the time of sending, by the clock that gave the timestamps
	Least time.Duration // the least that the receiver's clock read then
	Heard time.Duration // the receiver's last reading to reach the sender

	Deadline time.Duration // the last of the calls', by the clock that gave the timestamps; zero if any has none
}

// RangeLag bounds how far the cluster time in an entry's stamp is behind the clock of the node that proposes it.
const RangeLag = 500 * time.Millisecond

// drift is twice the part by which a monotonic clock may be wrong.
const drift = 500

// Offset is what a sender knows of the clock of one run of one node. It has no lock of its own.
type Offset struct {
	boot      uint64
	heard     time.Duration
	least, at time.Duration // the node's clock read at least that, at that local time
}

// Meet names the run from which the next reading comes. What was known of another is dropped.
func (b *Offset) Meet(boot uint64) {
	if b.boot != boot {
		*b = Offset{boot: boot}
	}
}

// Hear notes a reading that arrived at a local time. One that was slow to arrive adds nothing.
func (b *Offset) Hear(reading, local time.Duration) {
	b.heard, b.least, b.at = max(b.heard, reading), max(b.leastAt(local), reading), local
}

func (b *Offset) leastAt(local time.Duration) time.Duration {
	if b.heard == 0 {
		return 0
	}
	passed := local - b.at
	return b.least + passed - passed/drift
}

// Header returns the header for requests that have been timestamped by clock.
func (b *Offset) Header(clock *Clock, rt sched.Runtime) Header {
	if clock.InDoubt(0) { // the writes end Early
		return Header{Sent: clock.Now()}
	}
	least := b.leastAt(rt.Now()) // first, so that a pause here can only make a write look older
	return Header{Boot: b.boot, Sent: clock.Now(), Least: least, Heard: b.heard}
}

// Receiver is where a node receives the writes that others have timestamped.
type Receiver struct {
	Boot   uint64 // differs for each run of the process, and is not zero
	Clock  *Clock
	Window time.Duration // the id window
}

// BootBits keeps a Boot to five bytes, since every append carries one. An era has the rest of 64.
const BootBits = 35

// Run is what senders know as the Boot. It has the clock's era in it, so that none can write before it has heard of that.
func (d Receiver) Run() uint64 { return d.Boot | d.Clock.Era()<<BootBits }

// SplitRun takes a Run apart.
func SplitRun(run uint64) (boot, era uint64) { return run & (1<<BootBits - 1), run >> BootBits }

// Receive converts the writes' timestamps to the node's clock, and returns the calls that are to be served.
//
// A reading from another run says nothing of this clock. One from long ago, or from
// before a leap, would make a write look older than it is. In each case the write
// ends Early, and the reply brings a better reading.
func (d Receiver) Receive(header Header, calls []*command.Call) []*command.Call {
	now := d.Clock.Now()
	if header.Boot != d.Run() || now-header.Heard > d.Window/4 || d.Clock.LeaptSince(header.Heard) {
		return refuseWrites(calls)
	}
	ahead := max(0, header.Sent-min(header.Least, now))
	var deadline time.Duration
	if header.Deadline != 0 {
		deadline = header.Least + header.Deadline - header.Sent // early by the time that a reply takes
	}
	for _, c := range calls {
		c.IssuedAt = max(c.IssuedAt-ahead, 0) // no id is older than the cluster
		c.Deadline = deadline
	}
	return calls
}

// refuseWrites finishes as Early the calls that need a timestamp, and returns the others.
func refuseWrites(calls []*command.Call) []*command.Call {
	rest := calls[:0]
	for _, c := range calls {
		if c.Writes() && !c.System() {
			c.Finish(command.Early)
		} else {
			rest = append(rest, c)
		}
	}
	return rest
}
