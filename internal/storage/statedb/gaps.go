package statedb

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// Gap says that some keys went on from a state which may have lacked their latest writes. It counts until they may
// have forgotten an id that was stored after that, which takes at least the id window.
type Gap struct {
	keyspace.Span
	// Logical is the time after which that state may lack writes, and Clock is its clock.
	Logical command.LogicalTime
	Clock   time.Duration
}

// AddGap notes that the range may have had writes after a logical time which this state lacks. Format 9 notes nothing.
func (m *Meta) AddGap(after command.LogicalTime) {
	if m.Format >= formats.V10 && !m.Range.IsDirectory() {
		m.Gaps = JoinGaps(m.Gaps, []Gap{{m.Range.Span, max(after, 1), m.Clock}})
	}
}

// JoinGaps returns a new slice with the gaps of both.
func JoinGaps(a, b []Gap) []Gap {
	joined := slices.Clone(a)
	for _, g := range b {
		if !slices.Contains(a, g) {
			joined = append(joined, g)
		}
	}
	return joined
}

// DropSpentGaps forgets the gaps that no longer count for any key. From format 11 a gap of the range's own keys is kept
// all the same, since a cart that was open before it may have yet to be told.
func (m *Meta) DropSpentGaps() {
	isSpent := func(g Gap) bool {
		return g.Clock < m.Forgotten && (m.Format < formats.V11 || !g.Overlaps(m.Range.Span))
	}
	if slices.ContainsFunc(m.Gaps, isSpent) {
		m.Gaps = JoinGaps(nil, slices.DeleteFunc(slices.Clone(m.Gaps), isSpent))
	}
}

// LostAfter returns the logical time of the earliest gap that counts for a key, from some time on, or zero.
func (m *Meta) LostAfter(key string, from command.LogicalTime) command.LogicalTime {
	return m.earliestGap(func(g Gap) bool { return g.Logical >= from && g.Contains(key) && m.RemembersSince(key, g.Clock) })
}

// FirstGapFrom is LostAfter, whether or not the gap still counts.
func (m *Meta) FirstGapFrom(key string, from command.LogicalTime) command.LogicalTime {
	return m.earliestGap(func(g Gap) bool { return g.Logical >= from && g.Contains(key) })
}

// LatestGap returns the logical time of a key's last gap, or zero.
func (m *Meta) LatestGap(key string) (at command.LogicalTime) {
	for _, g := range m.Gaps {
		if g.Contains(key) {
			at = max(at, g.Logical)
		}
	}
	return at
}

func (m *Meta) earliestGap(matches func(Gap) bool) (after command.LogicalTime) {
	for _, g := range m.Gaps {
		if (after == 0 || g.Logical < after) && matches(g) {
			after = g.Logical
		}
	}
	return after
}

// RemembersSince reports whether a key still has every id that was stored from a time of the range's clock on.
func (m *Meta) RemembersSince(key string, clock time.Duration) bool {
	return m.At(key).Forgotten <= clock
}

func (g Gap) append(b []byte) []byte {
	return wire.Int(wire.Int(wire.Bytes(wire.Bytes(b, g.Start), g.End), g.Logical), g.Clock)
}

func readGap(r *wire.Reader) Gap {
	span := keyspace.Span{Start: string(r.Bytes()), End: string(r.Bytes())}
	return Gap{span, command.LogicalTime(r.Int()), time.Duration(r.Int())}
}
