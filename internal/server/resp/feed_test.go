package resp

import (
	"net"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/poller"
	"github.com/larchkv/larch/internal/server/reactor"
)

func TestAnUrgentWriteEndsTheWaitOfAFeedBeforeIt(t *testing.T) {
	for _, op := range []command.Op{command.Incr, command.Set, command.Del, command.Commit} {
		began := time.Now()
		c := &conn{Conn: &reactor.Conn{Socket: poller.NewConn(new(net.TCPConn))}, server: New(Config{}), next: new(task)}
		c.pipeline.head = &task{arrived: began, feed: &feedRead{waitEnds: began.Add(time.Minute)}}
		c.next.add("k", command.Command{Op: op})
		if c.cutWaitShort(); c.pipeline.head.feed.waitEnds.Sub(began) > time.Second {
			t.Errorf("%v waits for a minute", op)
		}
	}
}

func TestAReadOfTheFeedRefusesASecondLevel(t *testing.T) {
	cursor := command.Cursor{Sweep: command.Sweep{From: 1}}.String()
	if err := parseFeedRead(new(task), []string{cursor, "CROSSES", "0"}); err != nil {
		t.Fatal(err)
	}
	if err := parseFeedRead(new(task), []string{cursor, "CROSSES", "0", "crosses", "5"}); err == nil {
		t.Error("a read with two levels is accepted, and would miss the events of one")
	}
}
