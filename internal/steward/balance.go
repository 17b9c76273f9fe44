package steward

import (
	"iter"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/placement"
)

const (
	maxTransfers = 512 // in a round
	// A round looks at ranges until this many in a row had best stay, so an even cluster costs next to nothing.
	maxFruitless = 32
)

// shift is a finished move, or a transfer, that the nodes' reports may not show yet.
type shift struct {
	move  *move
	heir  keyspace.NodeID
	led   placement.Weight
	until time.Duration
}

// recall writes into a new view what this node has done too lately for others to have reported.
// Counting something twice only slows the next step.
func (v *mover) recall() {
	now := v.now()
	v.recent = slices.DeleteFunc(v.recent, func(s shift) bool { return now > s.until })
	for _, s := range v.recent {
		if s.move != nil {
			v.view.Shift(&s.move.from, s.move.to, 1)
		} else if n := v.view.Nodes[s.heir]; n != nil {
			n.Led = n.Led.Plus(1, s.led)
		}
	}
	for _, m := range v.moves {
		v.view.Shift(&m.from, m.to, 1)
	}
}

// balance plans moves and makes transfers that even out the load. Repairs come first.
func (v *mover) balance(led []*ward, b *placement.Balancer) {
	now, moves, transfers, fruitless := v.now(), 0, 0, 0
	for w := range v.candidates(led) {
		if fruitless++; fruitless > maxFruitless {
			break
		}
		if len(v.plans) < maxPlans && v.view.Sound(&w.Range) {
			if to := b.Move(&w.Range); to != nil {
				v.plans = append(v.plans, v.plan(w, to))
				moves, fruitless = moves+1, 0
				continue
			}
		}
		if transfers == maxTransfers {
			continue
		}
		if heir := b.Transfer(&w.Range); heir != 0 {
			v.cfg.Host.Transfer(w.ID, heir)
			w.restUntil = now + restTime + 2*v.period
			v.recent = append(v.recent, shift{heir: heir, led: w.Weight.Leading(), until: now + 2*v.period})
			transfers, fruitless = transfers+1, 0
		}
	}
	v.lookout.probe(moves > 0)
}

// candidates yields the ranges that may be moved for balance, from a random one on.
// The directory is not among them: it is better where everyone knows to find it.
func (v *mover) candidates(led []*ward) iter.Seq[*ward] {
	now, start := v.now(), int(v.cfg.Runtime.Random()%uint64(len(led)))
	return func(yield func(*ward) bool) {
		for i := range led {
			w := led[(start+i)%len(led)]
			// One that has just changed is likely to be split again.
			free := !w.busy() && !w.IsDirectory() && now >= w.restUntil && now > w.changed
			if free && v.view.Settled(&w.Range) && !yield(w) {
				return
			}
		}
	}
}
