// Package stream is what the Go client and a node say to each other on a connection of their own.
//
// The client sends Magic, starts TLS if the cluster uses it, and sends a Hello. The node
// answers with a Welcome, and then with empty Replies, which bring its clock. From then on
// the client sends Requests and the node Replies, in any order. Empty Requests are a ping.
//
// Each of these is one message: four bytes of length, and a body. What is decoded lies
// in the body, which is never used again. There is no flow control but TCP's.
package stream

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/dateline"
	"github.com/larchkv/larch/internal/frame"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/wire"
)

const (
	// Magic begins differently from HTTP/2, TLS and a peer's greeting. Its number is the version of this format.
	Magic = "stream3\n"

	// These bound the bodies.
	maxGreetingBytes = 4 << 10
	maxRequestsBytes = frame.MaxBytes + 64
	maxRepliesBytes  = 4 << 20

	lengthBytes = 4
	bufferBytes = 16 << 10
)

var errTooLarge = errors.New("a message is larger than any of its kind can be")

// Hello says who the client is.
type Hello struct{ Token string }

// Welcome says which node this is, since it may have taken another's address, and why the stream is refused if it is.
type Welcome struct {
	Status  command.Status // Done, unless it is refused
	Reason  string
	Cluster uint64
	Node    keyspace.NodeID
}

// Requests is a frame of them; see package frame.
type Requests struct {
	Line    dateline.Line // without a Boot, since a stream ends with the run that welcomed it
	Entries []byte
}

// Replies is a frame of them.
type Replies struct {
	Clock   time.Duration // the node's reading of cluster time
	Period  time.Duration // of its rounds; see package pace
	Entries []byte
}

// Writer gathers messages until Flush, which reports any failure.
type Writer struct {
	out  *bufio.Writer
	head []byte
}

// NewWriter returns a Writer to w.
func NewWriter(w io.Writer) *Writer { return &Writer{out: bufio.NewWriterSize(w, bufferBytes)} }

// Hello writes one.
func (w *Writer) Hello(m Hello) { w.end(wire.Bytes(w.begin(), m.Token), nil) }

// Welcome writes one.
func (w *Writer) Welcome(m Welcome) {
	b := wire.Bytes(wire.Uint(w.begin(), m.Status), m.Reason)
	w.end(wire.Uint(wire.Fixed(b, m.Cluster), m.Node), nil)
}

// Requests writes a frame.
func (w *Writer) Requests(m Requests) {
	b := wire.Int(wire.Int(w.begin(), m.Line.Sent), m.Line.Least)
	w.end(wire.Int(wire.Int(b, m.Line.Heard), m.Line.Deadline), m.Entries)
}

// Replies writes a frame.
func (w *Writer) Replies(m Replies) {
	w.end(wire.Int(wire.Int(w.begin(), m.Clock), m.Period), m.Entries)
}

// Flush returns when the connection has taken all that was written.
func (w *Writer) Flush() error { return w.out.Flush() }

func (w *Writer) begin() []byte { return append(w.head[:0], make([]byte, lengthBytes)...) }

func (w *Writer) end(head, entries []byte) {
	binary.LittleEndian.PutUint32(head, uint32(len(head)-lengthBytes+len(entries)))
	w.head = head
	w.out.Write(head)
	w.out.Write(entries)
}

// Reader reads messages. It fails with io.EOF only between them.
type Reader struct {
	in     *bufio.Reader
	length [lengthBytes]byte
}

// NewReader returns a Reader from r.
func NewReader(r io.Reader) *Reader { return &Reader{in: bufio.NewReaderSize(r, bufferBytes)} }

// Hello reads one.
func (r *Reader) Hello() (m Hello, err error) {
	body, err := r.next(maxGreetingBytes, nil)
	if err != nil {
		return m, err
	}
	m.Token = body.Text()
	return m, body.Err()
}

// Welcome reads one.
func (r *Reader) Welcome() (m Welcome, err error) {
	body, err := r.next(maxGreetingBytes, nil)
	if err != nil {
		return m, err
	}
	m.Status, m.Reason = command.Status(body.Uint()), body.Text()
	m.Cluster, m.Node = body.Fixed(), keyspace.NodeID(body.Uint())
	return m, body.Err()
}

// Requests reads a frame. It takes no memory for that until claim has returned.
func (r *Reader) Requests(claim func(bytes int) error) (m Requests, err error) {
	body, err := r.next(maxRequestsBytes, claim)
	if err != nil {
		return m, err
	}
	m.Line.Sent, m.Line.Least = time.Duration(body.Int()), time.Duration(body.Int())
	m.Line.Heard, m.Line.Deadline = time.Duration(body.Int()), time.Duration(body.Int())
	m.Entries = body.Rest()
	return m, body.Err()
}

// Replies reads a frame.
func (r *Reader) Replies() (m Replies, err error) {
	body, err := r.next(maxRepliesBytes, nil)
	if err != nil {
		return m, err
	}
	m.Clock, m.Period = time.Duration(body.Int()), time.Duration(body.Int())
	m.Entries = body.Rest()
	return m, body.Err()
}

func (r *Reader) next(limit uint32, claim func(bytes int) error) (none wire.Reader, err error) {
	if _, err := io.ReadFull(r.in, r.length[:]); err != nil {
		return none, err
	}
	size := binary.LittleEndian.Uint32(r.length[:])
	if size > limit {
		return none, errTooLarge
	}
	if claim != nil {
		if err := claim(int(size)); err != nil {
			return none, err
		}
	}
	body := make([]byte, size)
	if _, err = io.ReadFull(r.in, body); err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return wire.Read(body), err
}
