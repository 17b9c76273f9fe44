package rebalancer

import (
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/placement"
)

// This file holds back a busy range's change of voters until its newcomers are ready.
//
// A learner has the log soon after its snapshot, which is all that its leader can see. It must then still apply all that
// was written while the snapshot was on its way. If it took over the range before that, or had to be elected, the range's
// callers would wait for as long. A wait here only decides when the voters change, and never whether they may.

// askReadyPeriod is how often the newcomers are asked.
const askReadyPeriod = 100 * time.Millisecond

// induction is a move's wait for its newcomers.
type induction struct {
	began, askedAt time.Duration
	isReady        map[keyspace.NodeID]bool // the latest answer of each node that has given one
}

// awaitsNewcomers reports whether a change of voters had better wait, and asks the nodes for which it would.
// A range that is in danger waits for nobody, and one without callers has nobody to spare.
func (v *mover) awaitsNewcomers(m *move, voters placement.Copyset) (waits bool) {
	w, in, now := m.ledRange, &m.induction, v.now()
	if w.Weight[placement.Rate] < servedRate || v.view.Endangered(&w.Range) {
		return false
	}
	if in.isReady == nil {
		*in = induction{began: now, askedAt: now - askReadyPeriod, isReady: map[keyspace.NodeID]bool{}}
	}
	// A backlog takes less time to apply than it took to gather, unless the newcomer will never keep up.
	if now > in.began+maxPreparation+(in.began-m.began) {
		return false
	}
	asks, successor := now >= in.askedAt+askReadyPeriod, v.view.Successor(&w.Range, voters)
	for _, id := range voters {
		as := take
		if id == successor {
			as = lead
		} else if member, _ := w.On(id); !member.Learner {
			continue
		}
		isReady, hasAnswered := in.isReady[id]
		waits = waits || !isReady && (hasAnswered || now < in.began+offerTimeout)
		if asks {
			v.send(id, message{kind: askReady, rangeID: w.ID, role: as})
			in.askedAt = now
		}
	}
	return waits
}

func (v *mover) hearReadiness(from keyspace.NodeID, answer message) {
	if w := v.ledRanges[answer.rangeID]; w != nil && w.move != nil && w.move.induction.isReady != nil {
		w.move.induction.isReady[from] = answer.yes
		v.advance(w.move)
	}
}
