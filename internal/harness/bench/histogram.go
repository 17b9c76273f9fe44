package bench

import (
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// Histogram holds latencies in microseconds, to within 1%. In JSON it is
// HdrHistogram's compressed form, which other tools read too.
type Histogram struct{ *hdr.Histogram }

const maxLatency = time.Hour

// NewHistogram returns an empty one.
func NewHistogram() Histogram { return Histogram{hdr.New(1, maxLatency.Microseconds(), 2)} }

// Record counts one latency.
func (h Histogram) Record(d time.Duration) { h.recordMany(d, 1) }

func (h Histogram) recordMany(d time.Duration, n int) {
	_ = h.RecordValues(min(max(d, 0), maxLatency).Microseconds(), int64(n)) // fails only out of range
}

// MarshalText implements encoding.TextMarshaler.
func (h Histogram) MarshalText() ([]byte, error) {
	return h.Encode(hdr.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.Histogram, err = hdr.Decode(text)
	return err
}

// Latency sums up some answered commands. Times are in milliseconds.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p99_9_ms"`
	Max   float64 `json:"max_ms"`
}

func (h Histogram) latency() Latency {
	at := func(percent float64) float64 { return float64(h.ValueAtPercentile(percent)) / 1000 }
	return Latency{Count: h.TotalCount(), P50: at(50), P99: at(99), P999: at(99.9), Max: float64(h.Max()) / 1000}
}

// hopeless reports whether, with this share of a trial done, the p99 will be over the limit however well the rest goes.
func (h Histogram) hopeless(done float64) bool {
	const slowShare = 1.1 // percent; a little over one, since the final count is a forecast
	return float64(h.ValueAtPercentile(100-min(100, slowShare/done)))/1000 > MaxP99Millis
}

// worst joins two summaries without their histograms, so its percentiles are upper bounds.
func (l Latency) worst(o Latency) Latency {
	return Latency{l.Count + o.Count, max(l.P50, o.P50), max(l.P99, o.P99), max(l.P999, o.P999), max(l.Max, o.Max)}
}
