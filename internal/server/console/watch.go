package console

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/server/core"
)

const (
	period = time.Second
	// reportTimeout keeps a frozen node from making a period late.
	reportTimeout = period * 9 / 10

	// A status costs the nodes more the more is wrong, which is when they have least to spare.
	// So it is followed by a rest of restFactor times what it took, within these bounds.
	restFactor       = 10
	minRest, maxRest = period, 5 * period

	// listed is the length of the page's lists of ranges and keys.
	listed = 10
)

// watch follows a cluster for as long as somebody is looking.
type watch struct {
	member  *core.Member
	cluster *adminclient.Client

	mu        sync.Mutex
	version   uint64 // of the directory, as far as heat has learned it
	heat      *heat
	moments   []moment
	traffic   map[keyspace.NodeID]rates
	hotRanges []hotRange
	hotKeys   []hotKey
	health    health
}

type rates struct {
	Reads  float32 `json:"reads"`
	Writes float32 `json:"writes"`
}

func (r rates) plus(o rates) rates { return rates{r.Reads + o.Reads, r.Writes + o.Writes} }

// moment is the whole cluster over one period.
type moment struct {
	rates
	Refused float32            `json:"refused"`
	Ranges  int                `json:"ranges"`
	Stages  map[string]latency `json:"stages"`
}

// latency is in microseconds.
type latency struct {
	Median int64 `json:"p50"`
	Tail   int64 `json:"p99"`
}

type hotRange struct {
	Range keyspace.RangeID `json:"range"`
	Start string           `json:"start"`
	Node  keyspace.NodeID  `json:"node"`
	rates
}

type hotKey struct {
	Key   string           `json:"key"`
	Range keyspace.RangeID `json:"range"`
	Rate  float32          `json:"rate"`
}

type health struct {
	adminclient.Status        // with only the first of its gravest troubles
	Troubles           int    `json:"troubles"`
	Failure            string `json:"failure"` // why the status is old, if it is

	at    time.Time
	cores map[keyspace.NodeID]float64 // in use since the status before
}

func newWatch(m *core.Member, cluster *adminclient.Client) *watch {
	return &watch{member: m, cluster: cluster, heat: newHeat()}
}

// run watches until ctx ends, or retire says so.
func (w *watch) run(ctx context.Context, retire func() bool) {
	ctx, cancel := context.WithCancel(ctx)
	var checking sync.WaitGroup
	checking.Go(func() { w.checkHealth(ctx) })
	defer w.cluster.Close()
	defer checking.Wait()
	defer cancel()

	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for primed := false; ctx.Err() == nil && !retire(); primed = true {
		reports := w.cluster.TrafficReports(ctx, w.member.Cluster, w.member.Directory.Fleet(), reportTimeout)
		if primed { // the first report only starts the meters
			w.record(reports)
		}
		<-ticker.C
	}
}

func (w *watch) checkHealth(ctx context.Context) {
	for ctx.Err() == nil {
		began := time.Now()
		s, err := w.cluster.Status(ctx)
		w.mu.Lock()
		if err != nil {
			w.health.Failure = err.Error()
		} else {
			w.health = w.health.next(s, began)
		}
		w.mu.Unlock()
		select {
		case <-time.After(min(max(restFactor*time.Since(began), minRest), maxRest)):
		case <-ctx.Done():
		}
	}
}

func (h health) next(s *adminclient.Status, at time.Time) health {
	next := health{Status: *s, Troubles: len(s.Troubled), at: at, cores: map[keyspace.NodeID]float64{}}
	if slices.ContainsFunc(s.Troubled, func(t adminclient.Trouble) bool { return t.Unavailable }) {
		s.Troubled = slices.DeleteFunc(s.Troubled, func(t adminclient.Trouble) bool { return !t.Unavailable })
	}
	next.Troubled = slices.Clone(s.Troubled[:min(listed, len(s.Troubled))])
	used := map[keyspace.NodeID]float64{}
	for _, n := range h.Nodes {
		used[n.ID] = n.CPUSeconds
	}
	for _, n := range s.Nodes {
		if before := used[n.ID]; before > 0 {
			next.cores[n.ID] = max(0, n.CPUSeconds-before) / at.Sub(h.at).Seconds()
		}
	}
	return next
}

