package e2e

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
	larchpb "github.com/larchkv/larch/proto"
)

// crowd opens more connections than a small node has places, from a host of its own. Each sends only a few bytes.
func crowd(t *testing.T, addr, greeting string) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}
	for range 200 {
		conn, err := dialer.Dial("tcp", addr)
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		fmt.Fprint(conn, greeting)
		time.Sleep(time.Millisecond) // so that few are displaced before they have a place
	}
}

func TestCallersWithoutATokenCannotKeepOthersOut(t *testing.T) {
	t.Parallel()
	c := startSecureAs(t, devcluster.Config{Nodes: 1, Binary: withOpenFiles(t, 1024)}, 1)
	token, n := c.token("till --role write"), c.Node(0)

	crowd(t, n.Resp, "")
	port := redis.NewClient(&redis.Options{
		Addr: n.Resp, TLSConfig: c.tls(c.ca), Password: token, MaxRetries: -1, DialerRetries: 1,
		DialTimeout: waitLimit, ReadTimeout: waitLimit,
	})
	defer port.Close()
	if got := ask(t, port, "PING"); got != "PONG" {
		t.Errorf("the Redis port says %s", got)
	}

	crowd(t, n.Addr, "s")
	conn, err := grpc.NewClient(n.Addr, adminclient.Credentials(c.tls(c.ca), token)...)
	must(t, err)
	defer conn.Close()
	_, err = larchpb.NewLarchClient(conn).Topology(bounded(t), &larchpb.TopologyRequest{})
	must(t, err)
}
