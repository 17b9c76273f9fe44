package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/network/peer"
)

const (
	readBufferBytes = 32 << 10
	// ackDelay is how long a receiver gathers bytes before it says that it has them.
	ackDelay = 250 * time.Millisecond
	ackBytes = 8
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

	frames := frameReader{from: bufio.NewReaderSize(&ackingReader{conn: conn}, readBufferBytes), limit: maxFrameBytes}
	deliver := func(topic peer.Topic, message []byte) {
		if err := n.cfg.Mux.Deliver(h.from, topic, message); err != nil {
			n.complain("dropped a malformed message", "peer", h.from, "topic", topic, "error", err)
		}
	}
	for err == nil {
		var body []byte
		body, err = frames.next()
		if err == nil {
			err = unpack(body, deliver)
		}
	}
	if errors.Is(err, errBadFrame) {
		n.complain("closed a connection from a peer; check the network between the two", "peer", h.from, "error", err)
	}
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
		time.AfterFunc(ackDelay, r.send)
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
