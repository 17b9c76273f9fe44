package clientapi

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/stream"
	"github.com/larchkv/larch/internal/server/callers"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/rpc"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// unsentBytes is what a stream's socket may hold for a client that does not read. No budget counts that memory.
const unsentBytes = 128 << 10

// Streams serves the Go client; see package stream.
type Streams struct {
	// Node returns nil until the node has joined a cluster.
	Node func() *Node
	// TLS is nil if streams are in the clear.
	TLS *tls.Config
	// Authorize finds out who opens a stream and which keys they may see, and fails if it is nobody known.
	// If it is nil, anyone may do anything.
	Authorize func(state *tls.ConnectionState, token string) (Standing, keyspace.Span, error)
	Budget    *budget.Budget
	Callers   *callers.Board // may be nil
}

// Standing judges a stream's caller afresh, and returns the Permit for the requests that have been read by then.
type Standing func() Permit

// Accept is for a reactor.Reactor to Serve.
func (s *Streams) Accept(c *reactor.Conn) reactor.Protocol {
	return &session{conn: c, streams: s, account: s.Budget.TryPool.Open(0)}
}

// Greet implements reactor.Protocol.
func (st *session) Greet() bool {
	c, s := st.conn, st.streams
	magic, state, ok := s.secure(c)
	if !ok {
		return false
	}
	st.in = stream.NewReader(c.Stream)
	hello, err := st.in.Hello()
	if err != nil {
		return false
	}
	var visible keyspace.Span
	a, standing, welcome := s.admit(&state, hello, &visible)
	if magic == oldClientMagic {
		welcome.Status, welcome.Reason = oldUnauthenticated, oldClientAdvice
	}
	if welcome.Status == command.Done && st.account.Overdrawn() { // as streams that have been closed can make it
		welcome.Status, welcome.Reason = command.Unavailable, "the node has no memory for another stream just now"
	}
	if _, err := c.Stream.Write(welcome.Append(nil)); err != nil || welcome.Status != command.Done {
		return false
	}
	rawconn.LimitUnsent(c.Socket, unsentBytes)
	st.access.Node, st.standing = a, standing
	st.list()
	st.server = call.NewServer(call.ServerConfig{
		Runtime: a.Runtime, Time: a.Time, Rounds: a.Rounds, Host: st, Locate: a.Router.Locate, Permit: st.check,
		Unsure: command.Unreachable, // so that the client goes through another node, as it would if its stream had been refused
		Pool:   &s.Budget.Replies, PoolBytes: s.Budget.Replies.Limit() / rpc.QuotaDivisor, Wake: c,
		Confine: redirectsWithin(visible), Answered: st.noteSlow,
	})
	return true
}

// judge precedes the checking of requests, so that a revocation reaches open streams.
func (st *session) judge() {
	if st.standing != nil {
		st.access.permit = st.standing()
	}
}

// check judges by the permit of the moment, which judge replaces.
func (st *session) check(q *command.Request) (status command.Status, reason string) {
	return st.access.check(q)
}

// Submit implements command.Submitter, for the session's server.
func (st *session) Submit(calls []*command.Call) {
	lastOp := calls[len(calls)-1].Commands[0].Op
	st.listed.NoteCommands(st.conn.Now(), len(calls), callers.VerbOf(lastOp), st.token)
	st.conn.Submit((*nodeHost)(st.access.Node), calls)
}

// list shows the stream among the node's clients, under the name of its token.
func (st *session) list() {
	var probe command.Request // which a Permit gives the token's Credential
	if st.standing != nil {
		st.standing()(&probe)
	}
	st.listed = cmp.Or(st.streams.Callers, new(callers.Board)).Open(callers.Go, st.conn.Socket)
	st.token = probe.Credential
	st.listed.NoteCommands(time.Now(), 0, "", st.token)
}

// noteSlow reports the slow ones of some finished calls. The client does its own routing, so a call's time here begins
// when this node admits it as the leader.
func (st *session) noteSlow(calls []*command.Call) {
	now := st.access.Runtime.Now()
	var wall time.Time
	for _, c := range calls {
		if took := now - c.AdmittedAt; c.AdmittedAt != 0 && callers.Slow(took) {
			if wall.IsZero() {
				wall = time.Now()
			}
			st.listed.NoteSlow(wall, new(callers.CommandOf(c, st.token, took)))
		}
	}
}

// nodeHost is a Node's Host, as a value that is equal for all of its streams.
type nodeHost Node

func (n *nodeHost) Submit(calls []*command.Call) { n.Host.Submit(calls) }

// Welcome implements reactor.Protocol.
func (st *session) Welcome() bool {
	if st.standing == nil {
		return true
	}
	status, _ := st.standing()(new(command.Request)) // which any valid token allows
	return status != command.Unauthenticated
}

// secure reads the magic, and starts TLS if the node uses it.
func (s *Streams) secure(c *reactor.Conn) (magic string, _ tls.ConnectionState, ok bool) {
	read := make([]byte, len(stream.Magic))
	_, err := io.ReadFull(c.Socket, read)
	magic = string(read)
	ok = err == nil && (magic == stream.Magic || magic == oldClientMagic)
	if !ok || s.TLS == nil {
		return magic, tls.ConnectionState{}, ok
	}
	state, err := c.Secure(s.TLS)
	return magic, state, err == nil
}

// admit judges a hello, and narrows visible to the keys that its token covers.
func (s *Streams) admit(
	state *tls.ConnectionState, hello stream.Hello, visible *keyspace.Span,
) (a *Node, standing Standing, _ stream.Welcome) {
	a = s.Node()
	if a == nil { // a node that has not joined knows no tokens either
		return a, nil, stream.Welcome{Status: command.Unavailable, Reason: notJoined}
	}
	format, agreed := formats.ThisBuild.Agree(hello.Build)
	if !agreed {
		reason := fmt.Sprintf("this program's Larch client speaks %v, and the node %v: rebuild the program with the "+
			"version of github.com/larchkv/larch/client that the nodes run", hello.Build, formats.ThisBuild)
		return a, nil, stream.Welcome{Status: command.Forbidden, Reason: reason, Cluster: a.Cluster, Node: a.ID}
	}
	if s.Authorize != nil {
		var err error
		standing, *visible, err = s.Authorize(state, hello.Token)
		if err != nil {
			return a, nil, stream.Welcome{Status: auth.StatusOf(err), Reason: err.Error(), Cluster: a.Cluster, Node: a.ID}
		}
	}
	return a, standing, stream.Welcome{Status: command.Done, Cluster: a.Cluster, Node: a.ID, Format: format}
}
