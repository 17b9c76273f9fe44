// Package forward carries calls from the node that was asked to the node that leads, over the peers' network. Each pair
// of nodes has a call.Client and a call.Server in each direction.
//
// Nothing here waits for a round to begin (package pace). The calls were read from their clients' sockets at the
// beginning of one. A task that is queued behind the round's others sends them in one message, which reaches the leader
// within the same round. Replies share the frames that go to their node anyway, and wait at their client's connection.
package forward

import (
	"cmp"
	"strings"
	"sync"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/router"
)

// maxWaitingBytes of one node's calls may wait for memory. A network reader cannot stop reading, so any more are refused.
const maxWaitingBytes = 1 << 20

// Config is what Links need.
type Config struct {
	Self    keyspace.NodeID
	Runtime sched.Runtime
	Workers sched.Pool // the node's main pool
	Rounds  *pace.Node
	Time    call.Time
	Network peer.Network
	Mux     *peer.Mux
	Host    command.Submitter // serves the ranges led here
	Budget  *budget.Budget    // nil means that of an ample node
	// Locate is router.Router's; see call.ServerConfig.
	Locate func(*command.Request) *keyspace.Descriptor
	// Router is the node's, for a client's call that must be passed on to a range of which Host knows nothing.
	Router func([]*command.Call)
	// Removed reports whether a node has left the cluster. The calls that such a node forwards are refused, since it
	// may not have heard that their access tokens are revoked.
	Removed func(keyspace.NodeID) bool
	// Vouch judges an access token for another node: Done, Unauthenticated if the token is revoked, or Unavailable if
	// this node cannot say.
	Vouch func(command.Credential) command.Status
}

// Links is a node's router.Links. It also serves the Links of other nodes.
type Links struct {
	cfg   Config
	links sync.Map // keyspace.NodeID to *link
}

// link is our dealings with one other node, both ways.
type link struct {
	cfg    *Config
	node   keyspace.NodeID
	client *call.Client
	server *call.Server
}

// New registers with Mux, so it must be called before the network starts.
func New(cfg Config) *Links {
	cfg.Budget = cmp.Or(cfg.Budget, budget.New(budget.AmpleBytes))
	l := &Links{cfg: cfg}
	cfg.Mux.Handle(peer.Request, func(from keyspace.NodeID, message []byte) error { return l.link(from).serve(message) })
	cfg.Mux.Handle(peer.Reply, func(from keyspace.NodeID, message []byte) error { return l.link(from).settle(message) })
	cfg.Mux.OnReset(func(node keyspace.NodeID) { l.link(node).client.Reset() })
	return l
}

// Send implements router.Links.
func (l *Links) Send(node keyspace.NodeID, calls []*command.Call) {
	if node == l.cfg.Self {
		l.cfg.Host.Submit(calls)
	} else {
		l.link(node).client.Submit(calls)
	}
}

// Submit serves the Go client's calls from the ranges led here. A call that has Forward set is passed on instead of
// being redirected: straight to its leader, or through the router if the range has no replica here. Either way, its
// reply still tells the fate of one copy.
func (l *Links) Submit(calls []*command.Call) {
	for _, c := range calls {
		c.Direct = true
		if c.Forward {
			c.Caller = onward{l, c.Caller}
		}
	}
	l.cfg.Host.Submit(calls)
}

// onward stands in for the caller of a call that has Forward.
type onward struct {
	links  *Links
	caller command.Caller
}

// Answer takes the call back from the host, and then from the leader.
func (o onward) Answer(c *command.Call) {
	if c.Forward && c.Status == command.Redirect && c.Leader != 0 {
		c.Forward = false
		o.links.Send(c.Leader, []*command.Call{c})
		return
	}
	if c.Forward && c.Status == command.Redirect && c.Range == nil {
		c.Timeout, c.Impatient = router.AttemptLimit, true
		o.links.cfg.Router([]*command.Call{c})
		return
	}
	if c.Cause == command.Unreachable {
		c.Cause = command.NoCause // or the client would take it to be said of this node
	}
	c.Caller = o.caller
	c.Caller.Answer(c)
}

func (l *Links) link(node keyspace.NodeID) *link {
	k, known := l.links.Load(node)
	if !known {
		k, _ = l.links.LoadOrStore(node, newLink(&l.cfg, node))
	}
	return k.(*link)
}

func newLink(cfg *Config, node keyspace.NodeID) *link {
	k, pool := &link{cfg: cfg, node: node}, &cfg.Budget.Peers
	k.client = call.NewClient(call.ClientConfig{Runtime: cfg.Runtime, Rounds: new(pace.Ticker), Wake: sched.NewSerial(cfg.Workers, k.ask)})
	k.server = call.NewServer(call.ServerConfig{
		Runtime: cfg.Runtime, Time: cfg.Time, Rounds: cfg.Rounds, Host: cfg.Host, Locate: cfg.Locate, Permit: k.permit,
		Prompt: true,
		// A node at the end of a slow link leaves half of the pool for the rest.
		Pool: pool, PoolBytes: pool.Limit() / 2, MaxWaitingBytes: maxWaitingBytes, Wake: sched.NewSerial(cfg.Workers, k.reply),
	})
	return k
}

func (k *link) permit(q *command.Request) (command.Status, string) {
	if k.cfg.Removed != nil && k.cfg.Removed(k.node) && !q.System() {
		return command.Unavailable, "this node was removed from the cluster; use another"
	}
	switch verdict := k.cfg.Vouch(q.Credential); verdict {
	case command.Unauthenticated:
		return verdict, command.Revoked
	case command.Unavailable:
		return verdict, "the range's leader may have an old disk, and vouches for no token until it has heard from the cluster's directory"
	}
	q.Credential = command.Credential{} // we are the second node
	return command.Done, ""
}

func (k *link) ask() {
	k.client.Flush(func(message []byte) bool { return k.cfg.Network.Send(k.node, peer.Request, message) })
}

func (k *link) serve(message []byte) error {
	m, err := call.ReadRequests(message)
	if err != nil {
		return err
	}
	return k.server.Serve(&m, len(m.Entries))
}

// reply sends the replies so far. If the network drops them, the asker's router tries again.
func (k *link) reply() {
	reservation := k.server.Flush(func(message []byte) { k.cfg.Network.Send(k.node, peer.Reply, message) })
	if network, ok := k.cfg.Network.(peer.Buffered); ok && reservation.Large() {
		network.AfterSending(k.node, peer.Reply, func() { k.server.Sent(reservation) })
	} else {
		k.server.Sent(reservation)
	}
}

var spareLists = sync.Pool{New: func() any { return new([]*command.Call) }}

func (k *link) settle(message []byte) error {
	m, err := call.ReadReplies(message)
	if err != nil {
		return err
	}
	k.cfg.Time.Hear(m)
	list := spareLists.Get().(*[]*command.Call)
	defer spareLists.Put(list)
	calls, err := k.client.Settle(m, *list)
	for _, c := range calls {
		unpin(c.Results, len(message))
	}
	command.FinishAll(calls)
	clear(calls)
	*list = calls[:0]
	return err
}

// unpin copies results out of a message of that size, unless they are most of it.
// A client may leave them unread for a while, and only they have been claimed.
func unpin(results []command.Result, messageBytes int) {
	for i := range results {
		res := &results[i]
		if size := res.Size(); size == 0 || messageBytes <= size+size/4+budget.MinReplyBytes {
			continue
		}
		res.Value = strings.Clone(res.Value)
		for i := range res.Items {
			it := &res.Items[i]
			it.Key, it.Value = strings.Clone(it.Key), strings.Clone(it.Value)
		}
	}
}
