package ticks

import (
	"testing"
	"time"
)

// socket is one connection of a node, in a cluster with the default window.
type socket struct {
	Gate
	heard    Reading
	now      time.Duration // local time
	received uint64
}

func newSocket() *socket {
	s := &socket{heard: Founding(DefaultWindow)}
	s.pulse()
	return s
}

func (s *socket) pulse() { s.Pulse(s.heard, s.now, func(uint64) uint64 { return s.received }) }

// miss lets ticks come while the node hears nothing.
func (s *socket) miss(d time.Duration) {
	for range d / s.heard.Period() {
		s.heard = s.heard.Next()
	}
}

// run has the node attend while no tick comes. Before each pulse the client sends a batch, and the node reads as much.
func (s *socket) run(d time.Duration, batchBytes int) {
	for range d / PulsePeriod {
		s.now, s.received = s.now+PulsePeriod, s.received+uint64(batchBytes)
		if batchBytes > 0 {
			s.NoteRead(batchBytes)
		}
		s.pulse()
	}
}

func (s *socket) requireCurrent(t *testing.T, after string) {
	t.Helper()
	if s.run(2*PulsePeriod, 1<<20); s.Frozen(s.now) || s.Stamp() != s.heard.Now {
		t.Errorf("after %s, at %v: the stamp is %v, and frozen is %v", after, s.heard.Now, s.Stamp(), s.Frozen(s.now))
	}
}

func TestLargeBatchesAreCurrentAtOnceAfterABriefPauseOrAnyPartition(t *testing.T) {
	s := newSocket()
	s.now += 4 * time.Minute
	s.miss(4 * time.Minute)
	s.requireCurrent(t, "a pause")
	s.run(time.Hour, 1<<20)
	s.miss(time.Hour)
	s.requireCurrent(t, "a partition")
}

func TestAStandingBacklogIsNoOlderThanItsWait(t *testing.T) {
	s := newSocket()
	s.received += uint64(2 * time.Minute / PulsePeriod) // and a byte is read in each pulse
	for range 100 {
		s.run(time.Minute, 1)
		s.miss(time.Minute)
	}
	if age := s.heard.Now.Sub(s.Stamp()); s.Frozen(s.now) || age < 2*time.Minute || age > 4*time.Minute {
		t.Errorf("what has waited for two minutes is stamped as %v old, and frozen is %v", age, s.Frozen(s.now))
	}
}

func TestAGateFreezesHoweverItsConnectionGoesUnattended(t *testing.T) {
	for name, minute := range map[string]func(*socket){
		"one pause":         func(s *socket) { s.now += time.Minute },
		"one suspension":    func(*socket) {},
		"queued heartbeats": func(s *socket) { s.run(PulsePeriod, 0) },
		"starvation":        func(s *socket) { s.now += 55 * time.Second; s.run(5*time.Second, 1) },
		"an unread socket":  func(s *socket) { s.received++; s.run(time.Minute, 0) },
	} {
		s := newSocket()
		for range 2 * slackPeriods {
			minute(s)
			s.miss(time.Minute)
		}
		s.run(time.Hour, 100)
		if rose := s.Stamp().Sub(First); !s.Frozen(s.now) || rose > slackPeriods*s.heard.Period() {
			t.Errorf("after %s, the gate has risen by %v, and frozen is %v", name, rose, s.Frozen(s.now))
		}
	}
}

func TestASilenceExcusesNeitherASuspensionNorAnUnreadSocket(t *testing.T) {
	suspended := newSocket()
	suspended.run(time.Hour, 1)
	suspended.miss(time.Hour + slackPeriods*time.Minute)
	if suspended.pulse(); !suspended.Frozen(suspended.now) {
		t.Error("a partition has hidden the suspension that followed it")
	}
	unread := newSocket()
	unread.run(time.Hour, 1)
	unread.received++
	if unread.run((slackPeriods+1)*time.Minute, 0); !unread.Frozen(unread.now) {
		t.Error("a socket may lie unread while no tick comes")
	}
}

func TestAReaderThatWakesBeforeThePulseKnowsOfThePause(t *testing.T) {
	if s := newSocket(); s.Frozen(5*time.Minute) || !s.Frozen(6*time.Minute) {
		t.Error("the tolerance is not five minutes")
	}
}

func TestANodesFirstNewsFreezesNoGateAndStampsOnlyLaterBytes(t *testing.T) {
	s := &socket{received: 10}
	s.run(time.Second, 0)
	s.heard = Founding(DefaultWindow)
	s.miss(1000 * time.Hour)
	s.pulse()
	if s.NoteRead(10); s.Stamp() != First {
		t.Errorf("what came before the news is stamped %v", s.Stamp())
	}
	s.requireCurrent(t, "the news")
}
