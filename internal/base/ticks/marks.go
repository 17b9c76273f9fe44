package ticks

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/wire"
)

// A Mark ties a range's clock to the ticks: whatever the range has dated before Clock had settled before Tick came.
//
// To make one, a node notes a clock that the range has applied, and only then reads the count, linearizably.
// A tick that was merely heard may be of any age.
type Mark struct {
	Clock time.Duration
	Tick  Tick
}

// Mark returns the mark of a range's clock that was noted before r was read.
func (r Reading) Mark(clock time.Duration) Mark { return Mark{Clock: clock, Tick: r.Next().Now} }

const (
	marksPerWindow = 24
	// maxMarks bounds Marks. Only changes of the window bring so many. A further mark replaces the last.
	maxMarks = 2 * marksPerWindow
)

func (r Reading) markSpacing() time.Duration { return max(r.Window/marksPerWindow, r.Period()) }

// WantsMark reports whether a range whose last mark has that tick should be given another.
func (r Reading) WantsMark(last Tick) bool {
	next := r.Next().Now
	periodShortened := next < last
	return periodShortened || next >= last.Add(r.markSpacing())
}

// Marks are those of a range that have yet to ripen, in order of their ticks. The slice is replaced, never changed.
type Marks []Mark

// Last returns the tick of the last mark, or zero.
func (marks Marks) Last() Tick {
	if len(marks) == 0 {
		return 0
	}
	return marks[len(marks)-1].Tick
}

// With returns marks and one more. It leaves out those that would ripen no sooner, which is always safe.
func (marks Marks) With(mark Mark) Marks {
	kept := marks[:min(len(marks), maxMarks-1)]
	for len(kept) > 0 && kept.Last() >= mark.Tick {
		kept = kept[:len(kept)-1]
	}
	return append(slices.Clip(kept), mark)
}

// Ripen is for a range that refuses stamps below r's Horizon. It returns the time of the range's
// clock before which no timely repeat can need a record, or zero, and the marks that remain.
func (marks Marks) Ripen(r Reading) (forgotten time.Duration, unripe Marks) {
	for ; len(marks) > 0; marks = marks[1:] {
		switch mark := marks[0]; {
		case mark.Tick.Generation() < r.Now.Generation(): // its age is unknown, and a later mark will cover its records
		case mark.Tick.Add(r.reach()) < r.Horizon():
			forgotten = max(forgotten, mark.Clock)
		default:
			return forgotten, marks
		}
	}
	return forgotten, nil
}

// Append encodes m.
func (m Mark) Append(b []byte) []byte { return wire.Uint(wire.Int(b, m.Clock), m.Tick) }

// ReadMark decodes a Mark.
func ReadMark(in *wire.Reader) Mark {
	return Mark{Clock: time.Duration(in.Int()), Tick: Tick(in.Uint())}
}
