package console

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

const (
	// A report is given to all who ask within minSpan. After maxSpan, a rate would be old news.
	minSpan = period / 2
	maxSpan = 5 * period

	// Keys are looked for in a node's sampledRanges hottest ranges, and keptKeys are remembered.
	sampledRanges = 16
	keptKeys      = 256
	// keyFading is the share of a key's estimate that each report replaces.
	keyFading = 0.3
	// leastSightings tells a hot key from one that was merely drawn.
	leastSightings = 3
)

// source is the part of host.Host that a Meter reads.
type source interface {
	Traffic() []host.Traffic
	SampleForDisplay(keyspace.RangeID) []string
	Refused(command.Status) uint64
}

type clock interface{ Now() time.Duration }

// Meter turns one node's counters into rates. It works only when asked.
type Meter struct {
	clock     clock
	latencies func() []*adminpb.Bucket

	mu     sync.Mutex
	last   reading
	report *adminpb.TrafficReport
	keys   map[string]*estimate
}

// reading is a node's counters at one moment.
type reading struct {
	at        time.Duration
	traffic   []host.Traffic
	refused   uint64
	latencies []*adminpb.Bucket
}

type estimate struct {
	in              keyspace.RangeID
	rate, sightings float64
}

// NewMeter returns a Meter. latencies must return the same buckets in the same order each time.
func NewMeter(c clock, latencies func() []*adminpb.Bucket) *Meter {
	return &Meter{clock: c, latencies: latencies}
}

// Report describes the traffic since the last call. The result must not be changed.
func (m *Meter) Report(h *host.Host) *adminpb.TrafficReport { return m.measure(h) }

func (m *Meter) measure(h source) *adminpb.TrafficReport {
	m.mu.Lock()
	defer m.mu.Unlock()
	span := m.clock.Now() - m.last.at
	if m.report != nil && span < minSpan {
		return m.report
	}
	before, first := m.last, m.report == nil || span > maxSpan
	m.last = reading{
		at: m.clock.Now(), traffic: h.Traffic(), latencies: m.latencies(),
		refused: h.Refused(command.Unavailable) + h.Refused(command.Overloaded) + h.Refused(command.DiskFull),
	}
	if first {
		m.report, m.keys = &adminpb.TrafficReport{}, map[string]*estimate{}
	} else {
		m.report = m.last.since(before)
		m.report.Keys = m.hotKeys(h, m.report)
	}
	return m.report
}

func (r reading) since(before reading) *adminpb.TrafficReport {
	rate := func(now, then uint64) float32 {
		if now < then {
			then = 0 // the replica left, and came back
		}
		return float32(float64(now-then) / (r.at - before.at).Seconds())
	}
	p := &adminpb.TrafficReport{Refused: rate(r.refused, before.refused)}
	earlier := before.traffic // in order of id, like the later
	for _, now := range r.traffic {
		for len(earlier) > 0 && earlier[0].Range < now.Range {
			earlier = earlier[1:]
		}
		var then host.Traffic
		if len(earlier) > 0 && earlier[0].Range == now.Range {
			then = earlier[0]
		}
		if now != then && now.Range != keyspace.DirectoryRange {
			p.Ranges = append(p.Ranges, uint64(now.Range))
			p.Reads, p.Writes = append(p.Reads, rate(now.Reads, then.Reads)), append(p.Writes, rate(now.Writes, then.Writes))
		}
	}
	for i, b := range r.latencies {
		if b.Count > before.latencies[i].Count {
			p.Latencies = append(p.Latencies, &adminpb.Bucket{Stage: b.Stage, BoundSeconds: b.BoundSeconds, Count: b.Count - before.latencies[i].Count})
		}
	}
	return p
}

// hotKeys shares out each hot range's rate among the keys in its sample, and blends that with earlier reports.
func (m *Meter) hotKeys(h source, p *adminpb.TrafficReport) (hot []*adminpb.HotKey) {
	for _, e := range m.keys {
		e.rate, e.sightings = e.rate*(1-keyFading), e.sightings*(1-keyFading)
	}
	ranges := make([]int, len(p.Ranges))
	for i := range ranges {
		ranges[i] = i
	}
	rate := func(i int) float64 { return float64(p.Reads[i] + p.Writes[i]) }
	for _, i := range top(ranges, sampledRanges, rate) {
		id := keyspace.RangeID(p.Ranges[i])
		sample := h.SampleForDisplay(id)
		for _, key := range sample {
			if key == "" { // a listing or a feed, which has its share of the rate
				continue
			}
			e := cmp.Or(m.keys[key], &estimate{})
			m.keys[key] = &estimate{id, e.rate + keyFading*rate(i)/float64(len(sample)), e.sightings + 1}
		}
	}
	kept := map[string]*estimate{}
	for _, key := range top(slices.Collect(maps.Keys(m.keys)), keptKeys, func(key string) float64 { return m.keys[key].rate }) {
		e := m.keys[key]
		kept[key] = e
		if e.sightings >= leastSightings && len(hot) < listed {
			hot = append(hot, &adminpb.HotKey{Key: []byte(key), Range: uint64(e.in), Rate: float32(e.rate)})
		}
	}
	m.keys = kept
	return hot
}

// top sorts items, the heaviest first, and returns up to n of them.
func top[T any](items []T, n int, weight func(T) float64) []T {
	slices.SortFunc(items, func(a, b T) int { return cmp.Compare(weight(b), weight(a)) })
	return items[:min(n, len(items))]
}