// learnRanges takes in what has changed in this node's copy of the directory.
func (w *watch) learnRanges() {
	version := w.member.Directory.Version()
	if version == w.version {
		return
	}
	standing := map[keyspace.RangeID]bool{}
	for _, d := range w.member.Directory.Ranges() {
		standing[d.ID] = true
		w.heat.learn(d)
	}
	w.heat.keepOnly(standing)
	w.version = version
}

func (w *watch) record(reports map[keyspace.NodeID]*adminpb.TrafficReport) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.learnRanges()
	now := moment{Ranges: len(w.heat.ranges)}
	var busy []hotRange
	var buckets []*adminpb.Bucket
	keys := map[string]hotKey{}
	w.traffic = map[keyspace.NodeID]rates{}
	for node, p := range reports {
		var served rates
		for i := range min(len(p.Ranges), len(p.Reads), len(p.Writes)) {
			r := hotRange{Range: keyspace.RangeID(p.Ranges[i]), Node: node, rates: rates{p.Reads[i], p.Writes[i]}}
			busy, served = append(busy, r), served.plus(r.rates)
		}
		for _, k := range p.Keys { // one that has moved fades on one node as it rises on another
			key := legible(string(k.Key))
			keys[key] = hotKey{key, w.heat.holder(string(k.Key)), keys[key].Rate + k.Rate}
		}
		w.traffic[node], now.rates, now.Refused = served, now.plus(served), now.Refused+p.Refused
		buckets = append(buckets, p.Latencies...)
	}
	now.Stages = summarize(buckets)
	w.moments = recent(w.moments, now)
	w.heat.record(busy)
	w.hotKeys = top(slices.Collect(maps.Values(keys)), listed, func(k hotKey) float64 { return float64(k.Rate) })
	w.hotRanges = slices.Clone(top(busy, listed, func(r hotRange) float64 { return float64(r.Reads + r.Writes) }))
	for i, r := range w.hotRanges {
		if d := w.member.Directory.Range(r.Range); d != nil {
			w.hotRanges[i].Start = legible(d.Start)
		}
	}
}

// summarize adds up the nodes' histograms before it takes percentiles, which cannot be added.
func summarize(buckets []*adminpb.Bucket) map[string]latency {
	counts := map[string]map[float64]float64{}
	for _, b := range buckets {
		if counts[b.Stage] == nil {
			counts[b.Stage] = map[float64]float64{}
		}
		counts[b.Stage][b.BoundSeconds] += float64(b.Count)
	}
	stages := map[string]latency{}
	for stage, histogram := range counts {
		stages[stage] = latency{quantile(histogram, 0.5), quantile(histogram, 0.99)}
	}
	return stages
}

func quantile(histogram map[float64]float64, q float64) (microseconds int64) {
	var rank float64
	for _, count := range histogram {
		rank += q * count
	}
	for _, bound := range slices.Sorted(maps.Keys(histogram)) {
		count := histogram[bound]
		if rank <= count {
			return int64(bound * math.Exp2(rank/count-1) * 1e6)
		}
		rank -= count
	}
	return 0
}

// view is all that the page shows, but for the one range that it inspects.
type view struct {
	Version   string                      `json:"version"`
	Self      keyspace.NodeID             `json:"self"`
	Health    health                      `json:"health"`
	Cores     map[keyspace.NodeID]float64 `json:"cores"`
	Traffic   map[keyspace.NodeID]rates   `json:"traffic"`
	Moments   []moment                    `json:"moments"`
	Heat      heatMap                     `json:"heat"`
	HotRanges []hotRange                  `json:"hot_ranges"`
	HotKeys   []hotKey                    `json:"hot_keys"`
}

// view may share with the watch whatever the watch replaces and never changes.
func (w *watch) view(from, to keyspace.RangeID) view {
	w.mu.Lock()
	defer w.mu.Unlock()
	return view{
		Self: w.member.Node, Health: w.health, Cores: w.health.cores, Traffic: w.traffic, Moments: slices.Clone(w.moments),
		Heat: w.heat.draw(from, to), HotRanges: w.hotRanges, HotKeys: w.hotKeys,
	}
}

func (w *watch) holder(key string) keyspace.RangeID {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.learnRanges()
	return w.heat.holder(key)
}
