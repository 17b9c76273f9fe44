// Package adminclient is how operators look at a cluster and act on it. It asks the admin service
// of every node, and puts the answers together for status, ranges, split, drain, verify and recover.
//
// A node answers only for itself, from memory. The client asks all of them at once, so it needs
// neither a leader nor the directory's majority, and still works during an outage. What it sees is
// therefore no single moment; where replicas disagree about a range, the highest epoch is taken for the truth.
package adminclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/routing/seeds"
)

const (
	// DefaultProgressTimeout outlasts several elections.
	DefaultProgressTimeout = 15 * time.Second

	// callTimeout bounds a call to a node that has just been seen to answer.
	callTimeout = 30 * time.Second
	// seedTimeout bounds a call to a node that may be gone.
	seedTimeout = 5 * time.Second
	// hedgeDelay is how long one seed may take before the next is asked too.
	hedgeDelay = 100 * time.Millisecond
	retryDelay = 50 * time.Millisecond

	maxReplyBytes = 512 << 20
)

// Client operates one cluster. It is safe for concurrent use.
type Client struct {
	// ProgressTimeout is how long Split, Drain and Verify go on without progress.
	ProgressTimeout time.Duration
	// MayLessenSurvival overrules the refusal of a drain, a setting or a rule after which ranges would survive less.
	MayLessenSurvival bool
	// Verified, if set, is told as Verify goes along how many ranges have had their checksums compared,
	// and how many are known. Neither counts the directory. Calls do not overlap.
	Verified func(compared, ranges int)

	cluster atomic.Uint64 // zero until it is known; it then never changes
	seeds   []string
	options []grpc.DialOption

	mu    sync.Mutex
	conns map[string]*grpc.ClientConn
	// members are the nodes' addresses as Nodes last heard them. A backup must outlast every one of its seeds.
	members []string
}

// New returns a client of the cluster that some nodes belong to. It connects when first used.
func New(addrs []string, options ...grpc.DialOption) *Client {
	defaults := []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxReplyBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: seedTimeout,
		}),
	}
	return &Client{
		ProgressTimeout: DefaultProgressTimeout, seeds: addrs, options: append(defaults, options...),
		conns: map[string]*grpc.ClientConn{},
	}
}

// Pin names the cluster, before c is first used. Without it, or with zero, that is the one on which the seeds agree.
func (c *Client) Pin(cluster uint64) { c.cluster.Store(cluster) }

// FindCluster fails unless some seed is of the client's cluster; see seeds.Find.
// From then on, a node of any other refuses the client's calls.
func (c *Client) FindCluster(ctx context.Context) error { return c.find(ctx, c.clusterAt) }

// FindClusterToJoin is FindCluster for the node at an address, whose seeds may be mostly other nodes that are waiting to join.
func (c *Client) FindClusterToJoin(ctx context.Context, own string) error {
	return c.find(ctx, func(ctx context.Context, addr string) (seeds.Seed, error) {
		if who, err := c.Identify(ctx, addr); err != nil || who.Cluster == 0 {
			return seeds.Seed{New: true}, err
		} else if c.cluster.Load() != 0 {
			return seeds.Seed{Cluster: who.Cluster}, nil // even if it is frozen
		}
		seed, err := c.clusterAt(ctx, addr)
		seed.Expects = slices.Contains(seed.Nodes, own)
		return seed, err
	})
}

func (c *Client) find(ctx context.Context, ask func(context.Context, string) (seeds.Seed, error)) error {
	if len(c.seeds) == 0 {
		return errors.New("name a node with --addr")
	}
	seed, err := seeds.Find(ctx, c.seeds, c.cluster.Load(), ask)
	c.cluster.CompareAndSwap(0, seed.Cluster)
	return err
}

func (c *Client) clusterAt(ctx context.Context, addr string) (seeds.Seed, error) {
	dir, err := call(ctx, c, addr, seedTimeout, adminpb.AdminClient.Directory, &adminpb.DirectoryRequest{})
	seed := seeds.Seed{Cluster: dir.GetCluster(), Nodes: dir.GetRemovedAddrs()}
	for _, n := range dir.GetNodes() {
		seed.Nodes = append(seed.Nodes, n.Addr)
	}
	return seed, err
}

