package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

// startHAProxy runs the real HAProxy on deploy/haproxy.cfg, with only the addresses changed and TLS left out. It
// returns a client of the balancer, with go-redis's own habit of sending again what has no answer.
func (c *cluster) startHAProxy() *redis.Client {
	t := c.t
	binary, err := exec.LookPath("haproxy")
	if err != nil {
		t.Skip("haproxy is not installed")
	}
	deployed, err := os.ReadFile("../../../deploy/haproxy.cfg")
	must(t, err)
	front, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer front.Close()
	socket, err := front.(*net.TCPListener).File()
	must(t, err)
	defer socket.Close()

	changes := []string{"bind :7401", "bind fd@3", " check-ssl ca-file /etc/larch/certs/ca.crt", ""}
	for i, n := range c.Nodes() {
		_, httpPort, _ := net.SplitHostPort(n.HTTP)
		changes = append(changes, fmt.Sprintf("%c.example.com:7401", 'a'+i), n.Resp+" port "+httpPort)
	}
	config := filepath.Join(t.TempDir(), "haproxy.cfg")
	must(t, os.WriteFile(config, []byte(strings.NewReplacer(changes...).Replace(string(deployed))), 0o600))
	cmd := exec.CommandContext(t.Context(), binary, "-db", "-f", config)
	cmd.ExtraFiles, cmd.Stderr = []*os.File{socket}, t.Output()
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // it has been killed

	client := redis.NewClient(&redis.Options{Addr: front.Addr().String(), ReadTimeout: waitLimit})
	t.Cleanup(func() { client.Close() })
	must(t, client.Ping(bounded(t)).Err())
	time.Sleep(1500 * time.Millisecond) // HAProxy spreads its first probes over a second
	return client
}

// Each caller has a key of its own, so every reply shows whether all before it were applied exactly once.
func TestARollingRestartBehindHAProxyRefusesNoCommandAndLeavesNoneInDoubt(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Flags: plainCounters})
	client, ctx := c.startHAProxy(), context.Background()
	var callers sync.WaitGroup
	var finished atomic.Bool
	var answered atomic.Int64
	defer callers.Wait()
	defer finished.Store(true)
	for caller := range 12 {
		key, counts := fmt.Sprint("key", caller), caller%2 == 0
		depth, rest := []int{1, 1, 50}[caller%3], []time.Duration{time.Millisecond, 50 * time.Millisecond}[caller/6]
		callers.Go(func() {
			for count := 0; !finished.Load(); time.Sleep(rest) {
				pipe := client.Pipeline()
				for i := range depth {
					if counts {
						pipe.Do(ctx, "INCR", key)
					} else {
						pipe.Do(ctx, "STOCK.ADD", key, 1, count+i)
					}
				}
				replies, _ := pipe.Exec(ctx) // each has its own error
				for _, reply := range replies {
					count++
					if got, err := reply.(*redis.Cmd).Int(); err != nil || got != count {
						t.Errorf("command %d on %s was answered %d, %v", count, key, got, err)
						return
					}
				}
				answered.Add(int64(depth))
			}
		})
	}
	for _, n := range c.Nodes() {
		before := answered.Load()
		n.Stop()
		must(t, n.Start(bounded(t)))
		if answered.Load() == before {
			t.Errorf("no command was answered while n%d restarted", n.ID())
		}
	}
}

func TestHAProxyTakesItsConnectionsFromANodeThatHasFailed(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	client, ctx := c.startHAProxy(), bounded(t)
	victim := c.Node(0)
	direct := redis.NewClient(&redis.Options{Addr: victim.Resp, PoolSize: 1, ReadTimeout: waitLimit})
	defer direct.Close()
	victimsClients := func() string {
		info := direct.InfoMap(ctx)
		must(t, info.Err())
		return info.Item("Clients", "connected_clients")
	}
	pooled := client.Conn() // takes the connection that the client has already, so that each below is new
	defer pooled.Close()
	must(t, pooled.Ping(ctx).Err())

	var doomed, spared []*redis.Conn // these do not connect again
	for len(doomed) < 1 || len(spared) < 2 {
		before, conn := victimsClients(), client.Conn()
		defer conn.Close()
		must(t, conn.Ping(ctx).Err())
		if victimsClients() != before {
			doomed = append(doomed, conn)
		} else {
			spared = append(spared, conn)
		}
	}
	victim.Pause()
	defer victim.Resume()
	// Until the thread that gets the signal has had a turn, the others go on answering.
	_, err := syscall.Wait4(victim.PID(), nil, syscall.WUNTRACED, nil)
	must(t, err)
	for _, conn := range doomed {
		if err := conn.Ping(ctx).Err(); err == nil || ctx.Err() != nil {
			t.Errorf("the paused node's connection should have been closed, and soon: %v, %v", err, ctx.Err())
		}
	}
	for _, conn := range spared {
		if err := conn.Ping(ctx).Err(); err != nil {
			t.Errorf("another node's connection was closed: %v", err)
		}
	}
}

func TestGRPCHealthFollowsANodeFromItsStartToItsStop(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	conn, err := grpc.NewClient(c.Node(0).Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	health, ctx := healthpb.NewHealthClient(conn), bounded(t)
	expect := func(want healthpb.HealthCheckResponse_ServingStatus) func(*healthpb.HealthCheckResponse, error) {
		return func(got *healthpb.HealthCheckResponse, err error) {
			t.Helper()
			if got.GetStatus() != want {
				t.Fatalf("the status is %v, not %v: %v", got.GetStatus(), want, err)
			}
		}
	}
	expect(healthpb.HealthCheckResponse_SERVING)(health.Check(ctx, &healthpb.HealthCheckRequest{Service: "larch.v1.Larch"}))
	if _, err := health.Check(ctx, &healthpb.HealthCheckRequest{Service: "other"}); status.Code(err) != codes.NotFound {
		t.Errorf("an unknown service: %v", err)
	}
	watch, err := health.Watch(ctx, new(healthpb.HealthCheckRequest))
	must(t, err)
	expect(healthpb.HealthCheckResponse_SERVING)(watch.Recv())

	var stopping sync.WaitGroup
	defer stopping.Wait()
	stopping.Go(c.Node(0).Stop)
	expect(healthpb.HealthCheckResponse_NOT_SERVING)(watch.Recv())
	expect(healthpb.HealthCheckResponse_NOT_SERVING)(health.Check(ctx, new(healthpb.HealthCheckRequest)))
}
