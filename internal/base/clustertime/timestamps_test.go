package clustertime_test

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
)

const window = 10 * time.Minute

// machine is a monotonic clock that the test turns.
type machine struct {
	sched.Runtime
	now time.Duration
}

func (m *machine) Now() time.Duration { return m.now }

// link is a client and a node.
type link struct {
	client, node machine
	follower     clustertime.Follower
	offset       clustertime.Offset
	receiver     clustertime.Receiver
}

func newLink(clientReads, nodeReads time.Duration) *link {
	l := new(link)
	l.follower.Runtime, l.follower.Clock = &l.client, clustertime.NewClock(&l.client)
	l.receiver = clustertime.Receiver{Clock: clustertime.NewClock(&l.node), Window: window}
	l.follower.Clock.Observe(clientReads)
	l.receiver.Clock.Observe(nodeReads)
	l.hear()
	return l
}

func (l *link) hear() {
	l.follower.Hear(0, l.receiver.Clock.Now(), 0, 1) // with no window, no silence makes it leap
	l.offset.Hear(l.receiver.Clock.Now(), l.client.now)
}

func (l *link) pass(d time.Duration) { l.client.now, l.node.now = l.client.now+d, l.node.now+d }

// send returns a function that delivers a copy, and says how old it looks, or that it was turned back.
func (l *link) send(op command.Op, issuedAt time.Duration) func() (age time.Duration, served bool) {
	header := l.offset.Header(l.follower.Clock, &l.client)
	return func() (time.Duration, bool) {
		c := &command.Call{Caller: command.CallerFunc(func(*command.Call) {})}
		c.Commands, c.IssuedAt = []command.Command{{Op: op}}, issuedAt
		served := len(l.receiver.Receive(header, []*command.Call{c})) == 1
		return l.receiver.Clock.Now() - c.IssuedAt, served
	}
}

func TestACopyNeverLooksYoungerThanItIs(t *testing.T) {
	delays := []time.Duration{0, time.Second, window / 4, window, time.Hour, time.Hour + window/2}
	for _, lead := range delays {
		for _, beforeSending := range delays {
			for _, onTheWay := range delays {
				l := newLink(time.Hour+lead, time.Hour)
				issuedAt := l.follower.Clock.Now()
				l.pass(beforeSending)
				l.hear()
				deliver := l.send(command.Incr, issuedAt)
				l.pass(onTheWay)
				age, served := deliver()
				if served != (onTheWay <= window/4) || served && age != beforeSending+onTheWay {
					t.Errorf("%v ahead, held for %v and %v: served=%v, and looked %v old", lead, beforeSending, onTheWay, served, age)
				}
			}
		}
	}
}

func TestANodeThatHasLeaptTurnsBackWritesButNotReads(t *testing.T) {
	l := newLink(time.Hour, 0)
	issuedAt := l.follower.Clock.Now()
	l.receiver.Clock.Observe(time.Hour)
	if _, served := l.send(command.Incr, issuedAt)(); served {
		t.Fatal("a fresh write was served as an hour old")
	}
	if _, served := l.send(command.Get, issuedAt)(); !served {
		t.Fatal("a read was turned back")
	}
	l.hear()
	if age, served := l.send(command.Incr, issuedAt)(); !served || age != 0 {
		t.Fatalf("the next copy: served=%v, and looked %v old", served, age)
	}
}

func TestAClientThatStoodStillFindsOutEvenIfItWasAhead(t *testing.T) {
	l := newLink(5*time.Hour, time.Hour)
	for range 15 {
		l.pass(time.Second)
		l.hear()
	}
	issuedAt := l.follower.Clock.Now()
	l.node.now += time.Hour
	l.hear()
	if age, _ := l.send(command.Incr, issuedAt)(); age != time.Hour {
		t.Fatalf("a write that was frozen for an hour looked %v old", age)
	}
}

func TestAClientThatStoodStillFindsOutThoughRebootsHaveJustLostAsMuchTime(t *testing.T) {
	l := newLink(time.Hour, time.Hour)
	l.follower.Hear(1, time.Hour, window, 1)
	for era := range uint64(4) {
		l.pass(time.Second)
		l.follower.Hear(era+2, time.Hour-time.Duration(era+1)*window/4, window, 1)
	}
	issuedAt := l.follower.Clock.Now()
	l.follower.Hear(5, time.Hour, window, 1)
	if age := l.follower.Clock.Now() - issuedAt; age < window-time.Second {
		t.Fatalf("a write that was frozen for %v looked %v old", window, age)
	}
}

func TestAClientLeapsOnceForASilenceOfAllNodesUnlessTheirClocksDiffer(t *testing.T) {
	const silence = window / 2
	for behind, leaps := range map[time.Duration]time.Duration{0: 1, silence: 2} {
		l := newLink(time.Hour, time.Hour)
		l.follower.Hear(0, time.Hour, window, 1, 2, 3)
		l.pass(silence)
		before := l.follower.Clock.Now()
		l.follower.Hear(0, before, window, 1)
		l.follower.Hear(0, before, window, 2)
		l.follower.Hear(0, before-behind, window, 3)
		if leapt := l.follower.Clock.Now() - before; leapt != leaps*silence {
			t.Errorf("after %v, with one node %v behind, it leapt by %v", silence, behind, leapt)
		}
	}
}

func TestAReadingFromAnotherRunTimestampsNoWrite(t *testing.T) {
	l := newLink(time.Hour, time.Hour)
	issuedAt := l.follower.Clock.Now()
	deliver := l.send(command.Incr, issuedAt)
	l.pass(time.Minute)
	l.receiver.Boot++ // and its clock happens to read much as before
	if _, served := deliver(); served {
		t.Fatal("a write for an earlier run was served")
	}
	if _, served := l.send(command.Get, issuedAt)(); !served {
		t.Fatal("a read was turned back")
	}
	l.offset.Meet(l.receiver.Boot)
	if _, served := l.send(command.Incr, issuedAt)(); served {
		t.Fatal("the earlier run's reading passed for this one's")
	}
	l.hear()
	if age, served := l.send(command.Incr, issuedAt)(); !served || age != time.Minute {
		t.Fatalf("the next copy: served=%v, and looked %v old", served, age)
	}
}
