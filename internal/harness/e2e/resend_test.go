package e2e

import (
	"bufio"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

var plainCounters = []string{"--plain-counters"}

// go-redis sends a pipeline again when it has waited too long for the replies, so an INCR can count twice. Larch's part
// is that each copy on the wire applies at most once, and as its reply says.
func TestAnIncrementCountsTwiceOnlyIfALibrarySentItTwice(t *testing.T) {
	t.Parallel()
	const increments = 1000
	c := start(t, devcluster.Config{Flags: plainCounters})
	for key, maxRetries := range map[string]int{"default": 0, "unrepeated": -1} {
		c.send("SET", key, "0") // every increment may be refused
		tap := startWiretap(t, c.Node(0).Resp)
		library := redis.NewClient(&redis.Options{Addr: tap.addr, MaxRetries: maxRetries})
		pipeline := library.Pipeline()
		pipeline.Ping(t.Context()) // so that its connection is open before the pause
		_, err := pipeline.Exec(t.Context())
		must(t, err)

		for range increments {
			pipeline.Incr(t.Context(), key)
		}
		c.Node(0).Pause()
		time.Sleep(100 * time.Millisecond) // for the signal to land
		tap.onHangUp.Store(new(c.Node(0).Resume))
		_, _ = pipeline.Exec(t.Context()) // the wiretap has every reply
		must(t, library.Close())
		tap.connections.Wait()

		count, err := strconv.ParseInt(c.send("GET", key), 10, 64)
		must(t, err)
		sent, confirmed, inDoubt := tap.sent.Load(), tap.confirmed.Load(), tap.inDoubt.Load()
		t.Logf("%s: %d were asked for, %d sent, %d confirmed and %d left in doubt; the count is %d",
			key, increments, sent, confirmed, inDoubt, count)
		if count < confirmed || count > min(confirmed+inDoubt, sent) {
			t.Errorf("%s: the count does not fit what crossed the wire", key)
		}
		if wasRepeated := sent > increments; wasRepeated != (maxRetries == 0) {
			t.Errorf("%s: go-redis does not repeat as the manual says", key)
		}
	}
}

// A wiretap is a proxy that counts INCRs and their replies, even the replies that come after a client has hung up.
type wiretap struct {
	addr                     string
	sent, confirmed, inDoubt atomic.Int64
	onHangUp                 atomic.Pointer[func()]
	connections              sync.WaitGroup
}

func startWiretap(t *testing.T, nodeAddr string) *wiretap {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	tap := &wiretap{addr: listener.Addr().String()}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			tap.connections.Go(func() { tap.relay(client, nodeAddr) })
		}
	}()
	return tap
}

func (tap *wiretap) relay(client net.Conn, nodeAddr string) {
	defer client.Close()
	node, err := net.Dial("tcp", nodeAddr)
	if err != nil {
		return
	}
	defer node.Close()
	var pastHandshake atomic.Bool // whose replies have integers too
	go func() {
		for requests := bufio.NewScanner(client); requests.Scan(); {
			if requests.Text() == "incr" {
				pastHandshake.Store(true)
				tap.sent.Add(1)
			}
			_, _ = io.WriteString(node, requests.Text()+"\r\n") // a failure ends the replies too
		}
		if hungUp := tap.onHangUp.Load(); hungUp != nil {
			(*hungUp)()
		}
		_, _ = io.WriteString(node, "QUIT\r\n")
	}()
	for replies := bufio.NewScanner(node); replies.Scan(); {
		if reply := replies.Text(); strings.HasPrefix(reply, "-UNKNOWN") {
			tap.inDoubt.Add(1)
		} else if strings.HasPrefix(reply, ":") && pastHandshake.Load() {
			tap.confirmed.Add(1)
		}
		_, _ = io.WriteString(client, replies.Text()+"\r\n") // it may have hung up
	}
}
