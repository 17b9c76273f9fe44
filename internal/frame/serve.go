package frame

import (
	"sync"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/wire"
)

// MaxBacklogBytes bounds the replies that wait for one asker, but for small ones; see Queue.Answer.
const MaxBacklogBytes = 16 << 20

// smallReplyBytes is the size up to which a reply is no larger than the call it frees.
const smallReplyBytes = 256

var spareCalls = sync.Pool{New: func() any {
	c := new(struct {
		command.Call
		oneCommand [1]command.Command
		oneResult  [1]command.Result
	})
	c.Commands, c.Results = c.oneCommand[:0], c.oneResult[:0]
	return &c.Call
}}

// ReadCalls is the serving side. It appends to calls one for each request in
// frame, tagged as it was there, or none if the frame is malformed. The
// requests are not yet validated. Each call should end in Queue.Answer.
func ReadCalls(frame []byte, caller command.Caller, calls []*command.Call) ([]*command.Call, error) {
	r, before := wire.Read(frame), len(calls)
	for r.More() {
		if len(frame)-len(r.Rest()) >= fullBytes {
			r.Fail() // a call is much larger than its entry, so their number must be bounded too
			break
		}
		c := spareCalls.Get().(*command.Call)
		c.Caller, c.Tag = caller, r.Uint()
		c.Request.Read(&r)
		calls = append(calls, c)
	}
	if r.Err() != nil {
		return calls[:before], r.Err()
	}
	return calls, nil
}

// Answer queues the reply to a finished call from ReadCalls, and recycles the call.
//
// A few bytes can ask for a megabyte, so bounding calls does not bound replies.
// Once MaxBacklogBytes are queued, a large reply gives way to a short one that
// has the asker try again.
func (q *Queue) Answer(c *command.Call) {
	if q.bytes > MaxBacklogBytes && large(c.Results) {
		c.Status, c.Reason = command.Overloaded, "replies are asked for faster than they are read"
		if c.Writes() {
			c.Status = command.Unknown
		}
	}
	q.AddReply(c.Tag, &c.Reply)
	clear(c.Commands)
	clear(c.Results)
	*c = command.Call{Request: command.Request{Commands: c.Commands[:0]}, Reply: command.Reply{Results: c.Results[:0]}}
	spareCalls.Put(c)
}

func large(results []command.Result) bool {
	for i := range results {
		if len(results[i].Value) > smallReplyBytes || len(results[i].Items) > 0 {
			return true
		}
	}
	return false
}
