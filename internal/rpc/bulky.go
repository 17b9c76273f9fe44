package rpc

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/route"
)

const (
	// itemGuessBytes is the room that a stream's listing is given for each item that it asks for.
	itemGuessBytes = 512
	// maxWait is how long a stream's call waits for its turn. Soon after that its client would send another copy.
	maxWait = route.AttemptLimit * 2 / 3
)

// turn is a stream's call that needs memory for a large reply. Other calls go past it while it waits.
type turn struct {
	session *session
	call    *command.Call
	room    int // zero if it is to be guessed when its turn comes
	arrived time.Time
	lease   *lease
}

// Answer takes the call back from the host.
func (t *turn) Answer(c *command.Call) { t.session.answer(c, t.lease) }

// roomFor returns the room that a call should first be given, or zero if its reply is small for certain.
func (st *session) roomFor(c *command.Call) int {
	last := &c.Commands[len(c.Commands)-1]
	switch {
	case !slices.ContainsFunc(c.Commands, func(c command.Command) bool { return c.Op.Bulky() }):
		return 0
	case c.Writes():
		return command.MaxItemBytes // it cannot go again
	case last.Op == command.Scan, last.Op == command.Holds:
		guess := min(smallBytes+int(min(last.N, command.MaxPageItems))*itemGuessBytes, command.MaxItemBytes)
		if last.Fits(guess) {
			return guess
		}
		return int(last.M) // a client that reads many ranges at once has less for each
	}
	return st.valueRoom()
}

func giveRoom(c *command.Call, bytes int) {
	for i := range c.Commands {
		if c.Commands[i].Op.Bulky() {
			c.Commands[i].M = int64(bytes)
		}
	}
}

// needs returns the room that a finished call must have to go again, or zero if its answer will do.
func (st *session) needs(c *command.Call) int {
	for i := range c.Results {
		res := &c.Results[i]
		if c.Commands[i].Op == command.Get {
			st.sawValue(max(len(res.Value), res.Needs()))
		}
		if c.Commands[i].Op.Bulky() && len(res.Items) == 0 && res.Needs() > 0 {
			return max(res.Needs(), budget.LeastRoomBytes)
		}
	}
	return 0
}

// holdBack has a call wait for room.
func (st *session) holdBack(c *command.Call, room int) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.waiting = append(st.waiting, &turn{session: st, call: c, room: room, arrived: time.Now()}); len(st.waiting) == 1 {
		go st.takeTurns(st.waiting[0])
	}
}

// takeTurns submits the calls that wait, until there are none.
func (st *session) takeTurns(t *turn) {
	for t != nil {
		t.submit()
		st.mu.Lock()
		st.waiting[0], st.waiting, t = nil, st.waiting[1:], nil
		if len(st.waiting) > 0 {
			t = st.waiting[0]
		}
		st.mu.Unlock()
	}
}

// submit waits for the call's room.
func (t *turn) submit() {
	st, c := t.session, t.call
	if c.Caller = t; t.room == 0 {
		t.room = st.roomFor(c)
	}
	if t.room > budget.LeastRoomBytes {
		if time.Since(t.arrived) < maxWait {
			t.lease = st.replies.await(st.ctx, t.room)
		}
		if t.lease == nil {
			c.Reason = "the node has no memory to spare for so large a reply just now"
			c.Finish(command.Unavailable)
			return
		}
	}
	giveRoom(c, t.room)
	c.Reply = command.Reply{Results: c.Results[:0]}
	st.Host.Submit([]*command.Call{c})
}
