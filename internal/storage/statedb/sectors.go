package statedb

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// A Sector is some of a merged range's keys, which had forgotten more ids or trimmed more history than the others.
//
// The merged range cannot take the higher of two such times, which would lose the other keys' ids or events. Nor can
// it just take the lower: what has been forgotten is still stored on some replicas, and would come back there alone.
// So it takes the lower, and keeps a Sector until that has caught up. Compactions ignore sectors, and only drop less.
type Sector struct {
	keyspace.Span
	Forgotten time.Duration
	Trimmed   command.LogicalTime
}

func (s Sector) append(b []byte) []byte {
	return wire.Int(wire.Int(wire.Bytes(wire.Bytes(b, s.Start), s.End), s.Forgotten), s.Trimmed)
}

func readSector(r *wire.Reader) Sector {
	span := keyspace.Span{Start: string(r.Bytes()), End: string(r.Bytes())}
	return Sector{span, time.Duration(r.Int()), command.LogicalTime(r.Int())}
}

// Within returns the highest Forgotten and the highest Trimmed among the keys of a span.
func (m *Meta) Within(span keyspace.Span) Sector {
	highest := Sector{span, m.Forgotten, m.Trimmed}
	for _, s := range m.Sectors {
		if s.Overlaps(span) {
			highest.Forgotten, highest.Trimmed = max(highest.Forgotten, s.Forgotten), max(highest.Trimmed, s.Trimmed)
		}
	}
	return highest
}

// At returns the Forgotten and the Trimmed that hold for one key.
func (m *Meta) At(key string) Sector {
	if len(m.Sectors) == 0 {
		return Sector{Forgotten: m.Forgotten, Trimmed: m.Trimmed}
	}
	return m.Within(keyspace.Span{Start: key, End: key + "\x00"})
}

// JoinSectors returns the fewest sectors that say what each key of two neighbours has forgotten. None overlap, so to
// split a range and merge it again adds none.
func JoinSectors(left, right *Meta) (joined []Sector) {
	for _, m := range []*Meta{left, right} {
		starts := []string{m.Range.Start}
		for _, s := range m.Sectors {
			starts = append(starts, s.Start, s.End)
		}
		starts = slices.DeleteFunc(starts, func(key string) bool { return !m.Range.Contains(key) })
		for _, start := range slices.Sorted(slices.Values(starts)) {
			next := m.At(start)
			next.Span = keyspace.Span{Start: start, End: right.Range.End}
			if len(joined) > 0 {
				last := &joined[len(joined)-1]
				if last.Forgotten == next.Forgotten && last.Trimmed == next.Trimmed {
					continue
				}
				last.End = start
			}
			joined = append(joined, next)
		}
	}
	return joined
}

// DropSpentSectors leaves out those that the range has caught up with, or has lost by a split.
func (m *Meta) DropSpentSectors() {
	isSpent := func(s Sector) bool {
		return s.Forgotten <= m.Forgotten && s.Trimmed <= m.Trimmed || !s.Overlaps(m.Range.Span)
	}
	if slices.ContainsFunc(m.Sectors, isSpent) {
		m.Sectors = slices.DeleteFunc(slices.Clone(m.Sectors), isSpent)
	}
}

// sectorHides reports whether a pair that the range as a whole would count has been forgotten by its sector.
func (m *Meta) sectorHides(t Tree, name, value []byte) bool {
	if len(m.Sectors) == 0 || t != IDs && t != History {
		return false
	}
	at := m.At(keyOfName(name))
	own := Meta{Forgotten: at.Forgotten, Trimmed: at.Trimmed}
	return !t.counts(name, value, own.forgotten()[t], m.horizon())
}
