package datadir

import (
	"time"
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
	for _, log := range s.Logs {
		if log.StampedAt != 0 {
			log.StampedAt = 0
			log.Append(nil, nil)
		}
	}
}
