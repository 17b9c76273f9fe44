package format8

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// state is the part of a Meta of format 8 that later formats have no use for.
type state struct {
	now     time.Duration // cluster time, as the log has told it
	horizon time.Duration // the cluster time before which requests are stale
	window  time.Duration // the longest id window that an entry has had
	revoked time.Duration // later than the timestamp of any record that has been revoked
	stalls  []stall
	pending []pending // in the order of the log
}

// stall is a stretch of the range's clock. A record whose timestamp lies in it counts as settled at its end.
type stall struct{ from, to time.Duration }

// pending is an entry of which no stamp has yet said that it took effect. Its times are by the range's clock.
type pending struct {
	index       uint64
	from, clock time.Duration // before its stamp, and after
	margin      time.Duration
	late        time.Duration // the time that has been regained while it waited
	partial     bool          // it stands for earlier entries too, whose timings are left out
	timings     []timing
}

// timing is a reserve or an extension of a hold.
type timing struct {
	hold     holdName
	deadline time.Duration // that it asked for
	floor    time.Duration // the hold's expiry before it; zero for a reserve
}

type holdName struct{ key, id string }

// storeIn encodes s in a Meta, with the id of the range whose log its pending entries are of.
func (s *state) storeIn(meta *statedb.Meta) {
	if len(s.pending) == 0 { // the range has had no entry yet
		return
	}
	b := wire.Int(wire.Uint(nil, meta.Range.ID), s.revoked)
	b = wire.Len(wire.Int(wire.Int(wire.Int(b, s.now), s.horizon), s.window), len(s.stalls))
	for _, st := range s.stalls {
		b = wire.Int(wire.Int(b, st.from), st.to)
	}
	b = wire.Len(b, len(s.pending))
	for _, p := range s.pending {
		b = wire.Int(wire.Int(wire.Int(wire.Int(wire.Uint(b, p.index), p.from), p.clock), p.margin), p.late)
		b = wire.Len(wire.Bool(b, p.partial), len(p.timings))
		for _, t := range p.timings {
			b = wire.Int(wire.Int(wire.Bytes(wire.Bytes(b, t.hold.key), t.hold.id), t.deadline), t.floor)
		}
	}
	meta.Format8 = string(b)
}

// readTimes decodes all of s but revoked. A Meta of format 8 and Meta.Format8 have these fields alike.
func (s *state) readTimes(r *wire.Reader) {
	s.now, s.horizon, s.window = readDuration(r), readDuration(r), readDuration(r)
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		s.stalls = append(s.stalls, stall{readDuration(r), readDuration(r)})
	}
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		p := pending{index: r.Uint(), from: readDuration(r), clock: readDuration(r)}
		p.margin, p.late, p.partial = readDuration(r), readDuration(r), r.Bool()
		for n := r.Len(); n > 0 && r.Err() == nil; n-- {
			p.timings = append(p.timings, timing{holdName{r.Text(), r.Text()}, readDuration(r), readDuration(r)})
		}
		s.pending = append(s.pending, p)
	}
}

// stateOf undoes storeIn. A split copies Meta.Format8 to both halves as it is, so this does what the older build did at
// the split: each half keeps only its own holds, and the right half's pending entries all come before its log.
// Replicas may differ in that until their next entry, which is soon enough, since a checksum is taken by an entry.
func stateOf(meta *statedb.Meta) (s state, _ error) {
	if meta.Format8 == "" {
		return s, nil
	}
	r := wire.ReadString(meta.Format8)
	inherited := keyspace.RangeID(r.Uint()) != meta.Range.ID
	s.revoked = readDuration(&r)
	s.readTimes(&r)
	for i := range s.pending {
		p := &s.pending[i]
		if inherited {
			p.index = min(p.index, statedb.InitialApplied.Index)
		}
		p.timings = slices.DeleteFunc(p.timings, func(t timing) bool { return !meta.Range.Contains(t.hold.key) })
	}
	return s, r.Err()
}
