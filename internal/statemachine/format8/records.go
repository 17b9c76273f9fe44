package format8

import (
	"bytes"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// In format 8 a dedup record counted for one id window, as of when a request was first sent, and its name was then
// free. A record that some answer had shown to be gone was revoked: it kept its timestamp and lost its payload, and a
// request that would have found it was refused.

// record is what is stored under a name.
type record struct {
	stored    bool
	timestamp time.Duration
	payload   []byte // empty if it has been revoked
}

// tolerance is how far a request's timestamp may be ahead of the range.
func (r *replay) tolerance() time.Duration { return min(r.window/8, time.Second) }

// oldest returns the earliest timestamp that counts as of a time of the range's clock.
func (r *replay) oldest(asOf time.Duration) time.Duration {
	settled := asOf - (r.window + r.tolerance() + r.window/1000)
	oldest := settled
	for _, s := range r.stalls {
		if settled <= s.to {
			oldest = min(oldest, s.from)
		}
	}
	return oldest
}

// settledAt is when the entry counts as having taken effect.
func (r *replay) settledAt() time.Duration {
	return roundUp(r.Meta.Clock + max(r.stamp.margin-r.tolerance(), 0))
}

func roundUp(t time.Duration) time.Duration {
	return (t + time.Millisecond - 1).Truncate(time.Millisecond)
}

// noteStall adds a stall that ends with the entry. If there are then too many, the two closest are joined.
func (r *replay) noteStall(from time.Duration) {
	const maxStalls = 32
	r.stalls = append(r.stalls, stall{from, r.settledAt()})
	if len(r.stalls) <= maxStalls {
		return
	}
	var place int
	var shortest stall
	for i, next := range r.stalls[1:] {
		joined := stall{min(r.stalls[i].from, next.from), max(r.stalls[i].to, next.to)}
		if i == 0 || joined.to-joined.from < shortest.to-shortest.from {
			place, shortest = i, joined
		}
	}
	r.stalls = slices.Replace(r.stalls, place, place+2, shortest)
}

// forget follows each advance of the range's clock.
func (r *replay) forget() {
	r.Meta.Forgotten = max(r.Meta.Forgotten, r.oldest(r.Meta.Clock-r.window))
	for len(r.stalls) > 0 && r.stalls[0].to < r.Meta.Forgotten {
		r.stalls = r.stalls[1:]
	}
}

// find returns what is stored under a name, if that still counted at a time of the range's clock.
func (r *replay) find(name []byte, asOf time.Duration) record {
	return r.findSince(name, r.oldest(asOf))
}

func (r *replay) findSince(name []byte, oldest time.Duration) (found record) {
	r.ok(r.Trees.Get(statedb.IDs, name, func(value []byte) error {
		timestamp, payload := statedb.SplitTimestamp(value)
		if len(value) > 0 && timestamp >= max(oldest, r.Meta.Forgotten) {
			found = record{true, timestamp, bytes.Clone(payload)}
		}
		return nil
	}))
	return found
}

func (r *replay) put(name, payload []byte, timestamp time.Duration) {
	if r.err == nil {
		r.Trees.Put(statedb.IDs, name, append(statedb.AppendTimestamp(nil, timestamp), payload...))
	}
}

// revoke is for a name that an answer shows to be unused.
func (r *replay) revoke(name []byte) {
	if kept := r.findSince(name, 0); len(kept.payload) > 0 {
		r.revoked = max(r.revoked, kept.timestamp+1)
		r.put(name, nil, kept.timestamp)
	}
}

// anyRevoked reports whether a request was sent while one of its ids still counted, which has been revoked since.
func (r *replay) anyRevoked(call *command.Call, sent time.Duration) bool {
	return r.revoked > max(r.oldest(sent), 0) && slices.ContainsFunc(call.Commands, func(c command.Command) bool {
		if !c.Op.Stock() {
			return false
		}
		found := r.find(statedb.Name(nil, call.Key, c.ID), sent)
		return found.stored && len(found.payload) == 0
	})
}
