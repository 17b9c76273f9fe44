package host

import (
	"time"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

// pegPeriod is how often the node looks whether a tick has come, and so whether any range may want a peg.
const pegPeriod = 250 * time.Millisecond

// pegger gives the ranges that are led here the pegs by which they forget ids; see ticks.Peg.
// A peg's entry also brings an idle range the latest tick. One read of the directory serves all the ranges.
type pegger struct {
	host     *Host
	peggedAt ticks.Tick // what had been heard before the last round that succeeded
}

// notedClock is a clock that a range had applied before the tick was read.
type notedClock struct {
	group *group
	epoch uint64 // the range's, no later than the clock was noted
	clock time.Duration
}

func (m *pegger) awaitRound() { sched.NextChore(m.host.cfg.Runtime, pegPeriod, m.round) }

func (m *pegger) round() {
	heard := m.host.cfg.Ticks.Reading()
	noted := m.noteClocks(heard)
	if len(noted) == 0 {
		m.peggedAt = heard.Now
		m.awaitRound()
		return
	}
	m.host.cfg.ReadTicks(func(read ticks.Reading, err error) {
		if err == nil {
			m.peggedAt = heard.Now
			for _, n := range noted {
				n.group.do(func(r *replica.Replica) { r.ProposePeg(read.Peg(n.clock), n.epoch) })
			}
		}
		m.awaitRound()
	})
}

// noteClocks returns those of the ranges that want a peg.
func (m *pegger) noteClocks(heard ticks.Reading) (noted []notedClock) {
	if heard.Now == m.peggedAt {
		return nil
	}
	for _, g := range m.host.ranges.all() {
		a := &g.applier
		if g.leaderNode() == m.host.self.Node && a.agenda.Load().Due(heard) {
			noted = append(noted, notedClock{g, g.desc.Load().Epoch, a.shared.Load().Clock()})
		}
	}
	return noted
}
