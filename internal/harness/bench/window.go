package bench

import "time"

const (
	// promptWalk is how long a command may take between trials, before fewer are sent at once.
	// Nodes and routers begin to refuse at somewhat longer waits.
	promptWalk = 30 * time.Millisecond

	// All lanes together keep between so many commands in flight.
	leastWalkInFlight, mostWalkInFlight = 1 << 14, 1 << 16
	// leastColdWalkInFlight is for the shop. Its rows may come from the disk, and more would then be refused.
	leastColdWalkInFlight = 1 << 11
)

// window is how many commands a lane keeps in flight while it loads, fills or audits, which go as fast as they are
// answered. A store needs many to fill its batches, but too many are an overload.
// In each round trip the window grows by an eighth if all answers are prompt, and halves if none is.
type window struct{ commands, least, most float64 }

func newWindow(cfg *Config) window {
	least, lanes := float64(leastWalkInFlight), float64(cfg.Lanes)
	if cfg.Profile == Larchmont {
		least = leastColdWalkInFlight
	}
	return window{commands: least / lanes, least: least / lanes, most: mostWalkInFlight / lanes}
}

func (w *window) size() int { return max(1, int(w.commands)) }

// note takes the outcome of one attempt.
func (w *window) note(prompt bool) {
	if prompt {
		w.commands = min(w.commands+1.0/8, w.most)
	} else {
		w.commands = max(w.commands-1.0/2, w.least)
	}
}
