package apply

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/invariants"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/dedup"
	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A HoldsPage is a listing of a key's holds that has been accepted. It has the key's ids and lines as they stood at
// that moment, so it can look through any number of ended ones while the range goes on applying writes.
type HoldsPage struct {
	call       *command.Call
	ids, lines statedb.Excerpt // each is empty if the row counts no hold of its kind
	records    statedb.Excerpt // of the whole range, if the row has embedded units
	span       keyspace.Span
	// embedded are the lines that those records have on the key, in order. Together they should hold embeddedUnits.
	embedded      []command.Item
	embeddedUnits int64
	format        formats.Version
	// The range's clock says which holds are live, and its running clock how long they have left.
	clock, runningClock time.Duration
	skipping            statedb.Skipping

	yield       func()
	visited     int // pairs
	isAbandoned bool
}

// OpenHolds begins a listing of holds that came at a local time. It returns a HoldsPage, which must be Read.
// If the row alone decides the answer, it returns nil, and gives the call its Status and Results as Read does.
func (m *Machine) OpenHolds(call *command.Call, began time.Duration) (*HoldsPage, error) {
	call.Status, call.Results = command.Done, call.Results[:0]
	if !m.owns(call) {
		call.Status = command.Redirect
		return nil, nil
	}
	row, err := m.shownRow(call.Key, began)
	switch {
	case errors.Is(err, errOverdue):
		call.Status = command.Unavailable
		return nil, nil
	case err != nil:
		return nil, err
	case row.Kind == rules.Plain:
		call.Results = append(call.Results, command.Result{Code: command.WrongType})
		return nil, nil
	}
	l := &HoldsPage{call: call, format: m.meta.Format, clock: m.meta.Clock, runningClock: m.runningClock()}
	if row.Expiring() > 0 {
		l.skipping = m.meta.Skipping
		l.ids = m.trees.Excerpt(statedb.IDs, statedb.IDBounds(call.Key, ""))
	}
	if row.Embedded > 0 {
		l.span, l.embeddedUnits = m.meta.Range.Span, row.Embedded
		l.records = m.trees.Excerpt(statedb.Carts, statedb.Carts.Bounds(l.span))
	}
	if row.Pinned > row.Embedded {
		l.lines = m.trees.Excerpt(statedb.Carts, statedb.LineBounds(call.Key, ""))
	}
	if row.Held == 0 {
		return nil, l.Read(func() {})
	}
	return l, nil
}

// SearchesCarts reports whether Read must find the key's carts among the range's, which takes long if it has very many.
func (l *HoldsPage) SearchesCarts() bool { return l.embeddedUnits > 0 }

// Abandon has Read look through no more carts, and leave the call Unavailable if it has yet to find the key's.
// It may be called before Read, or by Read's yield.
func (l *HoldsPage) Abandon() { l.isAbandoned = true }

// Read gives the call its Results, on any goroutine. It calls yield every so often.
func (l *HoldsPage) Read(yield func()) error {
	defer l.ids.Close()
	defer l.lines.Close()
	defer l.records.Close()
	l.yield = yield
	if isWhole, err := l.findEmbedded(); !isWhole || err != nil {
		// Unless the page was abandoned, a restore has parted some record from the key, which will soon store its line.
		l.call.Status = command.Unavailable
		return err
	}
	c := &l.call.Commands[0]
	singles := newPage(c)
	singlesErr := l.eachSingle(c.ID, singles.add)
	result, linesErr := l.withLines(c, singles.Result)
	var digestErr error
	if began, isLaterPage := c.ListingBegan(); isLaterPage {
		var digest command.HoldsDigest
		digest, digestErr = l.digest(began, c.ID, c.Expect)
		result.Held = int64(digest)
	}
	l.call.Results = append(l.call.Results, result)
	return errors.Join(singlesErr, linesErr, digestErr)
}

