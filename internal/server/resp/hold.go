package resp

import (
	"io"
	"time"

	"github.com/larchkv/larch/internal/sys/rawconn"
)

// A library that cannot send its whole pipeline in time, or read all the replies, sends all of it again. It reads no
// reply while it is sending, so no answer can stop it, and the link may be too slow whatever the node does. Therefore a
// plain write in a long flow is held, while the node reads ahead, until one of these is known:
//
//   - The pipeline has come in time, and is short enough to answer in time. It is served, with deadlines.
//   - The client has given up. None of its plain writes is begun.
//   - The pipeline ends as no library's does; see loads.go. It is served to the end, however long that takes.
//   - The client is patient: it is still there after its connection has stood still for longer than any library waits
//     by default. Its SETs and DELs are served to the end. Its increments are not, since it may have a longer timeout.
//
// If the node has no room or time to find out, a write that a resend would double is refused. So are all the plain writes of its
// pipeline, if time is what ran out. Otherwise a SET or a DEL goes ahead,
// as it does at once on a link so fast that the node could refuse the rest in time; see overwrites.go.

// fastByteTime is what a byte takes on a fast link, of 50 MB a second.
const fastByteTime = 20 * time.Nanosecond

// refusalTime is what it takes for the node to refuse a command, and for its library to read that, on a busy machine.
const refusalTime = 2500 * time.Nanosecond

// hold is the wait of conn.next for the rest of its pipeline.
type hold struct {
	phase   holdPhase
	since   time.Time // when the phase began
	moved   uint64    // bytes, by the kernel's count
	movedAt time.Time // by when that last changed
}

type holdPhase uint8

const (
	notHeld     holdPhase = iota
	awaitingEnd           // the node reads ahead
	seekingLoad           // it reads further than it could serve a library
	outwaiting            // it reads nothing, until any library would have given up
	proving               // it reads ahead again, since a hang-up waits behind all that was sent before it
)

// outwait is for how long no bytes must move before every library has given up: 5.25 s.
func (t timeout) outwait() time.Duration { return t.longestSending() + t.pause() }

// longestReadAhead bounds a phase in which input keeps coming: 10 s.
func (t timeout) longestReadAhead() time.Duration { return 2 * t.longestSending() }

// resendHarms reports whether a plain write of the client's current pipeline has been begun.
func (d *deadlines) resendHarms() bool { return d.hurried || !d.overwrites.lastAt.IsZero() }

// awaitRestOfPipeline reports whether c.next may enter the pipeline, which it may also do as a refusal.
func (c *conn) awaitRestOfPipeline() (mayEnter bool, err error) {
	switch c.hold.phase {
	case notHeld:
		mayEnter, err = c.beginHold()
	case awaitingEnd:
		mayEnter, err = c.awaitEnd()
	case seekingLoad:
		mayEnter, err = c.seekEndOfLoad()
	case outwaiting:
		mayEnter = c.outwait()
	case proving:
		mayEnter, err = c.provePatience()
	}
	if mayEnter {
		c.hold = hold{}
	}
	return mayEnter, err
}

func (c *conn) beginHold() (mayEnter bool, _ error) {
	p, f := &c.pipeline, &c.pipeline.flow
	alone := f.commands == 1 && !c.parser.midCommand() && len(c.lookahead.early) == 0
	switch doubles := c.next.doublesIfResent(); {
	case p.neverResends, p.patient && !doubles, !f.long, c.attempt.abandoned.Load():
		return true, nil
	case alone:
		f.ended = true
		return true, nil
	case f.refusals.slowed, doubles && (f.refusals.count > 0 || f.awaited >= p.timeout.whole()):
		return c.refuseUnfinished(), nil
	case !doubles && (p.resendHarms() || c.next.claimed), !c.stillSending(): // others may be waiting for such a claim
		return true, nil
	}
	c.hold = hold{phase: awaitingEnd, since: p.now}
	return c.awaitEnd()
}

