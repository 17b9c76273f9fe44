package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/seeds"
	"github.com/larchkv/larch/internal/routing/stream"
	larchpb "github.com/larchkv/larch/proto"
)

const (
	// Redirects correct a route as soon as it matters, so the topology is fetched
	// rarely, and otherwise only when a node is unknown or out of reach. It also brings an idle client the ticks.
	refreshPeriod = 30 * time.Second
	refreshGap    = 200 * time.Millisecond
	// A node is given up after pageTimeout of silence. On a narrow link a page may keep coming for longestPage.
	pageTimeout, longestPage = 2 * time.Second, time.Minute
	// candidateTimeout is the most that a Dial loses to nodes that are out of reach, when a seed has answered.
	candidateTimeout = 500 * time.Millisecond
	// maxCandidates is how many random nodes are asked at once, where any one of them will do.
	maxCandidates = 3
)

// topology keeps a Client's nodes and ranges up to date.
type topology struct {
	client  *Client
	version uint64
	nodes   map[keyspace.NodeID]string // their addresses
	epochs  map[keyspace.NodeID]int64  // of those; a removed node has the highest
}

// first tries the seeds until one tells of some nodes.
func (t *topology) first(ctx context.Context) error {
	c := t.client
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.timeout)
		defer cancel()
	}
	t.nodes, t.epochs = map[keyspace.NodeID]string{}, map[keyspace.NodeID]int64{}
	last := errNoAnswer
	for ctx.Err() == nil {
		seed, err := seeds.Find(ctx, c.seeds, c.cluster, c.clusterAt)
		if err == nil {
			c.cluster = seed.Cluster
			c.router.SetNear(seed.Near) // the seed that answered first is taken to be in our region
			err = t.fetchFirst(ctx, seed)
		}
		switch {
		case err == nil && len(t.nodes) > 0:
			return nil
		case errors.Is(err, ErrOtherCluster), errors.Is(err, ErrUnauthenticated), errors.Is(err, errOldNode):
			return fmt.Errorf("larch: %w", err)
		case err != nil && (ctx.Err() == nil || last == errNoAnswer):
			last = err
		}
		sleep(ctx, refreshGap)
	}
	return &dialError{addrs: c.seeds, last: last, cause: ctx.Err()}
}

// fetchFirst takes in the whole map. The seed has the last word, since another node may have been left behind.
func (t *topology) fetchFirst(ctx context.Context, seed seeds.Seed) error {
	if source := t.firstSource(ctx, seed); source != seed.Addr {
		if err := t.fetch(ctx, source); err != nil {
			return err
		}
	}
	return t.fetch(ctx, seed.Addr)
}

// firstSource returns whom to ask for the whole map. Clients that start together tend to have the same seeds, and
// would overload them. So in a large cluster it is the quickest of a few random nodes, or the seed if none answers.
func (t *topology) firstSource(ctx context.Context, seed seeds.Seed) string {
	nodes := shuffledMembers(seed)
	if len(nodes) <= maxCandidates {
		return seed.Addr
	}
	ctx, cancel := context.WithTimeout(ctx, candidateTimeout)
	defer cancel()
	quickest, err := seeds.Find(ctx, nodes[:maxCandidates], seed.Cluster, t.client.clusterAt)
	if err != nil {
		return seed.Addr
	}
	return quickest.Addr
}

