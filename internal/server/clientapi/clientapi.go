// Package clientapi serves data on a node's main port, through two APIs: gRPC calls, and the Go client's streams.
//
// Plain calls go through the node's router, so any node answers for any key.
// A stream goes straight to the ranges led here, and leaves retries to
// its client. No request from either reaches the directory range, and the memory
// for each call, each large request and each large reply is claimed before it is used.
package clientapi

import (
	"context"
	"crypto/tls"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/server/callers"
	"github.com/larchkv/larch/internal/server/rpc"
	larchpb "github.com/larchkv/larch/proto"
)

const (
	topologyPageBytes = 512 << 10
	// topologyClaimBytes has room for a last page, which may be a quarter longer, and for a copy while it is being made.
	topologyClaimBytes = 2 * (topologyPageBytes + topologyPageBytes/4)

	notJoined = "this node has not joined a cluster yet; a new cluster needs `larch init`"
)

// Node is the parts of a member of a cluster that the APIs use.
type Node struct {
	Cluster   uint64
	ID        keyspace.NodeID
	Host      command.Submitter
	Runtime   sched.Runtime
	Rounds    *pace.Node
	Router    *router.Router
	Directory *directory.Cache
	Time      call.Time
	HasNews   func() bool            // see core.Member.HasNews
	Format    func() formats.Version // the cluster's active version
}

// Permit judges one request: command.Done lets it in, and any other
// status keeps it out, for the reason given. The request is valid. One that is let in by a token is given its Credential.
type Permit func(*command.Request) (status command.Status, reason string)

// Config is what the gRPC server needs.
type Config struct {
	// Node returns nil until the node has joined a cluster.
	Node   func() *Node
	Budget *budget.Budget

	// These are as in rpc.Config, and may be nil.
	TLS         *tls.Config
	Callers     *callers.Board
	Guard       rpc.Guard
	Interceptor grpc.UnaryServerInterceptor
	VetStream   func(ctx context.Context, method string) error
	// Permit judges each request of a caller whom the Guard has let in. If it is nil, they may do anything.
	Permit func(*auth.Session, *command.Request) (status command.Status, reason string)
}

// NewServer returns a gRPC server with the Larch service, and reflection for all the services that it comes to have.
func NewServer(cfg Config) *rpc.Server {
	s, server := &service{cfg: cfg, cuts: make(chan struct{}, maxCuts)}, rpc.NewServer(rpc.Config{
		TLS: cfg.TLS, Guard: cfg.Guard, Interceptor: cfg.Interceptor, VetStream: cfg.VetStream, Callers: cfg.Callers,
		Budget: cfg.Budget, NoMemory: errNoMemory, Overloaded: errOverloaded, Stale: errStale, Rank: rankOf,
		MaxRequestBytes: call.MaxBytes + 1<<10, TooLarge: errTooLarge, Unmarshal: unmarshal,
		OperatorPrefix: "/" + strings.TrimSuffix(adminpb.Admin_ServiceDesc.ServiceName, "Admin"),
	})
	larchpb.RegisterLarchServer(server, s)
	for name, method := range briefMethods {
		server.RegisterCommand(name, briefMethod{method, s, !slices.Contains(briefReads, name)})
	}
	reflection.Register(server)
	return server
}

// rankOf gives a method the rank of its command. Those that route none of a caller's are never refused for the load.
func rankOf(method string) command.Rank {
	switch method {
	case larchpb.Larch_Reserve_FullMethodName, larchpb.Larch_CartReserve_FullMethodName,
		larchpb.Larch_CartSource_FullMethodName:
		return command.Reserving
	case larchpb.Larch_Extend_FullMethodName, larchpb.Larch_Commit_FullMethodName, larchpb.Larch_Release_FullMethodName,
		larchpb.Larch_CartExtend_FullMethodName, larchpb.Larch_CartCommit_FullMethodName,
		larchpb.Larch_CartSell_FullMethodName, larchpb.Larch_CartRelease_FullMethodName:
		return command.Ending
	case larchpb.Larch_Topology_FullMethodName, larchpb.Larch_Cut_FullMethodName:
		return command.Owed
	}
	if strings.HasPrefix(method, "/"+larchpb.Larch_ServiceDesc.ServiceName+"/") {
		return command.Ordinary
	}
	return command.Owed
}

// service has the methods that are not among briefMethods.
type service struct {
	larchpb.UnimplementedLarchServer
	cfg  Config
	cuts chan struct{} // has a token for each cut that is being taken
}

// access is the node, and what one caller may do on it.
type access struct {
	*Node
	permit Permit // nil allows everything
}

// callAccess is the node, for one gRPC call.
type callAccess struct {
	*Node
	service *service
	call    *rpc.Call
}

func (s *service) accessOf(k *rpc.Call) (callAccess, error) {
	a := callAccess{s.cfg.Node(), s, k}
	if a.Node == nil {
		return a, failure(command.Unavailable, notJoined)
	}
	return a, nil
}

