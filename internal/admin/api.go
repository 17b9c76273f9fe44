// Package admin is how operators look at a cluster and act on it.
package admin

import (
	"context"
	"errors"

	"google.golang.org/grpc"

	"github.com/larchkv/larch/internal/keyspace"
)

// ErrFounded reports that Init found nothing left to do.
var ErrFounded = errors.New("the cluster has already been founded")

var errUnbuilt = errors.New("the admin client is not built yet")

// DefaultReplicas is how many replicas a range gets in a cluster founded on that many nodes.
func DefaultReplicas(nodes int) int {
	if nodes < 3 {
		return 1
	}
	return 3
}

// Client operates one cluster. It is safe for concurrent use.
type Client struct{}

// NewClient returns a client of the cluster that some nodes belong to. It connects when first used.
func NewClient(addrs []string, options ...grpc.DialOption) *Client { return &Client{} }

// Close closes the client's connections.
func (c *Client) Close() {}

// Identity is what a node says of itself.
type Identity struct {
	Cluster uint64
	ID      keyspace.NodeID
	PID     int
	Ready   bool
}

// Identify asks one node who it is.
func (c *Client) Identify(ctx context.Context, addr string) (Identity, error) {
	return Identity{}, errUnbuilt
}

// Founding describes a new cluster.
type Founding struct{}

// Init founds a cluster on the client's nodes.
func (c *Client) Init(ctx context.Context, replicas int) (Founding, error) {
	return Founding{}, errUnbuilt
}

// AwaitAvailable waits until at least that many nodes are live and every range has a leader.
func (c *Client) AwaitAvailable(ctx context.Context, nodes int) error { return errUnbuilt }

// AwaitHealthy waits until no range is troubled.
func (c *Client) AwaitHealthy(ctx context.Context) error { return errUnbuilt }

// Status is the health of a cluster. Its counts leave out the directory range.
type Status struct {
	Nodes           []NodeStatus `json:"nodes"`
	Ranges          int          `json:"ranges"`
	Unavailable     int          `json:"unavailable"`
	UnderReplicated int          `json:"under_replicated"`
	Troubled        []Trouble    `json:"troubled"`
}

// NodeStatus is a node in a Status.
type NodeStatus struct {
	ID       keyspace.NodeID `json:"id"`
	Addr     string          `json:"addr"`
	Zone     string          `json:"zone"`
	Live     bool            `json:"live"`
	Replicas int             `json:"replicas"`
	Leaders  int             `json:"leaders"`
}

// Trouble is what is wrong with one range.
type Trouble struct {
	Range keyspace.RangeID `json:"range"`
	Why   string           `json:"why"`
}

// Status asks every node for a summary.
func (c *Client) Status(ctx context.Context) (*Status, error) { return nil, errUnbuilt }

// Range is a range as its replicas see it.
type Range struct {
	ID       keyspace.RangeID `json:"id"`
	Start    string           `json:"start"`
	End      string           `json:"end"`
	Leader   keyspace.NodeID  `json:"leader"` // zero if there is none
	Replicas []Replica        `json:"replicas"`
}

// Replica is a member of a Range.
type Replica struct {
	Node    keyspace.NodeID `json:"node"`
	Live    bool            `json:"live"` // it answered; otherwise the indexes are zero
	Learner bool            `json:"learner"`
	Commit  uint64          `json:"commit"`
	Applied uint64          `json:"applied"`
}

// Ranges lists the ranges of user keys, in key order.
func (c *Client) Ranges(ctx context.Context) ([]Range, error) { return nil, errUnbuilt }

// Split makes each key the start of a range. It retries until ctx ends.
func (c *Client) Split(ctx context.Context, keys []string) error { return errUnbuilt }

// Verification is the outcome of Verify.
type Verification struct {
	Ranges   int       `json:"ranges"`
	Replicas int       `json:"replicas"`
	Problems []Trouble `json:"problems"`
}

// Err is nil if nothing was wrong.
func (v *Verification) Err() error { return errUnbuilt }

// Verify compares the checksums of every range's replicas, and checks that the ranges tile the key space.
func (c *Client) Verify(ctx context.Context) (*Verification, error) { return nil, errUnbuilt }
