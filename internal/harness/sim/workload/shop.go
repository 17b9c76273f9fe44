package workload

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/harness/check"
	"github.com/larchkv/larch/internal/harness/shoppers"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

// maxVisits bounds the visits under way. One more is not begun.
const maxVisits = 24

// Shop is customers who use carts. Its keys come before the Workload's, whose scans therefore never meet them.
type Shop struct {
	*shoppers.Shop
	// Visits counts those under way.
	Visits int

	w       *Workload
	history []check.Op
	// unanswered are the commands that are under way, in the order in which they were sent.
	unanswered []*check.Op
	quiet      time.Duration // when the audit began
	doubt      check.Doubt
}

// NewShop returns a shop that uses the workload's clients.
func (w *Workload) NewShop() *Shop { return &Shop{Shop: shoppers.New("c", w.c.Rand), w: w} }

// Begin begins a visit.
func (s *Shop) Begin() {
	if s.Visits < maxVisits {
		s.Visits++
		s.run(s.Visit(), s.w.c.Now()+s.w.c.Config.Host.IDWindow/2)
	}
}

// BeginAudit begins the last visit. Every cart must be past its ttl, and no request may be on its way.
func (s *Shop) BeginAudit() {
	s.quiet = s.w.c.Now()
	s.Visits++
	s.run(s.Audit(), s.quiet+time.Hour)
}

// AllowLostCarts notes that the operator has just confirmed a recovery which admits to a possible loss.
func (s *Shop) AllowLostCarts() { s.doubt.NoteRecovery(s.w.c.Now()) }

// NoteRecovered notes that larch recover has just succeeded, so that no later change of a cart can be lost.
func (s *Shop) NoteRecovered() { s.doubt.NoteRecovered(s.w.c.Now()) }

// Check judges the history. A command that is still under way counts as of unknown outcome.
func (s *Shop) Check() error {
	history := slices.Clone(s.history)
	for _, op := range s.unanswered {
		op.Status, op.Return = command.Unknown, s.w.c.Now()
		history = append(history, *op)
	}
	quiet := cmp.Or(s.quiet, s.w.c.Now()+time.Hour) // without an audit, nothing was read after carts had to end
	s.doubt.MayBeOfFormat11 = s.w.c.Founder.Newest() < formats.V12
	report := check.Carts(history, check.CartOptions{
		IDWindow: s.w.c.Config.Host.IDWindow, Quiet: quiet, Doubt: s.doubt,
	})
	if isAudited := s.quiet != 0 && s.Visits == 0; isAudited && report.Err() == nil {
		report.Of(check.NothingHeld).Require(1)
	}
	return report.Err()
}

// run runs the rest of a visit. Its customer sends nothing after a time, from which its names may be forgotten.
func (s *Shop) run(visit shoppers.Visit, until time.Duration) {
	for len(visit) > 0 && len(visit[0]) == 0 {
		visit = visit[1:]
	}
	if len(visit) == 0 {
		s.Visits--
		return
	}
	open := len(visit[0])
	for _, action := range visit[0] {
		s.attempt(action, until, func() {
			if open--; open == 0 {
				s.run(visit[1:], until)
			}
		})
	}
}

func (s *Shop) attempt(a shoppers.Action, until time.Duration, done func()) {
	c := s.w.c
	c.After(a.Delay+time.Microsecond, func() {
		if a.Attempts == 0 || c.Now() > until {
			done()
			return
		}
		s.send(a, func(status command.Status) {
			if a.Attempts--; status == command.Done {
				a.Attempts = 0
			}
			a.Delay = c.Between(0, time.Duration(a.Attempts)*50*time.Millisecond)
			s.attempt(a, until, done)
		})
	})
}

func (s *Shop) send(a shoppers.Action, done func(command.Status)) {
	c := s.w.c
	var via command.Submitter = world.Pick(c.World, s.w.clients...)
	if s.quiet == 0 && c.Chance(0.3) {
		via = c.Any().Router()
	}
	op := check.Op{Key: a.Key, Command: a.Command, Call: c.Now()}
	s.unanswered = append(s.unanswered, &op)
	call := &command.Call{Request: command.Request{Key: a.Key, Commands: []command.Command{a.Command}}}
	call.Caller = command.CallerFunc(func(*command.Call) {
		if op.Status, op.Return = call.StatusOf(0), c.Now(); op.Status == command.Done {
			op.Result = call.Results[0]
		} else if s.quiet != 0 {
			c.Failf("a healthy cluster refused %v", op)
		}
		if c.Tracing() {
			c.Logf("shopper %v", op)
		}
		s.history = append(s.history, op)
		s.unanswered = slices.DeleteFunc(s.unanswered, func(other *check.Op) bool { return other == &op })
		done(op.Status)
	})
	via.Submit([]*command.Call{call})
}