// findEmbedded finds the key's records by its tag, and reports whether they explain all the row's embedded units.
func (l *HoldsPage) findEmbedded() (isWhole bool, _ error) {
	if l.embeddedUnits == 0 {
		return true, nil
	}
	var r carts.Scanner
	var malformed error
	var line command.Item
	var units int64
	tag := keyTag(l.call.Key)
	err := l.records.Search(statedb.Carts.Bounds(l.span), &sortedrun.Search{
		Tags: sortedrun.TagSpan{From: tag, To: tag + 1},
		Look: func(name, value []byte) (isWanted, goesOn bool) {
			l.pace()
			line, malformed = l.embeddedLine(&r, name, value)
			return line.N > 0, malformed == nil && !l.isAbandoned && units < l.embeddedUnits
		},
		Take: func(_, _ []byte) {
			line.Key = strings.Clone(line.Key)
			l.embedded, units = append(l.embedded, line), units+line.N
		},
	})
	if err = errors.Join(err, malformed); invariants.Enabled && err == nil && !l.isAbandoned {
		err = l.assertEmbedded()
	}
	return units == l.embeddedUnits, err
}

// embeddedLine returns the one that a pair has on the key, if any. Its Key lies in the name.
func (l *HoldsPage) embeddedLine(r *carts.Scanner, name, value []byte) (command.Item, error) {
	_, encoded := statedb.SplitTimestamp(value)
	if !carts.IsEmbedded(encoded) || !statedb.IsCartName(name) {
		return command.Item{}, nil
	}
	cart, _ := statedb.SplitName(name)
	err := r.Next(cart, wire.View(encoded))
	return command.Item{Key: cart, N: r.Held(l.call.Key), M: command.EndsWithCart}, err
}

// assertEmbedded compares the lines that were found with those of a scan of all the records.
func (l *HoldsPage) assertEmbedded() error {
	var r carts.Scanner
	var whole []command.Item
	var units int64
	err := l.records.Scan(statedb.Carts.Bounds(l.span), func(name, value []byte) bool {
		if line, _ := l.embeddedLine(&r, name, value); line.N > 0 {
			line.Key = strings.Clone(line.Key)
			whole, units = append(whole, line), units+line.N
		}
		return units < l.embeddedUnits
	})
	if err == nil && !slices.Equal(whole, l.embedded) {
		panic(fmt.Sprintf("%q has the lines %v by its tag, and %v by a scan", l.call.Key, l.embedded, whole))
	}
	return err
}

func (l *HoldsPage) pace() {
	const pairsPerYield = 1024
	if l.visited++; l.visited%pairsPerYield == 0 {
		l.yield()
	}
}

// digest covers the holds after one name and up to another, by the names that a reader with a prefix is shown.
func (l *HoldsPage) digest(after, last, prefix string) (command.HoldsDigest, error) {
	digest := command.NoHolds
	add := func(hold command.Item) bool {
		if after < hold.Key && hold.Key <= last {
			digest.Add(hold.Key, hold.N)
		}
		return hold.Key <= last
	}
	addLine := func(line command.Item) bool {
		line.Key = command.ShownName(line.Key, prefix)
		return add(line) || prefix != "" // the names that such a reader is shown are not in the stored order
	}
	err := errors.Join(l.eachSingle(after, add), l.eachLine("", addLine))
	return digest, err
}

// eachSingle passes visit the key's live single holds, in order from after a name, until it returns false.
func (l *HoldsPage) eachSingle(after string, visit func(command.Item) bool) error {
	var malformed error
	err := l.ids.ScanSince(statedb.IDBounds(l.call.Key, after), l.clock, func(name, value []byte) bool {
		l.pace()
		var h holds.Hold
		if timestamp, payload := dedup.Split(value); timestamp >= l.clock && len(payload) > 0 {
			h, malformed = holds.Decode(timestamp, payload, l.clock)
		}
		if malformed != nil || h.Outcome.Fate != rules.Live {
			return malformed == nil
		}
		_, id := statedb.SplitName(name)
		left := rules.MillisLeft(l.skipping.For(statedb.IDs, name).Back(h.Deadline), l.runningClock, l.format)
		return visit(command.Item{Key: strings.Clone(id), N: h.Outcome.N, M: left})
	})
	return errors.Join(err, malformed)
}

