package node

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/server/callers"
)

// maxScrapes bounds the scrapes in progress, each of which visits every replica. More are refused.
const maxScrapes = 4

// earlyEvents have their counters from the start: some because they are too frequent to
// look up under a lock, the rest because Prometheus cannot see a rise from nothing to one.
var earlyEvents = []observe.Event{
	observe.ApplyStarting, observe.StateSaved, observe.HoldExpired, observe.RepeatAnswered, observe.RowFetched,
	observe.Campaigned, observe.Elected, observe.SplitPublished, observe.SnapshotSent, observe.SnapshotInstalled,
	observe.MembersChanged, observe.StaleRefused, observe.ChecksumMismatch,
	observe.SaveAudited, observe.SaveLate, observe.SaveDisputed,
	observe.MergeCommitted, observe.RangeThawed, observe.ReplicaStranded,
}

// metrics is the observe.Observer that Prometheus reads. No series is per range.
type metrics struct {
	callers  callers.Board
	registry *prometheus.Registry
	events   *prometheus.CounterVec
	// These never change.
	early  map[observe.Event]prometheus.Counter
	stages map[observe.Stage]prometheus.Histogram
}

func newMetrics(version string) *metrics {
	m := &metrics{
		registry: prometheus.NewRegistry(),
		events: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "larch_events_total", Help: "Things that happened to this node's replicas: elections, splits, snapshots and more.",
		}, []string{"event"}),
		early: map[observe.Event]prometheus.Counter{}, stages: map[observe.Stage]prometheus.Histogram{},
	}
	for _, e := range earlyEvents {
		m.early[e] = m.events.WithLabelValues(string(e))
	}
	for _, s := range observe.Stages {
		m.stages[s] = prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "larch_stage_seconds", Help: "Time spent in each stage of the pipeline; the busiest are sampled.",
			ConstLabels: prometheus.Labels{"stage": string(s)}, Buckets: prometheus.ExponentialBuckets(25e-6, 2, 19),
		})
		m.registry.MustRegister(m.stages[s])
	}
	build := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "larch_build_info", Help: "The version of this node's binary.", ConstLabels: prometheus.Labels{"version": version},
	}, func() float64 { return 1 })
	m.registry.MustRegister(m.events, build, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

func (m *metrics) Event(e observe.Event, _ keyspace.RangeID) {
	counter := m.early[e]
	if counter == nil {
		counter = m.events.WithLabelValues(string(e))
	}
	counter.Inc()
}

func (m *metrics) Took(s observe.Stage, d time.Duration) {
	m.stages[s].Observe(d.Seconds())
	if s == observe.Sync {
		m.callers.Slow.NoteSync(d)
	}
}

func (m *metrics) SlowEntry(e observe.SlowEntry) { m.callers.Slow.SlowEntry(e) }

// latencies returns every bucket of every stage, counted since the process started.
func (m *metrics) latencies() (buckets []*adminpb.Bucket) {
	for _, s := range observe.Stages {
		var series dto.Metric
		m.stages[s].Write(&series)
		var below uint64
		for _, b := range series.Histogram.Bucket {
			buckets = append(buckets, &adminpb.Bucket{Stage: string(s), BoundSeconds: b.GetUpperBound(), Count: b.GetCumulativeCount() - below})
			below = b.GetCumulativeCount()
		}
		buckets[len(buckets)-1].Count += series.Histogram.GetSampleCount() - below // those off the scale
	}
	return buckets
}

func (m *metrics) handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
}
