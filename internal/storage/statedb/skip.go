package statedb

import (
	"math"
	"time"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/calendar"
)

// Skipping is a Skip that a range's clock has yet to make, and how far its deadlines have been moved over that.
// They are moved in the order of their names: first the single holds in the IDs, and then the records in the Carts.
// The zero Skipping is none.
//
// From format 12 the same names are first gone through without moving any, to learn how much time that will need.
// Until then At is Undecided, so that no deadline lies beyond it.
//
// Invariant: a live hold's or an open cart's deadline allows for the Skip just if its name has been passed.
type Skipping struct {
	calendar.Skip
	Tree   Tree          // that is being gone through, or the one after the Carts once all have been
	From   string        // the first name in that tree which has not been passed
	PaidTo time.Duration // the time of the range's clock up to which it has taken its steps
	// Counted is the work that the names which have been passed will take. It is zero once At has been decided.
	Counted int64
}

// Undecided is the At of a Skip whose work is being counted.
const Undecided time.Duration = math.MaxInt64

// IsCounting reports whether the steps only count their work.
func (s *Skipping) IsCounting() bool { return s.At == Undecided }

// IsPending reports whether there is a Skip to be made.
func (s *Skipping) IsPending() bool { return s.By != 0 }

// HasPassedAll reports whether every deadline allows for the Skip.
func (s *Skipping) HasPassedAll() bool { return s.Tree > Carts }

// For returns the Skip for which the deadlines under a name allow.
func (s *Skipping) For(t Tree, name []byte) calendar.Skip {
	if isPassed := t < s.Tree || t == s.Tree && string(name) < s.From; isPassed {
		return s.Skip
	}
	return calendar.Skip{}
}

func (s *Skipping) append(b []byte) []byte {
	b = wire.Int(wire.Bytes(wire.Uint(wire.Int(wire.Int(b, s.At), s.By), s.Tree), s.From), s.PaidTo)
	if s.IsCounting() {
		b = wire.Int(b, s.Counted)
	}
	return b
}

func readSkipping(r *wire.Reader) Skipping {
	s := Skipping{Skip: calendar.Skip{At: time.Duration(r.Int()), By: time.Duration(r.Int())}}
	s.Tree, s.From, s.PaidTo = Tree(r.Uint()), string(r.Bytes()), time.Duration(r.Int())
	if s.IsCounting() {
		s.Counted = r.Int()
	}
	if s.By <= 0 || s.Tree < IDs || s.Tree > Carts+1 {
		r.Fail()
	}
	return s
}
