package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/rollforward"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file restores a whole run from its history alone, which restores.go cannot: an image that it rolls forward must
// already have all the keys, so it never crosses a merge, and it never has two ranges at one time.

// restoreWholeRun follows inspect. It needs a reader of the feed, and a history of which nothing is trimmed.
func (r *run) restoreWholeRun() {
	if r.feed == nil || r.Failure() != nil {
		return
	}
	changes, isWhole := r.feed.allChanges()
	if !isWhole {
		return
	}
	if err := checkEveryCut(changes); err != nil {
		r.Failf("%w", err)
	}
	for _, held := range r.images {
		mayHaveOtherHistory := len(r.Staged) > 0 || held.lineage != 0
		if hasMerged := held.Meta.Range.MergedAt != 0; hasMerged && !mayHaveOtherHistory {
			if err := restoreFromNothing(changes, held.Image); err != nil {
				r.Failf("restoring %v to time %d from the history alone: %w", held.Meta.Range, held.Meta.Logical, err)
			}
		}
	}
}

// allChanges returns those of every key since the cluster was empty, in order of time, if the ranges still have them.
func (f *feedReader) allChanges() (changes []command.Item, isWhole bool) {
	if !f.counts.FromEmpty {
		return nil, false
	}
	cursor := f.first
	for cursor.To = f.cursor.From; cursor.To != 0; {
		page := f.ask(cursor.Request(command.ArchiveSweep, command.MaxPageItems))
		if page.Code != command.OK || f.Failure() != nil {
			return nil, false
		}
		changes = append(changes, page.Items...)
		cursor, _ = cursor.Next(&page) // a range has just encoded it
	}
	slices.SortStableFunc(changes, func(a, b command.Item) int { return cmp.Compare(a.N, b.N) })
	return changes, true
}

func restoreFromNothing(changes []command.Item, held *statedb.Image) error {
	empty := &statedb.Image{Meta: statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange, nil)}}
	restored := rollforward.Begin(empty, held.Meta.Range.Span, held.Meta.Logical)
	for _, item := range changes {
		if err := restored.Add(item); err != nil {
			return err
		}
	}
	return compareRestored(restored, *held)
}

// A cut is the unfinished carts and the lines of all ranges, as a restore to one logical time would have them.
type cut struct {
	records map[string]carts.Record
	lines   map[string][]keyedLine // by cart
}

type keyedLine struct {
	key string
	carts.Line
}

// checkEveryCut fails if a restore to any time would have half of a cart.
func checkEveryCut(changes []command.Item) error {
	c := cut{map[string]carts.Record{}, map[string][]keyedLine{}}
	for _, item := range changes { // those of one time are not each other's causes, so their order does not matter
		change, err := statedb.DecodeChange(item)
		malformed := change.Puts(func(tree statedb.Tree, name, value []byte) {
			if tree == statedb.Carts {
				err = cmp.Or(err, c.put(item.Key, name, value))
			}
		})
		if err := cmp.Or(err, malformed); err != nil {
			return fmt.Errorf("restoring every range to time %d: %w", item.N, err)
		}
	}
	return nil
}

// put takes a pair of a key's tree of carts, and checks the cart that it belongs to, if any.
func (c cut) put(key string, name, value []byte) error {
	_, encoded := statedb.SplitTimestamp(value)
	switch _, cart := statedb.SplitName(name); {
	case statedb.IsCartName(name):
		var record carts.Record
		err := record.Decode(string(encoded))
		c.records[key] = record
		return cmp.Or(err, c.check(key))
	case statedb.IsLineName(name):
		line, err := carts.DecodeLine(encoded)
		others := slices.DeleteFunc(c.lines[cart], func(l keyedLine) bool { return l.key == key })
		c.lines[strings.Clone(cart)] = append(others, keyedLine{key, line})
		return cmp.Or(err, c.check(cart))
	}
	return nil
}

// check requires that a cart's driver could finish it: each line holds what the record says, or is still owed a write
// that it has not gone past.
func (c cut) check(cart string) error {
	record, lines := c.records[cart], slices.Clone(c.lines[cart])
	for _, item := range record.Items {
		var line carts.Line
		if i := slices.IndexFunc(lines, func(l keyedLine) bool { return l.key == item.Key }); i >= 0 {
			line, lines[i].Held = lines[i].Line, 0
		}
		if item.Owed && line.Time > record.Step || !item.Owed && line.Held != item.Held {
			return fmt.Errorf("cart %q is %+v, and its line on %q is %+v", cart, record, item.Key, line)
		}
	}
	if i := slices.IndexFunc(lines, func(l keyedLine) bool { return l.Held != 0 }); i >= 0 {
		return fmt.Errorf("cart %q is %+v, and does not know of its line %+v", cart, record, lines[i])
	}
	return nil
}
