package chaos

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

const (
	watchPeriod  = time.Second
	watchTimeout = 5 * time.Second

	// unreachable is all that can be said of a fault that came from elsewhere.
	unreachable = "unreachable"
)

// watcher keeps a recent picture of the cluster, by which faults are aimed, and counts what its nodes do.
type watcher struct {
	admin   *adminclient.Client
	ledger  *ledger
	cancel  context.CancelFunc
	running sync.WaitGroup

	web           *http.Transport // to the nodes' metrics
	scheme, token string

	// outages is nil unless faults come from elsewhere. It ends the record of each absent node's absence.
	outages map[keyspace.NodeID]func()
	counted map[keyspace.NodeID]map[observe.Event]int

	mu        sync.Mutex
	nodes     []adminclient.NodeStatus
	redis     map[keyspace.NodeID]string // kept while a node is away
	ranges    []adminclient.Range
	directory adminclient.Range
}

func watch(ctx context.Context, r *run) (*watcher, error) {
	w := &watcher{
		admin: r.admin, ledger: r.ledger, counted: map[keyspace.NodeID]map[observe.Event]int{},
		web: &http.Transport{TLSClientConfig: r.TLS}, scheme: "http",
	}
	if r.TLS != nil {
		w.scheme, w.token = "https", r.Token
	}
	if r.lab == nil {
		w.outages = map[keyspace.NodeID]func(){}
	}
	if err := w.lookAtNodes(ctx); err != nil {
		return nil, err
	}
	if len(w.redisAddrs()) == 0 {
		return nil, errors.New("no node has a Redis port: start them with --resp")
	}
	ctx, w.cancel = context.WithCancel(ctx)
	for _, look := range []func(context.Context) error{w.lookAtNodes, w.lookAtRanges, w.countEvents} {
		w.running.Go(func() {
			for sleep(ctx, watchPeriod) {
				ctx, cancel := context.WithTimeout(ctx, watchTimeout)
				_ = look(ctx) // the last picture will do
				cancel()
			}
		})
	}
	return w, nil
}

func (w *watcher) stop() {
	w.cancel()
	w.running.Wait()
	w.web.CloseIdleConnections()
}

func (w *watcher) lookAtNodes(ctx context.Context) error {
	status, err := w.admin.Status(ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		w.nodes = status.Nodes
		redis := map[keyspace.NodeID]string{}
		for _, n := range w.nodes {
			redis[n.ID] = cmp.Or(n.Resp, w.redis[n.ID])
		}
		w.redis = redis
	}
	if w.outages == nil || errors.Is(ctx.Err(), context.Canceled) {
		return err
	}
	for _, n := range w.nodes {
		switch end, live := w.outages[n.ID], n.Live && err == nil; {
		case !live && end == nil:
			w.outages[n.ID] = w.ledger.beginFault(unreachable, fmt.Sprint("n", n.ID))
		case live && end != nil:
			end()
			delete(w.outages, n.ID)
		}
	}
	return err
}

func (w *watcher) lookAtRanges(ctx context.Context) error {
	if w.outages != nil {
		return nil // there is nothing to aim
	}
	ranges, err := w.admin.Ranges(ctx)
	if err != nil {
		return err
	}
	directory, err := w.admin.Directory(ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ranges = ranges
	if err == nil {
		w.directory = directory
	}
	return err
}

// countEvents misses what a node did just before it was killed, so its counts are lower bounds.
func (w *watcher) countEvents(ctx context.Context) error {
	w.mu.Lock()
	nodes := w.nodes
	w.mu.Unlock()
	for _, n := range nodes {
		now, before := w.scrape(ctx, n.HTTP), w.counted[n.ID]
		if now == nil {
			continue
		}
		w.counted[n.ID] = now
		if before == nil && w.outages != nil {
			continue // all that came before this run
		}
		for event, count := range before {
			if now[event] < count {
				before = nil // it has restarted
			}
		}
		for event, count := range now {
			w.ledger.countEvent(event, count-before[event])
		}
	}
	return nil
}

// scrape returns a node's counts of events since it started, or nil if it does not say.
func (w *watcher) scrape(ctx context.Context, addr string) map[observe.Event]int {
	const timeout = 300 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, w.scheme+"://"+addr+"/metrics", nil)
	if err != nil {
		return nil
	}
	if w.token != "" {
		request.Header.Set("Authorization", "Bearer "+w.token)
	}
	response, err := w.web.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	counts, lines := map[observe.Event]int{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		var event string
		var count float64
		if _, err := fmt.Sscanf(lines.Text(), "larch_events_total{event=%q} %g", &event, &count); err == nil {
			counts[observe.Event(event)] = int(count)
		}
	}
	if lines.Err() != nil {
		return nil
	}
	return counts
}

func (w *watcher) redisAddrs() (addrs []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, n := range w.nodes {
		if addr := w.redis[n.ID]; addr != "" {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// holders lists the nodes that had a key's range, its leader first.
func (w *watcher) holders(key string) []keyspace.NodeID {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := sort.Search(len(w.ranges), func(i int) bool { return w.ranges[i].Start > key })
	if i == 0 {
		return nil
	}
	return voters(w.ranges[i-1])
}

func (w *watcher) directoryHolders() []keyspace.NodeID {
	w.mu.Lock()
	defer w.mu.Unlock()
	return voters(w.directory)
}

func voters(r adminclient.Range) (ids []keyspace.NodeID) {
	for _, replica := range r.Replicas {
		if replica.Node == r.Leader {
			ids = slices.Insert(ids, 0, replica.Node)
		} else if !replica.Learner {
			ids = append(ids, replica.Node)
		}
	}
	return ids
}
