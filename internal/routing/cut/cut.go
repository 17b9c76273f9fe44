// Package cut chooses one moment for the counts of a span of keys, and says what the carts and transfers that were then
// under way had yet to do to those keys. A reader who adds that to a command.ScanAt sees no half of any of them.
//
// The moment is a logical time. An effect has a later logical time than its cause, so the ranges at that time hold what
// a crash could have left. Take finds the records that then owed their lines a write, as a backup finds a range's state:
//
//  1. A first sweep raises every range to the present cluster time, and lists the records that owe a write.
//  2. The moment is the time of the latest change in any of those ranges, if that is later. So it follows every write
//     that had been confirmed.
//  3. A second sweep reads the changes between the two times, which brings each record up to the moment.
//
// Each of those records alone decides what its lines should hold; see settle.go.
//
// A single hold ends, for a reader of a cut, with its event. Those events come late when many holds run out together.
// So the first sweep waits for the events of the holds that had run out when it began, and the moment follows those too.
//
// A record may lie outside the span, and outside the prefix of the reader's token. So a node takes the cut, and the
// reader is told only of amounts on its own keys. No other range is asked unless a cart joins the span to other keys.
package cut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/storage/statedb"
)

const (
	// sweepBytes bounds the pages of one sweep that are on their way.
	sweepBytes = 4 << 20
	// maxRecordBytes bounds the encoded records that a cut keeps. Beyond it, the cut fails with errCrowded.
	maxRecordBytes = 4 << 20
	// A sweep that has come to a late expiry asks again each expiryPoll. After expiryWait in all, it fails with errLate.
	expiryPoll, expiryWait = 20 * time.Millisecond, 45 * time.Second
)

// ErrNoHistory says that a range keeps no history, so that no cut can be taken until it does. After any other error,
// another attempt may succeed. No error names a key, a cart or a range, since those may be outside a reader's prefix.
var ErrNoHistory = errors.New("the history is off, or the cluster has no room for it")

var (
	errTrimmed = errors.New("the history has just been cut short, or a cart has been under way for longer than it is kept")
	errCrowded = errors.New("too many carts and transfers are under way")
	errLate    = errors.New("very many holds have run out together, and the history has yet to record that")
	// errOutside ends an attempt that needs a record or a line beyond the keys that it sweeps.
	errOutside = errors.New("part of a cart lies outside the span")
)

// A Cut is one moment of a span of keys.
type Cut struct {
	// Cursor has the span, and the moment as its From.
	Cursor command.Cursor
	// Settlements are in key order.
	Settlements []Settlement
}

// A Settlement is what the carts that were under way at a moment add to one key's counts.
type Settlement struct {
	Key string
	// Count is the change of the count on hand less the shortfall, and Held that of the units held.
	Count, Held int64
}

// Take blocks until it has a cut of a span. The source must be a node's router.
func Take(ctx context.Context, source router.Source, span keyspace.Span) (Cut, error) {
	t := &taker{source: source, span: span, swept: span}
	err := t.findRecords(ctx)
	if errors.Is(err, errOutside) {
		t = &taker{source: source, span: span}
		err = t.findRecords(ctx)
	}
	if err != nil {
		return Cut{}, err
	}
	settlements, err := t.settle(ctx)
	return Cut{command.Cursor{Span: span, Sweep: command.Sweep{Lineage: t.lineage, From: t.moment}}, settlements}, err
}

// A taker is one attempt at a cut.
type taker struct {
	source  router.Source
	span    keyspace.Span
	swept   keyspace.Span // the span, or all keys. The moment follows the confirmed writes of these keys alone.
	lineage uint64
	moment  command.LogicalTime
	waited  time.Duration // for late expiries

	// records are the encoded records that owe a write to a line in the span, by name. recordBytes is their size.
	records     map[string]string
	recordBytes int
	scratch     carts.Record
}