// eachLine passes visit the lines on a key that pin units, as items of a listing of holds, until it returns false.
// They come in the order of their carts' names, from after one.
func (l *HoldsPage) eachLine(after string, visit func(command.Item) bool) error {
	rest := l.embedded[sort.Search(len(l.embedded), func(i int) bool { return l.embedded[i].Key > after }):]
	goesOn := true
	err := l.eachStoredLine(after, func(line command.Item) bool {
		for ; goesOn && len(rest) > 0 && rest[0].Key < line.Key; rest = rest[1:] {
			goesOn = visit(rest[0])
		}
		goesOn = goesOn && visit(line)
		return goesOn
	})
	for ; goesOn && len(rest) > 0; rest = rest[1:] {
		goesOn = visit(rest[0])
	}
	return err
}

func (l *HoldsPage) eachStoredLine(after string, visit func(command.Item) bool) error {
	var malformed error
	err := l.lines.Scan(statedb.LineBounds(l.call.Key, after), func(name, value []byte) bool {
		l.pace()
		var line carts.Line
		if timestamp, encoded := statedb.SplitTimestamp(value); timestamp == statedb.Forever {
			line, malformed = carts.DecodeLine(encoded)
		}
		if malformed != nil || line.Held <= 0 {
			return malformed == nil
		}
		_, cart := statedb.SplitName(name)
		return visit(command.Item{Key: strings.Clone(cart), N: line.Held, M: command.EndsWithCart})
	})
	return errors.Join(err, malformed)
}

// eachShownLine is eachLine for a reader with a prefix, by the names that it is shown. Those of the carts
// outside the prefix are not in the stored order, so each page passes over them all. It may stop after limit lines.
func (l *HoldsPage) eachShownLine(after, prefix string, limit int, visit func(command.Item) bool) error {
	if prefix == "" {
		return l.eachLine(after, visit)
	}
	var first []command.Item
	keepFirst := func() {
		slices.SortFunc(first, func(a, b command.Item) int { return strings.Compare(a.Key, b.Key) })
		first = first[:min(len(first), limit)]
	}
	take := func(line command.Item) bool {
		if line.Key = command.ShownName(line.Key, prefix); line.Key > after {
			if first = append(first, line); len(first) == 2*limit {
				keepFirst()
			}
		}
		return true
	}
	own, lastOwn := 0, prefix+strings.Repeat("\xff", command.MaxCartNameBytes)
	err := errors.Join(
		l.eachLine("", func(line command.Item) bool { return line.Key <= prefix && take(line) }),
		l.eachLine(max(after, prefix), func(line command.Item) bool {
			own++
			return line.Key <= lastOwn && own <= limit && take(line)
		}),
		l.eachLine(lastOwn, take),
	)
	keepFirst()
	for i, line := range first {
		if i+1 < len(first) && first[i+1].Key == line.Key { // one cart has the other's hold for its name
			first[i+1].N += line.N
		} else if !visit(line) {
			break
		}
	}
	return err
}

// withLines merges the lines on a key into a page of its single holds, as far as that page reaches.
func (l *HoldsPage) withLines(c *command.Command, singles command.Result) (command.Result, error) {
	var reach string // the last name that the page covers, if it is not the last page
	if n := len(singles.Items); n > 0 {
		reach = singles.Items[n-1].Key
	}
	p, rest := newPage(c), singles.Items
	enough := 2 * int(min(c.N, command.MaxPageItems)+1) // to overfill the page, though two lines may share a name
	err := l.eachShownLine(c.ID, c.Expect, enough, func(line command.Item) bool {
		for len(rest) > 0 && rest[0].Key < line.Key && p.add(rest[0]) {
			rest = rest[1:]
		}
		if len(rest) > 0 && rest[0].Key == line.Key {
			single := rest[0]
			rest = rest[1:]
			// The next page begins after a name, so the two share a page. Only the caller's limit makes them one item.
			if limitFitsBoth := int64(len(p.Items))+2 <= c.N; limitFitsBoth && l.format >= formats.V11 {
				return !p.More && p.addBoth(single, line)
			}
			line.N += single.N
		}
		beyond := singles.More && line.Key > reach
		return !p.More && !beyond && p.add(line)
	})
	for !p.More && len(rest) > 0 && p.add(rest[0]) {
		rest = rest[1:]
	}
	if !p.More {
		p.More, p.N = singles.More, singles.N
	}
	return p.Result, err
}
