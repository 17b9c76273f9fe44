package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// A watch is a run's own evidence that nodes are silent.
//
// The survivors' word is not enough. A node that is frozen, waits as a copy or has just been started sends no
// heartbeats, so they may not have heard it for hours, and it may still be only a moment from answering. The invariant
// is that no node is given up until the run itself has asked for it in vain throughout Options.Silence.
type watch struct {
	answering []keyspace.NodeID // in the last survey, in order
	since     time.Time         // from when every survey has had just those, and no sign of any other
}

// note takes a survey that has just ended, and returns for how long the nodes that it lacks have been silent.
func (w *watch) note(s Survey, now time.Time) time.Duration {
	answering := slices.Sorted(slices.Values(nodesOf(s.Reports)))
	if len(s.Unready) > 0 || !slices.Equal(answering, w.answering) {
		w.answering, w.since = answering, now
	}
	return now.Sub(w.since)
}

// survey returns the first survey in which every node that answers gives its report.
// If none answers, all may be restarting, as they do at each step of a run. So they are given a moment too.
func (r *Run) survey() (Survey, error) {
	began := r.Cluster.Now()
	for answeredAt := began; ; {
		s, err := r.Cluster.Survey()
		if err != nil {
			return s, err
		}
		now := r.Cluster.Now()
		s.watched = r.watch.note(s, now)
		switch {
		case len(s.Unready) > 0 && now.Sub(began) > reportPatience:
			return s, fmt.Errorf("a node is running, but gives no report: %w; wait for it, or stop it", s.Unready[0])
		case len(s.Unready) > 0:
			answeredAt = now
		case len(s.Reports) > 0, now.Sub(answeredAt) > startPatience:
			return s, s.Unreached
		}
		if err := r.Cluster.Sleep(pollPeriod); err != nil {
			return s, err
		}
	}
}