// shuffledMembers returns the addresses of the nodes that a seed knows of, without the removed ones, in random order.
func shuffledMembers(seed seeds.Seed) []string {
	isRemoved := func(addr string) bool { return slices.Contains(seed.Removed, addr) }
	nodes := slices.DeleteFunc(slices.Clone(seed.Nodes), isRemoved)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

var errNoAnswer = errors.New("no answer")

// clusterAt asks a node which cluster it belongs to, and for none of its ranges.
func (c *Client) clusterAt(ctx context.Context, addr string) (seeds.Seed, error) {
	conn, err := c.connect(addr)
	if err != nil {
		return seeds.Seed{}, err
	}
	defer conn.Close()
	page, err := c.page(ctx, conn, math.MaxInt64)
	seed := seeds.Seed{Cluster: page.GetCluster()}
	for _, n := range page.GetNodes() {
		seed.Nodes = append(seed.Nodes, n.GetAddress())
		if n.GetRemoved() {
			seed.Removed = append(seed.Removed, n.GetAddress())
		}
		if n.GetSameRegion() {
			seed.Near = append(seed.Near, keyspace.NodeID(n.GetId()))
		}
	}
	return seed, err
}

// page asks for what has changed since a version, and puts any failure in words for a person.
func (c *Client) page(ctx context.Context, conn *grpc.ClientConn, since uint64) (*larchpb.TopologyResponse, error) {
	ctx, cancel := context.WithTimeout(c.withToken(ctx), longestPage)
	defer cancel()
	page, err := larchpb.NewLarchClient(conn).Topology(ctx, &larchpb.TopologyRequest{Since: since, StreamFormat: stream.Magic})
	switch words := status.Convert(err).Message(); {
	case err == nil:
		return page, nil
	case status.Code(err) == codes.Unauthenticated:
		return nil, fmt.Errorf("%w: %s", ErrUnauthenticated, words)
	case c.tls == nil && strings.Contains(words, "server preface") && !strings.Contains(words, "timeout"):
		return nil, fmt.Errorf("%s; is that a node's --listen address, and does it want TLS?", words)
	default:
		return nil, errors.New(words)
	}
}

type dialError struct {
	addrs       []string
	last, cause error
}

func (e *dialError) Error() string {
	return fmt.Sprintf("larch: no cluster answers at %s: %v", strings.Join(e.addrs, ", "), e.last)
}

func (e *dialError) Unwrap() []error { return []error{ErrTryAgain, e.cause} }

// follow refreshes the topology until the Client closes.
func (t *topology) follow() {
	c := t.client
	for gap := time.Duration(0); c.ctx.Err() == nil; gap = refreshGap {
		// The gap is part of the period, so that an idle client's tick stays well above the ranges' horizons.
		period := min(refreshPeriod, c.time.Ticks.Reading().Period())
		due := time.After(sched.Jitter(c.runtime, period))
		sleep(c.ctx, sched.Jitter(c.runtime, min(gap, period)))
		select {
		case <-c.refresh:
		case <-due:
		case <-c.ctx.Done():
			return
		}
		if !slices.ContainsFunc(t.sources(), t.fetchFromAnyHost) {
			c.refreshSoon()
		}
	}
}

// sources returns whom to ask, in turn: any node, and then seeds, since all that is known may be out of date.
func (t *topology) sources() []string {
	const maxSeeds = 5
	given := slices.Clone(t.client.seeds)
	rand.Shuffle(len(given), func(i, j int) { given[i], given[j] = given[j], given[i] })
	known := slices.AppendSeq(slices.Clone(given), maps.Values(t.nodes))
	return append([]string{known[rand.IntN(len(known))]}, given[:min(len(given), maxSeeds)]...)
}

func (t *topology) fetchFromAnyHost(addr string) bool {
	ctx := t.client.ctx
	return slices.ContainsFunc(seeds.Expand(ctx, []string{addr}), func(host string) bool { return t.fetch(ctx, host) == nil })
}

func (c *Client) refreshSoon() { signal(c.refresh) }

// fetch takes in all that one node knows and we do not.
func (t *topology) fetch(ctx context.Context, addr string) error {
	conn, err := t.client.connect(addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	for more := true; more; {
		page, err := t.client.page(ctx, conn, t.version)
		if err != nil {
			return err
		}
		if page.GetCluster() != t.client.cluster {
			return errWrongNode
		}
		if err := t.takeTime(page); err != nil {
			return err
		}
		t.take(page)
		more = page.GetMore()
	}
	return nil
}

var errOldNode = errors.New("the node runs an older version of Larch than this client: upgrade the cluster first")

func (t *topology) takeTime(page *larchpb.TopologyResponse) error {
	encoded := wire.Read(page.GetTicks())
	reading := ticks.ReadReading(&encoded)
	if encoded.Err() != nil {
		return errOldNode
	}
	t.client.time.Hear(call.Replies{Clock: time.Duration(page.GetClusterTimeNs()), Ticks: reading})
	t.client.router.NoteRefresh()
	return nil
}

func (t *topology) take(page *larchpb.TopologyResponse) {
	c := t.client
	if keyspace.GenerationOf(page.GetVersion()) > keyspace.GenerationOf(t.version) {
		clear(t.epochs) // larch recover may have given up moves and removals
	}
	t.version = page.GetVersion()
	t.takeNodes(page.GetNodes())
	for _, r := range page.GetRanges() {
		d := &keyspace.Descriptor{ID: keyspace.RangeID(r.GetId()), Epoch: r.GetEpoch()}
		d.Start, d.End = string(r.GetStart()), string(r.GetEnd())
		for _, node := range r.GetVoters() {
			d.Members = append(d.Members, keyspace.Member{Node: keyspace.NodeID(node)})
		}
		c.router.Learn(d)
	}
}

// takeNodes keeps the newest word on each, since the node that answered may be behind.
func (t *topology) takeNodes(nodes []*larchpb.Node) {
	before := maps.Clone(t.nodes)
	for _, n := range nodes {
		switch id := keyspace.NodeID(n.GetId()); {
		case n.GetRemoved():
			delete(t.nodes, id)
			t.epochs[id] = math.MaxInt64
		case n.GetAddressEpoch() >= t.epochs[id]:
			t.nodes[id], t.epochs[id] = n.GetAddress(), n.GetAddressEpoch()
		}
	}
	if !maps.Equal(before, t.nodes) {
		t.client.links.setAddresses(maps.Clone(t.nodes))
		t.client.router.SetNodes(slices.Sorted(maps.Keys(t.nodes)))
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