func (c *conn) awaitEnd() (mayEnter bool, err error) {
	p, l, doubles := &c.pipeline, &c.lookahead, c.next.doublesIfResent()
	giveUpAt := c.readsAheadUntil()
	if doubles {
		giveUpAt = c.hold.since.Add(p.timeout.whole())
	}
	if p.now.Before(giveUpAt) {
		err = c.readAheadOfLibrary()
	}
	fastLink := l.bytes >= loadBytes && p.flow.awaited < time.Duration(l.bytes)*fastByteTime
	switch {
	case c.gaveUpWhileHeld(err):
		c.attempt.abandoned.Store(true)
	case err == nil && c.mustBeLoad():
		c.hold = hold{phase: seekingLoad, since: p.now}
		return c.seekEndOfLoad()
	case err != io.EOF && c.needsPatientClient():
		c.hold = hold{phase: outwaiting, since: p.now}
		return c.outwait(), nil
	case !c.stillSending():
		c.dateHeldPipeline()
		if c.closesSoon() {
			return c.refuseAllWrites(), nil
		}
	case doubles && !p.now.Before(giveUpAt): // to hold its SETs as well, and then serve them, could outlast its library
		return c.refuseAllWrites(), nil
	case err == nil, err == io.EOF, fastLink && !c.increments() && !c.mayBeRerun() && !c.draining():
		return c.endHoldInDoubt(), nil
	default:
		p.wakeBy(giveUpAt)
		return false, err
	}
	return true, nil
}

// dateHeldPipeline is for one that has all come. A library's wait for replies began when it had sent all, which may have
// been while the node stood still. That wait must also cover the refusal of all that has been read ahead, so a
// pipeline with increments counts as older by the time that those refusals take.
func (c *conn) dateHeldPipeline() {
	p := &c.pipeline
	c.next.arrived = later(c.next.arrived, p.backlog.since)
	if p.neverResends || p.late(c.next) {
		return
	}
	var older time.Duration
	if c.attempt.unread >= p.timeout.hurried() {
		older = c.attempt.unread
	}
	if c.increments() {
		older += time.Duration(c.lookahead.commands) * refusalTime
		p.hurried, p.hurriedAt = true, p.now // its increments may now all be too late to enter, and the rest must not outstay them
	}
	c.next.arrived, p.backlog.since = c.next.arrived.Add(-older), p.backlog.since.Add(-older)
}

// readsAheadUntil returns when the present phase ends, unless more input comes.
func (c *conn) readsAheadUntil() time.Time {
	p := &c.pipeline
	return earlier(later(c.hold.since, p.silence.since).Add(p.timeout.whole()), c.hold.since.Add(p.timeout.longestReadAhead()))
}

// gaveUpWhileHeld takes the result of readAhead. A client that ends its input promptly, after a whole command, may
// still be reading.
func (c *conn) gaveUpWhileHeld(err error) bool {
	p := &c.pipeline
	mayHaveTimedOut := c.hold.phase == proving || p.now.Sub(c.hold.since) >= p.timeout.whole()
	return err == io.EOF && (c.stoppedMidCommand() || c.closedAfterWaiting()) || mayHaveTimedOut && (err == io.EOF || c.attempt.hungUp())
}

// increments reports whether the held pipeline is known to have a write that a resend would double.
func (c *conn) increments() bool { return c.next.doublesIfResent() || c.lookahead.increments }

// mayBeRerun reports whether the held pipeline begins like a library's copy, but may be a load that is run again.
func (c *conn) mayBeRerun() bool { return c.attempt.repeats > 0 && c.mayBeLoad() }

