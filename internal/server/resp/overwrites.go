package resp

import (
	"io"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// A SET or a DEL that is sent again undoes whatever others have written since its first copy. So a pipeline that has
// one must not outlast its library either: its progress does not renew its deadline.
//
// A bulk load, which has no timeout and resends nothing, differs in one way that the node can see. It takes its
// replies while it is still sending, as a library never does.

// loadBytes in one flow are more than the sockets of a new connection hold, so their sender waits for the node.
const loadBytes = 1 << 20

// overwrites is what a connection knows of the SETs and DELs in its client's current pipeline.
type overwrites struct {
	firstAt, lastAt time.Time // when they entered the pipeline, or zero if there are none
	lookedAt        time.Time // when watchSender last asked the kernel
	loading         bool      // the client is sending far more than the sockets hold, and is not known to be deaf
	slowToServe     bool      // the flow has commands of which a socketful can outlast a library
	taken           uint64    // the bytes of replies that its machine had acknowledged by then
	untakenSince    time.Time // from when replies have waited, and that number has stood still
	// deafSince is not zero once the client is known to send without reading. All that is left of its flow then counts
	// as having arrived at this time.
	deafSince time.Time
	deafUntil time.Time // when it was last seen to be so
	finished  bool      // it has sent all of the flow in time
}

// overwritesIfResent reports whether t is a write whose second copy could undo another client's.
func (t *task) overwritesIfResent() bool {
	return len(t.parts) > 0 && (t.parts[0].command.Op == command.Set || t.parts[0].command.Op == command.Del)
}

func (o *overwrites) note(now time.Time) {
	if o.lastAt = now; o.firstAt.IsZero() {
		o.firstAt = now
	}
}

// isLoad reports whether the flow may take as long as it needs. A library whose whole pipeline fits in the sockets
// also reads its replies while input is waiting, so that must be of a kind that the node gets through in time.
func (o *overwrites) isLoad() bool { return o.loading && !o.slowToServe }

// noteSlowCommand takes a task that enters the pipeline.
func (p *pipeline) noteSlowCommand(t *task) {
	o := &p.overwrites
	if slow := t.lists() || p.readsLarge || len(t.parts) > 0 && t.parts[0].command.Op.Cart(); slow {
		outlastedLibraries := o.loading && p.now.Sub(o.firstAt) > 2*p.timeout.longestSending()
		o.slowToServe = o.slowToServe || !outlastedLibraries
	}
}

// endFlow forgets what was learned of the sender of a flow, and its writes too if those have all been answered.
func (o *overwrites) endFlow(allAnswered bool) {
	if allAnswered {
		*o = overwrites{}
	} else {
		*o = overwrites{firstAt: o.lastAt, lastAt: o.lastAt}
	}
}

// mayResendOverwrite reports whether the client could be a library that has a SET or a DEL in its current pipeline.
// On a connection that many callers share, such a write counts until no library could still be sending its pipeline.
func (d *deadlines) mayResendOverwrite() bool {
	o := &d.overwrites
	return !o.lastAt.IsZero() && !o.isLoad() && d.now.Sub(o.lastAt) < d.timeout.longestSending()
}

// outOfTimeForFlow reports whether all that is left of a flow is to be refused.
func (d *deadlines) outOfTimeForFlow() bool {
	since := d.overwrites.deafSince
	return !since.IsZero() && d.expired(since.Add(d.timeout.whole()))
}

// watchSender tells a bulk load from a library's pipeline, in time for the deadline. It follows each turn.
// A client that has been sending for longer than any library does needs no more watching.
func (c *conn) watchSender() {
	p := &c.pipeline
	o := &p.overwrites
	if o.firstAt.IsZero() || !o.deafSince.IsZero() {
		return
	}
	age := p.now.Sub(o.firstAt)
	outlastedLibraries := o.loading && age > p.timeout.longestSending()
	if !outlastedLibraries && c.next != nil { // a jammed connection would get no other turn in time
		p.wakeBy(p.now.Add(p.timeout.pause() / 2))
	}
	if age < p.timeout.pause() || outlastedLibraries || p.now.Sub(o.lookedAt) < p.timeout.pause()/4 {
		return
	}
	o.lookedAt = p.now
	o.loading = o.loading || c.inputBackedUp() || p.flow.bytes >= loadBytes && !p.flow.ended
	switch {
	case !o.loading || rawconn.Unsent(c.Socket) == 0 || rawconn.Taken(c.Socket) != o.taken:
		o.untakenSince, o.taken = p.now, rawconn.Taken(c.Socket)
	case p.now.Sub(o.untakenSince) >= 2*p.timeout.pause():
		o.loading, o.deafSince, o.deafUntil = false, p.flow.firstAt, p.now
	}
}

// readAheadOfOverwrites is for a turn in which c.next finds no room.
//
// A flow that is slow to serve may be one library's pipeline, or those of many callers who keep a shared socket full.
// So the node takes in all that has been sent, which must then be served in time. Only later commands renew that time.
func (c *conn) readAheadOfOverwrites() (err error) {
	p := &c.pipeline
	switch o := &p.overwrites; {
	case o.lastAt.IsZero(), p.hurried:
	case !o.deafSince.IsZero():
		err = c.letSenderFinish()
	case o.slowToServe && c.mayBeLoad():
		err = c.readAheadToEnd()
	case o.slowToServe:
		err = c.readAheadOfLibrary()
	}
	if err == io.EOF {
		return nil // the parser will come to it
	}
	return err
}

// letSenderFinish is for a deaf client. A library has one timeout for sending its pipeline, and
// then another for the replies, which cannot begin while it is deaf. So shortly before the first ends, the node reads
// the rest ahead. If that is all of it, the pipeline has the second timeout too.
func (c *conn) letSenderFinish() error {
	p := &c.pipeline
	o := &p.overwrites
	if o.finished || p.outOfTimeForFlow() {
		return nil
	}
	stillDeaf := rawconn.Taken(c.Socket) == o.taken
	if stillDeaf {
		o.deafUntil = p.now
	}
	if lastChance := o.deafSince.Add(p.timeout.whole() - 3*p.timeout.pause()); stillDeaf && p.now.Before(lastChance) {
		p.wakeBy(lastChance)
		return nil
	}
	var err error
	if c.stillSending() {
		err = c.readAheadOfLibrary()
	}
	if o.finished = !c.stillSending(); o.finished {
		o.deafSince = o.deafUntil
	}
	return err
}
