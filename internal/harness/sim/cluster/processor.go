package cluster

import (
	"cmp"
	"math"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/liveness"
)

const (
	// refusalsPerCommand is how many refusals take as long as one command.
	refusalsPerCommand = 8
	// occupancyPeriod is how often a process measures how occupied its processor is.
	occupancyPeriod = time.Second
	// Clients' input is read in turns of readingTurn, between which all else runs. It comes by so many connections.
	readingTurn, connections = 2 * time.Millisecond, 16
)

// processorMeter is what a process has learned of its processors.
type processorMeter struct {
	pretended, pretendedAt time.Duration // the time used, going by Machine.Busy, and when that was last asked
	// occupied is the share of the last occupancyPeriod that commands took. It ended at measuredAt.
	occupied              float64
	measuredAt, spentThen time.Duration
}

// input is the calls of Go clients that wait in the sockets of a machine whose commands take time.
type input struct {
	unread []*command.Call
	// The first so many of those were there at countedAt; see command.Call.BacklogMillis.
	counted   int
	countedAt time.Duration
}

// receive takes a Go client's call.
func (l *instance) receive(call *command.Call) {
	if l.machine.commandTime == 0 {
		l.member.Links.Submit([]*command.Call{call})
	} else if l.input.unread = append(l.input.unread, call); len(l.input.unread) == 1 {
		l.process.Post(0, l.readInput)
	}
}

// readInput takes one turn.
func (l *instance) readInput() {
	in, now := &l.input, l.process.Now()
	if in.counted <= 0 {
		in.counted, in.countedAt = len(in.unread), now
	}
	l.member.Admission.WatchFront(func() time.Duration {
		return min(time.Duration(len(in.unread))*l.machine.commandTime, connections*readingTurn)
	})
	n := min(len(in.unread), 1+int(readingTurn/l.machine.commandTime))
	turn := in.unread[:n:n]
	for _, call := range turn {
		call.BacklogMillis = uint16(min((now - in.countedAt).Milliseconds(), math.MaxUint16))
	}
	if in.unread, in.counted = in.unread[n:], in.counted-n; len(in.unread) > 0 {
		l.process.Post(0, l.readInput)
	}
	l.member.Links.Submit(turn)
}

// SetCommandTime gives the machine one processor, of which each command that its ranges admit takes so much. Its tasks,
// timers and messages then wait their turns, as on a real machine. Following costs nothing.
func (m *Machine) SetCommandTime(d time.Duration) {
	m.commandTime, m.Cores = d, 1
	if m.instance != nil {
		m.instance.chargeCommands()
	}
}

// chargeCommands makes the process pay for its commands from now on, if its machine says so.
func (l *instance) chargeCommands() {
	if l.machine.commandTime == 0 {
		return
	}
	work := func() (refusals uint64) {
		if l.member == nil {
			return 0
		}
		return l.member.Host.Commands()*refusalsPerCommand + l.member.Admission.Refused(command.Overloaded)
	}
	paid := work()
	l.process.Cost = func() time.Duration {
		before := paid
		paid = work()
		return time.Duration(paid-before) * l.machine.commandTime / refusalsPerCommand
	}
}

func (l *instance) cpuTime() time.Duration {
	now, m := l.process.Now(), &l.meter
	m.pretended += time.Duration(float64(now-m.pretendedAt) * l.machine.Busy * float64(l.processors().Cores))
	m.pretendedAt = now
	return m.pretended + l.process.Spent()
}

func (l *instance) processors() liveness.Processors {
	m, cores := &l.meter, cmp.Or(l.machine.Cores, l.cluster.Config.Host.Cores)
	if now, spent := l.cluster.Now(), l.process.Spent(); now >= m.measuredAt+occupancyPeriod {
		m.occupied, m.measuredAt, m.spentThen = float64(spent-m.spentThen)/float64(now-m.measuredAt), now, spent
	}
	return liveness.Processors{Cores: cores, Occupied: min(1, l.machine.Occupied+m.occupied)}
}
