package sim

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

// These tests join the real router, admission, liveness, gauge and rebalancer, on processors that cost time.

// nodeLimitPerMilli is how many commands such a node can serve in a millisecond.
const nodeLimitPerMilli = 4

// patientShop is three nodes that balance their leaderships, and callers who repeat a read for two seconds.
type patientShop struct {
	*testCluster
	answered, givenUp int
}

func newPatientShop(t *testing.T) *patientShop {
	if testing.Short() {
		t.Skip("takes some seconds")
	}
	t.Parallel()
	s := &patientShop{testCluster: customTestCluster(t, 1, func(cfg *cluster.Config) {
		cfg.Rebalancer.Still, cfg.Rebalancer.MergeAfter = false, 0
	})}
	for _, m := range s.Machines {
		m.SetCommandTime(time.Millisecond / nodeLimitPerMilli)
	}
	s.sell(1, 20*time.Second)
	return s
}

// sell offers so many reads a millisecond, and returns how many leaderships moved meanwhile.
func (s *patientShop) sell(perMilli int, d time.Duration) (elections int) {
	s.answered, s.givenUp, elections = 0, 0, -s.elections()
	for range d.Milliseconds() {
		for range perMilli {
			s.read(s.next(command.StockGet), s.Now()+2*time.Second)
		}
		s.Run(time.Millisecond)
	}
	return elections + s.elections()
}

func (s *patientShop) read(q command.Request, until time.Duration) {
	s.attempt(q, min(time.Second, until-s.Now()), func(status command.Status, _ time.Duration) {
		const pause = 50 * time.Millisecond
		switch {
		case status == command.Done:
			s.answered++
		case s.Now()+pause >= until:
			s.givenUp++
		default:
			s.After(pause, func() { s.read(q, until) })
		}
	})
}

func (s *patientShop) elections() (sum int) {
	for _, m := range s.Machines {
		sum += m.Events[observe.Elected]
	}
	return sum
}

// steal takes a fifth of a machine's time, in pauses of 20 to 400 ms.
func (s *patientShop) steal(m *cluster.Machine) {
	s.After(s.Between(340*time.Millisecond, 1340*time.Millisecond), func() {
		m.Process().Pause()
		s.After(s.Between(20*time.Millisecond, 400*time.Millisecond), func() {
			m.Process().Resume()
			s.steal(m)
		})
	})
}

func TestNodesThatAllLoseAFifthOfTheirTimeAnswerEverythingAndKeepTheirLeaderships(t *testing.T) {
	const perMilli = 3 * nodeLimitPerMilli / 2
	s := newPatientShop(t)
	s.sell(perMilli, 5*time.Second)
	for _, m := range s.Machines { // the first node to pause among steady ones would rightly be taken for slow
		m.Process().Pause()
		s.After(300*time.Millisecond, m.Process().Resume)
		s.sell(perMilli, 3*time.Second)
	}
	for _, m := range s.Machines {
		s.steal(m)
	}
	if elections := s.sell(perMilli, 45*time.Second); elections > 0 || s.givenUp > 0 {
		t.Errorf("%d leaders were elected, and %d reads given up", elections, s.givenUp)
	}
}

func TestNodesThatPauseInAnOverloadStillServeWhatTheyCan(t *testing.T) {
	const limitPerMilli, length = 3 * nodeLimitPerMilli, 4 * time.Second
	s := newPatientShop(t)
	s.sell(limitPerMilli/2, 2*time.Second)
	for _, m := range s.Machines {
		s.steal(m)
	}
	s.sell(2*limitPerMilli, 3*time.Second) // in which the routers learn of the overload
	s.sell(2*limitPerMilli, length)
	share := float64(s.answered) / float64(limitPerMilli*length.Milliseconds())
	if t.Logf("they served %.2f of their limit", share); share < 0.6 {
		t.Error("that is too little, with a fifth of their time stolen")
	}
}
