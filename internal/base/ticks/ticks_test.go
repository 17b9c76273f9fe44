package ticks

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var windows = []time.Duration{MinWindow, 7 * time.Second, 10 * time.Minute, DefaultWindow, MaxWindow}

// The directory counts, changes its window and is founded anew, at random. A range sees only some of its readings.
// Whenever a peg ripens, every stamp that a timely repeat can have must be below the horizon.
func TestNoPegRipensWhileATimelyRepeatCouldBeAccepted(t *testing.T) {
	ripened := 0
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		reading, pegs, horizon := Founding(windows[seed%3]), Pegs(nil), Tick(0)
		type made struct {
			Reading
			at time.Duration // in real time, which the range's clock keeps too
		}
		history := []made{{reading, 1}}
		for range 1000 {
			now := history[len(history)-1].at
			switch luck := random.IntN(200); luck {
			case 0:
				reading = reading.NextGeneration()
			case 1, 2:
				reading = reading.WithWindow(windows[random.IntN(3)])
			default:
				now += reading.Period()
				if luck < 50 { // at the last moment before the tick
					pegs = pegs.With(reading.Peg(now))
				}
				reading = reading.Next()
			}
			if history = append(history, made{reading, now}); random.IntN(3) > 0 {
				continue
			}
			var settled time.Duration
			settled, pegs = pegs.Ripen(reading)
			if horizon = max(horizon, reading.Horizon()); settled == 0 {
				continue
			}
			ripened++
			for _, stamp := range history {
				if timely := stamp.at <= settled+stamp.Window; timely && stamp.Now >= horizon {
					t.Fatalf("seed %d: at %+v what settled at %v is forgotten, but %+v is accepted", seed, reading, settled, stamp)
				}
			}
		}
	}
	if ripened < 1000 {
		t.Errorf("only %d pegs ripened", ripened)
	}
}

func TestAnIDGoesWithinItsRetentionAndFewPegsAreKept(t *testing.T) {
	for _, window := range windows {
		reading, pegs, forgotten := Founding(window), Pegs(nil), time.Duration(0)
		for now := time.Duration(0); now < 3*reading.Retention(); now, reading = now+reading.Period(), reading.Next() {
			if len(pegs) == 0 || reading.PegDue(pegs.Last()) {
				pegs = pegs.With(reading.Peg(now))
			}
			ripe, unripe := pegs.Ripen(reading)
			if forgotten, pegs = max(forgotten, ripe), unripe; now-forgotten > reading.Retention() || len(pegs) >= maxPegs {
				t.Fatalf("with a window of %v, ids are kept for %v by %d pegs", window, now-forgotten, len(pegs))
			}
		}
	}
}

func TestPegsAreBoundedAndNeverChangedInPlace(t *testing.T) {
	var pegs Pegs
	for tick := range Tick(2 * maxPegs) {
		shared, before := pegs, slices.Clone(pegs)
		if pegs = pegs.With(Peg{Tick: tick}); !slices.Equal(shared, before) {
			t.Fatal("the pegs of a split's other half have changed")
		}
		if len(pegs) > maxPegs || pegs.Last() != tick {
			t.Fatalf("got %v", pegs)
		}
	}
}

func TestWhatHasBeenHeardNeverGoesBack(t *testing.T) {
	old := Founding(time.Hour).Next()
	heard := NewHeard(old.NextGeneration())
	if heard.Hear(old.Next()); heard.Reading() != old.NextGeneration() {
		t.Errorf("got %+v", heard.Reading())
	}
}
