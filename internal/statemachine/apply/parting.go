package apply

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file readies the embedded carts that a split would part from their keys; see carts.Local.Part.
//
// A store has hundreds of thousands open, and a day's sales besides. So its leader goes through them in small entries
// before it proposes the split, and the range serves in between. That is only a saving: the split's own entry does whatever is left.
//
// Invariant: after a split, a range's own records explain all the embedded units of its rows, and all the sales of the id
// window that its keys do not list. So a recovery may take either half from any earlier state, however old.

// partingStep says how far to go through a range's records, and what to do to those that would be parted.
type partingStep struct {
	pairs, lines int                 // it ends once it has looked at so many pairs, or found so many lines
	soldSince    command.LogicalTime // it passes over earlier sales
	ready        func(*carts.Local, *carts.Record)
}

var (
	// smallStep takes a few milliseconds.
	smallStep = partingStep{pairs: 4096, lines: 512, ready: (*carts.Local).Part}
	wholeStep = partingStep{pairs: math.MaxInt, lines: math.MaxInt, ready: (*carts.Local).Part}
)

// partingPatience is how long a range waits for the next step. Nothing else tells it that its leader has given up
// the split, and until then it stores the lines of new carts that would be parted.
const partingPatience = 10 * time.Second

// dropSpentBoundaries follows the advance of the clock by an entry.
func (m *Machine) dropSpentBoundaries(h entry.Header) {
	if m.meta.Parting.Until != 0 && m.meta.Clock > m.meta.Parting.Until {
		m.meta.Parting = statedb.Parting{}
	}
	if !h.EarlyInEpoch { // whoever has this entry knows that the merge is committed
		m.meta.Seam = ""
	}
}

// prepareSplit takes one step.
func (m *Machine) prepareSplit(cmd *entry.AdminCommand) (Effect, error) {
	if m.meta.Format < formats.V11 {
		return Effect{Refused: true}, nil
	}
	if m.beginParting(cmd.Key).Stage == statedb.PartingDone {
		return Effect{Refused: true}, nil
	}
	err := m.takeStep(smallStep)
	m.trees.Publish()
	return Effect{}, err
}

// beginParting returns the range's Parting for a boundary, which replaces any other.
func (m *Machine) beginParting(boundary string) *statedb.Parting {
	p := &m.meta.Parting
	if p.Key != boundary {
		*p = statedb.Parting{Key: strings.Clone(boundary)}
	}
	p.Until = m.meta.Clock + partingPatience
	return p
}

// partCarts readies all the carts that earlier steps have left, for a split that is being applied.
func (m *Machine) partCarts(boundary string) error { return m.finishParting(boundary, wholeStep) }

func (m *Machine) finishParting(boundary string, step partingStep) (err error) {
	if m.meta.HasEmbedded && m.meta.Format >= formats.V11 {
		for p := m.beginParting(boundary); p.Stage != statedb.PartingDone && err == nil; {
			err = m.takeStep(step)
		}
	}
	m.meta.Parting = statedb.Parting{}
	return err
}

// partCartsOfPieces is for a state that a recovery divides, and that has just been given its gap. The keys beyond a
// boundary may go on from a later state, in which an open cart has ended. So such a cart is lost. The keys list the
// recent sales that they have made, so that the mend can tell which they have missed.
func (m *Machine) partCartsOfPieces(pieces []Piece, earlierGaps []statedb.Gap, doubt carts.Doubt) error {
	step, gaps := wholeStep, m.meta.Gaps
	step.soldSince = m.mayLackSalesSince()
	m.meta.Gaps, m.meta.Parting = earlierGaps, statedb.Parting{} // or the records would check lines that are still local
	defer func() { m.meta.Gaps = gaps }()
	step.ready = func(local *carts.Local, r *carts.Record) {
		if r.State == command.CartOpen {
			r.Lose(doubt, local.Now)
			local.Advance(r)
		} else {
			local.Part(r)
		}
	}
	for _, d := range pieces {
		for _, boundary := range []string{d.Start, d.End} {
			if !divides(boundary, m.meta.Range) {
				continue
			}
			if err := m.finishParting(boundary, step); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeStep advances the range's Parting.
func (m *Machine) takeStep(step partingStep) error {
	p := &m.meta.Parting
	names, next, err := m.findParted(p, step)
	if p.From = next; next == "" {
		p.Stage++
	}
	for i := 0; i < len(names) && err == nil; i++ {
		err = m.partCart(names[i], step.ready)
	}
	return err
}

// findParted returns the names of the next records that need readying, and the name from which to go on, if any.
// It counts only the pairs that every replica is sure to have.
func (m *Machine) findParted(p *statedb.Parting, step partingStep) (names []string, next string, err error) {
	tree := statedb.Carts
	if p.Stage == statedb.PartingSold {
		tree = statedb.IDs
	}
	bounds := tree.Bounds(m.meta.Range.Span)
	bounds.Lower = []byte(max(string(bounds.Lower), p.From))
	var r carts.Scanner
	var malformed error
	pairs, lines := 0, 0
	err = m.trees.Scan(tree, bounds, func(name, value []byte) bool {
		timestamp, encoded := statedb.SplitTimestamp(value)
		counts := tree == statedb.Carts && timestamp == statedb.Forever || tree == statedb.IDs && m.meta.Remembers(name, value)
		if len(encoded) == 0 || !counts {
			return true
		}
		if pairs++; pairs > step.pairs || lines >= step.lines {
			next = string(name)
			return false
		}
		if !statedb.IsCartName(name) || !carts.IsEmbedded(encoded) {
			return true
		}
		cart, _ := statedb.SplitName(name)
		malformed = r.Next(cart, wire.View(encoded))
		isParted := slices.ContainsFunc(r.Items, func(it carts.Item) bool { return parts(p.Key, cart, it.Key) })
		if isParted && (r.State == command.CartOpen || r.SoldAt >= step.soldSince) {
			names, lines = append(names, strings.Clone(cart)), lines+len(r.Items)
		}
		return malformed == nil
	})
	return names, next, cmp.Or(err, malformed)
}

// partCart has ready act on a record, and stores that with its lines.
func (m *Machine) partCart(name string, ready func(*carts.Local, *carts.Record)) error {
	m.meta.Logical++
	r, err := m.loadCart(name)
	if err != nil {
		return err
	}
	m.beginSteps(name, nil)
	ready(&m.carts.local, r)
	return m.storeCart(name, nil)
}
