package transport

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/peer"
)

// A dialler sends the magic and a hello, and is answered with a frame that is
// empty or says why it is refused. With TLS that first hello says so, and names the
// dialler for a proxy's sake. The listener believes only the real one, which follows the TLS handshake. Speaking in the clear first lets a
// node explain a mismatch of formats or of TLS, which TLS itself could not.
const (
	// magic begins differently from HTTP/2, TLS and stream.Magic.
	magic  = "larch\n"
	format = peer.Format

	maxHelloBytes = 3 << 10 // a past lists dozens of incarnations
	// paddingBytes follow the last hello. They fill a packet, even a jumbo one.
	paddingBytes     = 10 << 10
	handshakeTimeout = 3 * time.Second
)

type hello struct {
	format   uint64
	secure   bool
	cluster  uint64
	from, to keyspace.NodeID
	address  string // where from listens
	past     string // see peer.Registry
}

func (h hello) append(b []byte) []byte {
	b = wire.Fixed(wire.Bool(wire.Uint(b, h.format), h.secure), h.cluster)
	return wire.Bytes(wire.Bytes(wire.Uint(wire.Uint(b, h.from), h.to), h.address), h.past)
}

// readHello decodes no more than the number of a format that it does not know.
func readHello(from io.Reader) (hello, error) {
	body, err := (&frameReader{from: from, limit: maxHelloBytes}).next()
	if err != nil {
		return hello{}, err
	}
	r := wire.Read(body)
	h := hello{format: r.Uint()}
	if h.format == format {
		h.secure, h.cluster = r.Bool(), r.Fixed()
		h.from, h.to, h.address, h.past = keyspace.NodeID(r.Uint()), keyspace.NodeID(r.Uint()), r.Text(), r.Text()
	}
	return h, r.Err()
}

// takeHello is readHello for a listener, which must take the padding too before it answers.
func takeHello(from io.Reader) (hello, error) {
	h, err := readHello(from)
	if err == nil && h.format == format && !h.secure {
		_, err = io.CopyN(io.Discard, from, paddingBytes)
	}
	return h, err
}

// PeekDialler tells a proxy whether a connection comes from a peer, and which node and address that claims to have.
// It consumes nothing.
func PeekDialler(r *bufio.Reader) (from keyspace.NodeID, address string, isPeer bool) {
	if first, err := r.Peek(1); err != nil || first[0] != magic[0] {
		return 0, "", false
	}
	head, err := r.Peek(len(magic) + headerBytes)
	if err != nil {
		return 0, "", false
	}
	size := min(binary.LittleEndian.Uint32(head[len(magic):]), maxHelloBytes)
	whole, err := r.Peek(len(head) + int(size))
	if err != nil {
		return 0, "", false
	}
	h, err := readHello(bytes.NewReader(whole[len(magic):]))
	return h.from, h.address, err == nil
}

// refusal is a node's reason for turning a dialler away, in words for an operator.
type refusal string

func (r refusal) Error() string { return string(r) }

// notJoined is the one refusal that passes by itself.
const notJoined refusal = "the node at this address has not joined a cluster yet"

// greet is the dialler's half of the handshake. It returns the connection to use from then on.
func (n *Network) greet(conn net.Conn, to keyspace.NodeID, address string) (net.Conn, error) {
	conn.SetDeadline(time.Now().Add(handshakeTimeout))
	defer conn.SetDeadline(time.Time{})
	h := hello{format: format, cluster: n.cfg.Cluster, from: n.cfg.Node, to: to, address: n.cfg.Advertise}
	if n.cfg.Past != nil {
		h.past = string(n.cfg.Past(to))
	}
	if n.cfg.TLS == nil {
		return conn, offer(conn, magic, h)
	}
	if err := offer(conn, magic, hello{format: format, secure: true, from: h.from, address: h.address}); err != nil {
		return nil, err
	}
	config := n.cfg.TLS()
	config.ServerName, _, _ = net.SplitHostPort(address)
	secured := tls.Client(conn, config)
	err := offer(secured, "", h)
	if err != nil && !timedOut(err) {
		return nil, refusal(fmt.Sprintf("over TLS, which needs node certificates from one authority on both: %v", err))
	}
	return secured, err
}

func offer(conn net.Conn, prefix string, h hello) error {
	message := appendFrame([]byte(prefix), h.append(nil))
	if !h.secure {
		message = append(message, make([]byte, paddingBytes)...)
	}
	if _, err := conn.Write(message); err != nil {
		return err
	}
	reason, err := (&frameReader{from: conn, limit: maxHelloBytes}).next()
	if err == nil && len(reason) > 0 {
		return refusal(reason)
	}
	return err
}

// welcome is the listener's half of the handshake, after the first hello.
func (n *Network) welcome(conn net.Conn, h hello) (net.Conn, hello, error) {
	if reason := n.checkCompatible(h); reason != "" {
		return nil, h, answer(conn, reason)
	}
	if h.secure {
		if err := answer(conn, ""); err != nil {
			return nil, h, err
		}
		secured := n.tls.Accept(conn, n.cfg.TLS())
		err := secured.Handshake()
		if err == nil {
			conn = secured
			h, err = takeHello(conn)
		}
		if err != nil {
			return nil, h, err
		}
	}
	return conn, h, answer(conn, n.checkIdentity(h))
}

func answer(conn net.Conn, reason refusal) error {
	_, err := conn.Write(appendFrame(nil, []byte(reason)))
	if reason != "" {
		return reason
	}
	return err
}

func (n *Network) checkCompatible(h hello) refusal {
	switch {
	case h.format != format:
		return refusal(fmt.Sprintf("the dialler speaks wire format %d and the listener %d: run the same release of Larch on both", h.format, format))
	case h.secure != (n.cfg.TLS != nil):
		return "only one of the two nodes uses TLS: start every node with --certs, or none"
	}
	return ""
}

func (n *Network) checkIdentity(h hello) refusal {
	switch {
	case h.cluster != n.cfg.Cluster:
		return refusal(fmt.Sprintf("the dialler belongs to cluster %016x and the listener to %016x: "+
			"give one of them another address, or a new data folder, and join it again", h.cluster, n.cfg.Cluster))
	case h.to != n.cfg.Node:
		return refusal(fmt.Sprintf("the dialler wanted node %d, but node %d listens at that address: "+
			"this passes if they have just moved, and otherwise means that two nodes have the same --advertise", h.to, n.cfg.Node))
	case h.from == 0:
		return "the dialler gave no node id: it must join first"
	}
	onRecord := n.cfg.Address(h.from)
	if onRecord != "" && h.address != onRecord {
		return refusal(fmt.Sprintf("the dialler is node %d at %s, but the listener knows that node at %s: "+
			"if it has moved, this passes "+
			"once its --join names a node that stayed, and if it runs on a copy of that node's folder, stop it",
			h.from, h.address, onRecord))
	}
	if n.cfg.VetPast != nil {
		if err := n.cfg.VetPast(h.from, []byte(h.past)); err != nil {
			return refusal(err.Error())
		}
	}
	if onRecord == "" {
		return refusal(fmt.Sprintf("the listener has yet to hear of node %d: this passes if that has just joined", h.from))
	}
	return ""
}

// timedOut tells silence, which liveness finds for itself, from a refusal or a break.
func timedOut(err error) bool {
	var e net.Error
	return errors.As(err, &e) && e.Timeout()
}
