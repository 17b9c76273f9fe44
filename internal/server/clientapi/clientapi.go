// Package clientapi serves data on a node's main port, through two APIs: gRPC calls, and the Go client's streams.
//
// Plain calls go through the node's router, so any node answers for any key.
// A stream goes straight to the ranges led here, and leaves retries to
// its client. No request from either reaches the directory range, and the memory
// for each call, each large request and each large reply is claimed before it is used.
package clientapi

import (
	"context"
	"math"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/router"
	larchpb "github.com/larchkv/larch/proto"
)

const (
	// Calls beyond maxCallsPerConnection are refused. A client that was told of the limit would
	// hold them back instead, for any length of time, and they would then look new.
	maxCallsPerConnection = 1024
	maxMessageBytes       = call.MaxBytes + 1<<10
	// A fixed window turns off gRPC's bandwidth probing, which costs a ping for each frame of thin
	// traffic. The connection's bounds nothing, since gRPC opens it again at once; see windowBytes.
	connWindowBytes = 4 << 20

	// These keep a client that never makes a call from holding a connection, or much memory.
	handshakeTimeout = 10 * time.Second
	maxHeaderBytes   = 16 << 10

	topologyPageBytes = 512 << 10
	// topologyCopies is how much larger than its records a page is while it is being made.
	topologyCopies = 2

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
	HasNews   func() bool // see core.Member.HasNews
}

// Permit judges one request: command.Done lets it in, and any other
// status keeps it out, for the reason given. The request is valid. One that is let in by a token is given its Credential.
type Permit func(*command.Request) (status command.Status, reason string)

// Config is what the gRPC service needs.
type Config struct {
	// Node returns nil until the node has joined a cluster.
	Node func() *Node
	// Authorize finds out who makes a call, and fails if it is
	// nobody known. If it is nil, anyone may do anything.
	Authorize func(context.Context) (Permit, error)
}

// ServerOptions returns the limits that the gRPC service expects of its server,
// which must serve a listener from Meter. guard, if not nil, may refuse a call at its headers.
func ServerOptions(guard tap.ServerInHandle) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.ForceServerCodecV2(codec{encoding.GetCodecV2(grpcproto.Name)}),
		grpc.InTapHandle(cancelRefused(admit(guard))),
		grpc.ReadBufferSize(0), // see followedConn
		Creds(nil),
		grpc.StatsHandler(events{}),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(connWindowBytes),
		// No connection is told to go away for being idle. After a pause it only seems so, and its client would send what was on its way anew.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}
}

// Register adds the Larch service to s, and reflection for all of s's services.
func Register(s *grpc.Server, cfg Config) {
	larchpb.RegisterLarchServer(s, &service{cfg: cfg})
	reflection.Register(s)
}

type service struct {
	larchpb.UnimplementedLarchServer
	cfg Config
}

// access is the node, and what one caller may do on it.
type access struct {
	*Node
	permit Permit // nil allows everything
}

func (s *service) accessFor(ctx context.Context) (a access, err error) {
	if s.cfg.Authorize != nil {
		a.permit, err = s.cfg.Authorize(ctx)
		if ctx.Err() != nil { // a call that has run out of time says nothing of its token
			return a, status.FromContextError(ctx.Err()).Err()
		} else if err != nil {
			return a, failure(command.Unauthenticated, err.Error())
		}
	}
	a.Node = s.cfg.Node()
	if a.Node == nil {
		return a, failure(command.Unavailable, notJoined)
	}
	return a, nil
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
	a, err := s.accessFor(ctx)
	if err != nil {
		return nil, err
	}
	if isOldClient(in) {
		return nil, status.Error(codes.Unauthenticated, oldClientAdvice)
	}
	if !a.HasNews() { // a new client would stamp its writes with an old tick, and have them refused
		return nil, failure(command.Unavailable, "this node has not heard from the others since it started")
	}
	records, through := a.Directory.Changes(in.GetSince(), smallBytes)
	if through < a.Directory.Version() {
		page := callOf(ctx).conn.replies.await(ctx, topologyCopies*topologyPageBytes)
		if page == nil {
			return nil, status.FromContextError(ctx.Err()).Err()
		}
		defer callOf(ctx).keep(page)
		records, through = a.Directory.Changes(in.GetSince(), topologyPageBytes)
	}
	heard := a.Time.Ticks.Reading()
	out := &larchpb.TopologyResponse{
		Version:       max(through, in.GetSince()),
		More:          through > in.GetSince() && through < a.Directory.Version(),
		Cluster:       a.Cluster,
		ClusterTimeNs: int64(a.Time.Clock.Now()),
		IdWindowNs:    int64(heard.Window),
		Ticks:         heard.Append(nil),
	}
	// A caller that knows of a later generation must not hear what was given up. One that only asks who we are gives the highest version.
	givenUp := in.GetSince() < math.MaxInt64 && keyspace.GenerationOf(in.GetSince()) > keyspace.GenerationOf(a.Directory.Version())
	if !out.More && !givenUp {
		// A node that has just been bootstrapped, or has just moved, is known before its record has a version.
		for _, n := range a.Directory.Fleet().Nodes {
			addr, epoch := a.Directory.Address(n.ID)
			out.Nodes = append(out.Nodes, &larchpb.Node{
				Id: uint32(n.ID), Address: addr, AddressEpoch: epoch, Removed: n.State == directory.Removed,
			})
		}
	}
	for _, rec := range records {
		if d, ok := directory.ParseRange(rec); ok && !d.IsDirectory() {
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
