package certs

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"time"
)

// Package tls gathers 256 KiB of an unfinished message for anyone, changes its keys as often as it is asked, and
// checks a hundred signatures for one certificate. No budget counts any of that, so these bounds do.
const (
	// maxHandshakeBytes is what a client may send in its handshake. One with a chain of three large certificates sends half.
	maxHandshakeBytes = 16 << 10
	// After it, maxEmptyRecords in each emptyPeriod may bring no data, as a change of keys does, and none may be large.
	maxEmptyRecords, maxEmptyRecordBytes = 16, 512
	emptyPeriod                          = time.Minute

	// processorsPerHandshake divides the processors into the number of a port's handshakes that are computed at once.
	processorsPerHandshake = 4

	recordHeaderBytes, handshakeRecord = 5, 22
	bufferBytes                        = 4 << 10
)

var (
	errLongHandshake = errors.New("the client's TLS handshake is longer than 16 KiB")
	errEmptyRecords  = errors.New("the client sends TLS records that bring no data")
	errBusy          = errors.New("too many TLS handshakes are waiting")
)

// Server is the listening end of TLS on one port. It is the only way by which a node takes TLS from anyone.
type Server struct{ turns }

// NewServer returns a Server on which so many handshakes may wait to be computed; see turns.
func NewServer(maxWaiting int) *Server {
	places := max(runtime.GOMAXPROCS(0)/processorsPerHandshake, 1)
	return &Server{turns{computing: make(chan struct{}, places), maxWaiting: int64(maxWaiting), lines: map[line][]chan struct{}{}}}
}

// Conn is a connection to a Server. Handshake must have returned before it is read or written.
type Conn struct {
	*tls.Conn
	records *records
	chains  [][]*x509.Certificate // of the certificate that was shown, if verify has trusted it
}

// Accept puts TLS over a socket. It does not wait.
func (s *Server) Accept(socket net.Conn, config *tls.Config) *Conn {
	r := &records{Conn: socket, server: s, handshaking: true}
	r.in = bufio.NewReaderSize(idling{r}, bufferBytes)
	c := &Conn{records: r}
	c.Conn = tls.Server(r, c.forgiving(config))
	return c
}

// forgiving has a port that needs no certificate take another authority's for none. Package tls would end the handshake.
func (c *Conn) forgiving(config *tls.Config) *tls.Config {
	if config.GetConfigForClient == nil {
		return config
	}
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		own, err := config.GetConfigForClient(hello) // which no other connection shares
		if err == nil && own.ClientAuth == tls.VerifyClientCertIfGiven {
			own.ClientAuth = tls.RequestClientCert
			own.VerifyConnection = func(state tls.ConnectionState) error { return c.verify(state.PeerCertificates, own.ClientCAs) }
		}
		return own, err
	}}
}

// verify fails for a node's or an admin's certificate that has expired, or the like. Its holder is not to be told that it lacks a token.
func (c *Conn) verify(shown []*x509.Certificate, roots *x509.CertPool) (err error) {
	if len(shown) == 0 || kindOf(shown[0]) == Nobody {
		return nil
	}
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, between := range shown[1:] {
		options.Intermediates.AddCert(between)
	}
	c.chains, err = shown[0].Verify(options)
	if _, foreign := errors.AsType[x509.UnknownAuthorityError](err); foreign {
		return nil
	}
	return err
}

// ConnectionState is that of tls.Conn. Only the end of the handshake proves that the client has its certificate's key.
func (c *Conn) ConnectionState() tls.ConnectionState {
	state := c.Conn.ConnectionState()
	if state.HandshakeComplete && c.chains != nil {
		state.VerifiedChains = c.chains
	}
	return state
}

// Handshake is that of tls.Conn.
func (c *Conn) Handshake() error {
	err := c.Conn.Handshake()
	c.records.stopComputing()
	c.records.handshaking, c.records.bytes = false, 0
	return err
}

// Answered returns when the server began its part of the handshake. No data can have been sent before that.
func (c *Conn) Answered() time.Time { return c.records.answered }

// Read implements net.Conn.
func (c *Conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 {
		c.records.broughtData()
	}
	return n, err
}

// records is the socket under TLS. It passes on one record at a time, so if TLS
// asks for the next before it has returned any data, then the last one had none.
type records struct {
	net.Conn
	server *Server
	in     *bufio.Reader
	left   int // of the record that is being passed on
	bytes  int // passed on since data last came out, or in the handshake

	handshaking bool
	answered    time.Time   // when the server first wrote
	computing   atomic.Bool // it has the Server's semaphore

	empty      int // records, since emptySince
	emptySince time.Time
}

func (r *records) Read(b []byte) (int, error) {
	if r.left == 0 {
		if err := r.next(); err != nil {
			return 0, err
		}
	}
	n, err := r.in.Read(b[:min(len(b), r.left)])
	r.left, r.bytes = r.left-n, r.bytes+n
	switch {
	case !r.handshaking:
	case r.bytes > maxHandshakeBytes:
		return 0, errLongHandshake
	case r.left == 0 && !r.startComputing():
		return 0, errBusy
	}
	return n, err
}

// next judges the last record, and finds the length of the next.
func (r *records) next() error {
	if !r.handshaking && r.bytes > 0 {
		if r.empty == 0 {
			r.emptySince = time.Now()
		}
		if r.empty == maxEmptyRecords || r.bytes > maxEmptyRecordBytes {
			return errEmptyRecords
		}
		r.empty, r.bytes = r.empty+1, 0
	}
	header, err := r.in.Peek(recordHeaderBytes)
	if err != nil {
		return err
	}
	// Only TLS 1.2 shows a record's type, and only it lets data come between the parts of a message.
	if !r.handshaking && header[0] == handshakeRecord {
		return errEmptyRecords
	}
	r.left = recordHeaderBytes + int(binary.BigEndian.Uint16(header[3:]))
	return nil
}

func (r *records) broughtData() {
	r.bytes = 0
	if r.empty > 0 && time.Since(r.emptySince) > emptyPeriod {
		r.empty = 0
	}
}

func (r *records) startComputing() bool {
	if !r.computing.Load() {
		r.computing.Store(r.server.take(line{hostOf(r.RemoteAddr()), !r.answered.IsZero()}))
	}
	return r.computing.Load()
}

// stopComputing precedes every wait for the client, which could otherwise hold up all handshakes.
func (r *records) stopComputing() {
	if r.computing.CompareAndSwap(true, false) {
		<-r.server.computing
	}
}

func (r *records) Write(b []byte) (int, error) {
	if r.answered.IsZero() { // only in the handshake
		r.answered = time.Now()
	}
	r.stopComputing()
	return r.Conn.Write(b)
}

// idling reads the socket itself.
type idling struct{ records *records }

func (i idling) Read(b []byte) (int, error) {
	i.records.stopComputing()
	return i.records.Conn.Read(b)
}
