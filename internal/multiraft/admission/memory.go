package admission

import (
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/command"
)

const (
	// bytesPerCore bounds the memory of the calls that wait in ranges, each counted as callBytes at least.
	// They may have one part in memoryShare of the node's, if that is more. A hot key's calls then outlast a hiccup.
	bytesPerCore, memoryShare = 2 << 20, 128
	callBytes                 = 512
	// A write of largeCallBytes must leave a quarter of that. It, and a read whose
	// answer may be large, must also leave reserveBytes for stock commands.
	largeCallBytes, reserveBytes = 32 << 10, 256 << 10
	// maxTallyBytes is how much one worker may charge before the others can see it.
	maxTallyBytes = 32 << 10
)

// memory is what the calls that wait in ranges take.
type memory struct {
	maxBytes     int64
	bytes, calls atomic.Int64
}

// Share is the memory that the calls waiting in one range take.
type Share struct{ bytes atomic.Int64 }

// Idle reports whether no call waits in the range.
func (s *Share) Idle() bool { return s.bytes.Load() == 0 }

func weight(c *command.Call) int64 { return callBytes + int64(c.Size()) }

// Charge reports whether a call may wait in a range, until Release. One range may have half of the memory, so that a
// stuck one cannot shut out the rest. The caller must Settle the Tally soon after.
func (m *memory) Charge(t *Tally, s *Share, c *command.Call) bool {
	w, forNode, forRange := weight(c), m.maxBytes, m.maxBytes/2
	switch op := c.Commands[0].Op; {
	case op.Bulky():
		forNode, forRange = forNode-reserveBytes, forRange-reserveBytes
	case w >= largeCallBytes && !op.HasRows():
		forNode, forRange = forNode*3/4-w, forRange-reserveBytes-w
	}
	if m.bytes.Load()+t.bytes >= forNode || s.bytes.Load() >= forRange {
		return false
	}
	s.bytes.Add(w)
	if t.bytes, t.calls = t.bytes+w, t.calls+1; t.bytes >= maxTallyBytes {
		m.Settle(t)
	}
	return true
}

// Release undoes Charge.
func (m *memory) Release(s *Share, c *command.Call) {
	var t Tally
	t.Release(s, []*command.Call{c})
	m.Settle(&t)
}

// Charged counts the calls that wait in ranges.
func (m *memory) Charged() int64 { return m.calls.Load() }

// Tally is what one worker has charged or released, and has yet to Settle. The node's counts are shared by all its
// processors, so a worker changes them once for a batch of calls.
type Tally struct{ bytes, calls int64 }

// Release undoes the Charge of calls that waited in one range.
func (t *Tally) Release(s *Share, calls []*command.Call) {
	var bytes int64
	for _, c := range calls {
		bytes += weight(c)
	}
	s.bytes.Add(-bytes)
	t.bytes, t.calls = t.bytes-bytes, t.calls-int64(len(calls))
}

// Settle adds a Tally to the node's counts, and empties it.
func (m *memory) Settle(t *Tally) {
	if *t != (Tally{}) {
		m.calls.Add(t.calls)
		m.bytes.Add(t.bytes)
		*t = Tally{}
	}
}
