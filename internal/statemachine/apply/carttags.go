package apply

import (
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file says which tags the pairs in the tree of carts have. The tags and the note are part of the disk format.
//
// Invariant: a file's tags and note depend on its pairs alone, since splits, merges, snapshots and restores give
// files to other ranges. A pair has every tag by which a survey or a listing could want it.

const (
	// owingTag is that of a record which is not settled.
	owingTag sortedrun.Tag = 0
	// The tags from firstDueTag up to firstKeyTag are each for the expiries within one carts.DueGrain.
	firstDueTag sortedrun.Tag = 1
	// The others are the hashes of the keys on which embedded carts hold units. A listing of another key's holds meets
	// such a hash in about one file of forty.
	firstKeyTag = sortedrun.MaxTag / 2
	keyTagBits  = 22
)

func dueTag(expiry time.Duration) sortedrun.Tag {
	return firstDueTag + sortedrun.Tag(max(expiry, 0)/carts.DueGrain)
}

// firstExpiry returns the earliest that has a tag. It is never zero, which would mean no expiry.
func firstExpiry(tag sortedrun.Tag) time.Duration {
	return max(time.Duration(tag-firstDueTag)*carts.DueGrain, 1)
}

func keyTag(key string) sortedrun.Tag {
	return firstKeyTag + sortedrun.Tag(xxh3.HashString(key)>>(64-keyTagBits))
}

// cartTagger is a statedb.Tagger.
type cartTagger struct {
	record carts.Scanner
	note   fileNote
}

// fileNote tells whether any of a file's records can have work that depends on its range too; see hasWork.
type fileNote struct {
	earliestStep command.LogicalTime
	// lowestKey and highestKey are those of the embedded lines. They are empty if there are none.
	lowestKey, highestKey []byte
}

// NewTagger is for statedb.Config.
func NewTagger() statedb.Tagger { return &cartTagger{note: fileNote{earliestStep: math.MaxInt64}} }

func (t *cartTagger) Tag(w *sortedrun.Writer, name, value []byte) {
	if len(value) == 0 {
		return
	}
	if !statedb.IsCartName(name) {
		if expiry, _ := decodeListed(value); expiry != 0 && statedb.IsShortName(name) {
			w.Tag(dueTag(expiry))
		}
		return
	}
	cart, _ := statedb.SplitName(name)
	_, encoded := statedb.SplitTimestamp(value)
	r := &t.record
	// A record that cannot be read is left for a survey to report.
	if err := r.Next(cart, wire.View(encoded)); err != nil || !r.Settled() || r.LostAfter != 0 {
		w.Tag(owingTag)
	}
	if expiry := r.TendAfter(); expiry != 0 {
		w.Tag(dueTag(expiry))
	}
	t.note.earliestStep = min(t.note.earliestStep, r.Step)
	if !r.Embedded || len(r.Items) == 0 {
		return
	}
	for i := range r.Items {
		w.Tag(keyTag(r.Items[i].Key))
	}
	t.note.widen(r.Items[0].Key, r.Items[len(r.Items)-1].Key)
}

func (n *fileNote) widen(lowest, highest string) {
	if len(n.lowestKey) == 0 || lowest < string(n.lowestKey) {
		n.lowestKey = append(n.lowestKey[:0], lowest...)
	}
	if highest > string(n.highestKey) {
		n.highestKey = append(n.highestKey[:0], highest...)
	}
}

func (t *cartTagger) Note() []byte {
	return wire.Bytes(wire.Bytes(wire.Int(nil, t.note.earliestStep), t.note.lowestKey), t.note.highestKey)
}

// hasWork reports whether a record owes a write, or will once it is loaded.
func hasWork(meta *statedb.Meta, name string, r *carts.Record) bool {
	isOutside := func(it carts.Item) bool { return !meta.Range.Contains(it.Key) }
	straddles := r.Embedded && slices.ContainsFunc(r.Items, isOutside) // only a restore leaves such a one
	return !r.Settled() || straddles || needsCheck(meta, name, r)
}

// mayHaveUntaggedWork reports, by a file's note, whether any of its records can have work without the owingTag.
func mayHaveUntaggedWork(meta *statedb.Meta, note []byte) bool {
	r := wire.Read(note)
	earliestStep, lowestKey, highestKey := command.LogicalTime(r.Int()), r.Text(), r.Text()
	mayStraddle := highestKey != "" && !(meta.Range.Contains(lowestKey) && meta.Range.Contains(highestKey))
	mayBeInDoubt := slices.ContainsFunc(meta.Gaps, func(g statedb.Gap) bool { return g.Logical >= earliestStep })
	return r.Err() != nil || mayStraddle || mayBeInDoubt
}
