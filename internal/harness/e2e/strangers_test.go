package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/larchkv/larch/internal/routing/stream"
)

// knock connects to a port, and says what comes before TLS there.
func knock(t *testing.T, addr, prefix string) net.Conn {
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	io.WriteString(conn, prefix)
	return conn
}

func TestEveryPortBoundsAHandshake(t *testing.T) {
	t.Parallel()
	c := startSecureOf(t, 1)
	n := c.Node(0)
	for api, port := range map[string][2]string{"Redis": {n.Resp}, "HTTP": {n.HTTP}, "gRPC": {n.Addr}, "streams": {n.Addr, stream.Magic}} {
		for kib, allowed := range map[int]bool{12: true, 16: false} {
			config := c.tls(c.admin)
			config.ServerName, config.NextProtos = "127.0.0.1", append(slices.Repeat([]string{strings.Repeat("p", 255)}, 4*kib), "h2")
			if err := tls.Client(knock(t, port[0], port[1]), config).HandshakeContext(bounded(t)); (err == nil) != allowed {
				t.Errorf("%s: a hello of over %d KiB ended with %v", api, kib, err)
			}
		}
	}
	answer, err := http.Get("http://" + n.HTTP + "/healthz")
	must(t, err)
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusBadRequest {
		t.Errorf("HTTP without TLS is answered %s", answer.Status)
	}
}

func TestStrangersAreClosedInTime(t *testing.T) {
	t.Parallel()
	c := startSecureOf(t, 1)
	n, token := c.Node(0), c.token("stolen --role read")
	config := c.tls(c.ca)
	config.ServerName = "127.0.0.1"
	var all sync.WaitGroup
	defer all.Wait()
	// A connection may be closed late on a busy machine, but never early.
	expect := func(who string, after time.Duration, open func() net.Conn, chatter string) {
		began := time.Now()
		conn := open()
		conn.SetDeadline(began.Add(2*after + 10*time.Second))
		go func() {
			for err := error(nil); err == nil && chatter != ""; time.Sleep(time.Second) {
				_, err = io.WriteString(conn, chatter)
			}
		}()
		all.Go(func() {
			_, err := io.Copy(io.Discard, conn)
			if took := time.Since(began); took < after || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s ended after %v, with %v", who, took, err)
			}
		})
	}
	silent := func(addr, prefix string) func() net.Conn { return func() net.Conn { return knock(t, addr, prefix) } }
	redisPort := func() net.Conn { return tls.Client(knock(t, n.Resp, ""), config) }
	pings := strings.Repeat("PING\r\n", 1000)
	expect("a connection that says nothing", 3*time.Second, silent(n.Addr, ""), "")
	expect("a stream without a hello", 10*time.Second, silent(n.Addr, stream.Magic), "")
	expect("a gRPC handshake", 10*time.Second, silent(n.Addr, "\x16"), "")
	expect("a Redis handshake", 10*time.Second, silent(n.Resp, ""), "")
	expect("an HTTP handshake", 10*time.Second, silent(n.HTTP, ""), "")
	expect("a Redis client without a token", 30*time.Second, redisPort, pings)
	expect("one whose token is revoked", 30*time.Second, func() net.Conn {
		conn := redisPort()
		fmt.Fprintf(conn, "AUTH %s\r\n", token)
		var answer string
		if fmt.Fscan(conn, &answer); answer != "+OK" {
			t.Errorf("AUTH is answered %q", answer)
		}
		c.verb("token revoke stolen --certs " + c.admin).prints("Revoked")
		return conn
	}, pings)
}

func TestARedisAnswerTakes32MiBAtMost(t *testing.T) {
	t.Parallel()
	c := startSecureOf(t, 1)
	port := redis.NewClient(&redis.Options{Addr: c.Node(0).Resp, TLSConfig: c.tls(c.admin), ReadTimeout: waitLimit})
	defer port.Close()
	eventually(t, func() error { return port.Set(bounded(t), "k", strings.Repeat("v", 1<<20), 0).Err() })
	eventually(t, func() error { return port.MGet(bounded(t), slices.Repeat([]string{"k"}, 30)...).Err() })
	if err := port.MGet(bounded(t), slices.Repeat([]string{"k"}, 33)...).Err(); !strings.HasPrefix(fmt.Sprint(err), "ERR") {
		t.Errorf("an answer of 33 MiB ended with %v", err)
	}
}
