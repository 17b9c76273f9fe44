package router_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
)

// ranges is a router.Source whose pages are answered in rounds.
type ranges struct {
	items       []command.Item
	ends, known []string // where ranges end, and those of the ends that Locate knows
	down        string   // a range's start, if not empty: it never answers
	out         []*command.Call
	read, peak  int // items in all pages; the most reply bytes that pages had at once
}

func (r *ranges) add(known bool, values ...string) {
	for i, v := range values {
		r.items = append(r.items, command.Item{Key: fmt.Sprintf("%03d/%03d", len(r.ends), i), Value: v})
	}
	end := fmt.Sprintf("%03d/~", len(r.ends))
	r.ends = append(r.ends, end)
	if known {
		r.known = append(r.known, end)
	}
}

func endAfter(ends []string, key string) string {
	if i := slices.IndexFunc(ends, func(end string) bool { return end > key }); i >= 0 {
		return ends[i]
	}
	return ""
}

func (r *ranges) Locate(q *command.Request) *keyspace.Descriptor {
	return span(2, 1, q.Key, endAfter(r.known, q.Key))
}

func (r *ranges) Start(c *command.Call, _ time.Duration) router.Ticket {
	r.out = append(r.out, c)
	return router.Ticket{}
}

// Cancel has no ticket to go by, but a Listing only ever cancels all that it has out.
func (r *ranges) Cancel(router.Ticket) { r.out = nil }

func (r *ranges) page(key string, c *command.Command) (res command.Result) {
	wanted := keyspace.Span{Start: key, End: c.End}
	if end := endAfter(r.ends, key); end != "" && wanted.Contains(end) {
		wanted.End, res.More, res.Value = end, true, end
	}
	bytes := 0
	for _, it := range r.items {
		if !wanted.Contains(it.Key) {
			continue
		}
		bytes += it.Size()
		switch {
		case int64(len(res.Items)) == c.N:
			return command.Result{Items: res.Items, More: true, Value: it.Key}
		case !c.Fits(bytes):
			return command.Result{Items: res.Items, More: true, Value: it.Key, N: int64(it.Size())}
		}
		res.Items = append(res.Items, it)
	}
	return res
}

// gather scans from the first key, and counts the round trips.
func (r *ranges) gather(t *testing.T, end string, limit int64, replyBytes int) (res command.Result, trips int) {
	synctest.Test(t, func(t *testing.T) {
		c, quit := new(command.Call), make(chan struct{})
		defer close(quit)
		c.Commands = []command.Command{{Op: command.Scan, End: end, N: limit}}
		go router.Gather(r, c, replyBytes, quit)
		for synctest.Wait(); len(r.out) > 0; trips++ {
			out, asked := r.out, 0
			r.out = nil
			for _, p := range slices.Backward(out) { // so that the Listing wakes only once all are answered
				asked += int(p.Commands[0].M)
				if r.down == "" || p.Key != r.down {
					p.Results = []command.Result{r.page(p.Key, &p.Commands[0])}
					r.read += len(p.Results[0].Items)
					p.Finish(command.Done)
				}
			}
			r.peak = max(r.peak, asked)
			synctest.Wait()
		}
		if len(c.Results) == 0 || c.Results[0].More && c.Results[0].Needs() == 0 && int64(len(c.Results[0].Items)) < limit {
			t.Fatal("the scan still waits")
		}
		res = c.Results[0]
	})
	return res, trips
}

func TestAScanReadsSmallRangesAtOnce(t *testing.T) {
	r := new(ranges)
	for i := range 300 {
		r.add(true, make([]string, i%4)...)
	}
	for _, limit := range []int64{math.MaxInt64, int64(len(r.items))} {
		replyBytes := router.FirstReplyBytes(r, "", &command.Command{Op: command.Scan, N: limit}, 4<<10, 32<<20)
		if res, trips := r.gather(t, "", limit, replyBytes); !slices.Equal(res.Items, r.items) || trips > 12 {
			t.Errorf("limit %d: got %d of %d items in %d round trips", limit, len(res.Items), len(r.items), trips)
		}
	}
}

