package cut

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file settles the records that owed their lines a write at the moment.
//
// What a record had decided by then counts in full: a sale, a committed transfer, a release, or the undoing of a change
// that was refused. What it had yet to decide does not count at all. A decided sale takes only units that its lines
// hold, and everything else only frees units or adds them, so settling never makes a key short.
//
// What a line had done by the moment is found from what it holds now, and from its key's events.

// maxReads is how many reads of lines or of events are on their way at once.
const maxReads = 64

// An owedLine is a line that its record owed a write at the moment.
type owedLine struct {
	carts.Item
	cart   string
	record *carts.Record

	// held is what the line held at the time heldAt. That is the moment, once the key's events have been read.
	held   int64
	heldAt command.LogicalTime
	// hasSold says that the line had made the sale of its Item by the moment.
	hasSold bool
}

// owedItems returns the lines that must be read to settle a record in the span. Those are its owed lines there.
// But a change that only adds units stands or falls with all the lines that it asks, wherever those lie.
func (t *taker) owedItems(r *carts.Record) (owed []*carts.Item) {
	for i := range r.Items {
		if it := &r.Items[i]; it.Owed && !r.Adopting || it.Want > it.Held { // an earlier step of a sourcing was given that
			owed = append(owed, it)
		}
	}
	if onlyAddsUnits(r) && slices.ContainsFunc(owed, func(it *carts.Item) bool { return t.span.Contains(it.Key) }) {
		return owed
	}
	return slices.DeleteFunc(owed, func(it *carts.Item) bool { return !t.span.Contains(it.Key) })
}

func (t *taker) settle(ctx context.Context) ([]Settlement, error) {
	byCart, byKey := map[string][]*owedLine{}, map[string][]*owedLine{}
	var all []*owedLine
	for cart, encoded := range t.records {
		record := new(carts.Record)
		if err := record.Decode(cart, encoded); err != nil {
			return nil, err
		}
		for _, it := range t.owedItems(record) {
			line := &owedLine{Item: *it, cart: cart, record: record}
			all, byCart[cart], byKey[it.Key] = append(all, line), append(byCart[cart], line), append(byKey[it.Key], line)
		}
	}
	keys := slices.Sorted(maps.Keys(byKey))
	if err := inParallel(ctx, all, t.peek); err != nil {
		return nil, err
	}
	err := inParallel(ctx, keys, func(ctx context.Context, key string) error { return t.rewind(ctx, key, byKey[key]) })
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(byCart, func(_ string, lines []*owedLine) bool { return isGrantedInFull(lines) })

	var settlements []Settlement
	for _, key := range keys {
		s := Settlement{Key: key}
		for _, line := range byKey[key] {
			if byCart[line.cart] == nil {
				continue
			}
			if s.Held += max(line.Held, 0) - line.held; !line.hasSold {
				s.Count -= line.Sell
			}
		}
		if t.span.Contains(key) && (s.Count != 0 || s.Held != 0) {
			settlements = append(settlements, s)
		}
	}
	return settlements, nil
}

// isGrantedInFull reports whether a cart's undecided change only adds units, and all its lines had granted those.
// Such a change stays as it is, since its caller is told OK before its record hears of the grants.
func isGrantedInFull(lines []*owedLine) bool {
	waits := slices.ContainsFunc(lines, func(line *owedLine) bool { return line.held != line.Want })
	return onlyAddsUnits(lines[0].record) && !waits
}

// onlyAddsUnits reports whether a cart has an undecided change, and that change shrinks no line.
func onlyAddsUnits(r *carts.Record) bool {
	shrinks := slices.ContainsFunc(r.Items, func(it carts.Item) bool { return it.Want < it.Held })
	return r.Change.Number != 0 && !r.Adjustment && !shrinks
}

// peek finds what a line holds now. A transfer's credit holds no units.
func (t *taker) peek(ctx context.Context, line *owedLine) error {
	answered := make(chan struct{})
	call := &command.Call{Caller: command.CallerFunc(func(*command.Call) { close(answered) })}
	call.Key, call.Commands, call.WaitOnOverload = line.Key, []command.Command{{Op: command.CartPeek, ID: line.cart}}, true
	ticket := t.source.Start(call, router.DefaultTimeout)
	select {
	case <-answered:
	case <-ctx.Done():
		t.source.Cancel(ticket)
		return ctx.Err()
	}
	if err := failure(call); err != nil {
		return err
	}
	glimpse := carts.GlimpseOf(&call.Results[0])
	line.held, line.heldAt = max(glimpse.Held, 0), glimpse.Step
	return nil
}

// rewind takes the lines of one key back to the moment.
func (t *taker) rewind(ctx context.Context, key string, lines []*owedLine) error {
	events := command.Cursor{
		Span:  keyspace.Span{Start: key, End: key + "\x00"},
		Sweep: command.Sweep{Lineage: t.lineage, From: t.moment, To: t.moment},
	}
	byCart := map[string]*owedLine{}
	for _, line := range lines {
		if byCart[line.cart], events.To = line, max(events.To, line.heldAt); line.Sell != 0 {
			events.From = min(events.From, line.record.SoldAt)
		}
	}
	var embedded int64 // the row's, after the last change that has been read
	return t.sweep(ctx, command.ArchiveSweep, events, func(page *command.Result) error {
		for _, item := range page.Items {
			change, err := readLineChange(item, &embedded)
			if err != nil {
				return err
			}
			if line := byCart[change.cart]; line != nil {
				line.note(&change, t.moment)
			}
		}
		return nil
	})
}

// A lineChange is what a change of a key has done to a cart's stored line.
type lineChange struct {
	// cart is empty unless the change has stored something under the name of a line. The event's id would not do,
	// since a single hold may have the same name, and since an embedded line is not among what is peeked.
	cart string
	time command.LogicalTime
	// heldDelta includes the units that the line has adopted, which were held before and so make no event.
	heldDelta    int64
	changesCount bool
}

// readLineChange also brings the row's embedded units up to date. They may begin as zero: an owed line can only adopt
// units that were embedded after the moment, by a change that has been read.
func readLineChange(item command.Item, embedded *int64) (lineChange, error) {
	change, err := statedb.DecodeChange(item)
	c := lineChange{time: change.Time, heldDelta: change.HeldDelta, changesCount: change.OnHandDelta != change.ShortfallDelta}
	malformed := change.Puts(func(tree statedb.Tree, name, value []byte) {
		if tree == statedb.Rows {
			row, badRow := rules.DecodeRow(value)
			c.heldDelta, *embedded, err = c.heldDelta+max(*embedded-row.Embedded, 0), row.Embedded, cmp.Or(err, badRow)
		} else if statedb.IsLineName(name) {
			_, cart := statedb.SplitName(name)
			c.cart = strings.Clone(cart)
		}
	})
	return c, errors.Join(err, malformed)
}

// note takes one of the line's changes into account.
func (l *owedLine) note(c *lineChange, moment command.LogicalTime) {
	switch {
	case c.time > moment && c.time <= l.heldAt:
		l.held -= c.heldDelta
	case c.time > l.record.SoldAt && c.time <= moment && c.changesCount:
		l.hasSold = true
	}
}

func inParallel[T any](ctx context.Context, all []T, read func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxReads)
	for _, one := range all {
		group.Go(func() error { return read(ctx, one) })
	}
	return group.Wait()
}
