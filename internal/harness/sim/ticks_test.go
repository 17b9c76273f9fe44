package sim

import (
	"testing"
	"time"
)

func TestANodeThatHearsNobodyDoesNotStopTheTicks(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	deaf, other := w.Machines[2], w.Machines[0]
	for _, m := range w.Machines[:2] {
		w.Net.Cut(m.ID, deaf.ID)
	}
	w.Run(30 * time.Second)
	before := other.Member().Ticks.Reading().Now
	const watched = 10 * time.Minute
	if w.Run(watched); other.Member().Ticks.Reading().Now.Sub(before) < watched*8/10 {
		t.Errorf("in %v, the ticks have counted %v", watched, other.Member().Ticks.Reading().Now.Sub(before))
	}
}
