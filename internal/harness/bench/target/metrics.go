package target

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

const scrapeTimeout = 3 * time.Second

// Metrics reads each node's /metrics. config is nil for a cluster without TLS.
func Metrics(cluster *adminclient.Client, config *tls.Config, token string) bench.MetricsReader {
	s := scraper{scheme: "http", token: token, http: &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{TLSClientConfig: config}}}
	if config != nil {
		s.scheme = "https"
	}
	var addrs []string
	return func(ctx context.Context) map[string]bench.Metrics {
		if len(addrs) == 0 {
			addrs = httpPorts(ctx, cluster)
		}
		all := map[string]bench.Metrics{}
		var mu sync.Mutex
		var scrapes sync.WaitGroup
		for _, addr := range addrs {
			scrapes.Go(func() {
				if m, err := s.scrape(ctx, addr); err == nil { // the next sample makes up for this one
					mu.Lock()
					defer mu.Unlock()
					all[addr] = m
				}
			})
		}
		scrapes.Wait()
		return all
	}
}

// httpPorts joins each node's HTTP port to the host that it advertises, since it may listen on all.
func httpPorts(ctx context.Context, cluster *adminclient.Client) (addrs []string) {
	status, err := cluster.Status(ctx)
	if err != nil {
		return nil
	}
	for _, n := range status.Nodes {
		host, _, _ := net.SplitHostPort(n.Addr)
		if _, port, err := net.SplitHostPort(n.HTTP); err == nil {
			addrs = append(addrs, net.JoinHostPort(host, port))
		}
	}
	return addrs
}

type scraper struct {
	http          *http.Client
	scheme, token string
}

func (s scraper) scrape(ctx context.Context, addr string) (bench.Metrics, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.scheme+"://"+addr+"/metrics", nil)
	if err != nil {
		return bench.Metrics{}, err
	}
	if s.token != "" {
		request.Header.Set("Authorization", "Bearer "+s.token)
	}
	response, err := s.http.Do(request)
	if err != nil {
		return bench.Metrics{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return bench.Metrics{}, fmt.Errorf("%s answered %s", addr, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	return pickMetrics(families), err
}

func pickMetrics(families map[string]*dto.MetricFamily) bench.Metrics {
	series := func(name, label string) []*dto.Metric {
		return slices.DeleteFunc(slices.Clone(families[name].GetMetric()), func(m *dto.Metric) bool {
			return label != "" && !slices.ContainsFunc(m.GetLabel(), func(l *dto.LabelPair) bool { return l.GetValue() == label })
		})
	}
	sum := func(name, label string) (n float64) {
		for _, m := range series(name, label) {
			n += m.GetCounter().GetValue() + m.GetGauge().GetValue() + m.GetUntyped().GetValue()
		}
		return n
	}
	m := bench.Metrics{
		CachedLookups: sum("larch_lookups_total", "cached"), StoreLookups: sum("larch_lookups_total", "store"),
		DiskReads: sum("larch_disk_reads_total", ""), Holds: sum("larch_holds", ""),
		WrittenBytes: sum("larch_disk_written_bytes_total", ""),
		OpenCarts:    sum("larch_carts_open", ""), Replicas: sum("larch_replicas", ""),
		StateBytes: sum("larch_state_bytes", ""), LogBytes: sum("larch_log_bytes", ""),
		BudgetBytes: sum("larch_memory_budget_bytes", ""), MachineBytes: sum("larch_machine_memory_bytes", ""),
	}
	for _, syncs := range series("larch_stage_seconds", "sync") {
		m.Syncs, m.SyncSeconds = float64(syncs.GetHistogram().GetSampleCount()), syncs.GetHistogram().GetSampleSum()
	}
	return m
}

// RoundTrip is the median time to open a TCP connection to these addresses, which only their kernels take part in.
func RoundTrip(ctx context.Context, addrs []string) time.Duration {
	const tries = 30
	var times []time.Duration
	for i := 0; i < tries && len(addrs) > 0; i++ {
		to, err := net.ResolveTCPAddr("tcp", addrs[i%len(addrs)])
		if err != nil {
			continue
		}
		began := time.Now()
		if conn, err := (&net.Dialer{Timeout: scrapeTimeout}).DialContext(ctx, "tcp", to.String()); err == nil {
			times = append(times, time.Since(began))
			conn.Close()
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)/2]
}
