// Package dedup is a range's deduplication table: the ids and tokens that it has seen, and their answers.
//
// A record lies in the range's tree of ids, under a name that begins with its key, so it follows the key
// through splits, snapshots and checksums. Its timestamp is the time, by the range's clock, at which its
// command settled, or its hold or its load's deadline will expire. Nothing deletes a record: compactions leave it out once its
// timestamp is before Meta.Forgotten. Replicas compact at different times, so from then on it must not be
// found, even where it is still stored.
//
// Whether a record counts is judged as of when the request was first sent, not when it arrives. So all
// copies of a request see the same records. A record counts for one id window, and a copy may take another
// to arrive, so records are kept for two.
//
// The time of sending errs early if the range's clock has lost any time since. A request may then seem older
// than one that was answered before it was sent, and find a record that the earlier answer showed to be gone.
// Such a record is therefore revoked when it is first missed, and a request that would have found it is refused.
package dedup

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/storage/statedb"
)

// Table is one range's dedup records.
type Table struct {
	// Margin is that of the entry which is being applied.
	Margin time.Duration

	trees        *statedb.Range
	meta         *statedb.Meta
	latest       time.Duration // of the timestamps, but for those of Keep
	found, value []byte        // scratch
}

// NewTable returns the table of the range whose Meta is at meta.
func NewTable(trees *statedb.Range, meta *statedb.Meta) Table {
	return Table{trees: trees, meta: meta, latest: max(roundUp(meta.Clock), meta.Expiries.Last())}
}

// Tolerance is how far the range's clock may be ahead of when a record took effect, or a request's timestamp ahead of the range.
func Tolerance(window time.Duration) time.Duration { return min(window/8, time.Second) }

// lifetime is the window, padded so that neither Tolerance nor a clock's drift can cut it short.
func (t *Table) lifetime() time.Duration {
	window := t.meta.Window
	return window + Tolerance(window) + window/1000
}

// oldest returns the earliest timestamp that counts as of a time.
func (t *Table) oldest(asOf time.Duration) time.Duration {
	settled := asOf - t.lifetime()
	oldest := settled
	for _, s := range t.meta.Stalls {
		if settled <= s.To {
			oldest = min(oldest, s.From)
		}
	}
	return oldest
}

// maxStalls bounds Meta.Stalls. Beyond it the two closest are joined, and the ids between them last longer.
const maxStalls = 32

// NoteStall is for an entry that comes late or regains time, before Advance. A hold that fell due since a time of the range's clock,
// or a command that was applied since then, counts as settled only with that entry.
func (t *Table) NoteStall(from time.Duration) {
	stalls := append(slices.Clone(t.meta.Stalls), statedb.Stall{From: from, To: t.settled()})
	if len(stalls) > maxStalls {
		joined := func(i int) statedb.Stall {
			return statedb.Stall{From: min(stalls[i].From, stalls[i+1].From), To: max(stalls[i].To, stalls[i+1].To)}
		}
		best := 0
		for i := range len(stalls) - 1 {
			if joined(i).To-joined(i).From < joined(best).To-joined(best).From {
				best = i
			}
		}
		stalls = slices.Replace(stalls, best, best+2, joined(best))
	}
	t.meta.Stalls = stalls
}

// Advance forgets what no request can find any more. It must follow each advance of the range's clock.
func (t *Table) Advance() {
	t.meta.Forgotten = max(t.meta.Forgotten, t.oldest(t.meta.Clock-t.meta.Window))
	for len(t.meta.Stalls) > 0 && t.meta.Stalls[0].To < t.meta.Forgotten {
		t.meta.Stalls = t.meta.Stalls[1:]
	}
}

// Record is what has been stored under a name.
type Record struct {
	Timestamp time.Duration
	Payload   []byte // valid until the table is next asked; nil if there is none, or it has been revoked

	stored bool // there is a record, though it may have been revoked
}

// Find returns what is stored under name, if that still counted at the range time asOf.
func (t *Table) Find(name []byte, asOf time.Duration) (Record, error) {
	return t.since(name, t.oldest(asOf))
}

// Counts reports whether what was stored at one time of the range's clock could be found as of another.
func (t *Table) Counts(stored, asOf time.Duration) bool {
	return stored+time.Millisecond >= t.oldest(asOf)
}

func (t *Table) since(name []byte, oldest time.Duration) (r Record, err error) {
	err = t.trees.Get(statedb.IDs, name, func(value []byte) error {
		// What is forgotten must not show, since some replicas still have it and some do not.
		if timestamp, payload := statedb.SplitTimestamp(value); len(value) > 0 && timestamp >= max(oldest, t.meta.Forgotten) {
			r = Record{Timestamp: timestamp, stored: true}
			if len(payload) > 0 {
				t.found = append(t.found[:0], payload...)
				r.Payload = t.found
			}
		}
		return nil
	})
	return r, err
}

// Revoke is for a name that Find has missed, if an answer will show it and nothing is to be stored in its place.
// A record that is still kept under the name loses its payload.
func (t *Table) Revoke(name []byte) error {
	r, err := t.since(name, 0)
	if r.Payload != nil {
		t.meta.Revoked = max(t.meta.Revoked, r.Timestamp+1)
		t.PutAt(name, nil, r.Timestamp)
	}
	return err
}

// Revoked reports whether Find would have found something, had it not been revoked.
func (t *Table) Revoked(name []byte, asOf time.Duration) (bool, error) {
	if t.meta.Revoked <= max(t.oldest(asOf), 0) {
		return false, nil
	}
	r, err := t.Find(name, asOf)
	return r.stored && r.Payload == nil, err
}

// Put records a payload under name, as settled now.
func (t *Table) Put(name, payload []byte) { t.PutAt(name, payload, t.settled()) }

// settled is when the entry that is being applied counts as having taken effect.
func (t *Table) settled() time.Duration {
	return roundUp(t.meta.Clock + max(t.Margin-Tolerance(t.meta.Window), 0))
}

// PutAt records a payload under name, as settled at a whole millisecond of the range's clock.
func (t *Table) PutAt(name, payload []byte, timestamp time.Duration) {
	t.latest = max(t.latest, timestamp)
	t.put(name, payload, timestamp)
}

// Keep is Put of a record that is to last much longer. Such records are few, and not worth Forgetting.
func (t *Table) Keep(name, payload []byte, longer time.Duration) {
	t.put(name, payload, roundUp(t.meta.Clock+longer))
}

// Forgetting reports whether the range's clock should go on being advanced, so that records give their space back.
func (t *Table) Forgetting() bool { return t.meta.Forgotten <= t.latest }

func (t *Table) put(name, payload []byte, timestamp time.Duration) {
	t.value = append(statedb.AppendTimestamp(t.value[:0], timestamp), payload...)
	t.trees.Put(statedb.IDs, name, t.value)
}

// roundUp goes to a whole millisecond, which keeps a record small, and never forgets it early.
func roundUp(t time.Duration) time.Duration {
	return (t + time.Millisecond - 1).Truncate(time.Millisecond)
}
