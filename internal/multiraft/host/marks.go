package host

import (
	"time"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

// markPeriod is how often the node looks whether a tick has come, and so whether any range may want a mark.
const markPeriod = 250 * time.Millisecond

// marker gives the ranges that are led here the marks by which they forget ids; see ticks.Mark.
// A mark's entry also brings an idle range the latest tick. One read of the directory serves all the ranges.
type marker struct {
	host     *Host
	markedAt ticks.Tick // what had been heard before the last round that succeeded
}

// notedClock is a clock that a range had applied before the tick was read.
type notedClock struct {
	group *group
	epoch uint64 // the range's, no later than the clock was noted
	clock time.Duration
}

func (m *marker) awaitRound() { sched.NextChore(m.host.cfg.Runtime, markPeriod, m.round) }

func (m *marker) round() {
	heard := m.host.cfg.Ticks.Reading()
	noted := m.noteClocks(heard)
	if len(noted) == 0 {
		m.markedAt = heard.Now
		m.awaitRound()
		return
	}
	m.host.cfg.ReadTicks(func(read ticks.Reading, err error) {
		if err == nil {
			m.markedAt = heard.Now
			for _, n := range noted {
				n.group.do(func(r *replica.Replica) { r.ProposeMark(read.Mark(n.clock), n.epoch) })
			}
		}
		m.awaitRound()
	})
}

// noteClocks returns those of the ranges that want a mark.
func (m *marker) noteClocks(heard ticks.Reading) (noted []notedClock) {
	if heard.Now == m.markedAt {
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
