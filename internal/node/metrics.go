package node

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/observe"
)

// metrics is the observe.Observer that Prometheus reads. No series is per range.
type metrics struct {
	registry *prometheus.Registry
	events   *prometheus.CounterVec
	stages   *prometheus.HistogramVec
}

func newMetrics() *metrics {
	m := &metrics{
		registry: prometheus.NewRegistry(),
		events: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "larch_events_total", Help: "Things that happened to this node's replicas.",
		}, []string{"event"}),
		stages: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "larch_stage_seconds", Help: "Time spent in each stage of the pipeline; the busiest are sampled.",
			Buckets: prometheus.ExponentialBuckets(50e-6, 2, 18),
		}, []string{"stage"}),
	}
	m.registry.MustRegister(m.events, m.stages,
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

func (m *metrics) Event(e observe.Event, _ keyspace.RangeID) {
	m.events.WithLabelValues(string(e)).Inc()
}

func (m *metrics) Took(s observe.Stage, d time.Duration) {
	m.stages.WithLabelValues(string(s)).Observe(d.Seconds())
}

func (m *metrics) handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}
