package rebalancer

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/host"
)

// leaderlessTime is for how long a voter must have had no leader before it says so, and for how long a range
// that has not answered then counts as down. That is longer than an election or a round, and shorter than
// the least time for which an id is kept.
const leaderlessTime = 3 * time.Second

// leaderless tells the directory's nodes that some range may have lost its majority. They cannot see that for
// themselves: a node that answers may have an old folder or a bad page, and then has no vote.
//
// The word only has them ask the range, since the voter may merely be unable to hear its leader.
type leaderless struct {
	*Rebalancer
	since map[keyspace.RangeID]time.Duration // of the local voters that had no leader in the last round
	// downUntil is the local time until which some range counts as down. It is isAsking while one is being asked.
	downUntil atomic.Int64
}

const isAsking = math.MaxInt64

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
	// One is enough. It is drawn, since some of these ranges may be served all the same.
	id := overdue[l.cfg.Runtime.Random()%uint64(len(overdue))]
	for _, m := range directoryRange.Members {
		l.send(m.Node, message{kind: lacksLeader, rangeID: id})
	}
}

func (l *leaderless) hear(id keyspace.RangeID) {
	d, before := l.cfg.Directory.Range(id), l.downUntil.Load()
	if d == nil || d.IsDirectory() || before == isAsking {
		return
	}
	l.downUntil.Store(isAsking)
	l.cfg.Host.AskIfServed(d, func(isServed bool) {
		if isServed {
			l.downUntil.Store(before)
		} else {
			l.downUntil.Store(int64(l.now() + leaderlessTime))
		}
	})
}

// HearsOfLeaderlessRange reports whether a range, of which a voter has told this node, has lately failed to answer.
// Only the directory's nodes are told. Any goroutine may call it.
func (s *Rebalancer) HearsOfLeaderlessRange() bool {
	return s.now() < time.Duration(s.leaderless.downUntil.Load())
}
