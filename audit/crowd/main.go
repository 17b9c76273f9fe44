// Crowd is the audit's way in at the APIs that Python lacks. Hundreds of callers read a few
// counts through the Go client, gRPC and the Redis ports at once, while one for each count adds ones to it.
//
// It judges nothing. Until it is interrupted, it writes a line for every answer:
//
//	API KEY LEAST COUNT MOST
//
// LEAST follows from the highest count that anybody had been told when the command left, and MOST
// from the additions that had been sent, and not refused, when its answer came.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/client"
)

const (
	counts   = 96
	spacing  = 1_000_000_000 // between the counts, so that one key's answer cannot pass for another's
	timeout  = 2 * time.Second
	noAnswer = -1
)

type count struct {
	key         string
	stock       bool
	least, most atomic.Int64
}

type record struct {
	mu  sync.Mutex
	out *bufio.Writer
}

func (r *record) note(d api, c *count, least, answer int64) {
	most := c.most.Load()
	for known := c.least.Load(); known < answer && answer <= most; known = c.least.Load() {
		c.least.CompareAndSwap(known, answer)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintln(r.out, d.name(), c.key, least, answer, most)
}

func main() {
	addrs := flag.String("addr", "", "the nodes' own ports, with commas between")
	resps := flag.String("resp", "", "their Redis ports")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()

	larch, err := client.Dial(ctx, strings.Split(*addrs, ","), client.WithTimeout(timeout))
	must(err)
	apis := openAPIs(larch, strings.Split(*addrs, ","), strings.Split(*resps, ","))
	all, r := createCounts(ctx, larch), &record{out: bufio.NewWriter(os.Stdout)}
	var callers sync.WaitGroup
	for i, c := range all {
		callers.Go(func() {
			repeat(ctx, 10*time.Millisecond, func(ctx context.Context) { add(ctx, apis[i%len(apis)], c, r) })
		})
	}
	for _, d := range apis {
		readers, keysEach := d.crowd()
		for range readers {
			callers.Go(func() {
				repeat(ctx, 40*time.Millisecond, func(ctx context.Context) { read(ctx, d, pick(all, keysEach), r) })
			})
		}
	}
	callers.Wait()
	must(r.out.Flush())
}

func createCounts(ctx context.Context, larch *client.Client) []*count {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	all := make([]*count, counts)
	for i := range all {
		c, first := &count{key: fmt.Sprintf("crowd/%02d", i), stock: i%2 == 0}, int64(i+1)*spacing
		_, err := larch.Do(ctx, addition(c, first))
		must(err)
		c.least.Store(first)
		c.most.Store(first)
		all[i] = c
	}
	return all
}

func repeat(ctx context.Context, longestRest time.Duration, turn func(context.Context)) {
	for ctx.Err() == nil {
		bounded, cancel := context.WithTimeout(ctx, timeout)
		turn(bounded)
		cancel()
		time.Sleep(rand.N(longestRest))
	}
}

func pick(all []*count, most int) []*count {
	some := make([]*count, 1+rand.N(most))
	for i := range some {
		some[i] = all[rand.N(len(all))]
	}
	return some
}

func add(ctx context.Context, d api, c *count, r *record) {
	least := c.least.Load() + 1
	c.most.Add(1)
	if answer, refused := d.add(ctx, c); refused {
		c.most.Add(-1)
	} else if answer != noAnswer {
		r.note(d, c, least, answer)
	}
}

func read(ctx context.Context, d api, some []*count, r *record) {
	least := make([]int64, len(some))
	for i, c := range some {
		least[i] = c.least.Load()
	}
	for i, answer := range d.read(ctx, some) {
		if answer != noAnswer {
			r.note(d, some[i], least[i], answer)
		}
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
