// Package forecast says whether a node's ids, at the present rate, will outgrow its disk.
//
// An id is never dropped early to make room. So a node comes to store the rate times the id window, and its
// operator needs to hear hours ahead if that will not fit. But a burst of a few minutes says little about a day. A rate
// is therefore believed only once it has lasted for some part of the time that it would take to fill the disk.
//
// Nothing but people and alerts may act on a forecast.
package forecast

import (
	"math"
	"sync"
	"time"
)

const (
	// Period is how often a Forecaster should be given a Sample.
	Period = 2 * time.Second
	// smoothing is about how far back the present rate looks. It spans a few of a range's saves.
	smoothing = 15 * time.Second
	// A rate is believed once it has lasted for one part in evidenceParts of the time that is left, or for enoughEvidence.
	evidenceParts  = 50
	enoughEvidence = time.Hour
	// overhead allows for records that are overwritten or forgotten, and have yet to be merged away.
	overhead = 1.125
	// advisedShare is how much of the room for ids the advised window would take.
	advisedShare = 0.75
)

// Sample is what a node knows at one moment.
type Sample struct {
	At          time.Duration // local time
	AddedBytes  int64         // what the new ids since the last sample take on disk
	StoredBytes int64         // what all ids take
	RoomBytes   int64         // that can be written before the disk counts as full
	Window      time.Duration // the id window
	Retention   time.Duration // for how long an id is really kept, which is a little longer
}

// Forecast is what follows if the present rate goes on.
type Forecast struct {
	StoredBytes int64
	SteadyBytes int64 // what the ids will come to take
	// Outgrows says that those will not fit, and that the rate is to be believed. Only then are the rest set.
	Outgrows      bool
	FullIn        time.Duration // at the soonest, which is if nothing is forgotten meanwhile
	AdvisedWindow time.Duration // whose ids would fit with room to spare
}

// Forecaster follows one node's samples. Any goroutine may use it. The zero Forecaster has seen none.
type Forecaster struct {
	mu             sync.Mutex
	sampledAt      time.Duration
	bytesPerSecond float64
	excessFor      time.Duration // for how long the rate has been too high
	latest         Forecast
}

// Observe takes the next sample.
func (f *Forecaster) Observe(s Sample) {
	f.mu.Lock()
	defer f.mu.Unlock()
	elapsed := s.At - f.sampledAt
	if elapsed <= 0 {
		return
	}
	weight := 1 - math.Exp(-elapsed.Seconds()/smoothing.Seconds())
	f.bytesPerSecond += weight * (float64(s.AddedBytes)/elapsed.Seconds() - f.bytesPerSecond)
	f.sampledAt = s.At

	steady, room := f.bytesPerSecond*s.Retention.Seconds()*overhead, float64(max(s.RoomBytes, 0))
	capacity := float64(s.StoredBytes) + room
	f.latest = Forecast{StoredBytes: s.StoredBytes, SteadyBytes: int64(steady)}
	if steady < capacity+1 {
		f.excessFor = 0
		return
	}
	f.excessFor += elapsed
	fullIn := time.Duration(room / f.bytesPerSecond * float64(time.Second))
	if f.excessFor >= min(fullIn/evidenceParts, enoughEvidence) {
		f.latest.Outgrows, f.latest.FullIn = true, fullIn
		f.latest.AdvisedWindow = time.Duration(float64(s.Window) * advisedShare * capacity / steady)
	}
}

// Latest returns the forecast as of the last sample.
func (f *Forecaster) Latest() Forecast {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.latest
}
