// Package admin is the gRPC service through which operators and joining nodes reach one node.
//
// A node answers only for itself, and asks no other node on a caller's behalf, except about carts and the history.
// Package adminclient asks them all, and puts the answers together. A call can name the cluster or the node that
// it is meant for, and is then turned down by any other that has come to have the same address.
package admin

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/ticker"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/server/forecast"
	"github.com/larchkv/larch/internal/server/problem"
)

// Node is what the services need of the node that they run on.
type Node struct {
	Core       *core.Core
	Resp, HTTP string    // its other addresses
	Version    string    // of its binary
	Began      time.Time // the process
	MovedFrom  string    // where its folder had last run, if that was at another address
	Ready      func() bool
	// MayFound says why the node must not help to found a cluster by that plan: see adminpb.PrepareRequest.
	MayFound func(ctx context.Context, plan directory.BootstrapPlan, leastNodes int) error
	Problems *problem.Watch
	IDs      *forecast.Forecaster
	Traffic  func(*host.Host) *adminpb.TrafficReport

	Tokens func(*directory.Cache) (version uint64, heard map[uint32]uint64, err error) // see adminpb.TokenList
}

// Register adds the Admin and Membership services to a server.
func Register(server grpc.ServiceRegistrar, n Node) {
	adminpb.RegisterAdminServer(server, service{
		Node: n, images: new(openImages), transfers: new(transfers), listing: new(sync.Mutex), process: rand.Uint64() | 1,
	})
	adminpb.RegisterMembershipServer(server, membership{core: n.Core})
}

// ErrCorruptStore answers every call to a node that waits with a corrupt store.
var ErrCorruptStore = status.Error(codes.DataLoss, adminpb.ErrCorrupt.Error())

type service struct {
	adminpb.UnimplementedAdminServer
	Node
	images    *openImages
	transfers *transfers
	// listing lets one call at a time decode all of the directory's ranges.
	listing *sync.Mutex
	// process tells this opening of the folder from any other, and from a copy that shares its cluster and node.
	process uint64
}

// member returns the running node, if it is one and the call is meant for it.
func member(ctx context.Context, c *core.Core) (*core.Member, error) {
	m := c.Member()
	if m == nil {
		return nil, toStatus(c.Absence())
	}
	if to := metadata.ValueFromIncomingContext(ctx, adminpb.ClusterKey); len(to) > 0 && to[0] != fmt.Sprintf("%x", m.Cluster) {
		return nil, status.Errorf(codes.Unavailable, "this node is of cluster %x, not %s", m.Cluster, to[0])
	}
	if to := metadata.ValueFromIncomingContext(ctx, adminpb.AddresseeKey); len(to) > 0 && to[0] != adminpb.Addressee(m.Cluster, m.Node) {
		return nil, refusal(fmt.Errorf("this address now belongs to n%d of cluster %x", m.Node, m.Cluster))
	}
	return m, nil
}

// ErrSeedSilent is the one objection of Node.MayFound that may pass by itself.
var ErrSeedSilent = errors.New("a node in --join does not answer")

var (
	errUnknownRequest = errors.New("this node does not know that request: use the larch command of its own release")
	errTooFewNodes    = errors.New("too few nodes would be left")
)

func refusal(err error) error { return status.Error(codes.FailedPrecondition, err.Error()) }

func toStatus(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, directory.ErrOtherCluster), errors.Is(err, directory.ErrRemoved), errors.Is(err, directory.ErrNoNode), errors.Is(err, directory.ErrOutrun),
		errors.Is(err, errTooFewNodes), errors.Is(err, errTokenExists), errors.Is(err, errNoSuchToken), errors.Is(err, auth.ErrBadToken),
		errors.Is(err, ticker.ErrWindowChanged), errors.Is(err, directory.ErrHistoryWindowChanged),
		errors.Is(err, directory.ErrRulesNeedUpgrade), errors.Is(err, directory.ErrSurvivesLess),
		errors.Is(err, directory.ErrDispensableNeedsUpgrade),
		errors.Is(err, directory.ErrReplicasChanged), errors.Is(err, errTokenChanged), errors.Is(err, formats.ErrWrongBuild):
		return refusal(err)
	default:
		return status.Error(codes.Unavailable, err.Error())
	}
}

// await starts an operation that ends in a callback, and waits for it.
func await(ctx context.Context, start func(done func(error))) error {
	return awaitEach(ctx, 1, func(_ int, done func(error)) { start(done) })
}

