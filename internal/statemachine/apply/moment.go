package apply

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file answers the two reads that give counts of one moment. Package cut says how they are used.

// openScanAt scans a page of the rows as they are now, and captures the changes of its keys since the sweep's time.
// Like OpenHistory, it returns either a Page, or nil after giving the call its Results.
func (m *Machine) openScanAt(call *command.Call, s command.Sweep) (*Page, error) {
	c := &call.Commands[0]
	scanned, err := m.scanRows(call.Key, c, m.meta.Clock, m.asOfLastEvent)
	if err != nil {
		return nil, err
	}
	if scanned.More && scanned.Value == call.Key { // not even the first row fits
		s.Key = call.Key
		call.Results = append(call.Results, command.Result{More: true, N: scanned.N, Value: s.Encode()})
		return nil, nil
	}
	span := keyspace.Span{Start: call.Key, End: cmp.Or(scanned.Value, c.End)}
	changes := m.trees.Changes(span, s.From, 0)
	return &Page{call: call, sweep: s, changes: changes, next: scanned.Value, rows: scanned.Items, needs: scanned.N}, nil
}

// asOfLastEvent returns a stored row with the counts that the history has for it. Holds that have run out since are
// still counted, for they may have been live at a sweep's time. That leaves out those which ran out under format 8:
// their keys are not listed, so no event is coming for them.
func (m *Machine) asOfLastEvent(key string, stored rules.Row) (rules.Row, error) {
	if stored.Expiring() == 0 || stored.Due >= m.meta.Clock {
		return stored, nil
	}
	isListed := false
	err := m.trees.Get(statedb.Carts, statedb.ShortName(nil, key), func(value []byte) error {
		isListed = len(value) > 0
		return nil
	})
	if isListed || err != nil {
		return stored, err
	}
	return m.settle(key, stored)
}

// rewindRows answers a ScanAt. A key's first event after the sweep's time says what the key held until then, and a key
// without such an event still holds the same.
func (p *Page) rewindRows(yield func()) error {
	s, page := p.sweep, newPage(&p.call.Commands[0])
	rows := slices.DeleteFunc(p.rows, func(row command.Item) bool { return !row.Stock })
	page.Items = make([]command.Item, 0, len(rows))
	add := func(row command.Item) { // keys that have since been deleted can overfill the page
		if !page.More && !page.add(row) {
			s.Key = row.Key
		}
	}
	var malformed error
	swept, rewound := 0, "" // the last key whose first event has been found
	err := p.changes.Read(func(item command.Item) bool {
		if swept++; swept%changesPerYield == 0 {
			yield()
		}
		if item.Key == rewound || command.LogicalTime(item.N) <= s.From {
			return true
		}
		change, err := statedb.DecodeChange(item)
		if malformed = err; err != nil || change.Kind == command.NoEvent {
			return err == nil
		}
		for rewound = strings.Clone(item.Key); len(rows) > 0 && rows[0].Key <= rewound; rows = rows[1:] {
			if rows[0].Key != rewound {
				add(rows[0])
			}
		}
		var e command.Event
		if e, malformed = EventOf(&change); !change.Creates {
			add(command.Item{
				Key: rewound, Stock: true,
				N: e.OnHand - e.OnHandDelta, M: e.Held - e.HeldDelta, Shortfall: e.Shortfall - e.ShortfallDelta,
			})
		}
		return malformed == nil && !page.More
	})
	for _, row := range rows {
		add(row)
	}
	if !page.More {
		page.More, page.N, s.Key = p.next != "", p.needs, p.next
	}
	page.Value = s.Encode()
	p.call.Results = append(p.call.Results, page.Result)
	return errors.Join(err, malformed)
}

// listCartsUnderWay answers a CartsUnderWay. The range's logical time must have reached the sweep's.
func (m *Machine) listCartsUnderWay(call *command.Call, s command.Sweep) error {
	// A page ends with the key at which it has looked through so many pairs, since the range's writes wait for it.
	const maxPairs = 4096
	c := &call.Commands[0]
	span, beyond := m.clip(keyspace.Span{Start: call.Key, End: c.End})
	page, pairs := newPage(c), 0
	clockAtSweep := m.meta.Clock - (m.meta.Logical - s.From).Duration() // both follow real time
	var record carts.Scanner
	var malformed error
	var lowest, highest string // among the carts that have lines here
	err := m.trees.Scan(statedb.Carts, statedb.Carts.Bounds(span), func(name, value []byte) bool {
		key, cart := statedb.SplitName(name)
		if pairs++; key != s.Key {
			s.Key, page.More = strings.Clone(key), pairs > maxPairs
		}
		switch {
		case page.More:
		case statedb.IsLineName(name):
			if lowest == "" || cart < lowest {
				lowest = strings.Clone(cart)
			}
			if cart > highest {
				highest = strings.Clone(cart)
			}
		case statedb.IsShortName(name):
			due, _ := decodeListed(value)
			page.Found = due != 0 && due < clockAtSweep
			page.More = page.Found
		case statedb.IsCartName(name):
			_, encoded := statedb.SplitTimestamp(value)
			if malformed = record.Next(s.Key, wire.View(encoded)); malformed == nil && !record.Settled() {
				page.add(command.Item{Key: s.Key, Value: string(encoded)})
			}
		}
		return malformed == nil && !page.More
	})
	if lowest != "" {
		page.Items = append(page.Items, command.Item{Key: lowest, Stock: true}, command.Item{Key: highest, Stock: true})
	}
	if !page.More {
		page.More, s.Key = beyond, span.End
	}
	page.Value, page.Held = s.Encode(), int64(m.trees.LastChange())
	call.Results = append(call.Results, page.Result)
	return errors.Join(err, malformed)
}
