package carts

import (
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// This file is what a range's leader tells its node's driver. None of it is replicated, and its times are local.

// Lookahead is how soon something must be due for the driver to keep an appointment for it.
const Lookahead = time.Minute

// Subject is something that may need a write although no caller sends one.
type Subject struct {
	Key string
	// Row says that it is a key whose single holds will expire. Otherwise Key names a cart.
	// A Row without a Key stands for any subject that a survey is to find.
	Row bool
}

// Appointment is when a subject must next be looked at.
type Appointment struct {
	Subject
	Due time.Duration // or zero, for never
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

// Minus returns the difference of two tallies.
func (t Tally) Minus(u Tally) Tally { return t.Plus(Tally{-u.OpenCarts, -u.ShortKeys}) }

// SurveyFunc surveys a range. It never blocks, and need not call done if the replica has gone.
type SurveyFunc func(scope Scope, done func(Survey))

// Scope is what a survey looks for.
type Scope struct {
	Before        time.Duration // the appointments that fall due before this
	UnsettledFrom string        // the records that owe something, from this name on; none if it is empty
	Limit         int           // of each kind
}

// Survey is what a scan of a range's tree of carts has found.
type Survey struct {
	// Unsettled names records that owe something, in order. NextUnsettled is the first that was left out, if any.
	Unsettled     []string
	NextUnsettled string
	// Soon has the earliest appointments, in order.
	Soon []Appointment
	// Later is the earliest time of the appointments that were left out, or zero.
	Later time.Duration
	// Base is what must be added to the machine's running Tally, which counts only the changes that it has made.
	Base Tally
}

// Answer fills in the reply to a call on a cart.
func Answer(call *command.Call, result command.Result) {
	result.Value = strings.Clone(result.Value) // it may lie in a record's encoding, whose memory is used again
	call.Status, call.Cause, call.Results = command.Done, command.NoCause, append(call.Results[:0], result)
	if result.Code == command.NoSpace {
		call.Status = command.DiskFull
	}
}
