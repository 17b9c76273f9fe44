package resp

import (
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// instant is a Submitter that does no work, so that only the port's own is left.
type instant struct{}

func (instant) Submit(calls []*command.Call) {
	for _, c := range calls {
		c.Status, c.Results = command.Done, c.Results[:0]
		for range c.Commands {
			c.Results = append(c.Results, command.Result{N: 120, Held: 3})
		}
	}
	command.FinishAll(calls)
}

// shoppers returns a function that sends a pipeline of the shop's commands on each connection, and reads the replies.
func shoppers(t testing.TB, connections, depth int) (exchange func()) {
	s := serve(t, instant{}, Config{})
	var pipeline, replies []byte
	for i := range depth {
		key := fmt.Sprintf("larchmont/store/0412/gtin/%014d", i*7919)
		if i%4 == 3 {
			pipeline = append(pipeline, encode("STOCK.RESERVE "+key+" di60Q6iFkJQTsSTITr1f9A 2 900000")...)
			replies = append(replies, ":120\r\n"...)
		} else {
			pipeline = append(pipeline, encode("STOCK.GET "+key)...)
			replies = append(replies, "*2\r\n:120\r\n:3\r\n"...)
		}
	}
	clients, got := make([]net.Conn, connections), make([]byte, len(replies))
	for i := range clients {
		c, err := net.Dial("tcp", s.address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		clients[i] = c
	}
	return func() {
		for _, c := range clients {
			c.Write(pipeline)
		}
		for _, c := range clients {
			if _, err := io.ReadFull(c, got); err != nil || string(got) != string(replies) {
				t.Fatalf("the replies are %q, %v", got, err)
			}
		}
	}
}

// The CPU time is the whole process's, with the clients' system calls.
func BenchmarkThePortAlone(b *testing.B) {
	cpuTime := func() time.Duration {
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for _, shape := range []struct{ connections, depth int }{{16, 64}, {600, 1}} {
		b.Run(fmt.Sprintf("%dx%d", shape.connections, shape.depth), func(b *testing.B) {
			exchange := shoppers(b, shape.connections, shape.depth)
			before := cpuTime()
			for b.Loop() {
				exchange()
			}
			b.ReportMetric(float64(cpuTime()-before)/float64(b.N*shape.connections*shape.depth), "CPU-ns/command")
		})
	}
}
