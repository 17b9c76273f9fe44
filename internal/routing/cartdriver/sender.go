package cartdriver

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

const (
	// maxFlights is how many errands the router may have at once. The others wait their turn.
	maxFlights = 1 << 15
	// attemptTimeout is how long the router tries one errand. That is longer than an election.
	attemptTimeout = 2 * time.Second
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

	charge charge // until it is answered, parked or no longer wanted
}

const theNote = -1

func (e errand) wanted() bool {
	if e.cart == nil {
		return !e.appointment.cancelled
	}
	return e.cart.record.Step == e.step
}

func (e errand) key() string {
	switch {
	case e.cart == nil:
		return e.appointment.Key
	case e.place == theNote:
		return e.cart.name
	}
	return e.cart.record.Items[e.place].Key
}

// command returns the errand's command, and appends the command's value to b.
func (e errand) command(b []byte, now time.Duration) (_ command.Command, value []byte) {
	c := e.cart
	switch {
	case c == nil && e.appointment.Row:
		return command.Command{Op: command.StockSettle}, b
	case c == nil && e.appointment.led.blamesLines(e.appointment.Key, now):
		return command.Command{Op: command.CartTend, N: command.LinesAreSilent}, b
	case c == nil:
		return command.Command{Op: command.CartTend}, b
	case e.place == theNote:
		return command.Command{Op: command.CartNote}, c.note.Append(b)
	}
	return command.Command{Op: command.CartLine, ID: c.name}, c.record.WriteTo(e.place).Append(b)
}

// sender runs errands through the router, and never gives up on one.
// An errand for which the router has found no answer joins the stall of its range.
type sender struct {
	driver  *Driver
	ready   []errand // oldest first
	flights int
	pace    pace

	located command.Request // scratch
	spare   []*flight
	batch   []*command.Call
	chunk   []byte // values are only ever appended, since a link may still have an old copy of a call
}

// flight is an errand that the router has.
type flight struct {
	command.Call
	errand
	driver *Driver
	probes *stall // or nil
	// further are the errands for the next lines of the same cart, which lie in the same range and go in the same command.
	further []errand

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

func (s *sender) add(e errand) {
	if e.cart == nil {
		e.charge = s.pace.take(max(appointmentWeight, int(e.appointment.RecordBytes)/bytesPerWeight))
	} else if len(e.cart.waiters) == 0 {
		e.charge = s.pace.take(1)
	}
	s.ready = append(s.ready, e)
}

// flush submits the errands that there is room for.
func (s *sender) flush() {
	taken := 0
	for ; taken < len(s.ready) && s.flights < maxFlights; taken++ {
		e := s.ready[taken]
		if !e.wanted() {
			s.pace.release(&e.charge)
		} else if st := s.driver.stalls.congestedAt(e.key()); st != nil {
			s.pace.release(&e.charge)
			s.driver.stalls.park(st, e)
		} else {
			further := s.sameRange(e, s.ready[taken+1:])
			s.launch(e, nil, further...)
			taken += len(further)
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

// sameRange returns those at the start of some errands that can go in one command with the first.
// Only a record of format 11 has such commands sent, since a replica of an earlier build would ignore the further writes.
func (s *sender) sameRange(first errand, next []errand) []errand {
	isOfStep := func(e errand) bool { return e.cart == first.cart && e.step == first.step && e.place != theNote }
	if len(next) == 0 || first.cart == nil || !first.cart.record.WasPacked || !isOfStep(first) || !isOfStep(next[0]) {
		return nil
	}
	s.located.Key, s.located.Commands = first.key(), lineCommand
	desc, count := s.driver.cfg.Router.Locate(&s.located), 0
	for desc != nil && count < min(len(next), carts.MaxFurtherWrites) && isOfStep(next[count]) && desc.Contains(next[count].key()) {
		count++
	}
	return next[:count]
}

var lineCommand = []command.Command{{Op: command.CartLine}}

func (s *sender) launch(e errand, probes *stall, further ...errand) {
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
	c, value := e.command(s.chunk, s.driver.now)
	c.Value, s.chunk = wire.View(value), value[len(value):]
	value = s.chunk
	for _, other := range further {
		value = carts.AppendFurtherWrite(value, other.key(), other.cart.record.WriteTo(other.place))
	}
	c.Expect, s.chunk = wire.View(value), value[len(value):]
	f.errand, f.driver, f.probes, f.further = e, s.driver, probes, append(f.further, further...)
	f.oneCommand[0] = c
	f.Key, f.Commands, f.Results = e.key(), f.oneCommand[:], f.oneResult[:0]
	f.Caller, f.Timeout, f.WaitOnOverload = f, attemptTimeout, true
	s.flights, s.batch = s.flights+1, append(s.batch, &f.Call)
}

// take deals with a flight that the router has finished.
func (s *sender) take(f *flight) {
	s.flights--
	s.pace.release(&f.charge)
	for i := range f.further {
		s.pace.release(&f.further[i].charge)
	}
	answered, stalls, router := f.Status == command.Done, &s.driver.stalls, s.driver.cfg.Router
	switch {
	case !f.wanted():
	case !answered:
		st := stalls.of(router.Locate(&f.Request))
		stalls.park(st, f.errand)
		for _, e := range f.further {
			stalls.park(st, e)
		}
	case f.cart != nil && f.place != theNote: // what the others do comes back as an Update
		s.hear(f)
	}
	if f.probes != nil {
		stalls.probed(f.probes, answered, router.Locate(&f.Request))
	}
	const mostSpare = 4096
	if *f = (flight{further: emptied(f.further)}); len(s.spare) < mostSpare {
		s.spare = append(s.spare, f)
	}
}

// hear takes the replies of a flight's lines. Those that had left the range are sent again.
func (s *sender) hear(f *flight) {
	s.driver.hear(f.cart, f.place, carts.ReplyOf(&f.Results[0]))
	replies := wire.ReadString(f.Results[0].Value)
	for _, e := range f.further {
		if reply, ok := carts.NextFurtherReply(&replies); ok {
			s.driver.hear(e.cart, e.place, reply)
		} else {
			s.add(e)
		}
	}
}