func TestAScanOfThousandsOfEmptyRangesTakesFewRoundTrips(t *testing.T) {
	r := new(ranges)
	for i := range 3000 {
		r.ends = append(r.ends, fmt.Sprintf("%04d", i))
	}
	r.known = r.ends
	const limit = 10
	replyBytes := router.FirstReplyBytes(r, "", &command.Command{Op: command.CartScan, N: limit}, 4<<10, 32<<20)
	if _, trips := r.gather(t, "", limit, replyBytes); trips > 8 || r.peak > replyBytes {
		t.Errorf("it took %d round trips, and %d of %d bytes at once", trips, r.peak, replyBytes)
	}
}

func TestAScanNeitherReadsNorWaitsFarBeyondItsLimit(t *testing.T) {
	r := new(ranges)
	for range 300 {
		r.add(true, make([]string, 10)...)
	}
	r.gather(t, "", 25, 1<<20)
	if r.read > 40 {
		t.Errorf("read %d items for a limit of 25", r.read)
	}

	r = &ranges{down: "001/~"}
	r.add(true)
	r.add(true, "a", "b")
	r.add(true, "c")
	if res, _ := r.gather(t, "", 2, 1<<20); len(res.Items) != 2 {
		t.Errorf("got %v", res)
	}
}

func TestAScanIsRightWhateverTheSizesAndUnknownSplits(t *testing.T) {
	for seed := range uint64(500) {
		random, r := rand.New(rand.NewPCG(seed, 0)), new(ranges)
		skewed := func(bits int) int { return random.IntN(1 << random.IntN(bits)) }
		for range 40 {
			values := make([]string, skewed(6))
			for i := range values {
				values[i] = strings.Repeat("v", skewed(12))
			}
			r.add(random.IntN(4) > 0, values...)
		}
		end := []string{"", r.ends[random.IntN(40)], r.items[random.IntN(len(r.items))].Key}[random.IntN(3)]
		limit, replyBytes := int64(1+skewed(12)), 4096+skewed(20)
		res, _ := r.gather(t, end, limit, replyBytes)

		whole := ranges{items: r.items}
		want := whole.page("", &command.Command{End: end, N: limit, M: int64(replyBytes)})
		if !slices.Equal(res.Items, want.Items) || res.Needs() != want.Needs() || r.peak > replyBytes {
			t.Fatalf("seed %d: got %d items needing %d, with %d of %d bytes at once; want %d needing %d",
				seed, len(res.Items), res.Needs(), r.peak, replyBytes, len(want.Items), want.Needs())
		}
		if want.More && (!res.More || res.Value <= res.Items[len(res.Items)-1].Key || res.Value > want.Value) {
			t.Fatalf("seed %d: it says to go on from %q, and the next key is %q", seed, res.Value, want.Value)
		}
	}
}

// finishing is a router.Source that is just then ending each call, on a goroutine of its own.
type finishing struct{ sync.WaitGroup }

func (*finishing) Locate(*command.Request) *keyspace.Descriptor { return nil }
func (*finishing) Cancel(router.Ticket)                         {}

func (f *finishing) Start(c *command.Call, _ time.Duration) router.Ticket {
	f.Go(func() { c.Nonce, c.Stamp, c.Resent = command.Nonce{}, 0, false })
	return router.Ticket{}
}

// oversized is a router.Source whose next item fits in no page.
type oversized struct {
	ranges
	pages int
}

func (o *oversized) Start(c *command.Call, _ time.Duration) router.Ticket {
	o.pages++
	c.Results = []command.Result{{More: o.pages < 100, N: command.MaxItemBytes + 1, Value: c.Key}}
	c.Finish(command.Done)
	return router.Ticket{}
}

func TestAnItemThatFitsNoPageIsAskedForOnce(t *testing.T) {
	source, c := new(oversized), new(command.Call)
	c.Commands = []command.Command{{Op: command.Scan, N: 1}}
	if router.Gather(source, c, 8<<20, nil); c.Status != command.Unavailable || source.pages != 1 {
		t.Errorf("after %d pages, the listing ends with %+v", source.pages, c.Reply)
	}
}

// It is the race detector that fails this.
func TestAListingThatQuitsLeavesItsPageToTheRouter(t *testing.T) {
	source, quit := new(finishing), make(chan struct{})
	defer source.Wait()
	close(quit)
	l := router.Listing{Source: source, Key: "k", Command: command.Command{Op: command.Scan, N: 1}}
	for page := range l.Pages(quit) {
		if page.Status != command.Unavailable || page.Key != "k" {
			t.Errorf("the page is %+v", page)
		}
	}
}
