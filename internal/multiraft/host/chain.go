package host

import (
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A node replays a chain of missed splits one link after another, since each child comes from its parent's log. If each
// child fetched its entries only once it existed, a long chain would cost a distant node minutes of round trips.
//
// But all the descendants keep offering their snapshots meanwhile, and so the node knows of them. It asks each for
// the beginning of its log ahead of time, and keeps the answer until the split has made the child. The answer has only
// committed entries, and is no more than a message that the network has delayed: see missed.go in package replica.

const (
	// A range is asked ahead if its epoch is so far beyond that of the ancestor which still has its keys.
	// The first bound spares ordinary splits, and the second leaves the memory to the links that come next.
	leastLinksAhead, mostLinksAhead = 16, 1024
	// The answers may take one part in aheadShare of the node's memory. More are dropped.
	aheadShare = 64
	// maxAskedAhead bounds the ranges that have been asked. No more are.
	maxAskedAhead = 16 << 10
	// aheadLasts is how long all that is kept, if no link is replayed.
	aheadLasts = 10 * time.Second
)

// entriesAhead has the answers for ranges that are not here yet.
type entriesAhead struct {
	mu      sync.Mutex
	answers map[keyspace.RangeID]*replica.Message // nil for a range that has only been asked
	bytes   int64
	until   time.Duration
}

// askAhead asks a range, whose keys an ancestor still has here, for the first of its entries.
func (h *Host) askAhead(d *keyspace.Descriptor, self keyspace.Member, ancestor *keyspace.Descriptor) {
	isInReach := ancestor.Epoch+leastLinksAhead <= d.Epoch && d.Epoch <= ancestor.Epoch+mostLinksAhead
	if inherited, _ := ancestor.On(self.Node); !isInReach || inherited.Replica != self.Replica {
		return
	}
	if !h.ahead.expect(d.ID, h.cfg.Runtime.Now()) {
		return
	}
	for _, m := range d.Members {
		if m.Replica != self.Replica {
			h.send(&replica.Message{
				Kind: replica.MissedRequest, Range: d.ID, From: self.Replica, To: m.Replica, Node: m.Node, End: statedb.InitialApplied,
			})
		}
	}
}

// expect reports whether a range may be asked now, which it may be only once.
func (e *entriesAhead) expect(id keyspace.RangeID, now time.Duration) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.answers == nil {
		e.answers, e.until = map[keyspace.RangeID]*replica.Message{}, now+aheadLasts
	}
	if _, asked := e.answers[id]; asked || len(e.answers) >= maxAskedAhead {
		return false
	}
	e.answers[id] = nil
	return true
}

// keep holds the first answer of a range that has been asked, if all then take no more than so many bytes.
func (e *entriesAhead) keep(m *replica.Message, limitBytes int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	bytes := e.bytes + raftlog.Weight(m.Raft.GetEntries())
	if kept, asked := e.answers[m.Range]; asked && kept == nil && bytes <= limitBytes {
		e.answers[m.Range], e.bytes = m, bytes
	}
}

// take returns the answer for a range that has come, or nil.
func (e *entriesAhead) take(id keyspace.RangeID, now time.Duration) *replica.Message {
	e.mu.Lock()
	defer e.mu.Unlock()
	m := e.answers[id]
	if delete(e.answers, id); m != nil {
		e.bytes, e.until = e.bytes-raftlog.Weight(m.Raft.GetEntries()), now+aheadLasts
	}
	return m
}

// age drops everything, if its time is up.
func (e *entriesAhead) age(now time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if now > e.until {
		e.answers, e.bytes = nil, 0
	}
}
