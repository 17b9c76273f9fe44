package archive

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file restores backups of format 9. Their history records neither the id window nor splits, and the nodes' wall
// clocks may not have been compared. Each gap is filled on the safe side, and only a time that has none is refused.

// ErrUnproved refuses a wall time at which a backup cannot tell which changes came first.
var ErrUnproved = errors.New("this backup of format 9 cannot prove the order of the writes around that time")

func (m *Moment) isOfFormat9() bool {
	return slices.ContainsFunc(m.pieces, func(p *piece) bool { return p.meta.Format < formats.V10 })
}

// assumeLongestIDWindow is for a moment after its base, unless an upgrade has recorded the id window since.
func (m *Moment) assumeLongestIDWindow() {
	if m.idWindow == 0 && m.logical > m.base.to {
		m.idWindow = ticks.MaxWindow
		m.Caveat = "A backup of format 9 does not say whether the id window grew after its base, so the restored cluster " +
			"gets the longest. That takes disk space: set the window that your callers need with larch config set."
	}
}

// proveOrder replaces a cutoff that is right only if the wall clocks agreed. If they did not, it could have a caller's
// command without the one before. A cutoff at one logical time cannot.
func (m *Moment) proveOrder(to time.Time, chain []entry, sure command.LogicalTime) error {
	// labelNoise is about as long as a write takes, so one that is labelled this close to the time was not yet confirmed.
	const labelNoise = 5 * time.Millisecond
	if m.inversion.from == 0 {
		return nil
	}
	if m.inversion.depth <= labelNoise {
		m.cutoff = cutoff{logical: m.inversion.from - 1}
		return nil
	}
	// A stretch ends at one logical time, and its date is the time that a restore of the latest moment would report.
	var nearest [2]time.Time // the last date before the time, and the first after it
	for _, s := range chain {
		switch date := s.wall(); {
		case s.to < sure || date.Before(m.base.wall()) || date.After(reach(m.base, chain)):
		case date.Equal(to):
			m.cutoff = cutoff{logical: s.to}
			return nil
		case date.Before(to):
			nearest[0] = date
		case nearest[1].IsZero():
			nearest[1] = date
		}
	}
	remedies := []string{"leave out --to"}
	for _, date := range nearest {
		if !date.IsZero() {
			remedies = append(remedies, "give --to "+date.Format(TimeLayout))
		}
	}
	return fmt.Errorf("%w: %s", ErrUnproved, strings.Join(remedies, ", or "))
}

// A leap is a merge's change of the clock of some keys.
type leap struct {
	keyspace.Span
	at command.LogicalTime
}

// A reading is what a change shows of its range's clock: the time, and how far ahead of two other clocks that was.
type reading struct{ clock, aheadOfWall, aheadOfLogical time.Duration }

// cutWhereClocksParted adds the bounds that unrecorded splits need.
//
// A restored range takes the latest clock of its changes. A clock never runs faster than real time, so that can shorten
// a hold only if it has gained on the clock of the hold's own key. The two keys were then in different ranges.
func (m *Moment) cutWhereClocksParted(leaps []leap) error {
	var starts []string
	for _, span := range m.spans {
		starts = append(starts, span.Start)
	}
	for number := range m.pieces {
		bySpan := map[int]map[string]reading{} // of each key's last change
		leaptAt := map[int]command.LogicalTime{}
		err := m.changes.read(number, func(item command.Item) error {
			change, err := statedb.DecodeChange(item)
			span := sort.Search(len(m.spans), func(i int) bool { return m.spans[i].Start > item.Key }) - 1
			if bySpan[span] == nil {
				bySpan[span], leaptAt[span] = map[string]reading{}, m.lastLeap(leaps, m.spans[span])
			}
			if change.Time >= leaptAt[span] { // a leap gives a change to every key that has a hold or a cart
				wall := time.Duration(change.WallMillis) * time.Millisecond
				r := reading{change.Clock, change.Clock - wall, change.Clock - change.Time.Duration()}
				bySpan[span][strings.Clone(item.Key)] = r
			}
			return err
		})
		if err != nil {
			return err
		}
		for _, readings := range bySpan {
			starts = append(starts, partings(readings)...)
		}
	}
	m.cut(starts)
	return nil
}

func (m *Moment) lastLeap(leaps []leap, span keyspace.Span) (at command.LogicalTime) {
	for _, l := range leaps {
		if l.at <= m.logical && l.Overlaps(span) {
			at = max(at, l.at)
		}
	}
	return at
}

// partings returns the keys at which to cut, so that no range's latest clock has gained on that of any of its keys.
// A wall clock can be set back and logical time can stall, so a gain counts only if it shows against both.
func partings(readings map[string]reading) (starts []string) {
	const noise = clockNoiseMs * time.Millisecond
	var latest reading
	leastOfWall, leastOfLogical := time.Duration(math.MaxInt64), time.Duration(math.MaxInt64)
	for _, key := range slices.Sorted(maps.Keys(readings)) {
		r := readings[key]
		if r.clock >= latest.clock {
			latest = r
		}
		leastOfWall, leastOfLogical = min(leastOfWall, r.aheadOfWall), min(leastOfLogical, r.aheadOfLogical)
		if latest.aheadOfWall > leastOfWall+noise && latest.aheadOfLogical > leastOfLogical+noise {
			starts, latest, leastOfWall, leastOfLogical = append(starts, key), r, r.aheadOfWall, r.aheadOfLogical
		}
	}
	return starts
}
