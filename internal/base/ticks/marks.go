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

// MarkDue reports whether it is time for a mark to follow one that has that tick.
func (r Reading) MarkDue(last Tick) bool { return r.Next().Now >= last.Add(r.markSpacing()) }

// Hastens reports whether a mark that is made now would ripen before one that has that tick.
// So it is when the window, and with it the period, has just been shortened.
func (r Reading) Hastens(mark Tick) bool { return r.Next().Now < mark }

// Ends reports whether r ripens a mark that has that tick, or voids it.
func (r Reading) Ends(mark Tick) bool { return r.voids(mark) || mark.Add(r.reach()) < r.Horizon() }

// voids reports whether a mark is of an earlier generation. Its age is then unknown, so a new mark must replace it.
func (r Reading) voids(mark Tick) bool { return mark.Generation() < r.Now.Generation() }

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
	for ; len(marks) > 0 && r.Ends(marks[0].Tick); marks = marks[1:] {
		if !r.voids(marks[0].Tick) {
			forgotten = max(forgotten, marks[0].Clock)
		}
	}
	return forgotten, marks
}

// Append encodes m.
func (m Mark) Append(b []byte) []byte { return wire.Uint(wire.Int(b, m.Clock), m.Tick) }

// ReadMark decodes a Mark.
func ReadMark(in *wire.Reader) Mark {
	return Mark{Clock: time.Duration(in.Int()), Tick: Tick(in.Uint())}
}
