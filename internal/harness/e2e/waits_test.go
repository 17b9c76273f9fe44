package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
	larchpb "github.com/larchkv/larch/proto"
)

// This file runs one table of cases through all three APIs: every request ends by its deadline, and has no memory for
// a reply while it only waits.

const (
	// longWait is the longest that a node lets a reader wait. Whatever should end a wait must do so within half of it.
	longWait = time.Minute
	// waitRanges give a poll of the feed about 200 KB to claim.
	waitRanges = 48
)

// waitingAPI is one connection to a cluster's first node.
type waitingAPI struct {
	feedRead     func(ctx context.Context, cursor string, wait time.Duration) (events int, _ error)
	scan, exists func(context.Context) error
	// waitsInClient means that no node knows of a wait, or can end it.
	waitsInClient bool
}

var waitingAPIs = map[string]func(*cluster) waitingAPI{
	"Redis": func(c *cluster) waitingAPI {
		port := redis.NewClient(&redis.Options{
			Addr: c.Node(0).Resp, MaxRetries: -1, PoolSize: 1, ReadTimeout: 2 * longWait, ContextTimeoutEnabled: true,
		})
		c.t.Cleanup(func() { port.Close() })
		return waitingAPI{
			feedRead: func(ctx context.Context, cursor string, wait time.Duration) (int, error) {
				reply, err := port.Do(ctx, "FEED.READ", cursor, "LIMIT", 4000, "WAIT", wait.Milliseconds()).Slice()
				if err != nil {
					return 0, err
				}
				return len(reply[1].([]any)), nil
			},
			scan:   func(ctx context.Context) error { return port.Do(ctx, "RANGE", "", "").Err() },
			exists: func(ctx context.Context) error { return port.Exists(ctx, "k").Err() },
		}
	},
	"gRPC": func(c *cluster) waitingAPI {
		conn, err := grpc.NewClient(c.Node(0).Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
		must(c.t, err)
		c.t.Cleanup(func() { conn.Close() })
		api := larchpb.NewLarchClient(conn)
		return waitingAPI{
			feedRead: func(ctx context.Context, cursor string, wait time.Duration) (int, error) {
				reply, err := api.FeedRead(ctx, &larchpb.FeedReadRequest{Cursor: cursor, Limit: 4000, WaitMs: wait.Milliseconds()})
				return len(reply.GetEvents()), err
			},
			scan: func(ctx context.Context) error {
				_, err := api.Scan(ctx, &larchpb.ScanRequest{})
				return err
			},
			exists: func(ctx context.Context) error {
				_, err := api.Exists(ctx, &larchpb.KeyRequest{Key: []byte("k")})
				return err
			},
		}
	},
	"Go": func(c *cluster) waitingAPI {
		db, err := client.Dial(bounded(c.t), c.Addrs())
		must(c.t, err)
		c.t.Cleanup(func() { db.Close() })
		return waitingAPI{
			feedRead: func(ctx context.Context, cursor string, wait time.Duration) (int, error) {
				_, events, err := db.FeedRead(ctx, cursor, 4000, wait)
				return len(events), err
			},
			scan: func(ctx context.Context) error {
				for _, err := range db.Scan(ctx, "", "", 1) {
					return err
				}
				return nil
			},
			exists: func(ctx context.Context) error {
				_, err := db.Exists(ctx, "k")
				return err
			},
			waitsInClient: true,
		}
	},
}

// waitCase is a cluster, a cursor of its quiet feed, and a way to read it.
type waitCase struct {
	*cluster
	waitingAPI
	cursor string
}

// begin starts a request, and returns a function that awaits its end for half of longWait.
func (w waitCase) begin(request func(context.Context) error) (await func() error) {
	ended := make(chan error, 1)
	go func() { ended <- request(w.t.Context()) }()
	return func() error {
		w.t.Helper()
		select {
		case err := <-ended:
			return err
		case <-time.After(longWait / 2):
			w.t.Fatal("the request has not ended")
			return nil
		}
	}
}

// beginRead is begin for a read of the feed that should bring so many events.
func (w waitCase) beginRead(wait time.Duration, want int) (await func() error) {
	return w.begin(func(ctx context.Context) error {
		events, err := w.feedRead(ctx, w.cursor, wait)
		if err == nil && events != want {
			return fmt.Errorf("it gave %d events", events)
		}
		return err
	})
}

// awaitLittleMemory awaits a moment at which the node's requests have no more than a call or two need.
func (w waitCase) awaitLittleMemory() {
	w.t.Helper()
	used := regexp.MustCompile(`\nlarch_budget_used_bytes\S* (\S+)`)
	must(w.t, w.begin(func(ctx context.Context) error {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			page, err := http.Get("http://" + w.Node(0).HTTP + "/metrics")
			if err != nil {
				return err
			}
			text, _ := io.ReadAll(page.Body)
			page.Body.Close()
			if found := used.FindSubmatch(text); found == nil {
				return errors.New("the metric is missing")
			} else if bytes, _ := strconv.ParseFloat(string(found[1]), 64); bytes < 128<<10 {
				break
			}
		}
		return nil
	})())
}

