package apply

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/invariants"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file keeps the range's history. Its invariant: whatever has changed in the range's trees at a logical time after
// Meta.Trimmed is in the history, under that time.
//
// The trees note all that is put in them, and each write ends with record, so no command has to do anything to be
// recorded. One that changes a count also says so, by noteEvent, and its change is then an event of the feed.

// recorder is what a machine knows of the change that it is making.
type recorder struct {
	on     bool           // as the entry being applied says
	change statedb.Change // its Kind is zero until noteEvent
	// keysOfTime has, for assertOnlyChange, those that have changed at the time of the last change.
	keysOfTime map[string]bool
}

// followWindow begins an entry's part of the history, and trims what is older than its leader wants kept.
func (m *Machine) followWindow(h entry.Header) {
	if m.meta.Range.IsDirectory() {
		return
	}
	m.meta.Trimmed = max(m.meta.Trimmed, m.meta.Logical-command.LogicalTimeOf(h.History))
	m.history.on = h.History > 0
	m.history.change.WallMillis = h.WallMillis
	m.dateChanges()
}

// dateChanges gives the changes that follow the range's present clock.
func (m *Machine) dateChanges() {
	m.history.change.Clock = (m.meta.Clock + time.Millisecond - 1).Truncate(time.Millisecond)
}

// noteEvent says that the change being made is an event, whose row has been put.
func (m *Machine) noteEvent(kind command.EventKind, id string, before, after *rules.Row) {
	c := &m.history.change
	c.Kind, c.ID, c.OnHandDelta = kind, id, after.OnHand()-before.OnHand()
	c.HeldDelta, c.ShortfallDelta = after.Held-before.Held, after.Shortfall()-before.Shortfall()
	c.Creates = !before.Exists() && m.meta.Format >= formats.V11
}

// record ends the change of a key, at the present logical time.
func (m *Machine) record(key string) {
	c := &m.history.change
	switch {
	case !m.trees.Touched():
	case m.history.on:
		if invariants.Enabled {
			m.assertOnlyChange(key)
		}
		c.Key, c.Time, c.Format = key, m.meta.Logical, m.meta.Format
		m.trees.Record(c)
	default:
		m.skipRecord()
	}
	c.Key, c.ID = "", "" // the strings may lie in an entry of megabytes
	c.Kind, c.Creates = command.NoEvent, false
}

// recordPart is record for a write that goes on to change the key again, which it must do at a later time.
func (m *Machine) recordPart(key string) {
	if m.trees.Touched() {
		m.record(key)
		m.meta.Logical++
	}
}

// recordSplit notes that the range is about to split at a key. Every change of either half comes later, so any history
// that has such a change has the split too, and a restore cannot give both halves the clock of one.
func (m *Machine) recordSplit(key string) { m.recordNotice(key, statedb.Notice{Split: true}) }

// recordSettings notes that the range has a new format or id window.
func (m *Machine) recordSettings() {
	m.recordNotice(statedb.FirstKey(m.meta.Range.Span), statedb.Notice{})
}

// advanceTicks is dedup.Table.Advance. It also notes how far the range has forgotten its ids, so that a restore cannot
// bring back the answers of a name that has since been used again.
func (m *Machine) advanceTicks(reading ticks.Reading, idle time.Duration) {
	before := m.meta.Forgotten
	if m.dedup.Advance(reading, idle); m.meta.Forgotten > before && m.meta.Format >= formats.V11 {
		span := m.meta.Range.Span
		m.recordNotice(statedb.FirstKey(span), statedb.Notice{Forgotten: m.meta.Forgotten, End: span.End})
	}
}

func (m *Machine) recordNotice(key string, n statedb.Notice) {
	if m.meta.Format < formats.V10 || !m.history.on || !m.meta.Range.Contains(key) {
		return
	}
	m.meta.Logical++
	c := m.history.change
	c.Key, c.Time = key, m.meta.Logical
	n.Format, n.IDWindow = m.meta.Format, m.meta.Ticks.Window
	m.trees.RecordNotice(&c, n)
}

// skipRecord leaves a change out. The history must then begin after it, so that a reader who would miss it is told.
func (m *Machine) skipRecord() {
	m.trees.SkipRecord()
	if !m.meta.Range.IsDirectory() {
		m.meta.Trimmed = m.meta.Logical
	}
}

// eventOfOp has the kind of event that each command on one key makes, if it changes the counts.
var eventOfOp = [command.Publish]command.EventKind{
	command.StockAdd: command.EventAdd, command.StockSet: command.EventSet, command.StockDel: command.EventDel,
	command.Reserve: command.EventReserve, command.Commit: command.EventCommit, command.Release: command.EventRelease,
}

// EventOf returns the event that a change is. Its Kind must not be zero.
func EventOf(c *statedb.Change) (command.Event, error) {
	encoded, err := c.Row()
	if err != nil {
		return command.Event{}, err
	}
	row, err := rules.DecodeRow(encoded)
	return command.Event{
		Key: c.Key, Time: c.Time, WallMillis: c.WallMillis, Kind: c.Kind, ID: c.ID,
		OnHandDelta: c.OnHandDelta, HeldDelta: c.HeldDelta, ShortfallDelta: c.ShortfallDelta,
		OnHand: row.OnHand(), Held: row.Held, Shortfall: row.Shortfall(),
	}, err
}

// UntrimmedFrom returns the earliest time that the range's history may have, or zero if it has nothing.
func (m *Machine) UntrimmedFrom() command.LogicalTime {
	if m.trees.LastChange() <= m.meta.Trimmed {
		return 0
	}
	return m.meta.Trimmed + 1
}

// Trimmed returns the logical time after which the history has every change of all the range's keys.
func (m *Machine) Trimmed() command.LogicalTime { return m.meta.Within(m.meta.Range.Span).Trimmed }
