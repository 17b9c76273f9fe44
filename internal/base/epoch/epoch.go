// Package epoch tells when memory that is read without a lock may be used again. It is epoch-based reclamation.
//
// A reader follows pointers to such memory only within a Section. A writer first removes the last pointer, then notes
// the epoch, and reuses the memory once that epoch has Passed. By then every Section that could have seen it has ended.
//
// In a Domain on which anybody calls Wait, a Section lasts microseconds, and never waits. So in the simulator none
// is open while another worker runs.
package epoch

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Epoch is a reading of a Domain's counter.
type Epoch uint64

// stripes is how many cache lines the readers' counts are spread over, so that two cores seldom share one.
const stripes = 16

// Domain is the readers of some memory. The zero Domain is ready for use.
//
// Invariant: every open Section began in the current epoch or in the one before.
type Domain struct {
	current atomic.Uint64
	open    [stripes]struct {
		_        [56]byte
		byParity [2]atomic.Int32 // the open Sections that began in even epochs, and in odd ones
	}
	_ [56]byte
}

// Reader is used by one goroutine at a time. The zero Reader is ready for use, in any Domain.
type Reader struct {
	stripe uint32 // plus one. Its choice affects only speed.
}

// Section is a reader's permission to follow pointers, until Leave.
type Section struct{ count *atomic.Int32 }

// Enter begins a Section.
func (d *Domain) Enter(r *Reader) Section {
	if r.stripe == 0 {
		r.stripe = 1 + rand.Uint32N(stripes)
	}
	for {
		began := d.current.Load()
		count := &d.open[r.stripe-1].byParity[began%2]
		if count.Add(1); d.current.Load() == began {
			return Section{count}
		}
		count.Add(-1) // the count may have come too late for advance to see it
	}
}

// Leave ends the Section.
func (s Section) Leave() { s.count.Add(-1) }

// Now returns the current epoch.
func (d *Domain) Now() Epoch { return Epoch(d.current.Load()) }

// Passed reports whether every Section has ended that was open when Now returned e. It does not wait.
func (d *Domain) Passed(e Epoch) bool {
	for d.Now() < e+2 {
		if !d.advance() {
			return false
		}
	}
	return true
}

// advance begins the next epoch, unless a Section of the previous one is still open.
func (d *Domain) advance() bool {
	now := d.current.Load()
	for i := range d.open {
		if d.open[i].byParity[(now+1)%2].Load() != 0 {
			return false
		}
	}
	d.current.CompareAndSwap(now, now+1)
	return true
}

// Wait returns once every Section that is open now has ended.
func (d *Domain) Wait() {
	for e := d.Now(); !d.Passed(e); {
		time.Sleep(20 * time.Microsecond)
	}
}