// fill makes c the call for a command, if that is valid and allowed.
func (a callAccess) fill(c *command.Call, key []byte, cmd command.Command) error {
	c.Key, c.Commands = wire.View(key), append(c.Commands, cmd)
	if verdict, reason := a.check(&c.Request); verdict != command.Done {
		return failure(verdict, reason)
	}
	if !a.call.Deadline.IsZero() {
		c.Deadline = a.Runtime.Now() + min(time.Until(a.call.Deadline), time.Hour)
	}
	return nil
}

func (a callAccess) check(q *command.Request) (status command.Status, reason string) {
	status, reason = access{}.check(q)
	if permit := a.service.cfg.Permit; status == command.Done && permit != nil {
		return permit(&a.call.Session, q)
	}
	return status, reason
}

// check returns command.Done if q may be submitted.
func (a access) check(q *command.Request) (status command.Status, reason string) {
	if err := q.Validate(); err != nil {
		return command.Invalid, err.Error()
	}
	if q.System() {
		return command.Forbidden, "only nodes may address the directory"
	}
	q.Credential = command.Credential{} // whatever the client said
	if a.permit == nil {
		return command.Done, ""
	}
	return a.permit(q)
}

// Topology shows a client the directory's nodes and ranges, and nothing else of it.
func (s *service) Topology(ctx context.Context, in *larchpb.TopologyRequest) (*larchpb.TopologyResponse, error) {
	a, err := s.accessOf(rpc.CallOf(ctx))
	if err != nil {
		return nil, err
	}
	if isOldClient(in) {
		return nil, status.Error(codes.Unauthenticated, oldClientAdvice)
	}
	if !a.HasNews() { // a new client would stamp its writes with an old tick, and have them refused
		return nil, failure(command.Unavailable, "this node has not heard from the others since it started")
	}
	// The Go client finds a range that it lacks by redirects, and must be able to dial while a split is unpublished.
	needsEveryRange := in.GetStreamFormat() == ""
	since, version := in.GetSince(), a.Directory.Version()
	if needsEveryRange && since > version && keyspace.GenerationOf(since) == keyspace.GenerationOf(version) {
		// An empty page would pass for the last of a series that another node has begun.
		return nil, failure(command.Unavailable, "this node has yet to hear of that version; ask another, or since zero")
	}
	page := a.Directory.ChangesAndEarly(in.GetSince(), rpc.SmallBytes, needsEveryRange)
	if page.More || page.LacksEarly {
		claim := a.call.ReserveReply(ctx, topologyClaimBytes)
		if claim == nil {
			return nil, status.FromContextError(ctx.Err()).Err()
		}
		a.call.Keep(claim, topologyClaimBytes)
		page = a.Directory.ChangesAndEarly(in.GetSince(), topologyPageBytes, needsEveryRange)
	}
	if page.HasGaps {
		return nil, failure(command.Unavailable, "this node has yet to hear of some ranges that a split has made")
	}
	heard := a.Time.Ticks.Reading()
	out := &larchpb.TopologyResponse{
		Version:       max(page.Through, in.GetSince()),
		More:          page.More,
		Cluster:       a.Cluster,
		ClusterTimeNs: int64(a.Time.Clock.Now()),
		IdWindowNs:    int64(heard.Window),
		Ticks:         heard.Append(nil),
	}
	// A caller that knows of a later generation must not hear what was given up. One that only asks who we are gives the highest version.
	givenUp := in.GetSince() < math.MaxInt64 && keyspace.GenerationOf(in.GetSince()) > keyspace.GenerationOf(a.Directory.Version())
	if !out.More && !givenUp {
		// A node that has just been bootstrapped, or has just moved, is known before its record has a version.
		fleet := a.Directory.Fleet()
		self, _ := fleet.Node(a.ID)
		for _, n := range fleet.Nodes {
			addr, epoch := a.Directory.Address(n.ID)
			out.Nodes = append(out.Nodes, &larchpb.Node{
				Id: uint32(n.ID), Address: addr, AddressEpoch: epoch, Removed: n.State == directory.Removed,
				SameRegion: n.SharesRegion(self),
			})
		}
	}
	visible := a.call.Session.Span()
	for _, rec := range page.Records {
		if d, ok := directory.ParseRange(rec); ok && !d.IsDirectory() {
			if d = shownPart(d, visible); d == nil {
				continue
			}
			r := &larchpb.Range{Id: uint64(d.ID), Epoch: d.Epoch, Start: []byte(d.Start), End: []byte(d.End)}
			for _, m := range d.Members {
				if !m.Learner {
					r.Voters = append(r.Voters, uint32(m.Node))
				}
			}
			out.Ranges = append(out.Ranges, r)
		}
	}
	return out, nil
}
