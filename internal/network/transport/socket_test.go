package transport

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/network/peer"
)

func TestWhatASenderCannotWriteAtOnceFollowsWithoutIt(t *testing.T) {
	t.Parallel()
	a := startNode(t, 1, func(cfg *Config) {
		cfg.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err == nil {
				err = conn.(*net.TCPConn).SetWriteBuffer(4 << 10)
			}
			return conn, err
		}
	})
	stopped, resume := make(chan struct{}), make(chan struct{})
	b := startNode(t, 2, func(cfg *Config) {
		cfg.Mux.Handle(peer.Round, func(keyspace.NodeID, []byte) error {
			stopped <- struct{}{}
			<-resume
			return nil
		})
	})
	a.meet(b)
	const size = maxHurriedBytes - 100
	for _, count := range []int{1, 4} {
		a.Send(2, peer.Round, nil)
		<-stopped
		for i := range count {
			a.Send(2, peer.Replica, numbered(i, size)) // if this waited for the reader, it would wait for ever
		}
		resume <- struct{}{}
		for i := range count {
			if !bytes.Equal(b.next(t).message, numbered(i, size)) {
				t.Fatalf("message %d of %d is wrong", i, count)
			}
		}
	}
}

// Otherwise a backed-up pool would hold up the heartbeats behind them, and peers would be taken for dead.
func TestAReaderDoesNotJoinABusyPoolBetweenFramesThatHaveArrived(t *testing.T) {
	t.Parallel()
	const frames = 500
	var joins atomic.Int64
	allSent := make(chan struct{})
	a, b := startNode(t, 1), startNode(t, 2, func(cfg *Config) {
		cfg.Join = func(task sched.Task) {
			joins.Add(1)
			task.Run()
			<-allSent
		}
	})
	a.meet(b)
	a.Send(2, peer.Replica, nil)
	b.next(t)
	for range frames {
		a.Send(2, peer.Replica, nil)
	}
	close(allSent)
	for range frames {
		b.next(t)
	}
	if n := joins.Load(); n == 0 || n > frames/4 {
		t.Errorf("it joined %d times for %d frames", n, frames)
	}
}