// addressed marks a call as meant for the client's cluster.
func (c *Client) addressed(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, adminpb.ClusterKey, fmt.Sprintf("%x", c.cluster.Load()))
}

// Close closes the client's connections.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns {
		conn.Close()
	}
	clear(c.conns)
}

// hangUp closes the connection to one address, if there is one.
func (c *Client) hangUp(addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn := c.conns[addr]; conn != nil {
		conn.Close()
		delete(c.conns, addr)
	}
}

func (c *Client) conn(addr string) (*grpc.ClientConn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn := c.conns[addr]; conn != nil {
		return conn, nil
	}
	given, _ := seeds.Split(addr)
	conn, err := grpc.NewClient("passthrough:///"+given, append(slices.Clip(c.options), grpc.WithContextDialer(seeds.Dialler(addr)))...)
	if err != nil {
		return nil, fmt.Errorf("%q is not an address: write it as HOST:PORT", addr)
	}
	c.conns[addr] = conn
	return conn, nil
}

// A method is one of AdminClient's, as a method expression.
type method[Request, Reply any] func(adminpb.AdminClient, context.Context, Request, ...grpc.CallOption) (Reply, error)

// call makes one call to one node.
func call[Request, Reply any](ctx context.Context, c *Client, addr string, timeout time.Duration, m method[Request, Reply], request Request) (reply Reply, err error) {
	conn, err := c.conn(addr)
	if err != nil {
		return reply, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err = m(adminpb.NewAdminClient(conn), ctx, request)
	return reply, explain(addr, err)
}

// callAny returns the first answer that any seed of the client's cluster gives.
func callAny[Request, Reply any](ctx context.Context, c *Client, timeout time.Duration, m method[Request, Reply], request Request) (none Reply, _ error) {
	if c.cluster.Load() == 0 || len(c.seeds) == 0 {
		if err := c.FindCluster(ctx); err != nil {
			return none, err
		}
	}
	hosts := seeds.Expand(ctx, c.knownAddrs())
	return hedged(c.addressed(ctx), hosts, hedgeDelay, func(ctx context.Context, addr string) (Reply, error) {
		return call(ctx, c, addr, timeout, m, request)
	})
}

// knownAddrs returns the addresses of the members that the client has been told of, if any, and then its other seeds.
func (c *Client) knownAddrs() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	isMember := func(addr string) bool { return slices.Contains(c.members, addr) }
	return slices.Concat(c.members, slices.DeleteFunc(slices.Clone(c.seeds), isMember))
}

// hedged returns the first answer of any host. It asks the next whenever one fails, or a delay has passed.
func hedged[Host, Reply any](
	ctx context.Context, hosts []Host, delay time.Duration, ask func(context.Context, Host) (Reply, error),
) (none Reply, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		reply Reply
		err   error
	}
	outcomes := make(chan outcome, len(hosts))
	var failures []error
	var denied error
	for asked := 0; len(failures) < len(hosts); {
		var hedge <-chan time.Time
		if asked < len(hosts) {
			go func(host Host) {
				reply, err := ask(ctx, host)
				outcomes <- outcome{reply, err}
			}(hosts[asked])
			asked++
			hedge = time.After(delay)
		}
		select {
		case <-hedge:
		case o := <-outcomes:
			if errors.Is(o.err, errUnknownCaller) { // a seed that is cut off has not heard of a new token
				denied = o.err
			} else if o.err == nil || errors.Is(o.err, ErrRefused) {
				return o.reply, o.err
			}
			failures = append(failures, o.err)
		}
	}
	if denied != nil {
		return none, denied
	}
	const shown = 3
	return none, errors.Join(failures[:min(shown, len(failures))]...)
}

// ErrOtherCluster reports seeds that disagree, or of which none is of the client's cluster.
var ErrOtherCluster = seeds.ErrOtherCluster

