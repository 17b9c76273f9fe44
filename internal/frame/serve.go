package frame

import (
	"sync"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/wire"
)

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
	all, rest, err := ReadSome(frame, fullBytes, caller, calls)
	if err == nil && len(rest) > 0 {
		return calls, wire.ErrMalformed // a call is much larger than its entry, so their number must be bounded too
	}
	return all, err
}

// ReadSome is ReadCalls for the requests that begin within the first so many bytes. It returns the rest of the frame.
func ReadSome(frame []byte, bytes int, caller command.Caller, calls []*command.Call) (_ []*command.Call, rest []byte, _ error) {
	r, before := wire.Read(frame), len(calls)
	for r.More() && len(frame)-len(r.Rest()) < bytes {
		c := spareCalls.Get().(*command.Call)
		c.Caller, c.Tag = caller, r.Uint()
		c.Request.Read(&r)
		calls = append(calls, c)
	}
	if r.Err() != nil {
		return calls[:before], nil, r.Err()
	}
	return calls, r.Rest(), nil
}

// Answer queues the reply to a finished call from ReadCalls, and recycles the call.
func (q *Queue) Answer(c *command.Call) {
	q.AddReply(c.Tag, &c.Reply)
	clear(c.Commands)
	clear(c.Results)
	*c = command.Call{Request: command.Request{Commands: c.Commands[:0]}, Reply: command.Reply{Results: c.Results[:0]}}
	spareCalls.Put(c)
}
