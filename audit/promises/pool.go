//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/larchkv/larch/client"
)

// This file has the trials of a buffer pool that is full. The pool borrows the memory that the heap does not need,
// and must give it back in time when a flood comes. Its pages are replaced all the while, under readers with no lock.

const poolValueBytes, poolRanges = 800, 24

func poolKey(row int) string { return fmt.Sprintf("pool/%02d/%07d", row%poolRanges, row) }

// poolValue is a row's own, and cannot be compressed.
func poolValue(row int) (value []byte) {
	for r := rand.NewPCG(uint64(row), 0); len(value) < poolValueBytes; {
		value = binary.LittleEndian.AppendUint64(value, r.Uint64())
	}
	return value
}

// fullPool stores more rows than fit in memory, and reads them at random through floods and a node's death.
// The floods prove nothing unless each node is near its budget by then, and its pool has grown beyond leastPoolMiB.
func (t *Trial) fullPool(nodes, budgetMiB, rowsMiB, leastPoolMiB int) {
	t.replicas, t.flags = nodes, []string{"--memory", fmt.Sprint(budgetMiB, "MiB")}
	t.open(nodes)
	var err error
	t.client, err = t.dialClient(context.Background(), t.token)
	t.need("no-client", err == nil, err)
	defer t.client.Close()
	rows := rowsMiB << 20 / poolValueBytes
	t.storePoolRows(rows)

	ctx, stop := context.WithCancel(context.Background())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for range 256 {
		readers.Go(func() {
			for ctx.Err() == nil {
				row := rand.IntN(rows)
				if got, err := t.client.Do(ctx, client.Get(poolKey(row))); err == nil {
					right := bytes.Equal(got.Value, poolValue(row))
					t.judge("P11", t.name+"/wrong-value", right, "row %d at %v: %.40q", row, now(), got.Value)
				}
			}
		})
	}
	checkMemory := func(after string) {
		for _, n := range t.all() {
			if n.running() {
				peak := n.peakMiB()
				say("%s: after %s, %s has a pool of %d MiB and a peak of %d", t.name, after, n.name, n.poolMiB(), peak)
				t.expect("memory", peak <= budgetMiB*11/10, n.name, "reached", peak, "MiB after", after)
			}
		}
	}
	t.wait(15, 16)
	for _, n := range t.all() {
		isFull := n.poolMiB() > leastPoolMiB && n.peakMiB() > budgetMiB*8/10
		t.expect("pool-not-full", isFull, n.name, "has a pool of", n.poolMiB(), "MiB and a peak of", n.peakMiB())
	}
	checkMemory("reads")
	t.floodWithLargeValues(8 * time.Second)
	checkMemory("a flood")
	t.kill(t.few...)
	t.wait(5, 6)
	t.start(t.few...)
	t.settle()
	t.wait(10, 11)
	checkMemory("a restart")
	t.floodWithLargeValues(8 * time.Second)
	checkMemory("a second flood")
	t.audit()
	checkMemory("verify")
}

func (t *Trial) storePoolRows(rows int) {
	const writers = 256
	verb := []string{"split"}
	for row := range poolRanges {
		verb = append(verb, poolKey(row))
	}
	t.do(verb...)
	var writing sync.WaitGroup
	for first := range writers {
		writing.Go(func() {
			for row := first; row < rows; row += writers {
				stored := soon(time.Minute, func() bool {
					_, err := t.client.Do(context.Background(), client.Set(poolKey(row), poolValue(row)))
					return err == nil
				})
				if !stored {
					t.need("not-stored", false, poolKey(row))
				}
			}
		})
	}
	writing.Wait()
}

// floodWithLargeValues has 300 callers write and read values of up to 1 MiB, through every interface.
func (t *Trial) floodWithLargeValues(length time.Duration) {
	load, end := &Load{Cluster: t.Cluster}, now()+length
	var callers sync.WaitGroup
	for i := range 300 {
		callers.Go(func() {
			way, n := []string{"redis", "go", "grpc"}[i%3], t.all()[i/3%len(t.all())]
			row := i % 20
			key, value := poolKey(row)+"/large", fmt.Sprint("B", row, ":", 1<<20>>(row%4))
			for stored := false; now() < end; {
				if !stored || rand.IntN(50) == 0 {
					o := load.attempt(way, n, answerWithin, never, []string{"SET", key, value})
					stored = o != nil && o.Reply == "OK"
				} else if o := load.attempt(way, n, answerWithin, never, []string{"GET", key}); o != nil && o.answered() {
					t.judge("P11", t.name+"/wrong-large-value", o.Reply == "$"+value, "%v", o)
				}
			}
		})
	}
	callers.Wait()
}

func (n *Node) peakMiB() int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid))
	peak, _ := peakMiB(string(status))
	return peak
}

func (n *Node) poolMiB() int { return int(n.metrics()["larch_buffer_pool_bytes"]) >> 20 }
