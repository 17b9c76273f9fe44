// Package roundtrip measures how far away a peer is, and stretches timers to suit.
//
// A link's round trip is the quickest of its recent exchanges. Queues, pauses and lost packets can only make an
// exchange slower, so the quickest one shows the distance alone. It is kept in whole milliseconds, and so is zero
// between machines in one room, whose timers are then exactly what they would be without this package.
//
// A round trip decides how long to wait, and never an answer.
package roundtrip

import (
	"slices"
	"time"
)

const (
	// Max bounds a round trip. It is about that between opposite sides of the Earth, so anything longer is a fault,
	// which must not stretch the timers that are there to notice it.
	Max = 300 * time.Millisecond

	// ResendTrips is how many round trips to add to a limit on silence. Links between regions drop packets, and TCP
	// holds up all that follows one. It repeats a packet within two round trips, and again after 200 ms and a third.
	// The fourth is for jitter. journal/distance.md has the trials.
	ResendTrips = 4

	// remembered is how many samples a Meter keeps. A longer route shows once all of them have been replaced.
	remembered = 8
	// samplePeriod is how often a Meter begins a new sample.
	samplePeriod = 2 * time.Second
)

// A Meter measures one link. Its zero value has measured nothing, and says that the peer is near.
type Meter struct {
	samples [remembered]time.Duration
	taken   int           // how many samples there have ever been
	dueAt   time.Duration // when the next begins
	least   time.Duration // of the samples
}

// Observe takes the duration of an exchange with the peer. Each sample is the quickest exchange of its period, so
// the Meter remembers equally far back however busy the link is.
func (m *Meter) Observe(now, took time.Duration) {
	if m.taken == 0 || now >= m.dueAt {
		m.samples[m.taken%remembered] = Max
		m.taken, m.dueAt = m.taken+1, now+samplePeriod
		m.least = slices.Min(m.samples[:min(m.taken, remembered)])
	}
	latest := &m.samples[(m.taken-1)%remembered]
	*latest = min(*latest, max(took, 0))
	m.least = min(m.least, *latest)
}

// RoundTrip returns the link's round trip, which is between zero and Max.
func (m *Meter) RoundTrip() time.Duration { return m.least.Truncate(time.Millisecond) }

// A Wait is a timer for something that takes some round trips. Declare one in place of a constant duration wherever
// the time depends on a peer.
type Wait struct {
	Near  time.Duration // how long it is between machines in one room
	Trips int           // how many round trips are added to that
}

// At returns the length of the wait on a link with that round trip.
func (w Wait) At(roundTrip time.Duration) time.Duration {
	return w.Near + time.Duration(w.Trips)*roundTrip
}
