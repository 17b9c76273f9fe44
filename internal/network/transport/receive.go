package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/sys/cadence"
)

const (
	readBufferBytes = 32 << 10
	// maxReusedBytes is the largest frame whose memory is used again.
	maxReusedBytes = 2 * frameTargetBytes
	// ackPeriod is how often a receiver says what it has read. That shares a wake-up with every other heartbeat.
	ackPeriod = 400 * time.Millisecond
	ackBytes  = 8
)

// serve finishes the handshake, then delivers messages until the connection ends.
func (n *Network) serve(raw net.Conn, first hello, known func()) {
	if !n.enter() {
		return
	}
	defer n.running.Done()
	defer context.AfterFunc(n.ctx, func() { raw.Close() })()

	conn, h, err := n.welcome(raw, first)
	if err != nil {
		n.complain("refused a connection from a peer", "from", raw.RemoteAddr().String(), "error", err)
		return
	}
	known()
	raw.SetDeadline(time.Time{})
	n.remote(h.from).heardFrom()

	buffered := bufio.NewReaderSize(&ackingReader{conn: conn}, readBufferBytes)
	r := receiver{network: n, from: h.from, buffered: buffered, frames: frameReader{from: buffered, limit: maxFrameBytes}}
	for err == nil {
		err = r.receive()
	}
	if errors.Is(err, errBadFrame) {
		n.complain("closed a connection from a peer; check the network between the two", "peer", h.from, "error", err)
	}
}

// receiver delivers the frames of one connection.
type receiver struct {
	network  *Network
	from     keyspace.NodeID
	buffered *bufio.Reader
	frames   frameReader

	body   []byte // of the frame that is being delivered
	reused bool   // its memory will be
	err    error  // from unpacking it
}

var spareBodies = sync.Pool{New: func() any { return new([]byte) }}

// receive delivers the next frame. Most bytes on the Consensus lane are of Borrowed topics, and make no garbage.
func (r *receiver) receive() error {
	size, err := r.frames.readHeader()
	if err != nil || size == 0 {
		return err
	}
	first, err := r.buffered.Peek(1)
	if err != nil {
		return err
	}
	lane, buffer := peer.Topic(first[0]).Lane(), &r.body
	isMostlyBorrowed := lane == peer.Consensus || peer.Topic(first[0]).Borrowed()
	if r.reused = isMostlyBorrowed && size <= maxReusedBytes; r.reused {
		buffer = spareBodies.Get().(*[]byte)
		defer spareBodies.Put(buffer)
	}
	if *buffer, err = r.frames.readBody(size, *buffer); err != nil {
		return err
	}
	// A reader that joins a busy pool does its tasks for a while. If it did so between frames that have already arrived,
	// it would fall ever further behind, and the heartbeats among those would come too late.
	isBehind := r.buffered.Buffered() > 0
	if r.body = *buffer; lane == peer.Bulk || isBehind {
		r.Run()
	} else {
		r.network.cfg.Join(r)
	}
	r.body = nil
	return r.err
}

// Run delivers the messages of the body.
func (r *receiver) Run() {
	r.err = unpack(r.body, func(topic peer.Topic, message []byte) {
		switch {
		case topic.Borrowed():
		case r.reused:
			message = bytes.Clone(message)
		default:
			message = wire.Keep(message, len(r.body))
		}
		if err := r.network.cfg.Mux.Deliver(r.from, topic, message); err != nil {
			r.network.complain("dropped a malformed message", "peer", r.from, "topic", topic, "error", err)
		}
	})
}

// ackingReader reads from a connection, and tells the sender how much it has read.
// TCP's own acknowledgements would not do: a frozen process's kernel sends them too.
type ackingReader struct {
	conn  net.Conn
	total atomic.Uint64
	due   atomic.Bool
}

func (r *ackingReader) Read(b []byte) (int, error) {
	n, err := r.conn.Read(b)
	r.total.Add(uint64(n))
	if n > 0 && r.due.CompareAndSwap(false, true) {
		cadence.After(ackPeriod, r.send)
	}
	return n, err
}

func (r *ackingReader) send() {
	r.due.Store(false)
	r.conn.SetWriteDeadline(time.Now().Add(ackTimeout))
	if _, err := r.conn.Write(binary.LittleEndian.AppendUint64(nil, r.total.Load())); err != nil {
		r.conn.Close()
	}
}
