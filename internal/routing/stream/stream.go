// Package stream is what the Go client and a node say to each other on a connection of their own.
//
// The client sends Magic, starts TLS if the cluster uses it, and sends a Hello. The node answers with a
// Welcome. From then on they exchange the messages of package call. The node's comes first, and brings the time.
//
// Each message is four bytes of length, and a body. What is decoded lies in the
// body, which is used again only if it is recycled. There is no flow control but TCP's.
package stream

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/routing/call"
)

const (
	// Magic begins with transport.StreamPrefix. Its number is the version of the greetings, in which the two
	// ends agree on a formats.Version for the rest. A greeting may gain fields at its end, which older builds ignore.
	Magic = "stream5\n"

	maxGreetingBytes = 4 << 10
	lengthBytes      = 4
	bufferBytes      = 16 << 10
)

var errTooLarge = errors.New("a message is larger than any of its kind can be")

// Hello says who the client is.
type Hello struct {
	Token string
	Build formats.Build
}

// Welcome says which node this is, since it may have taken another's address, and why the stream is refused if it is.
type Welcome struct {
	Status  command.Status // Done, unless it is refused
	Reason  string
	Cluster uint64
	Node    keyspace.NodeID
	Format  formats.Version // of all further messages: the newest that both ends speak
}

// Append adds a Hello's message to b.
func (m Hello) Append(b []byte) []byte {
	return Append(b, wire.Uint(wire.Bytes(nil, m.Token), m.Build))
}

// Append adds a Welcome's message to b.
func (m Welcome) Append(b []byte) []byte {
	body := wire.Fixed(wire.Bytes(wire.Uint(nil, m.Status), m.Reason), m.Cluster)
	return Append(b, wire.Uint(wire.Uint(body, m.Node), m.Format))
}

// Append adds a message to b.
func Append(b, body []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(b, uint32(len(body))), body...)
}

// Reader reads messages. It fails with io.EOF only between them.
// After a temporary error, the same call goes on where it stopped.
type Reader struct {
	in     *bufio.Reader
	body   []byte // nil unless a message is partly read
	filled int
	spare  []byte // for the next message, if it fits
}

// NewReader returns a Reader from r.
func NewReader(r io.Reader) *Reader { return &Reader{in: bufio.NewReaderSize(r, bufferBytes)} }

// Hello reads the client's greeting.
func (r *Reader) Hello() (Hello, error) {
	body, err := r.greeting()
	m := Hello{Token: body.Text()}
	if body.More() { // the client of stream format 4 must still be told why it is refused
		m.Build = formats.Build(body.Uint())
	}
	return m, cmp.Or(err, body.Err())
}

// Welcome reads the node's answer to it.
func (r *Reader) Welcome() (m Welcome, _ error) {
	body, err := r.greeting()
	m.Status, m.Reason = command.Status(body.Uint()), body.Text()
	m.Cluster, m.Node = body.Fixed(), keyspace.NodeID(body.Uint())
	if body.More() {
		m.Format = formats.Version(body.Uint())
	}
	return m, cmp.Or(err, body.Err())
}

func (r *Reader) greeting() (wire.Reader, error) {
	if size, err := r.Size(); err != nil || size > maxGreetingBytes {
		return wire.Reader{}, cmp.Or(err, errTooLarge)
	}
	body, err := r.Message()
	return wire.Read(body), err
}

// Size returns the size of the next message, and takes no memory for it.
func (r *Reader) Size() (int, error) {
	if r.body != nil {
		return len(r.body), nil
	}
	length, err := r.in.Peek(lengthBytes)
	switch {
	case err == io.EOF && len(length) > 0:
		return 0, io.ErrUnexpectedEOF
	case err != nil:
		return 0, err
	case binary.LittleEndian.Uint32(length) > call.MaxBytes:
		return 0, errTooLarge
	}
	return int(binary.LittleEndian.Uint32(length)), nil
}

// Recycle gives back the body of a message, in which nothing that is still in use may lie.
func (r *Reader) Recycle(body []byte) {
	if cap(body) <= bufferBytes {
		r.spare = body
	}
}

// Message reads the next message.
func (r *Reader) Message() (body []byte, _ error) {
	if r.body == nil {
		size, err := r.Size()
		if err != nil {
			return nil, err
		}
		r.in.Discard(lengthBytes)
		if r.spare == nil || size > cap(r.spare) {
			r.spare = make([]byte, size)
		}
		r.body, r.filled, r.spare = r.spare[:size], 0, nil
	}
	n, err := io.ReadFull(r.in, r.body[r.filled:])
	r.filled += n
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	if err == nil {
		body, r.body = r.body, nil
	}
	return body, err
}