// awaitEach starts n operations, and waits until all have succeeded or one has failed.
func awaitEach(ctx context.Context, n int, start func(i int, done func(error))) error {
	if n > adminpb.MaxBatch {
		return refusal(fmt.Errorf("ask for at most %d at a time", adminpb.MaxBatch))
	}
	outcomes := make(chan error, n)
	for i := range n {
		start(i, func(err error) { outcomes <- err })
	}
	for range n {
		select {
		case err := <-outcomes:
			if err != nil {
				return toStatus(err)
			}
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
	return nil
}

func (s service) Identify(context.Context, *adminpb.Empty) (*adminpb.Identity, error) {
	ready := s.Ready() // first, so that a ready node's profile has its id
	profile, err := s.Core.Profile()
	m := s.Core.Member()
	return &adminpb.Identity{
		Profile: adminpb.EncodeProfile(profile), Pid: int64(os.Getpid()), Ready: ready,
		UptimeNs: int64(time.Since(s.Began)), MovedFrom: s.MovedFrom, WaitsAsCopy: s.Core.WaitsAsCopy(),
		WallNs: time.Now().UnixNano(), Removed: m != nil && m.Removed(m.Node),
		Retired: m != nil && m.Directory.Retired(m.Node),
	}, toStatus(err)
}

func (s service) Prepare(ctx context.Context, request *adminpb.PrepareRequest) (*adminpb.Empty, error) {
	plan, err := adminpb.DecodePlan(request.Plan)
	if err == nil {
		err = s.MayFound(ctx, plan, int(request.LeastNodes))
	}
	if errors.Is(err, ErrSeedSilent) {
		return nil, toStatus(err)
	}
	if err != nil {
		return nil, refusal(err)
	}
	return &adminpb.Empty{}, toStatus(s.Core.Prepare(plan))
}

func (s service) Bootstrap(_ context.Context, request *adminpb.BootstrapRequest) (*adminpb.Empty, error) {
	return &adminpb.Empty{}, toStatus(s.Core.Bootstrap(request.Cluster))
}

func (s service) Directory(ctx context.Context, request *adminpb.DirectoryRequest) (*adminpb.DirectoryReply, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	if request.CaughtUp {
		catchUp := m.Directory.CatchUp
		if request.WithRules {
			catchUp = m.Directory.CatchUpOnRules
		}
		if err := await(ctx, catchUp); err != nil {
			return nil, err
		}
	}
	fleet := m.Directory.Fleet()
	reply := &adminpb.DirectoryReply{Cluster: m.Cluster, Replicas: uint32(fleet.Replicas), IdWindowNs: int64(m.Ticks.Reading().Window)}
	reply.Node, reply.Version = uint32(m.Node), m.Directory.Version()
	if reply.RulesVersion = fleet.RulesVersion; request.WithRules {
		reply.Rules, reply.Copysets = []byte(fleet.EncodedRules), adminpb.EncodeCopysets(fleet.Copysets)
	}
	for _, n := range fleet.Nodes {
		if n.State != directory.Removed {
			reply.Nodes = append(reply.Nodes, encodeNode(n))
		} else {
			reply.RemovedAddrs = append(reply.RemovedAddrs, n.Addr)
			reply.RemovedIds = append(reply.RemovedIds, uint32(n.ID))
		}
	}
	if request.WithRanges {
		reply.HasGaps = m.Directory.MayHaveGaps()
		s.listing.Lock()
		defer s.listing.Unlock()
		if err := ctx.Err(); err != nil {
			return nil, status.FromContextError(err).Err()
		}
		except, page := setOf(request.Except), newPage(ctx, request.From)
		for _, d := range m.Directory.Ranges() {
			if !except[uint64(d.ID)] && page.covers(d) {
				page.offer(d, listedBytes(d), func() { reply.Ranges = append(reply.Ranges, adminpb.EncodeRange(d)) })
			}
		}
		reply.Next = page.write()
	}
	return reply, nil
}

func encodeNode(n directory.Node) *adminpb.Node {
	// A node of format 11 may have recorded any bytes as its zone, and a reply with those could not be encoded.
	return &adminpb.Node{
		Id: uint32(n.ID), Addr: n.Addr, Region: n.Region, Zone: strings.ToValidUTF8(n.Zone, "\uFFFD"),
		State: n.State.String(), Dispensable: n.Dispensable,
	}
}

func (s service) Summarize(ctx context.Context, request *adminpb.SummaryRequest) (*adminpb.Summary, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	h := m.Host.Stats()
	reply := &adminpb.Summary{
		Resp: s.Resp, Http: s.HTTP, Stalled: h.Stalled, Leaving: h.Leaving, Full: h.Full,
		LogBytes: h.LogBytes, StateBytes: h.StateBytes, DiskFreeBytes: h.DiskFreeBytes, Problems: encodeProblems(s.Problems),
		Version: m.Directory.Version(), DeadLink: m.Relay.HasDeadLink(),
	}
	reply.CpuSeconds, reply.MemoryBytes = usage()
	reply.Build = s.describeBuild(m)
	history := m.Host.History()
	reply.History = &adminpb.History{
		Bytes: history.Bytes(), WindowNs: int64(history.Window()), RoomNs: int64(history.OwnWindow()), KeptNs: int64(history.Kept()),
	}
	ids := s.IDs.Latest()
	if reply.IdBytes = ids.StoredBytes; ids.Outgrows {
		reply.IdsOutgrowDisk = &adminpb.IDForecast{FullInNs: int64(ids.FullIn), AdvisedWindowNs: int64(ids.AdvisedWindow)}
	}
	for node, n := range m.Liveness.All() {
		if n.Live && n.Boot != 0 {
			reply.InTouch = append(reply.InTouch, uint32(node))
		}
	}
	for _, node := range m.Directory.Disputes() {
		reply.Disputed = append(reply.Disputed, uint32(node))
	}
	for _, s := range m.Directory.Fleet().Shortfalls() {
		reply.Problems = append(reply.Problems, &adminpb.Problem{Kind: "placement", Why: s.Why, Advice: s.Advice})
	}
	progress := m.RuleProgress()
	if reply.HasRules = progress != nil; reply.HasRules && progress.Obstacle != nil {
		reply.RuleObstacle = progress.Obstacle.Error()
	}
	fleet, page := m.Directory.Fleet(), newPage(ctx, request.From)
	survivability := fleet.Survivability()
	for r := range m.Host.EachReplica {
		if !r.Range.IsDirectory() {
			reply.Replicas++
		}
		d := r.Range
		if r.Leading && !progress.Follows(d) {
			if reply.Rearranging++; page.covers(d) {
				page.offer(d, listedBytes(d), func() {
					reply.RearrangingRanges = append(reply.RearrangingRanges, adminpb.EncodeRange(d))
				})
			}
		}
		if r.Leading && page.covers(d) {
			page.offer(d, idBytes, func() { reply.Led = append(reply.Led, uint64(d.ID)) })
		}
		if (troubled(r, fleet.Replicas) || fallsShort(r, survivability) != "") && page.covers(d) {
			page.offer(d, listedBytes(d), func() { reply.Troubled = append(reply.Troubled, adminpb.EncodeRange(d)) })
		}
	}
	reply.Next = page.write()
	return reply, nil
}

// usage returns what the process has used, or zeros where there is no /proc.
func usage() (cpuSeconds float64, residentBytes int64) {
	self, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	stat, _ := self.Stat()
	return stat.CPUTime(), int64(stat.ResidentMemory())
}

// troubled reports whether a replica has reason to think that its range deserves a closer look.
func troubled(r host.Status, wanted int) bool {
	if !r.Leading {
		return r.Leader == 0 || r.Recovering
	}
	voters := len(r.Range.StayingVoters())
	return voters != wanted || voters < len(r.Range.Members) ||
		slices.ContainsFunc(r.Followers, func(f replica.Follower) bool { return !f.Current || f.Lost })
}

// fallsShort says why a leader's voters would not survive what their range must, if they would not.
func fallsShort(r host.Status, s *directory.Survivability) string {
	if r.Leading {
		if why := s.DemandOf(r.Range).Check(r.Range.StayingVoters()); why != nil {
			return why.Error()
		}
	}
	return ""
}

func (s service) ListReplicas(ctx context.Context, filter *adminpb.ReplicaFilter) (*adminpb.ReplicaList, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	ranges, nodes := setOf(filter.Ranges), setOf(filter.SharedWith)
	shared := func(m keyspace.Member) bool { return nodes[uint32(m.Node)] }
	reply, page := &adminpb.ReplicaList{}, newPage(ctx, filter.From)
	survivability := m.Directory.Fleet().Survivability()
	for r := range candidates(m.Host, filter) {
		named := ranges[uint64(r.Range.ID)] || slices.ContainsFunc(r.Range.Members, shared)
		if selected := filter.All || filter.Leading && r.Leading || named; selected && page.covers(r.Range) {
			page.offer(r.Range, listedBytes(r.Range), func() {
				encoded := encodeReplica(m.Node, r)
				encoded.FallsShort, reply.Replicas = fallsShort(r, survivability), append(reply.Replicas, encoded)
			})
		}
	}
	reply.Next = page.write()
	return reply, nil
}

// candidates spares a node the look at every replica, if the filter only names a few.
func candidates(h *host.Host, filter *adminpb.ReplicaFilter) iter.Seq[host.Status] {
	if filter.All || filter.Leading || len(filter.SharedWith) > 0 {
		return h.EachReplica
	}
	return func(yield func(host.Status) bool) {
		for id := range setOf(filter.Ranges) {
			if r, ok := h.Replica(keyspace.RangeID(id)); ok && !yield(r) {
				return
			}
		}
	}
}

func (s service) ReportTraffic(ctx context.Context, _ *adminpb.Empty) (*adminpb.TrafficReport, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	return s.Traffic(m.Host), nil
}

func (s service) Verify(ctx context.Context, request *adminpb.VerifyRequest) (*adminpb.VerifyReply, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	type outcome struct {
		host.Verdict
		err error
	}
	outcomes := make([]outcome, min(len(request.Ranges), adminpb.MaxBatch))
	err = awaitEach(ctx, len(request.Ranges), func(i int, done func(error)) {
		m.Host.Verify(keyspace.RangeID(request.Ranges[i]), true, func(v host.Verdict, err error) {
			outcomes[i] = outcome{v, err}
			done(nil)
		})
	})
	if err != nil {
		return nil, err
	}
	bytes, reply := 0, &adminpb.VerifyReply{}
	for _, o := range outcomes {
		bytes += listedBytes(o.Range)
	}
	if err := claimReply(ctx, bytes); err != nil {
		return nil, err
	}
	for _, o := range outcomes {
		reply.Verdicts = append(reply.Verdicts, encodeVerdict(o.Verdict, o.err))
	}
	return reply, nil
}

func encodeReplica(node keyspace.NodeID, s host.Status) *adminpb.Replica {
	r := &adminpb.Replica{
		Range: adminpb.EncodeRange(s.Range), Id: uint64(s.Replica), Node: uint32(node), Term: s.Term, Leading: s.Leading,
		Truncated: s.Truncated, Durable: s.Durable, Applied: s.Applied, Committed: s.Committed,
		Last: s.Last, LastTerm: s.LastTerm, Recovering: s.Recovering, Bytes: s.Bytes, Holds: int64(s.Holds),
		StaysFrozen: s.StaysFrozen, Damaged: s.Damaged,
	}
	for _, member := range s.Waiting {
		r.Waiting = append(r.Waiting, uint32(member))
	}
	for _, f := range s.Followers {
		if f.Lost {
			r.Lost = append(r.Lost, uint32(f.Node))
		} else if !f.Current {
			r.Lagging = append(r.Lagging, uint32(f.Node))
		}
	}
	return r
}

func encodeProblems(w *problem.Watch) (listed []*adminpb.Problem) {
	w.Each(func(c problem.Check, present bool) {
		if present {
			if c.Detail != nil {
				c.Why += c.Detail()
			}
			listed = append(listed, &adminpb.Problem{Kind: c.Kind, Why: c.Why, Advice: c.Advice})
		}
	})
	return listed
}

func encodeVerdict(v host.Verdict, err error) *adminpb.Verdict {
	if err != nil {
		return &adminpb.Verdict{Error: err.Error()}
	}
	encoded := &adminpb.Verdict{Range: adminpb.EncodeRange(v.Range), Index: v.Index, Sums: map[uint32]uint64{}}
	encoded.Unbalanced, encoded.Unexplained = v.Unbalanced, v.Unexplained
	for node, sum := range v.Sums {
		encoded.Sums[uint32(node)] = sum
	}
	return encoded
}

func setOf[T comparable](items []T) map[T]bool {
	set := make(map[T]bool, len(items))
	for _, item := range items {
		set[item] = true
	}
	return set
}
