package transport

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/pace"
	"github.com/larchkv/larch/internal/peer"
	"github.com/larchkv/larch/internal/sched"
)

// BenchmarkEcho prices the send policy: one node asks, its peers echo. Rate 0 is a
// lone caller that waits for each answer; the others are Poisson arrivals a second.
// CPU covers both ends and the pacing of arrivals.
func BenchmarkEcho(b *testing.B) {
	for _, load := range []struct{ rate, peers int }{{0, 1}, {20_000, 8}, {100_000, 2}} {
		for _, pressure := range []int{0, math.MaxInt} {
			b.Run(fmt.Sprintf("rate=%d/peers=%d/beat=%v", load.rate, load.peers, pressure == 0), func(b *testing.B) {
				benchmarkEcho(b, load.rate, load.peers, pressure)
			})
		}
	}
}

func benchmarkEcho(b *testing.B, rate, peers, pressure int) {
	start := time.Now()
	var mu sync.Mutex
	var answered sync.WaitGroup
	took := make([]time.Duration, 0, b.N)
	asker := startNode(b, 100, func(c *Config) {
		c.Beat = pace.New(sched.NewSystem(), pressure)
		c.Mux.Handle(peer.Replica, func(_ keyspace.NodeID, message []byte) error {
			mu.Lock()
			defer mu.Unlock()
			took = append(took, time.Since(start)-time.Duration(binary.LittleEndian.Uint64(message)))
			answered.Done()
			return nil
		})
	})
	for id := range keyspace.NodeID(peers) {
		var n *testNode
		n = startNode(b, id+1, func(c *Config) {
			c.Beat = pace.New(sched.NewSystem(), pressure)
			c.Mux.Handle(peer.Replica, func(from keyspace.NodeID, message []byte) error {
				n.Send(from, peer.Replica, message)
				return nil
			})
		})
		asker.meet(n)
	}

	b.ResetTimer()
	message, before, due := make([]byte, 60), cpuTime(), time.Since(start)
	for range b.N {
		if rate > 0 {
			due += time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate))
			if wait := due - time.Since(start); wait > 0 { // time.Sleep would bunch arrivals by the millisecond
				pause := syscall.NsecToTimeval(int64(wait))
				syscall.Select(0, nil, nil, nil, &pause)
			}
		}
		answered.Add(1)
		binary.LittleEndian.PutUint64(message, uint64(time.Since(start)))
		asker.Send(keyspace.NodeID(1+rand.N(peers)), peer.Replica, message)
		if rate == 0 {
			answered.Wait()
		}
	}
	answered.Wait()
	slices.Sort(took)
	b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(took[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(took[b.N*99/100].Microseconds()), "p99-µs")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
