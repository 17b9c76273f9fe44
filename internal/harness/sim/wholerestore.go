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
	"github.com/larchkv/larch/internal/statemachine/rules"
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
	// embedded has each key's Row.Embedded, and unexplained what is left of that beside the records, unless it is zero.
	embedded, unexplained map[string]int64
	changed               []string // the carts that have yet to be checked
}

type keyedLine struct {
	key string
	carts.Line
}

// checkEveryCut fails if a restore to any time would have half of a cart.
func checkEveryCut(changes []command.Item) error {
	c := cut{records: map[string]carts.Record{}, lines: map[string][]keyedLine{}, unexplained: map[string]int64{}, embedded: map[string]int64{}}
	for i, item := range changes {
		change, err := statedb.DecodeChange(item)
		malformed := change.Puts(func(tree statedb.Tree, name, value []byte) {
			err = cmp.Or(err, c.put(item.Key, tree, name, value))
		})
		if isLastOfItsTime := i+1 == len(changes) || changes[i+1].N != item.N; isLastOfItsTime {
			err = cmp.Or(err, c.checkChanged())
		}
		if err := cmp.Or(err, malformed); err != nil {
			return fmt.Errorf("restoring every range to time %d: %w", item.N, err)
		}
	}
	return nil
}

// put takes a pair that a change of a key has put.
func (c *cut) put(key string, tree statedb.Tree, name, value []byte) error {
	if tree == statedb.Rows {
		row, err := rules.DecodeRow(value)
		c.addUnexplained(key, row.Embedded-c.embedded[key])
		c.embedded[key] = row.Embedded
		return err
	}
	_, encoded := statedb.SplitTimestamp(value)
	switch _, cart := statedb.SplitName(name); {
	case tree != statedb.Carts:
	case statedb.IsCartName(name):
		var record carts.Record
		err := record.Decode(key, string(encoded))
		c.explain(c.records[key], -1)
		c.explain(record, 1)
		c.records[key], c.changed = record, append(c.changed, key)
		return err
	case statedb.IsLineName(name):
		line, err := carts.DecodeLine(encoded)
		cart = strings.Clone(cart)
		others := slices.DeleteFunc(c.lines[cart], func(l keyedLine) bool { return l.key == key })
		c.lines[cart], c.changed = append(others, keyedLine{key, line}), append(c.changed, cart)
		return err
	}
	return nil
}

// explain counts the embedded lines of a record, so many times.
func (c *cut) explain(record carts.Record, times int64) {
	for _, item := range record.Items {
		if record.Embedded {
			c.addUnexplained(item.Key, -item.Held*times)
		}
	}
}

func (c *cut) addUnexplained(key string, units int64) {
	if c.unexplained[key] += units; c.unexplained[key] == 0 {
		delete(c.unexplained, key)
	}
}

func (c *cut) checkChanged() (err error) {
	if len(c.unexplained) > 0 {
		return fmt.Errorf("rows and records differ by these embedded units: %v", c.unexplained)
	}
	for _, cart := range c.changed {
		err = cmp.Or(err, c.check(cart))
	}
	c.changed = c.changed[:0]
	return err
}

// check requires that a cart's driver could finish it: each line holds what the record says, or is still owed a write
// that it has not gone past.
func (c *cut) check(cart string) error {
	record, lines := c.records[cart], slices.Clone(c.lines[cart])
	for _, item := range record.Items {
		var line carts.Line
		if i := slices.IndexFunc(lines, func(l keyedLine) bool { return l.key == item.Key }); i >= 0 {
			line, lines[i].Held = lines[i].Line, 0
		}
		if record.Embedded {
			item.Held = 0
		}
		if record.Plan != "" { // a key that sourcing has left behind holds what it gave, until the change is decided
			item.Held = max(item.Held, item.Want)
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