// findRecords chooses the moment, and finds the records among the swept keys that then owed a write.
func (t *taker) findRecords(ctx context.Context) error {
	t.records = map[string]string{}
	var first command.Sweep
	err := t.sweep(ctx, command.CartsUnderWay, command.Cursor{Span: t.swept}, func(page *command.Result) (err error) {
		first, err = command.DecodeSweep(page.Value)
		t.moment = max(t.moment, first.From, command.LogicalTime(page.Held))
		for i := 0; i < len(page.Items) && err == nil; i++ {
			if item := &page.Items[i]; item.Stock {
				err = t.needs(item.Key)
			} else {
				err = t.noteRecord(item.Key, item.Value)
			}
		}
		if page.Found && err == nil {
			err = t.awaitExpiry(ctx)
		}
		return err
	})
	if t.lineage = first.Lineage; err != nil || t.moment == first.From {
		return err
	}
	since := command.Cursor{Span: t.swept, Sweep: command.Sweep{Lineage: t.lineage, From: first.From, To: t.moment}}
	return t.sweep(ctx, command.ArchiveSweep, since, func(page *command.Result) (err error) {
		for i := 0; i < len(page.Items) && err == nil; i++ {
			err = t.noteChange(page.Items[i])
		}
		return err
	})
}

// needs returns errOutside unless the attempt sweeps a key.
func (t *taker) needs(key string) error {
	if !t.swept.Contains(key) {
		return errOutside
	}
	return nil
}

// awaitExpiry gives a range a little time to record the expiry at which its page has stopped.
func (t *taker) awaitExpiry(ctx context.Context) error {
	if t.waited += expiryPoll; t.waited > expiryWait {
		return errLate
	}
	select {
	case <-time.After(expiryPoll):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// noteChange takes an item of an ArchiveSweep. A key's changes come in order, so its last record is the one that stays.
func (t *taker) noteChange(item command.Item) error {
	change, err := statedb.DecodeChange(item)
	malformed := change.Puts(func(tree statedb.Tree, name, value []byte) {
		switch {
		case err != nil || tree != statedb.Carts:
		case statedb.IsLineName(name):
			_, cart := statedb.SplitName(name)
			err = t.needs(cart)
		case statedb.IsCartName(name):
			_, encoded := statedb.SplitTimestamp(value) // which is empty once the record is finished
			err = t.noteRecord(item.Key, wire.View(encoded))
		}
	})
	return errors.Join(err, malformed)
}

// noteRecord replaces what is known of a cart. It keeps neither of its arguments.
func (t *taker) noteRecord(cart, encoded string) error {
	t.recordBytes -= len(t.records[cart])
	delete(t.records, cart)
	if err := t.scratch.Decode(cart, encoded); err != nil {
		return err
	}
	owed := t.owedItems(&t.scratch)
	if len(owed) == 0 {
		return nil
	}
	// Items are in key order.
	if err := cmp.Or(t.needs(owed[0].Key), t.needs(owed[len(owed)-1].Key)); err != nil {
		return err
	}
	t.records[strings.Clone(cart)] = strings.Clone(encoded)
	if t.recordBytes += len(encoded); t.recordBytes > maxRecordBytes {
		return errCrowded
	}
	return nil
}

// sweep passes visit each page of one whole sweep.
func (t *taker) sweep(ctx context.Context, op command.Op, from command.Cursor, visit func(*command.Result) error) error {
	request := from.Request(op, math.MaxInt64)
	listing := router.Listing{
		Source: t.source, Key: request.Key, Command: request.Commands[0],
		Timeout: router.DefaultTimeout, MaxReplyBytes: sweepBytes,
	}
	for page := range listing.Pages(ctx.Done()) {
		if err := failure(page); err != nil {
			return err
		}
		if err := visit(&page.Results[0]); err != nil {
			return err
		}
	}
	return nil
}

func failure(call *command.Call) error {
	switch {
	case call.Cause == command.Mending:
		return errors.New(call.Reason)
	case call.Status != command.Done:
		return fmt.Errorf("a range does not answer just now (%v)", call.Status)
	case call.Results[0].Code != command.Trimmed:
		return nil
	case call.Results[0].Found:
		return ErrNoHistory
	}
	return errTrimmed
}
