// Package frame packs calls into the batches that travel between processes, and
// matches replies to them. Client streams and forwarding between nodes share it.
//
// A frame is entries end to end. An entry is a tag, chosen by the asker, and a
// request or a reply in package command's encoding. A reply with several results
// is followed by the places of those whose value, left out, repeats the one
// before: many reads of one large value then cost no more than one.
//
// Decoded strings lie in the frame, which must never change afterwards.
package frame

import (
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/wire"
)

const (
	// fullBytes is the size at which a frame takes no further entry.
	fullBytes = 256 << 10
	// MaxBytes bounds a frame.
	MaxBytes = fullBytes + command.MaxRequestBytes + 64
)

// Queue gathers entries into frames. The zero Queue is empty. It has no lock of its own.
type Queue struct {
	frames [][]byte // beyond its length lie buffers to use again
	bytes  int
}

// Bytes is the size of all the frames.
func (q *Queue) Bytes() int { return q.bytes }

// Full reports whether q holds all that one frame can.
func (q *Queue) Full() bool { return q.bytes >= fullBytes }

// Frames returns the frames, which are good until Reset.
func (q *Queue) Frames() [][]byte { return q.frames }

// Reset empties q. It keeps one buffer, unless that has grown large.
func (q *Queue) Reset() {
	if len(q.frames) > 0 {
		clear(q.frames[1:])
		if q.frames[0] = q.frames[0][:0]; cap(q.frames[0]) > 2*fullBytes {
			q.frames[0] = nil
		}
	}
	q.frames, q.bytes = q.frames[:0], 0
}

// AddRequest appends a request.
func (q *Queue) AddRequest(tag uint64, request *command.Request) {
	q.store(request.Append(wire.Uint(q.open(), tag)))
}

// AddReply appends a reply, whose repeated values it clears.
func (q *Queue) AddReply(tag uint64, reply *command.Reply) {
	b := wire.Uint(q.open(), tag)
	if reply.Status != command.Done || len(reply.Results) < 2 {
		q.store(reply.Append(b))
		return
	}
	var repeats []byte // MaxCommands is 256
	previous := ""
	for i := range reply.Results {
		if res := &reply.Results[i]; res.Value != "" && res.Value == previous {
			res.Value, repeats = "", append(repeats, byte(i))
		} else if res.Value != "" {
			previous = res.Value
		}
	}
	q.store(wire.Bytes(reply.Append(b), repeats))
}

// open returns the last frame, after starting one if need be.
func (q *Queue) open() []byte {
	n := len(q.frames)
	switch {
	case n > 0 && len(q.frames[n-1]) < fullBytes:
	case n < cap(q.frames):
		q.frames = q.frames[:n+1]
	default:
		q.frames = append(q.frames, nil)
	}
	return q.frames[len(q.frames)-1]
}

func (q *Queue) store(frame []byte) {
	last := &q.frames[len(q.frames)-1]
	q.bytes += len(frame) - len(*last)
	*last = frame
}

func readReply(r *wire.Reader, reply *command.Reply) {
	reply.Read(r)
	if len(reply.Results) < 2 {
		return
	}
	repeats, previous := r.Bytes(), ""
	for i := range reply.Results {
		if res := &reply.Results[i]; len(repeats) > 0 && int(repeats[0]) == i {
			res.Value, repeats = previous, repeats[1:]
		} else if res.Value != "" {
			previous = res.Value
		}
	}
	if len(repeats) > 0 {
		r.Fail()
	}
}
