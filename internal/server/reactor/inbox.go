package reactor

import (
	"sync"

	"github.com/larchkv/larch/internal/base/command"
)

// Inbox takes back a connection's calls, from any goroutine, and keeps them for its next turn.
//
// That turn comes as soon as no call is out. Until then answers wait for the others, so that their replies share a
// packet, but not beyond the next round.
type Inbox struct {
	conn *Conn

	mu          sync.Mutex
	answered    []*command.Call
	out         int // calls that have yet to be answered
	awaitsRound bool
	idle        func() // not nil once the Inbox is closed
}

// Addressee is the command.Caller of a call that returns to an Inbox.
type Addressee interface{ Inbox() *Inbox }

// Expect counts calls that are about to be submitted.
func (in *Inbox) Expect(calls int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.out += calls
}

// PutRun is command.BatchCaller's AnswerRun, for an Addressee of in.
func (in *Inbox) PutRun(calls ...*command.Call) (taken int) {
	for taken = 1; taken < len(calls); taken++ {
		if caller, ok := calls[taken].Caller.(Addressee); !ok || caller.Inbox() != in {
			break
		}
	}
	ticker := in.conn.reactor.rounds.Load().ticker
	in.mu.Lock()
	in.answered, in.out = append(in.answered, calls[:taken]...), in.out-taken
	idle, complete, awaitedRound := in.idle, in.out == 0, in.awaitsRound
	due := complete || ticker.Period() == 0
	in.awaitsRound = awaitedRound || !due
	in.mu.Unlock()
	switch {
	case idle != nil && complete:
		idle()
	case idle != nil:
	case due:
		in.conn.Wake()
	case !awaitedRound:
		ticker.Next((*inboxAlarm)(in))
	}
	return taken
}

// inboxAlarm is an Inbox that waits for a round.
type inboxAlarm Inbox

func (in *inboxAlarm) Wake() {
	in.mu.Lock()
	waiting := len(in.answered) > 0
	in.awaitsRound = false
	in.mu.Unlock()
	if waiting {
		in.conn.Wake()
	}
}

// Take returns the calls that have been answered, and keeps an empty list for the next.
func (in *Inbox) Take(empty []*command.Call) (answered []*command.Call) {
	in.mu.Lock()
	defer in.mu.Unlock()
	answered, in.answered = in.answered, empty
	return answered
}

// Close is for Protocol.Close. It has idle called once no call is out, which may be now.
func (in *Inbox) Close(idle func()) {
	in.mu.Lock()
	complete := in.out == 0
	in.idle = idle
	in.mu.Unlock()
	if complete {
		idle()
	}
}

// Emptied returns a connection's list to use again. No budget counts those, so one that has been stretched is dropped.
func Emptied[T any](list []*T) []*T {
	const keptItems = 512
	if cap(list) > keptItems {
		return nil
	}
	clear(list)
	return list[:0]
}
