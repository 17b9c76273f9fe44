package apply

import (
	"bytes"
	"errors"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file answers the reads of the history; command.Sweep has their rules.

const (
	// Sweeps end on multiples of sweepPeriod, so an idle range needs one entry in that time, however many readers it has.
	sweepPeriod = time.Second
	// sweepLag is how far behind cluster time they end. A busy range has passed that already, and needs no entry.
	sweepLag = 200 * time.Millisecond
	// maxSwept is how many changes one page looks through. Most may be of other times, or no events.
	maxSwept = 8 * command.MaxPageItems
	// changesPerYield is how many changes a reader looks through before it lets other work run.
	changesPerYield = 1024
)

// Page is a read of the history that has been accepted. What is left to do needs nothing more of the machine.
type Page struct {
	call    *command.Call
	sweep   command.Sweep
	changes *statedb.Changes
	next    string              // the first key of the next range, if the read goes on there
	newest  command.LogicalTime // the range's, when the read was accepted
	rows    []command.Item      // for a ScanAt, what the page's keys held when the read was accepted
	needs   int64               // for a ScanAt, the size of the row that did not fit, if any
}

// HistoryRead is what a node knows of a read of the history, besides the call.
type HistoryRead struct {
	Now     time.Duration // the cluster time at which the read came
	Window  time.Duration // how much history the range keeps
	Lineage uint64        // see command.Sweep
	// OtherWindows is how much some other ranges keep, which the sweep may reach later.
	OtherWindows []time.Duration
}

// OpenHistory begins a read of the history.
//
// It returns a Page, which must be Read. Or else it gives the call its Status, as Read does. That is Unavailable
// until the range has an entry from the cluster time awaited, or later.
func (m *Machine) OpenHistory(call *command.Call, read HistoryRead) (_ *Page, awaited time.Duration, err error) {
	call.Status, call.Results = command.Done, call.Results[:0]
	if !m.owns(call) {
		call.Status = command.Redirect
		return nil, 0, nil
	}
	c := &call.Commands[0]
	s, _ := command.DecodeSweep(c.Value) // it has been validated
	if c.Op == command.StockHistory {
		s.From, s.To, s.Key = max(s.After, m.meta.At(call.Key).Trimmed), m.meta.Logical, call.Key
		return m.openPage(call, s, call.Key+"\x00"), 0, nil
	}
	if s.To == 0 {
		s = nextSweep(s, read.Now, read.Lineage)
		if c.Op == command.FeedSweep {
			s.To = min(s.To, s.From+command.LogicalTimeOf(read.longestSweep(read.Now-s.From.Duration())))
		}
	}
	needsHistory := s.From != s.To || c.Op.ReadsState()
	trimmed := m.meta.Within(keyspace.Span{Start: call.Key, End: c.End}).Trimmed
	switch {
	case s.Lineage != read.Lineage, trimmed > s.From && needsHistory:
		keepsNone := c.Op == command.CartsUnderWay && read.Window == 0
		call.Results = append(call.Results, command.Result{Code: command.Trimmed, Found: keepsNone})
	case s.To == 0:
		call.Results = append(call.Results, command.Result{Value: s.Encode()})
	case c.Op.ReadsState() && m.meta.Format < formats.V11: // it is about to switch, and its changes lack Creates until then
		call.Status = command.Unavailable
	case m.meta.Logical < s.To:
		call.Status, awaited = command.Unavailable, s.To.Duration()
	case c.Op == command.ScanAt:
		page, err := m.openScanAt(call, s)
		return page, 0, err
	case c.Op == command.CartsUnderWay:
		err = m.listCartsUnderWay(call, s)
	default:
		return m.openPage(call, s, c.End), 0, nil
	}
	return nil, awaited, err
}

// nextSweep gives a reader who is between sweeps the next, unless it is too soon for one.
func nextSweep(s command.Sweep, now time.Duration, lineage uint64) command.Sweep {
	if s.From == 0 {
		start := max(command.LogicalTimeOf(now), 1)
		return command.Sweep{Lineage: lineage, From: start, To: start}
	}
	if end := command.LogicalTimeOf((now - sweepLag).Truncate(sweepPeriod)); end > s.From {
		s.To = end
	}
	return s
}

// longestSweep returns how much time one sweep may cover, for a reader that is so far behind.
//
// A sweep needs its oldest changes until it has ended. A reader that is gaining takes less time over a sweep than that
// covers, so a sweep must cover less than the time that those changes have left. It should not be needlessly short,
// since each passes over all later changes too.
//
// A window that the reader has passed already sets no limit. Either it is of other keys, or no sweep can save the reader.
func (read *HistoryRead) longestSweep(behind time.Duration) time.Duration {
	window := read.Window
	for _, other := range read.OtherWindows {
		if other > behind {
			window = min(window, other)
		}
	}
	return max((window-behind)/2, sweepPeriod)
}

func (m *Machine) openPage(call *command.Call, s command.Sweep, end string) *Page {
	if s.Key != call.Key { // the page was asked for ahead of those before it
		s.Key, s.After, s.Pairs = call.Key, 0, 0
	}
	span, beyond := m.clip(keyspace.Span{Start: call.Key, End: end})
	p := &Page{call: call, sweep: s, changes: m.trees.Changes(span, s.From, s.After), newest: m.meta.Logical}
	if beyond {
		p.next = span.End
	}
	return p
}

// Read gives the call its Results, on any goroutine. It calls yield every so often.
func (p *Page) Read(yield func()) error {
	c, s := &p.call.Commands[0], p.sweep
	if c.Op == command.ScanAt {
		return p.rewindRows(yield)
	}
	items, swept := newPage(c), 0
	filter, _ := c.FeedFilter() // it has been validated
	var malformed error
	err := p.changes.Read(func(item command.Item) bool {
		if swept++; swept%changesPerYield == 0 {
			yield()
		}
		at := command.LogicalTime(item.N)
		if isResumed := item.Key == p.sweep.Key && at == p.sweep.After+1; !isResumed {
			s.Pairs = 0
		}
		switch {
		case swept > maxSwept:
			items.More = true
		case at <= s.From || at > s.To:
		case c.Op == command.ArchiveSweep && c.Expect == command.TakesParts && item.Size() > command.MaxItemBytes:
			s.Pairs, malformed = addPart(&items, item, s.Pairs)
		default:
			malformed = addChange(&items, item, filter)
		}
		if items.More {
			s.Key, s.After = strings.Clone(item.Key), at-1
		}
		return !items.More && malformed == nil
	})
	if !items.More && p.next != "" {
		items.More, s.Key, s.After, s.Pairs = true, p.next, 0, 0
	}
	if items.Value = s.Encode(); c.Op == command.ArchiveSweep {
		items.Held = int64(p.newest)
	}
	p.call.Results = append(p.call.Results, items.Result)
	return errors.Join(err, malformed)
}

// addPart adds the next part of a stored change to a page, if it fits, given how many of the change's pairs have been
// passed. It returns how many have been passed then, or zero once all have. Any part but the last ends its page.
func addPart(p *page, stored command.Item, passedPairs int64) (int64, error) {
	part, nextPair, err := statedb.PartOfChange(stored, passedPairs)
	if err != nil || !p.add(part) {
		return passedPairs, err
	}
	p.More = nextPair != 0
	return nextPair, nil
}

// addChange adds a copy of a stored change to a page, in the form that the page's command asks for, if it has one.
// An event that the filter holds back is not copied.
func addChange(p *page, stored command.Item, filter command.FeedFilter) error {
	if p.asked.Op == command.ArchiveSweep {
		p.add(command.Item{Key: strings.Clone(stored.Key), N: stored.N, Value: strings.Clone(stored.Value)})
		return nil
	}
	change, err := statedb.DecodeChange(stored)
	if err != nil || change.Kind == command.NoEvent {
		return err
	}
	event, err := EventOf(&change)
	if err != nil || !filter.Passes(&event) {
		return err
	}
	event.Key = strings.Clone(event.Key)
	if shown := command.ShownName(event.ID, p.asked.Expect); shown != event.ID {
		err = change.Puts(func(t statedb.Tree, name, _ []byte) {
			if isLine := t == statedb.Carts && bytes.Equal(name, statedb.LineName(nil, change.Key, change.ID)); isLine {
				event.ID = shown
			}
		})
	}
	p.add(event.Item())
	return err
}
