// Package health is what a node thinks of itself: one value, from which it decides what to lead and to store, which it
// tells its neighbours in every heartbeat, and which larch status explains.
//
// Three words sum a State up:
//
//	Unfit     the node is leaving or stalled, and should lead nothing
//	Hampered  it stores as well as any other, but would lead worse
//	Ailing    it is unfit, hampered or full, and should lead only what no healthier node can
//
// All of it is a hint. It decides who had better lead, never who may.
package health

import (
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
)

// State is a node's health. The zero State is well.
type State struct {
	Leaving          bool // it is shutting down
	Stalled          bool // its disk has stopped answering
	Full             bool // its disk is down to its reserve
	ReserveLow       bool // what is left of the reserve is kept for the ends of holds
	ReserveExhausted bool // there is no room even for those
	// Slow is why it has withdrawn from leading, if it has: it is slower than the others, whatever it leads.
	Slow Slowness
	// Starved means that it is kept from running for much of the time, whether or not the others are too.
	Starved bool
	// DeadLink means that some neighbour answers the node only through a third. Raft's messages take that detour only
	// after some seconds; see package relay. It is also set while the node and another refuse each other's histories.
	DeadLink bool
	// Uninformed means that the node has yet to catch up with the directory, and may have missed a revocation. It can
	// vouch for no access token, so a range that it led would refuse them all.
	Uninformed bool
	// SlowSync is about how long the last sync of its log took, if that was a good part of a second. Otherwise it is zero.
	SlowSync time.Duration
	// HistoryRoom is for how long a history of its ranges its disk has room. It is zero while there is room for all.
	HistoryRoom time.Duration
	// Rehearsed is what formats.Rehearsal adds.
	Rehearsed bool
}

// Slowness is why a node is slow. Its value is its name in metrics and logs, and is empty for a node that is not.
type Slowness string

// The kinds of slowness.
const (
	CPU     Slowness = "cpu"     // its own timers are late: it is being stopped, or is short of processor time
	Network Slowness = "network" // it runs on time, but its answers arrive late
	Disk    Slowness = "disk"    // its log takes long to sync, and for long or with slow reads besides
)

// Unfit reports whether the node should lead nothing.
func (s State) Unfit() bool { return s.Leaving || s.Stalled }

// Ailing reports whether the node should lead only what no healthier one can.
func (s State) Ailing() bool { return s.Unfit() || s.Full || s.Hampered() }

// Hampered reports whether the node would lead worse than others, though it can store as well.
func (s State) Hampered() bool { return s.Uninformed || s.DeadLink || s.Slow != "" }

// Shortage ranks nodes by their lack of free disk space. The numbers are part of the wire format.
type Shortage int64

// The shortages, from the least.
const (
	NoShortage  Shortage = iota
	OnlyReserve          // the node is Full
	NoReserve            // its ReserveExhausted
)

// Shortage returns how short the node is of free disk space.
func (s State) Shortage() Shortage {
	switch {
	case s.ReserveExhausted:
		return NoReserve
	case s.Full:
		return OnlyReserve
	}
	return NoShortage
}

// Append encodes s.
func (s State) Append(b []byte) []byte {
	b = wire.Bool(wire.Bool(wire.Bool(b, s.Leaving), s.Stalled), s.Full)
	b = wire.Bool(wire.Bytes(wire.Bool(wire.Bool(b, s.ReserveLow), s.ReserveExhausted), s.Slow), s.Starved)
	b = wire.Bool(wire.Bool(b, s.DeadLink), s.Uninformed)
	return wire.Int(wire.Int(s.appendOptional(b), s.SlowSync), s.HistoryRoom)
}

// Read decodes a State, which shares no memory with the input.
func Read(r *wire.Reader) State {
	s := State{
		Leaving: r.Bool(), Stalled: r.Bool(), Full: r.Bool(), ReserveLow: r.Bool(), ReserveExhausted: r.Bool(),
		Slow: Slowness(r.Bytes()), Starved: r.Bool(), DeadLink: r.Bool(), Uninformed: r.Bool(),
	}
	s.readOptional(r)
	s.SlowSync, s.HistoryRoom = time.Duration(r.Int()), time.Duration(r.Int())
	return s
}

const rehearsedTag byte = 255

// appendOptional encodes the optional fields, which package wire explains.
func (s State) appendOptional(b []byte) []byte {
	b, start := wire.BeginOptional(b)
	b = wire.OptionalFlag(b, rehearsedTag, formats.Rehearsing && s.Rehearsed)
	return wire.EndOptional(b, start)
}

func (s *State) readOptional(r *wire.Reader) {
	for tag := r.FirstOptional(); tag != wire.EndTag; tag = r.Byte() {
		switch {
		case formats.Rehearsing && tag == rehearsedTag:
			s.Rehearsed = true
		default:
			r.Fail()
		}
	}
}
