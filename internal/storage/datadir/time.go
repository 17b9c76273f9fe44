package datadir

import (
	"time"

	"github.com/larchkv/larch/internal/storage/raftlog"
)

// The log has readings of the machine's clock, from which a later process knows for how long the node was down.
// They are of this boot's clock just if the folder is current, by a mark that was not lent. Any other start voids them.

// resumeTime finds the Origin, and voids the log's readings unless they are of the same clock.
func (s *Store) resumeTime(sameClock bool) {
	for rt, pause := s.cfg.Runtime, time.Hour; pause >= time.Millisecond; {
		before := rt.Now()
		s.Origin = s.mark.Now() - before
		pause = rt.Now() - before
	}
	if sameClock {
		return
	}
	s.Log.Record(s.reading(s.Log.Reading().Cluster), nil)
	for _, log := range s.Logs {
		if log.StampedAt != 0 {
			log.StampedAt = 0
			log.Append(nil, nil)
		}
	}
}

func (s *Store) reading(cluster time.Duration) raftlog.Reading {
	return raftlog.Reading{Cluster: cluster, Machine: s.Origin + s.cfg.Runtime.Now()}
}

// ClusterTime returns what was last recorded, and as much more as is known to have passed.
func (s *Store) ClusterTime() time.Duration {
	r := s.Log.Reading()
	if r.Cluster == 0 { // the node may have waited long for a cluster, whose time would leap by that
		return 0
	}
	return r.Cluster + max(s.Origin+s.cfg.Runtime.Now()-r.Machine, 0)
}

// RecordClusterTime sees to it that a reboot sets cluster time back by about a period at most. It does not wait.
func (s *Store) RecordClusterTime(now, period time.Duration) {
	if now >= s.Log.Reading().Cluster+period {
		s.Log.Record(s.reading(now), raftlog.WaiterFunc(func() {}))
	}
}