// ErrRefused marks a node's answer that no retry will change.
var ErrRefused = errors.New("refused")

// ErrForbidden is the ErrRefused for a caller whose role is too small.
var ErrForbidden = fmt.Errorf("%w", ErrRefused)

// errUnknownCaller is the ErrRefused for a caller without a token that the node accepts.
var errUnknownCaller = fmt.Errorf("%w", ErrRefused)

// explain puts a gRPC error in words for an operator.
func explain(addr string, err error) error {
	s, _ := status.FromError(err)
	switch code := s.Code(); {
	case err == nil:
		return nil
	case code == codes.PermissionDenied:
		return fmt.Errorf("%s %w: %s", addr, ErrForbidden, s.Message())
	case code == codes.Unauthenticated:
		return fmt.Errorf("%s %w: %s", addr, errUnknownCaller, s.Message())
	case code == codes.FailedPrecondition:
		return fmt.Errorf("%s %w: %s", addr, ErrRefused, s.Message())
	case code == codes.DataLoss:
		return fmt.Errorf("%s: %w", addr, adminpb.ErrCorrupt)
	case code == codes.Canceled:
		return context.Canceled
	case code == codes.DeadlineExceeded:
		return fmt.Errorf("%s did not answer in time", addr)
	case strings.Contains(s.Message(), "connection refused"):
		return fmt.Errorf("nothing listens on %s: is the node running, and is that its --listen address?", addr)
	case strings.Contains(s.Message(), "server preface") && hasHungUp(s.Message()):
		return fmt.Errorf("%s closed the connection without an answer: if that is a proxy, is the node behind it running? "+
			"Otherwise name a node's --listen address, and give --certs if it has them", addr)
	case strings.Contains(s.Message(), "server preface"):
		return fmt.Errorf("%s does not speak gRPC: name a node's --listen address, and give --certs if it has them", addr)
	case strings.Contains(s.Message(), "authentication handshake failed"):
		return fmt.Errorf("TLS with %s failed; check that it runs with --certs, from the same authority, for that host: %s", addr, s.Message())
	default:
		return fmt.Errorf("%s: %s", addr, s.Message())
	}
}

// hasHungUp reports whether gRPC's words are those for a connection that the other end has closed.
func hasHungUp(words string) bool {
	return strings.Contains(words, "EOF") || strings.Contains(words, "connection reset")
}

// pause waits between two attempts.
func pause(ctx context.Context) error {
	select {
	case <-time.After(retryDelay):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// SetNodeState records that a node is to be drained, removed or active again. It does not wait for the moves.
func (c *Client) SetNodeState(ctx context.Context, node keyspace.NodeID, state directory.State) error {
	// Changes that are made at once take each other's turns, so each waits longer, at random, after every loss.
	for turn, patience := int64(1), time.Millisecond; ; patience = min(2*patience, seedTimeout) {
		request := &adminpb.NodeStateRequest{
			Node: uint32(node), State: uint32(state), Turn: turn, SurviveLess: c.MayLessenSurvival,
		}
		reply, err := callAny(ctx, c, callTimeout, adminpb.AdminClient.SetNodeState, request)
		if turn = reply.GetNextTurn(); err != nil || turn == 0 {
			return err
		}
		select {
		case <-time.After(rand.N(patience)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Remove removes a node from the cluster for good. If the node answers, it is given a moment to record that it has
// heard of that, so that it can be stopped at once and no later revocation of a token need ask about it.
func (c *Client) Remove(ctx context.Context, node keyspace.NodeID) error {
	addr, unlisted := c.Address(ctx, node)
	if err := c.SetNodeState(ctx, node, directory.Removed); err != nil || unlisted != nil {
		return err
	}
	const retirementTimeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, retirementTimeout)
	defer cancel()
	for {
		if who, err := c.Identify(ctx, addr); err != nil || who.Node != node || who.Retired || pause(ctx) != nil {
			return nil
		}
	}
}