var waitCases = map[string]struct {
	nodes int
	run   func(*testing.T, waitCase)
}{
	"quiet": {1, func(t *testing.T, w waitCase) {
		const wait = 4 * time.Second // longer than any deadline of the Redis port's
		began := time.Now()
		if must(t, w.beginRead(wait, 0)()); time.Since(began) < wait {
			t.Errorf("it waited for only %v", time.Since(began))
		}
	}},
	"woken": {1, func(t *testing.T, w waitCase) {
		await := w.beginRead(longWait, 1)
		time.Sleep(3 * time.Second)
		w.awaitLittleMemory()
		w.await("STOCK.ADD k40 1 delivery", "1")
		must(t, await())
		must(t, w.begin(w.scan)())
	}},
	"cancelled": {1, func(t *testing.T, w waitCase) {
		w.begin(func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			_, err := w.feedRead(ctx, w.cursor, longWait)
			return err
		})()
		w.awaitLittleMemory()
		must(t, w.begin(w.scan)())
	}},
	"stalled": {3, func(t *testing.T, w waitCase) {
		w.Node(1).Kill()
		w.Node(2).Kill()
		if read, next := w.beginRead(longWait, 0)(), w.begin(w.exists)(); read == nil || next == nil {
			t.Errorf("with no majority, the feed gave %v, and the next command %v", read, next)
		}
	}},
	"stopping": {1, func(t *testing.T, w waitCase) {
		must(t, w.begin(w.scan)()) // which connects
		await := w.beginRead(longWait, 0)
		time.Sleep(2 * time.Second)
		w.Node(0).Stop()
		if err := await(); !w.waitsInClient {
			must(t, err)
		}
	}},
}

func TestEveryWaitEndsInTimeAndHoldsNoMemory(t *testing.T) {
	t.Parallel()
	for name, test := range waitCases {
		for api, dial := range waitingAPIs {
			t.Run(name+"/"+api, func(t *testing.T) {
				t.Parallel()
				c := start(t, devcluster.Config{Nodes: test.nodes, MemoryBytes: 256 << 20})
				var boundaries strings.Builder
				for i := range waitRanges {
					fmt.Fprintf(&boundaries, " k%02d", i)
				}
				c.verb("split" + boundaries.String()).prints()
				w := waitCase{cluster: c, waitingAPI: dial(c)}
				eventually(t, func() (err error) {
					w.cursor, err = c.ports[0].Do(t.Context(), "FEED.START", "", "").Text()
					return err
				})
				test.run(t, w)
			})
		}
	}
}

func TestAWaitForEventsEndsForAPlainWriteBehindIt(t *testing.T) {
	t.Parallel()
	w := waitCase{cluster: start(t, devcluster.Config{Nodes: 1})}
	for readsBetween := range 2 {
		pipe := w.ports[0].Pipeline()
		pipe.Do(t.Context(), "FEED.READ", w.line(`FEED.START "" ""`), "WAIT", longWait.Milliseconds())
		for range readsBetween {
			pipe.Exists(t.Context(), "n")
		}
		pipe.Set(t.Context(), "n", 1, 0)
		err := w.begin(func(ctx context.Context) error { _, err := pipe.Exec(ctx); return err })()
		if _, answered := errors.AsType[redis.Error](err); !answered { // a busy machine may have it refused, but soon
			must(t, err)
		}
	}
}

func TestAReadOfTheFeedKeepsToTheGoClientsTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 8 * time.Second // longer than a router's own, so that a busy machine cannot fail the test
	c := start(t, devcluster.Config{Nodes: 1})
	db, err := client.Dial(bounded(t), c.Addrs(), client.WithTimeout(timeout))
	must(t, err)
	defer db.Close()
	c.Node(0).Kill()
	began := time.Now()
	if _, err := db.FeedStart(t.Context(), "", ""); err == nil || time.Since(began) < timeout-time.Second {
		t.Errorf("it gave %v after %v", err, time.Since(began))
	}
}
