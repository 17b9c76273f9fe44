package transport

import (
	"bytes"
	"context"
	"net"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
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
