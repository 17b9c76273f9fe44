package apply

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file moves a range's clock to that of a merge; calendar.Align says why. Only what has yet to expire is
// rewritten. Settled ids keep their dates, which the merged pegs allow for.
// A range that has much to rewrite makes a Skip beforehand instead: see skip.go.

const (
	// maxLeapPairs is what a leap can rewrite well within the time that a merge may take.
	maxLeapPairs = 10_000
	// maxLeapScanPairs is how many settled ids it can pass over in that time.
	maxLeapScanPairs = 200_000
	// maxLeapPairsOfKey keeps the change of one key within a page of the history.
	maxLeapPairsOfKey = 4096
	// leapBytesPerPair is how much of a hold's name or a cart's record costs as much as one pair.
	leapBytesPerPair = 128
)

// timedKey is all that one key has which awaits a time of the range's clock.
type timedKey struct {
	pairs []timedPair // its live holds, and the quantities of its index
	cart  string      // the encoded record of an open cart with that name, if there is one
}

// timedPair is a pair of the IDs.
type timedPair struct {
	name, payload []byte
	expiry        time.Duration
}

// CanLeap reports whether the range has so few live holds and carts that a leap would be quick. Holds that have ended
// before their time count too, for as long as a leap would have to look them up.
func (m *Machine) CanLeap() (bool, error) {
	if m.meta.Format >= formats.V11 { // an earlier format could not skip instead
		bounds := statedb.IDs.Bounds(m.meta.Range.Span)
		if isQuick, err := m.trees.ScansQuicklySince(bounds, m.meta.Clock, maxLeapScanPairs, maxLeapPairs); !isQuick {
			return false, err
		}
	}
	keys, complete, err := m.timedKeys(maxLeapPairs)
	for _, k := range keys {
		complete = complete && len(k.pairs) <= maxLeapPairsOfKey
	}
	return complete, err
}

// timedKeys finds them, or gives up beyond a limit.
func (m *Machine) timedKeys(limitPairs int) (keys map[string]timedKey, complete bool, _ error) {
	keys = map[string]timedKey{}
	span, clock := m.meta.Range.Span, m.meta.Clock
	var malformed error
	idsErr := m.trees.ScanSince(statedb.IDs.Bounds(span), clock, func(name, value []byte) bool {
		expiry, payload := statedb.SplitTimestamp(value)
		if expiry < clock || expiry == statedb.Forever {
			return true
		}
		var h holds.Hold
		if statedb.IsIDName(name) {
			h, malformed = holds.Decode(expiry, payload, clock)
		}
		if h.Outcome.Fate == rules.Live || statedb.IsExpiryName(name) {
			p := timedPair{bytes.Clone(name), bytes.Clone(payload), expiry}
			key, _ := statedb.SplitName(p.name)
			keys[key] = timedKey{pairs: append(keys[key].pairs, p)}
			limitPairs -= 1 + len(name)/leapBytesPerPair
		}
		return malformed == nil && limitPairs >= 0
	})
	cartsErr := m.trees.Scan(statedb.Carts, statedb.Carts.Bounds(span), func(name, value []byte) bool {
		if statedb.IsCartName(name) {
			key, _ := statedb.SplitName(bytes.Clone(name))
			_, record := statedb.SplitTimestamp(value)
			keys[key], limitPairs = timedKey{keys[key].pairs, string(record)}, limitPairs-1-len(record)/leapBytesPerPair
		}
		return limitPairs >= 0
	})
	return keys, limitPairs >= 0, cmp.Or(idsErr, cartsErr, malformed)
}

// leap postpones the range's live holds and open carts, and then sets its clock.
//
// Each key has one change, and all have one logical time. So a restore has the whole leap or none of it.
func (m *Machine) leap(by, clock time.Duration) error {
	if by == 0 {
		m.meta.Clock = clock
		return nil
	}
	timed, _, err := m.timedKeys(math.MaxInt)
	keys, rows := slices.Sorted(maps.Keys(timed)), map[string]rules.Row{}
	m.meta.Logical++
	for _, key := range keys { // so that no row counts a hold which stays behind
		if len(timed[key].pairs) > 0 && err == nil {
			rows[key], err = m.rowToWrite(key)
		}
	}
	if err != nil {
		return err
	}

	m.meta.Clock, m.meta.Expiries = clock, m.meta.Expiries.Postponed(by)
	m.dateChanges()
	if key := m.trees.NoteLeap(m.meta.Range.Span); len(keys) == 0 || key != keys[0] {
		m.record(key)
	}
	for _, key := range keys {
		m.postponeHolds(key, timed[key].pairs, rows[key], by)
		if err := m.postponeCart(key, timed[key].cart, by); err != nil {
			return err
		}
		m.record(key)
	}
	if len(keys) > 0 {
		m.event(observe.HoldsPostponed)
	}
	return nil
}

// postponeHolds rewrites a key's timed pairs, and its settled row.
func (m *Machine) postponeHolds(key string, pairs []timedPair, row rules.Row, by time.Duration) {
	// The latest quantity goes first, since an earlier one may take its name.
	for _, p := range slices.Backward(pairs) {
		if statedb.IsExpiryName(p.name) {
			m.trees.Put(statedb.IDs, p.name, nil)
			p.name = statedb.ExpiryName(p.name[:0:0], key, p.expiry+by)
		}
		m.dedup.PutAt(p.name, p.payload, p.expiry+by)
	}
	if later := row; row.Due != 0 {
		later.Due += by
		m.changeRow(key, row, later)
	}
}

func (m *Machine) postponeCart(name, encoded string, by time.Duration) error {
	var r carts.Record
	if err := r.Decode(name, encoded); err != nil || r.State != command.CartOpen {
		return err
	}
	for _, deadline := range []*time.Duration{&r.Deadline, &r.ChangeDeadline} {
		if *deadline != 0 {
			*deadline += by
		}
	}
	m.payload = r.Append(statedb.AppendTimestamp(m.payload[:0], statedb.Forever), name, m.meta.Format)
	m.trees.Put(statedb.Carts, statedb.CartName(nil, name), m.payload)
	return nil
}
