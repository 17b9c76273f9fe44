package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/routing/seeds"
)

const (
	// SearchPeriod is the longest that a node with a silent neighbour goes without asking its seeds.
	SearchPeriod = directory.GiveUpAfter / 3
	// reportTimeout allows a frozen node to apply its logs before it answers.
	reportTimeout = 5 * time.Minute
)

// Everyone returns the way to the cluster for a recovery.Run, which lasts until ctx ends.
//
// It asks the seeds, and then every node that any node knows of, unless it is to ask onlySeeds. The one that a seed has
// yet to hear of may have the only current replicas, so a recovery cannot go by less.
func (c *Client) Everyone(ctx context.Context, onlySeeds bool) recovery.Cluster {
	return &everyone{ctx: ctx, client: c, onlySeeds: onlySeeds, known: map[string]time.Duration{}}
}

type everyone struct {
	ctx       context.Context
	client    *Client
	onlySeeds bool

	mu       sync.Mutex
	clusters []uint64                 // the cluster's id, and any other that a plan gives it
	known    map[string]time.Duration // the addresses that have been asked, and how long each has to answer next time
}

func (e *everyone) Now() time.Time { return time.Now() }
func (e *everyone) Random() uint64 { return rand.Uint64() }

func (e *everyone) Sleep(d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-e.ctx.Done():
		return e.ctx.Err()
	}
}

func (e *everyone) Survey() (s recovery.Survey, _ error) {
	if unready, err := e.findCluster(); errors.Is(err, ErrOtherCluster) || errors.Is(err, ErrRefused) {
		return s, err
	} else if err != nil {
		return recovery.Survey{Unready: unready, Unreached: err}, e.ctx.Err()
	}
	s.Unanswered = slices.Clone(e.client.seeds)
	var all sync.WaitGroup
	asked := map[string]bool{}
	var visit func(addr string) // with e.mu locked
	visit = func(addr string) {
		if asked[addr] {
			return
		}
		asked[addr] = true
		timeout := cmp.Or(e.known[addr], seedTimeout)
		all.Go(func() {
			report, who, err := e.client.report(e.ctx, addr, timeout)
			e.mu.Lock()
			defer e.mu.Unlock()
			if err != nil && slices.Contains(e.clusters, who.Cluster) {
				s.Unready = append(s.Unready, err)
			}
			if given, _ := seeds.Split(addr); who.Cluster != 0 {
				s.Unanswered = slices.DeleteFunc(s.Unanswered, func(named string) bool { return named == given })
			}
			for _, next := range e.take(&s, addr, report) {
				visit(next.Addr)
			}
		})
	}
	hosts := seeds.Expand(e.ctx, e.client.seeds)
	e.mu.Lock()
	for _, addr := range slices.AppendSeq(hosts, maps.Keys(e.known)) {
		visit(addr)
	}
	e.mu.Unlock()
	all.Wait()
	return s, cmp.Or(e.ctx.Err(), e.checkAdvertised(s))
}

// checkAdvertised refuses copies that advertise the addresses of other processes. As a cluster of their own they
// could not reach each other. A survey of every node finds both processes by itself.
func (e *everyone) checkAdvertised(s recovery.Survey) error {
	for _, r := range s.Reports {
		if !e.onlySeeds || r.Addr == r.AnsweredAt || r.Frozen() {
			continue
		}
		if there, err := e.client.Identify(e.ctx, r.Addr); err == nil && there.Store != r.Store {
			return fmt.Errorf("n%d at %s advertises %s, where another process runs: "+
				"start it again with an --advertise of its own", r.ID, r.AnsweredAt, r.Addr)
		}
	}
	return nil
}

// take adds an address's answer to a survey, and returns the nodes to ask next. e.mu must be locked.
func (e *everyone) take(s *recovery.Survey, addr string, report *recovery.Report) []directory.Node {
	// Taking a slow node for a dead one is dear, but so is waiting for the dead in full at every survey.
	if e.known[addr] = seedTimeout; report == nil {
		e.known[addr] = rosterTimeout
	}
	if report == nil ||
		!slices.Contains(e.clusters, report.Cluster) && !slices.Contains(e.clusters, report.Prepared.Cluster) {
		return nil
	}
	if slices.ContainsFunc(s.Reports, func(r *recovery.Report) bool {
		return r.Addr == report.Addr && r.Store == report.Store
	}) {
		return nil // it has answered under another name
	}
	s.Reports = append(s.Reports, report)
	e.accept(report.Prepared.Cluster)
	if e.onlySeeds {
		return nil
	}
	return directory.Merge(report.Records).Fleet().Nodes
}

func (e *everyone) accept(cluster uint64) {
	if cluster != 0 && !slices.Contains(e.clusters, cluster) {
		e.clusters = append(e.clusters, cluster)
	}
}

// findCluster is Client.FindCluster for seeds that may be frozen, or half way to a cluster with a new id.
// If it fails, it also says why each seed that is a member gave no report.
func (e *everyone) findCluster() ([]error, error) {
	if len(e.clusters) > 0 {
		return nil, nil
	}
	var unready []error // e.mu guards it
	find := func(clusterOf func(*recovery.Report) uint64) error {
		return e.client.find(e.ctx, func(ctx context.Context, addr string) (seeds.Seed, error) {
			report, who, err := e.client.report(ctx, addr, seedTimeout)
			if err != nil && who.Cluster != 0 {
				e.mu.Lock()
				defer e.mu.Unlock()
				unready = append(unready, err)
			}
			if err != nil {
				return seeds.Seed{}, err
			}
			seed := seeds.Seed{Cluster: clusterOf(report)}
			for _, n := range directory.Merge(report.Records).Fleet().Nodes {
				seed.Nodes = append(seed.Nodes, n.Addr)
			}
			return seed, nil
		})
	}
	err := find(func(r *recovery.Report) uint64 { return r.Cluster })
	if errors.Is(err, ErrOtherCluster) {
		err = find(func(r *recovery.Report) uint64 { return cmp.Or(r.Prepared.Cluster, r.Cluster) })
	}
	if err == nil {
		e.accept(e.client.cluster.Load())
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clone(unready), err
}

// report asks a node for its report. That can take long, so the node must first show, within timeout, that it is there.
// Who it said that it is, if it did, is returned even with an error.
func (c *Client) report(
	ctx context.Context, addr string, timeout time.Duration,
) (_ *recovery.Report, _ Identity, _ error) {
	brief, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	who, err := c.Identify(brief, addr)
	if err != nil {
		if ctx.Err() == nil {
			c.hangUp(addr) // or the next call might be given this failure again, without a new dial
		}
		return nil, who, err
	}
	report, err := c.readReport(ctx, addr)
	return report, who, err
}

func (e *everyone) Send(to []*recovery.Report, order func(*recovery.Report) recovery.Order) error {
	failures := make([]error, len(to))
	var all sync.WaitGroup
	var plan *recovery.Plan
	var encoded []byte
	for i, node := range to {
		o := order(node)
		if o.Step == recovery.Prepare {
			e.accept(o.Plan.Cluster)
		}
		if o.Plan == nil || o.Plan != plan { // a plan is large, and the same for all
			plan, encoded = o.Plan, o.Append(nil)
		}
		whole := encoded
		all.Go(func() { failures[i] = e.client.sendOrder(e.ctx, node, o.Step, whole) })
	}
	all.Wait()
	return cmp.Or(failures...)
}
