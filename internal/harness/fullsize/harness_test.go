//go:build failpoints

package fullsize

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// waitLimit is the promise: what waits longer than this has stalled.
const waitLimit = time.Minute

// cluster is three nodes with failpoints, which split and move nothing unasked.
type cluster struct {
	*devcluster.Cluster
	t      *testing.T
	admin  *adminclient.Client
	client *client.Client
}

func start(t *testing.T, tuning ...string) *cluster {
	t.Parallel()
	flags := []string{"--id-window=2h", "--replace-after=2h", "--split-size=100GiB", "--tune=still=true", "--tune=split-rate=0"}
	// At a shop's peak followers compare their leaders' saves, so here they do however light the load is.
	for _, setting := range append([]string{"compare-node-rate=0", "compare-range-rate=0"}, tuning...) {
		flags = append(flags, "--tune="+setting)
	}
	c := &cluster{t: t}
	c.Cluster = devtest.Start(t, devcluster.Config{Binary: devtest.Binary(t, "failpoints"), MemoryBytes: 1 << 30, Flags: flags})
	c.admin = c.Admin()
	c.admin.ProgressTimeout = waitLimit
	t.Cleanup(c.admin.Close)
	var err error
	c.client, err = client.Dial(c.bounded(), c.Addrs())
	c.must(err)
	t.Cleanup(func() { c.client.Close() })
	return c
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) bounded() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitLimit)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitLimit); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) || c.t.Failed() {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (c *cluster) ranges() []adminclient.Range {
	c.t.Helper()
	ranges, err := c.admin.Ranges(c.bounded())
	c.must(err)
	return ranges
}

func replicaOn(n *devcluster.Node, r adminclient.Range) adminclient.Replica {
	return r.Replicas[slices.IndexFunc(r.Replicas, func(replica adminclient.Replica) bool { return replica.Node == n.ID() })]
}

// converge requires that every replica is soon current, that checksums match, and that ranges start at just these keys.
func (c *cluster) converge(starts []string) {
	c.t.Helper()
	began := time.Now()
	c.must(c.admin.AwaitHealthy(c.bounded()))
	c.t.Logf("every replica was current after %v", time.Since(began).Round(time.Millisecond))
	verification, err := c.admin.Verify(c.t.Context())
	c.must(err)
	c.must(verification.Err())
	var got []string
	for _, r := range c.ranges()[1:] {
		got = append(got, r.Start)
	}
	if !slices.Equal(got, slices.Sorted(slices.Values(starts))) {
		c.t.Fatalf("%d splits made %d ranges, or made them at other keys", len(starts), len(got)+1)
	}
}

// awaitComparing waits until a node compares a save, so that what comes next meets followers that hold their entries.
func (c *cluster) awaitComparing(nodes ...*devcluster.Node) {
	c.t.Helper()
	var compares []failpoint
	for _, n := range nodes {
		compares = append(compares, c.set(n, observe.SaveAudited, when{}))
	}
	c.await("a follower compares a save", func() bool {
		return slices.ContainsFunc(compares, func(p failpoint) bool { return p.hits() > 0 })
	})
}

// when mirrors the node's failpoint.
type when struct {
	Range keyspace.RangeID
	Skip  int
	Stall bool
	Delay time.Duration
}

// Points that are not events.
const (
	disk    = observe.Event("disk")
	flushed = observe.Event(observe.Flush)
)

type failpoint struct {
	c   *cluster
	url string
}

func (c *cluster) set(n *devcluster.Node, point observe.Event, w when) failpoint {
	p := failpoint{c, "http://" + n.HTTP + "/failpoints/" + string(point)}
	body, _ := json.Marshal(w)
	p.call(http.MethodPut, body)
	return p
}

func (p failpoint) call(method string, body []byte) string {
	request, err := http.NewRequestWithContext(p.c.t.Context(), method, p.url, bytes.NewReader(body))
	p.c.must(err)
	request.Close = true // the node may be killed between two calls
	response, err := http.DefaultClient.Do(request)
	p.c.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		p.c.t.Fatalf("%s %s: %s %v", method, p.url, text, err)
	}
	return string(text)
}

func (p failpoint) hits() int {
	n, _ := strconv.Atoi(p.call(http.MethodGet, nil))
	return n
}

func (p failpoint) await() {
	p.c.t.Helper()
	p.c.await(p.url+" is hit", func() bool { return p.hits() > 0 })
}

func (p failpoint) release() { p.call(http.MethodDelete, nil) }

// load adds one to its keys, over and over. The n-th add to a key has the id n,
// and must answer n: so one that is lost or applied twice shows at the next.
type load struct {
	c       *cluster
	keys    []string
	counts  []atomic.Int64
	slowest atomic.Int64
	stopped atomic.Bool
	writers sync.WaitGroup
}

func (c *cluster) load(keys []string, writers int) *load {
	l := &load{c: c, keys: keys, counts: make([]atomic.Int64, len(keys))}
	for first := range writers {
		l.writers.Go(func() {
			for !l.stopped.Load() && !c.t.Failed() {
				for i := first; i < len(keys); i += writers {
					l.add(i, l.counts[i].Load()+1)
					l.counts[i].Add(1)
				}
			}
		})
	}
	c.t.Cleanup(l.stop)
	return l
}

func (l *load) add(i int, n int64) {
	for began := time.Now(); !l.c.t.Failed(); {
		got, err := l.c.client.StockAdd(context.Background(), l.keys[i], 1, strconv.FormatInt(n, 10))
		took := time.Since(began)
		for old := l.slowest.Load(); int64(took) > old && !l.slowest.CompareAndSwap(old, int64(took)); {
			old = l.slowest.Load()
		}
		if retry := errors.Is(err, client.ErrTryAgain) || errors.Is(err, client.ErrUnknown); !retry || took > waitLimit {
			if err != nil || got != n {
				l.c.t.Errorf("add %d to %s answered %d, %v, after %v", n, l.keys[i], got, err, took)
			}
			return
		}
	}
}

func (l *load) total() (n int64) {
	for i := range l.counts {
		n += l.counts[i].Load()
	}
	return n
}

// advance waits until every key has had n more adds. Each add has its own time limit.
func (l *load) advance(n int64) {
	targets := make([]int64, len(l.keys))
	for i := range targets {
		targets[i] = l.counts[i].Load() + n
	}
	for i := range targets {
		for l.counts[i].Load() < targets[i] {
			time.Sleep(5 * time.Millisecond)
			if l.c.t.Failed() {
				l.c.t.FailNow()
			}
		}
	}
}

func (l *load) stop() {
	l.stopped.Store(true)
	l.writers.Wait()
}

// finish stops the load, and requires that every key has its count and still knows its first id.
func (l *load) finish() {
	l.stop()
	for i, key := range l.keys {
		l.add(i, 1)
		stock, err := l.c.client.StockGet(l.c.t.Context(), key)
		if want := l.counts[i].Load(); err != nil || stock.OnHand != want {
			l.c.t.Fatalf("%s has %d after %d adds: %v", key, stock.OnHand, want, err)
		}
	}
	l.c.t.Logf("%d adds, each applied once; the slowest took %v", l.total(), time.Duration(l.slowest.Load()).Round(time.Millisecond))
}

func numbered(n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprintf("sku%05d", i))
	}
	return keys
}
