package carts

import (
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// This file is what a range's leader tells its node's driver. None of it is replicated, and its times are local.

// Lookahead is how soon something must be due for the driver to keep an appointment for it.
const Lookahead = time.Minute

// DueGrain is how finely a survey can tell expiries apart. It is part of the disk format.
const DueGrain = 100 * time.Millisecond

// Subject is something that may need a write although no caller sends one.
type Subject struct {
	Key string
	// Row says that it is a key whose single holds will expire. Otherwise Key names a cart.
	// A Row without a Key stands for any subject that a survey is to find.
	Row bool
}

// Time is when something falls due. The zero Time is never.
type Time struct {
	Due    time.Duration
	Expiry time.Duration // the same by the range's clock, by which a survey goes
}

// OrEarlier returns a Time that is no later than either.
func (t Time) OrEarlier(u Time) Time {
	switch {
	case t.Due == 0:
		return u
	case u.Due == 0:
		return t
	}
	return Time{min(t.Due, u.Due), min(t.Expiry, u.Expiry)}
}

// Appointment is when a subject must next be looked at.
type Appointment struct {
	Subject
	Time
	// RecordBytes is the size of a cart's encoded record, by which the driver judges the work of its expiry.
	RecordBytes int32
}

// AtOnce is a Due that has passed. Zero would mean never.
const AtOnce time.Duration = 1

// Update is a subject as a command has left it. It shares no memory with the range.
type Update struct {
	Appointment
	Record string // encoded
	// Waiter, if not nil, is a call that cannot be answered until the record is Settled. The driver must finish it.
	// Its Status is Unknown if it was Accepted, and Unavailable if it was Blocked.
	Waiter *command.Call
}

// Tally counts a range's open carts, and its keys that have a shortfall.
type Tally struct{ OpenCarts, ShortKeys int64 }

// Plus returns the sum of two tallies.
func (t Tally) Plus(u Tally) Tally {
	return Tally{t.OpenCarts + u.OpenCarts, t.ShortKeys + u.ShortKeys}
}

// SurveyFunc surveys a range. It never blocks, and need not call done if the replica has gone.
type SurveyFunc func(scope Scope, done func(Survey))

// Stretch is the appointments whose expiries lie within some time of the range's clock, from one key on.
type Stretch struct {
	From Time
	To   time.Duration
	Key  string
}

// IsEmpty reports whether it is the zero Stretch.
func (s Stretch) IsEmpty() bool { return s.From.Due == 0 }

// Scope is what a survey looks for. It has a Before or a Rest, or neither.
type Scope struct {
	// It asks for the appointments that expire from From on, by the range's clock, and fall due before Before.
	From, Before time.Duration
	// Rest is the Rest or the Backlog of an earlier Survey. IsBacklog says that other surveys are more urgent.
	Rest          Stretch
	IsBacklog     bool
	UnsettledFrom string // the records that owe something, from this name on; none if it is empty
	// Limit is about how many of each kind to find. A key counts once more for each UsualKeyBytes.
	Limit int
}

// UsualKeyBytes is more than most keys have.
const UsualKeyBytes = 64

// Survey is what a search of a range's tree of carts has found.
// Each appointment from the scope's From on is in Soon, in Rest or in Backlog, or is no earlier than Later.
type Survey struct {
	// Unsettled names records that owe something, in order. NextUnsettled is the name from which to go on, if any.
	Unsettled     []string
	NextUnsettled string
	// Soon is in order of time.
	Soon []Appointment
	// Rest is what the survey had no room or time for.
	Rest Stretch
	// Backlog is long past. Many carts were due then, and nearly all have ended, which it takes time to make sure of.
	Backlog Stretch
	Later   Time
}

// Answer fills in the reply to a call on a cart.
func Answer(call *command.Call, result command.Result) {
	result.Value = strings.Clone(result.Value) // it may lie in a record's encoding, whose memory is used again
	call.Status, call.Cause, call.Results = command.Done, command.NoCause, append(call.Results[:0], result)
	if result.Code == command.NoSpace {
		call.Status = command.DiskFull
	}
}