// mustBeLoad is for a pipeline that is too long or too slow for a library. It reports whether to read on, since only
// the end of a load could get its writes served.
func (c *conn) mustBeLoad() bool {
	p := &c.pipeline
	if stalled := p.now.Sub(p.silence.since) >= p.timeout.hurried(); stalled || p.resendHarms() || p.flow.ended {
		return false
	}
	tooManyOrTooSlow := c.lookahead.commands >= c.server.cfg.TimelyCommands || p.now.Sub(c.hold.since) >= p.timeout.whole()
	return c.mayBeRerun() || c.mayBeLoad() && c.increments() && tooManyOrTooSlow
}

// seekEndOfLoad uses up a library's time. So unless the pipeline ends as a load does, none of its plain writes is begun.
func (c *conn) seekEndOfLoad() (mayEnter bool, err error) {
	p, giveUpAt := &c.pipeline, c.readsAheadUntil()
	if p.now.Before(giveUpAt) {
		err = c.readAheadToEnd()
	}
	switch {
	case p.neverResends && !c.draining():
		return true, nil
	case err == nil, err == io.EOF, c.draining(), !c.stillSending():
		return c.refuseAllWrites(), nil
	}
	p.wakeBy(giveUpAt)
	return false, err
}

// needsPatientClient reports whether the pipeline cannot be served in a library's time, and may safely be kept waiting.
func (c *conn) needsPatientClient() bool {
	p, l := &c.pipeline, &c.lookahead
	if p.resendHarms() || c.draining() || p.patient || c.increments() {
		return false
	}
	halfFull := l.size >= min(maxLookaheadBytes, l.account.Most())/2 // the other half is for the proof
	return p.flow.awaited >= p.timeout.hurried() && (halfFull || l.commands >= c.server.cfg.TimelyCommands)
}

func (c *conn) outwait() (mayEnter bool) {
	p, h := &c.pipeline, &c.hold
	if moved := rawconn.Moved(c.Socket); moved != h.moved || h.movedAt.IsZero() {
		h.moved, h.movedAt = moved, time.Now()
	}
	if h.movedAt.Sub(h.since) > p.timeout.longestReadAhead() {
		return c.endHoldInDoubt()
	}
	end := h.movedAt.Add(p.timeout.outwait())
	if c.stillSending() { // a library may be sending to a proxy, and have its timeout for the replies yet to begin
		end = later(end, p.flow.resumedAt.Add(p.timeout.longestSending()+p.timeout.outwait()))
	}
	if p.now.Before(end) {
		p.wakeBy(earlier(end, p.now.Add(p.timeout.pause()/4)))
		return false
	}
	*h = hold{phase: proving, since: p.now}
	c.Wake()
	return false
}

// provePatience reads to the pipeline's end. No less would do, since a proxy may hold any amount of an abandoned one.
func (c *conn) provePatience() (mayEnter bool, err error) {
	p, giveUpAt := &c.pipeline, c.readsAheadUntil()
	if p.now.Before(giveUpAt) {
		err = c.readAheadToEnd()
	}
	switch {
	case c.gaveUpWhileHeld(err):
		c.attempt.abandoned.Store(true)
	case c.draining():
		return c.refuseAllWrites(), nil
	case !c.stillSending():
		p.patient, p.movedAt = true, p.now
	case err == nil:
		return c.endHoldInDoubt(), nil
	default:
		p.wakeBy(giveUpAt)
		return false, err
	}
	return true, nil
}

// endHoldInDoubt is for a pipeline whose end has not been seen, and whose client may be a library.
func (c *conn) endHoldInDoubt() (mayEnter bool) {
	if p := &c.pipeline; c.hold.phase != awaitingEnd {
		p.backlog.since, c.next.arrived = p.now, p.now
	}
	c.hold = hold{}
	if c.draining() {
		return c.refuseAllWrites()
	}
	return !c.next.doublesIfResent() || c.refuseUnfinished()
}

// refuseAllWrites is refuseUnfinished, for the SETs and DELs of the flow as well.
func (c *conn) refuseAllWrites() bool {
	c.hold, c.pipeline.flow.refusals.slowed = hold{}, true
	return c.refuseUnfinished()
}
