// Package dedup is a range's deduplication table: the ids and nonces that it has seen, and their answers.
//
// A record lies in the range's tree of ids, under a name that begins with its key, so it follows the key through
// splits, snapshots and checksums. It is dated in one of two ways:
//
//   - A caller's id has the time, by the range's clock, at which its command settled or its hold will expire.
//     It counts until a peg that covers that time has ripened; see package ticks.
//   - A request's nonce has the request's stamp, and a load with a deadline has that.
//     It counts until the horizon passes that tick, and from then on every copy is refused.
//     A new generation of ticks does not end a deadline; see ticks.Reprieve.
//
// Nothing deletes a record: compactions leave it out once it is forgotten. Replicas compact at
// different times, so from then on it must not be found, even where it is still stored.
package dedup

import (
	"time"

	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Table is one range's dedup records.
type Table struct {
	trees        *statedb.Range
	meta         *statedb.Meta
	latest       time.Duration // no record that is dated by the clock has a later timestamp
	found, value []byte        // scratch
}

// NewTable returns the table of the range whose Meta is at meta.
func NewTable(trees *statedb.Range, meta *statedb.Meta) Table {
	t := Table{trees: trees, meta: meta}
	t.NoteUnseenRecords()
	return t
}

// NoteUnseenRecords tells the table that its tree has records which it has not put there itself.
func (t *Table) NoteUnseenRecords() {
	t.latest = max(t.latest, t.meta.Clock+time.Millisecond, t.meta.Expiries.Last())
}

// UseScratch gives the table memory for what it finds and for what it puts. With nil it allocates its own.
func (t *Table) UseScratch(found, value []byte) { t.found, t.value = found, value }

// AddPeg keeps an entry's peg until it ripens.
func (t *Table) AddPeg(peg ticks.Peg) {
	peg.Clock = min(peg.Clock, t.meta.Clock) // so that nothing can ever be forgotten as it is stored
	t.meta.Pegs = t.meta.Pegs.With(peg)
}

// Advance takes an entry's reading of the ticks. If that is news, it moves the horizon,
// and in the same step forgets what only a stamp below the horizon could need.
// idle is the logical time since the range's entry before.
func (t *Table) Advance(reading ticks.Reading, idle time.Duration) {
	meta := t.meta
	if reading.Now <= meta.Ticks.Now {
		return
	}
	forgotten, unripe := meta.Pegs.Ripen(reading)
	if generation := reading.Now.Generation(); generation == meta.Ticks.Now.Generation() {
		meta.Reprieve = meta.Reprieve.After(reading.Now.Sub(meta.Ticks.Now))
	} else {
		meta.Reprieve = meta.ReprieveAfter(max(idle, reading.Now.Sub(ticks.FirstOf(generation))))
	}
	meta.Ticks, meta.Horizon = reading, max(meta.Horizon, reading.Horizon())
	meta.Pegs, meta.Forgotten = unripe, max(meta.Forgotten, forgotten)
	meta.DropSpentGaps()
}

// IsInTime reports whether a deadline has yet to pass. If so, no record that it dates has been forgotten or lost.
func (t *Table) IsInTime(deadline ticks.Tick) bool {
	if deadline.Generation() < t.meta.LostIn {
		return false
	}
	return deadline >= t.meta.Ticks.Now || t.meta.Reprieve.Covers(deadline)
}

// Record is what has been stored under a name.
type Record struct {
	Timestamp time.Duration // statedb.Forever if it is dated by a tick
	Tick      ticks.Tick    // zero unless it is
	Payload   []byte        // valid until the table is next asked; nil if there is no record
}

// Split takes a stored record apart.
func Split(value []byte) (timestamp time.Duration, payload []byte) {
	if timestamp, payload = statedb.SplitTimestamp(value); timestamp == statedb.Forever {
		_, payload = statedb.SplitTick(payload)
	}
	return timestamp, payload
}

// Find returns what is stored under name, unless that has been forgotten.
func (t *Table) Find(name []byte) (r Record, err error) {
	err = t.trees.Get(statedb.IDs, name, func(value []byte) error {
		timestamp, payload := Split(value)
		if len(payload) > 0 && t.meta.Remembers(name, value) {
			t.found = append(t.found[:0], payload...)
			r = Record{Timestamp: timestamp, Payload: t.found}
			if _, dated := statedb.SplitTimestamp(value); timestamp == statedb.Forever {
				r.Tick, _ = statedb.SplitTick(dated)
			}
		}
		return nil
	})
	return r, err
}

// Put records a payload under name, as settled now.
func (t *Table) Put(name, payload []byte) {
	// A whole millisecond keeps the record small. Rounding up never forgets it early.
	t.PutAt(name, payload, (t.meta.Clock + time.Millisecond - 1).Truncate(time.Millisecond))
}

// PutAt records a payload under name, as settled at a whole millisecond of the range's clock that has not passed.
func (t *Table) PutAt(name, payload []byte, timestamp time.Duration) {
	t.latest = max(t.latest, timestamp)
	t.value = append(statedb.AppendTimestamp(t.value[:0], timestamp), payload...)
	t.trees.Put(statedb.IDs, name, t.value)
}

// PutUntil records a payload under name until the horizon has passed a tick.
func (t *Table) PutUntil(name, payload []byte, tick ticks.Tick) {
	t.value = append(statedb.AppendTick(t.value[:0], tick), payload...)
	t.trees.Put(statedb.IDs, name, t.value)
}

// NoteNew says that the record which was just put replaced none. That is only for the forecast of the disk's use.
func (t *Table) NoteNew(name []byte) { t.trees.NoteNewID(len(name) + len(t.value)) }
