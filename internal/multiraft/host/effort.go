package host

import (
	"sync/atomic"
	"time"
)

// effort adds up the time that workers have spent applying one range's entries, their look-ups included. A follower
// does all of that on one worker, so a range that takes a second of it each second cannot carry more.
type effort struct {
	// word has the nanoseconds above its lowest bit. That bit is set during a turn, whose start has then been
	// subtracted. A saturated range has turns of seconds, which must count while they last.
	word atomic.Int64
}

// add counts work that is over.
func (e *effort) add(d time.Duration) { e.word.Add(int64(d) << 1) }

// beginTurn and endTurn enclose work that may take long. Turns do not overlap.
func (e *effort) beginTurn(now time.Duration) { e.word.Add(1 - int64(now)<<1) }
func (e *effort) endTurn(now time.Duration)   { e.word.Add(int64(now)<<1 - 1) }

func (e *effort) total(now time.Duration) time.Duration {
	word := e.word.Load()
	return time.Duration(word>>1) + time.Duration(word&1)*now
}
