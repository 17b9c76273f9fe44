// Package call carries calls from one process to another, many to a message, and matches the replies to them.
//
// The Go client's streams and forwarding between nodes are both a Client at one end and a Server at the other.
// Neither type waits or has a goroutine: each wakes its owner when it has messages to Flush, which on a busy
// node is once in a round. Neither retries, which is the router's business. A Client sends each call at
// most once, and says truly whether one that failed can have arrived.
//
// A message is a header and then entries. An entry has a request or a reply in package command's encoding.
// A Client numbers its calls with consecutive tags, so only its header names one. A reply begins with the difference
// between its tag and that of the reply before it in the message, or zero for the first.
// Decoded strings lie in the message, which must never change afterwards unless it is Transient.
package call

import (
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
)

const (
	// fullBytes is the size at which a message takes no further entry.
	fullBytes = 256 << 10
	// MaxBytes bounds a message.
	MaxBytes = fullBytes + command.MaxRequestBytes + 128
	// keptBytes is the largest buffer that is used again, and the most that waits for a round.
	keptBytes = 32 << 10
)

// A request's entry begins with a byte of these flags.
const (
	isForwarded   = 1 << iota // the call has Forward
	hasCredential             // which follows the request
	unknownFlags
)

// Requests is a Client's message. One without entries is a ping.
type Requests struct {
	Boot     uint64        // the run of the node that the Client last heard from
	Deadline time.Duration // the last of the calls', by that run's local clock; zero if any has none
	First    uint64        // the tag of the first entry
	Entries  []byte
	// Transient says that the message's memory is used again once it has been served, so no call may lie in it.
	Transient bool
	pinned    *pinned // nil until it is first served
}

func (m Requests) appendHeader(b []byte) []byte {
	return wire.Fixed(wire.Int(wire.Fixed(b, m.Boot), m.Deadline), m.First)
}

// ReadRequests decodes a message's header.
func ReadRequests(message []byte) (m Requests, _ error) {
	r := wire.Read(message)
	m.Boot, m.Deadline, m.First = r.Fixed(), time.Duration(r.Int()), r.Fixed()
	m.Entries = r.Rest()
	return m, r.Err()
}

// appendRequest encodes a call's entry.
func appendRequest(b []byte, c *command.Call) []byte {
	var flags byte
	if c.Forward {
		flags |= isForwarded
	}
	if c.Credential.Given() {
		return c.Credential.Append(c.Request.Append(append(b, flags|hasCredential)))
	}
	return c.Request.Append(append(b, flags))
}

// readRequest decodes an entry into c.
func readRequest(r *wire.Reader, c *command.Call) {
	flags := r.Byte()
	if flags >= unknownFlags {
		r.Fail()
	}
	c.Forward = flags&isForwarded != 0
	c.Request.Read(r)
	if flags&hasCredential != 0 {
		c.Credential = command.ReadCredential(r)
	}
}

// moveToKeyRoom takes a call out of its message, if it is one brief read or one write of stock, and its key and id are
// short. Most are. One that is to be forwarded is left alone, since a router keeps copies of a call after finishing it.
func moveToKeyRoom(c *command.Call) {
	if len(c.Commands) != 1 || c.Forward || c.Credential.Given() {
		return
	}
	only := &c.Commands[0]
	fits := len(c.Key)+len(only.ID) <= command.KeyRoomBytes && len(only.Value)+len(only.Expect)+len(only.End) == 0
	if isUsual := only.Op.Brief() || only.Op.Stock() && !only.Op.Alone(); isUsual && fits {
		both := wire.View(append(append(c.KeyRoom[:0], c.Key...), only.ID...))
		c.Key, only.ID, c.KeyInRoom = both[:len(c.Key)], both[len(c.Key):], true
	}
}

// moveOut takes the other calls out of their entries, which have so many bytes, into one allocation for all.
func moveOut(calls []*command.Call, bytes int) {
	if bytes == 0 {
		return
	}
	memory := make([]byte, 0, bytes)
	move := func(s *string) {
		if *s == "" {
			*s = "" // it may still have pointed into the message
			return
		}
		memory = append(memory, *s...)
		*s = wire.View(memory[len(memory)-len(*s):])
	}
	for _, c := range calls {
		if c.KeyInRoom {
			continue
		}
		move(&c.Key)
		move(&c.Credential.Record)
		for i := range c.Commands {
			for _, text := range c.Commands[i].Texts() {
				move(text)
			}
		}
	}
}

// Time is what a process knows of the time. A Server tells it in each message.
type Time struct {
	Boot  uint64 // a node's; see Replies
	Clock *clustertime.Clock
	Ticks *ticks.Heard
}

// Hear takes in what a Server's message says of the time.
func (t Time) Hear(m Replies) {
	t.Clock.Observe(m.Clock)
	t.Ticks.Hear(m.Ticks)
}

// Replies is a Server's message.
type Replies struct {
	Boot    uint64        // differs for each run of the node's process, and is not zero
	Local   time.Duration // that run's local time
	Clock   time.Duration // its reading of cluster time
	Ticks   ticks.Reading // the latest that it has heard
	Period  time.Duration // of its rounds; see package pace
	Entries []byte
}

// repliesHeaderBytes is fixed, so that the header can be filled in after the entries.
const repliesHeaderBytes = 4*8 + ticks.ReadingBytes

func (m Replies) putHeader(message []byte) {
	b := wire.Fixed(wire.Fixed(message[:0], m.Boot), uint64(m.Local))
	m.Ticks.Append(wire.Fixed(wire.Fixed(b, uint64(m.Clock)), uint64(m.Period)))
}

// ReadReplies decodes a message's header.
func ReadReplies(message []byte) (m Replies, _ error) {
	r := wire.Read(message)
	m.Boot, m.Local = r.Fixed(), time.Duration(r.Fixed())
	m.Clock, m.Period, m.Ticks = time.Duration(r.Fixed()), time.Duration(r.Fixed()), ticks.ReadReading(&r)
	m.Entries = r.Rest()
	return m, r.Err()
}
