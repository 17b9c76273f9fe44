package cartdriver

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

const (
	// maxFlights is how many errands the router may have at once. The others wait their turn.
	maxFlights = 1 << 15
	// attemptTimeout is how long the router tries one errand. That is longer than an election.
	attemptTimeout = 2 * time.Second
	// congestion is how many errands must wait for a stalled range before new carts that need it are refused.
	congestion = 64
	// chunkBytes is the size of the allocations in which the commands' values lie.
	chunkBytes = 4 << 10
)

// errand is a command that must be sent until it is answered, or is no longer wanted. It belongs to a cart's step
// or to an appointment.
type errand struct {
	cart  *cart
	step  command.LogicalTime
	place int // among the record's Items, or theNote

	appointment *appointment
}

const theNote = -1

func (e errand) wanted() bool {
	if e.cart == nil {
		return !e.appointment.cancelled
	}
	return e.cart.record.Step == e.step
}

// command returns the errand's key and command, and appends the command's value to b.
func (e errand) command(b []byte) (key string, _ command.Command, value []byte) {
	c := e.cart
	switch {
	case c == nil && e.appointment.Row:
		return e.appointment.Key, command.Command{Op: command.StockSettle}, b
	case c == nil:
		return e.appointment.Key, command.Command{Op: command.CartTend}, b
	case e.place == theNote:
		return c.name, command.Command{Op: command.CartNote}, c.note.Append(b)
	}
	line := command.Command{Op: command.CartLine, ID: c.name}
	return c.record.Items[e.place].Key, line, c.record.WriteTo(e.place).Append(b)
}

// sender runs errands through the router, and never gives up on one.
//
// An errand for which the router has found no answer joins the stall of its range. Only one errand of a stall is
// tried at a time, and when that is answered they all go again. So a range that is down costs one call, however many
// carts wait for it, and holds up no errand for another range.
type sender struct {
	driver  *Driver
	ready   []errand // oldest first
	flights int
	stalls  []*stall
	// congestedSpans has those of the stalls that have reached congestion. Any goroutine may read it.
	congestedSpans atomic.Pointer[[]keyspace.Span]

	spare []*flight
	batch []*command.Call
	chunk []byte // values are only ever appended, since a link may still have an old copy of a call
}

// stall is the errands that wait for one range.
type stall struct {
	desc    *keyspace.Descriptor // nil if the router knows no range for them
	errands []errand
	probing bool // one has been taken out to be tried
}

// flight is an errand that the router has.
type flight struct {
	command.Call
	errand
	driver *Driver
	probes *stall // or nil

	oneCommand [1]command.Command
	oneResult  [1]command.Result
}

// Answer implements command.Caller.
func (f *flight) Answer(*command.Call) {
	d := f.driver
	d.mu.Lock()
	d.inbox.answered = append(d.inbox.answered, f)
	first := len(d.inbox.answered) == 1
	d.mu.Unlock()
	if first {
		d.serial.Wake()
	}
}

func (s *sender) add(e errand) { s.ready = append(s.ready, e) }

// flush submits the errands that there is room for.
func (s *sender) flush() {
	taken := 0
	for ; taken < len(s.ready) && s.flights < maxFlights; taken++ {
		if e := s.ready[taken]; e.wanted() {
			s.launch(e, nil)
		}
	}
	if taken == len(s.ready) {
		s.ready = emptied(s.ready)
	} else {
		clear(s.ready[:taken])
		s.ready = s.ready[taken:]
	}
	if len(s.batch) > 0 {
		s.driver.cfg.Router.Submit(s.batch)
		s.batch = emptied(s.batch)
	}
}

func (s *sender) launch(e errand, probes *stall) {
	var f *flight
	if last := len(s.spare) - 1; last >= 0 {
		f, s.spare = s.spare[last], s.spare[:last]
	} else {
		f = new(flight)
	}
	const usualValueBytes = 64
	if cap(s.chunk) < usualValueBytes {
		s.chunk = make([]byte, 0, chunkBytes)
	}
	key, c, value := e.command(s.chunk)
	c.Value, s.chunk = wire.View(value), value[len(value):]
	f.errand, f.driver, f.probes = e, s.driver, probes
	f.oneCommand[0] = c
	f.Key, f.Commands, f.Results = key, f.oneCommand[:], f.oneResult[:0]
	f.Caller, f.Timeout, f.WaitOnOverload = f, attemptTimeout, true
	s.flights, s.batch = s.flights+1, append(s.batch, &f.Call)
}

// take deals with a flight that the router has finished.
func (s *sender) take(f *flight) {
	s.flights--
	answered := f.Status == command.Done
	switch {
	case !f.wanted():
	case !answered:
		waiting := s.stallOf(s.driver.cfg.Router.Locate(&f.Request))
		waiting.errands = append(waiting.errands, f.errand)
	case f.cart != nil && f.place != theNote: // what the others do comes back as an Update
		s.driver.hear(f.cart, f.place, carts.ReplyOf(&f.Results[0]))
	}
	if probed := f.probes; probed != nil {
		probed.probing = false
		if answered || !sameKeys(probed.desc, s.driver.cfg.Router.Locate(&f.Request)) {
			s.ready, probed.errands = append(s.ready, probed.errands...), nil
			s.review()
		}
	}
	const mostSpare = 4096
	if *f = (flight{}); len(s.spare) < mostSpare {
		s.spare = append(s.spare, f)
	}
}

func sameKeys(a, b *keyspace.Descriptor) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Span == b.Span
}

func (s *sender) stallOf(desc *keyspace.Descriptor) *stall {
	i := slices.IndexFunc(s.stalls, func(st *stall) bool { return sameKeys(st.desc, desc) })
	if i < 0 {
		i, s.stalls = len(s.stalls), append(s.stalls, &stall{desc: desc})
	}
	return s.stalls[i]
}

// probe tries the oldest errand of each stall that has none out. It runs at each tick.
func (s *sender) probe() {
	for _, st := range s.stalls {
		for ; !st.probing && len(st.errands) > 0; st.errands = st.errands[1:] {
			if e := st.errands[0]; e.wanted() {
				st.probing = true
				s.launch(e, st)
			}
		}
	}
	s.review()
}

// review forgets the stalls that have ended, and publishes which of the others are congested.
func (s *sender) review() {
	s.stalls = slices.DeleteFunc(s.stalls, func(st *stall) bool { return len(st.errands) == 0 && !st.probing })
	var spans []keyspace.Span
	for _, st := range s.stalls {
		if st.desc != nil && len(st.errands) >= congestion {
			spans = append(spans, st.desc.Span)
		}
	}
	s.congestedSpans.Store(&spans)
}

// congested reports whether a command has a line in a range for which many errands wait. Any goroutine may call it.
func (s *sender) congested(c *command.Command) bool {
	spans := s.congestedSpans.Load()
	if spans == nil || len(*spans) == 0 {
		return false
	}
	for key := range c.Lines() {
		if slices.ContainsFunc(*spans, func(span keyspace.Span) bool { return span.Contains(key) }) {
			return true
		}
	}
	return false
}
