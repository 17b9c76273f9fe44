package rebalancer

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/host"
)

// leaderlessTime is for how long a voter must have had no leader before it says so, and for how long its word stands.
// That is longer than an election or a round, and shorter than the least time for which an id is kept.
const leaderlessTime = 3 * time.Second

// leaderless tells the directory's nodes that some range may have lost its majority. They cannot see that for
// themselves: a node that answers may have an old folder or a bad page, and then has no vote.
//
// Only a replica that a recovery could go on from speaks, so the word ends when its range has a leader again.
type leaderless struct {
	*Rebalancer
	since      map[keyspace.RangeID]time.Duration // of the local voters that had no leader in the last round
	heardUntil atomic.Int64                       // the local time until which another's word stands
}

func (l *leaderless) round(replicas []host.Status) {
	earlier := l.since
	l.since = map[keyspace.RangeID]time.Duration{}
	var overdue []keyspace.RangeID
	for i := range replicas {
		r := &replicas[i]
		if isLed := r.Leading || r.Leader != 0 && r.Leader != l.cfg.Node; isLed || r.Dismissed {
			continue
		}
		since, wasLeaderless := earlier[r.Range.ID]
		if !wasLeaderless {
			since = l.now()
		}
		if l.since[r.Range.ID] = since; l.now()-since > leaderlessTime {
			overdue = append(overdue, r.Range.ID)
		}
	}
	directoryRange := l.cfg.Directory.Range(keyspace.DirectoryRange)
	if len(overdue) == 0 || directoryRange == nil {
		return
	}
	// One is enough. It is drawn, since a replica that has yet to learn of its removal is not believed.
	id := overdue[l.cfg.Runtime.Random()%uint64(len(overdue))]
	for _, m := range directoryRange.Members {
		l.send(m.Node, message{kind: lacksLeader, rangeID: id})
	}
}

func (l *leaderless) hear(from keyspace.NodeID, id keyspace.RangeID) {
	d := l.cfg.Directory.Range(id)
	if d == nil || d.IsDirectory() {
		return
	}
	if m, isMember := d.On(from); isMember && !m.Learner {
		l.heardUntil.Store(int64(l.now() + leaderlessTime))
	}
}

// HearsOfLeaderlessRange reports whether a voter of some range has lately told this node that it has long had no leader.
// Only the directory's nodes are told. Any goroutine may call it.
func (s *Rebalancer) HearsOfLeaderlessRange() bool {
	return s.now() < time.Duration(s.leaderless.heardUntil.Load())
}
