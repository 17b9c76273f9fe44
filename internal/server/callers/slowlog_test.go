package callers

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
)

func openClient(t testing.TB, b *Board) *Client {
	socket, other := net.Pipe()
	t.Cleanup(func() { socket.Close(); other.Close() })
	return b.Open(Redis, socket)
}

func TestAFloodOfSlowCommandsIsThinnedAndItsSlowestKept(t *testing.T) {
	var b Board
	c, now := openClient(t, &b), time.Unix(1000, 0)
	for range 100 * commandsPerSecond {
		c.NoteSlow(now, &Command{Key: "one of many", Took: 30 * time.Millisecond})
	}
	c.NoteSlow(now, &Command{Key: "slowest", Took: time.Second})
	c.NoteSlow(now.Add(time.Second), &Command{Key: "later", Took: 30 * time.Millisecond})
	kept := b.Slow.Commands()
	if len(kept) != commandsPerSecond+2 || kept[0].Key != "later" || kept[1].Key != "slowest" {
		t.Errorf("%d are kept, and the newest are %+v", len(kept), kept[:2])
	}
}

func TestTheNewestCommandsAreKeptHoweverManyEntriesAreSlow(t *testing.T) {
	const commands = keptRecords + 10
	var b Board
	c := openClient(t, &b)
	for i := range commands {
		c.NoteSlow(time.Unix(int64(i), 0), &Command{Key: strings.Repeat("k", command.MaxKeyBytes), Took: time.Second})
		b.Slow.SlowEntry(observe.SlowEntry{Apply: time.Second})
	}
	kept := b.Slow.Commands()
	if len(kept) != keptRecords || b.Slow.CountCommands() != keptRecords {
		t.Fatalf("%d are kept", len(kept))
	}
	for i, r := range kept {
		if r.ID != int64(commands-i) || len(r.Key) != keptKeyBytes {
			t.Fatalf("record %d is %+v", i, r)
		}
	}
	b.Slow.ForgetCommands()
	c.NoteSlow(time.Now(), &Command{Took: time.Second})
	if kept = b.Slow.Commands(); len(kept) != 1 || kept[0].ID != commands+1 {
		t.Errorf("after a reset there are %+v", kept)
	}
}

func TestACommandsStagesAddUpToItsTime(t *testing.T) {
	var b Board
	openClient(t, &b).NoteSlow(time.Now(), &Command{
		Code: command.Insufficient, By: command.Credential{Record: "token/till"},
		Took: 100 * time.Millisecond, Connection: 10 * time.Millisecond, Reply: 5 * time.Millisecond,
		Spent: command.Spent{Leader: 2, Attempts: 3, Routing: 25, Queue: 1, Replicate: 50, Apply: 4},
	})
	const want = "api=redis token=till outcome=INSUFFICIENT leader=n2 attempts=3 " +
		"connection_ms=10 routing_ms=25 leader_ms=60 reply_ms=5 queue_ms=1 replicate_ms=50 apply_ms=4"
	if got := b.Slow.Commands()[0].Summary(); got != want {
		t.Errorf("the summary is %s", got)
	}
}

// BenchmarkReports times what a turn of a connection pays, and what a slow command does when all are slow.
func BenchmarkReports(b *testing.B) {
	c, now, by := openClient(b, new(Board)), time.Now(), command.Credential{Record: "token/till"}
	b.Run("turn", func(b *testing.B) {
		for b.Loop() {
			c.NoteCommands(now, 1, "STOCK.GET", by)
		}
	})
	b.Run("flood", func(b *testing.B) {
		call := &command.Call{Request: command.Request{Key: "k", Commands: []command.Command{{Op: command.StockGet}}}}
		for b.Loop() {
			c.NoteSlow(now, new(CommandOf(call, by, time.Second)))
		}
	})
}
