package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminpb"
	larchpb "github.com/larchkv/larch/proto"
)

func TestRepeatsGetTheirFirstAnswer(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	const story = `
		STOCK.ADD m 10 a               -> 10
		STOCK.RESERVE m sold 3 600000  -> 7
		STOCK.RESERVE m big 9 600000   -> INSUFFICIENT
		STOCK.COMMIT m sold            -> OK
		STOCK.RESERVE m live 2 600000  -> 5
		STOCK.SET m 100 s IFEQ 7       -> OK
		STOCK.ADD m 1 a                -> CONFLICT
		STOCK.GET m                    -> [100 2]
	`
	c.script(story)
	c.verb("split m").prints()
	c.script(story)
	for i, n := range c.Nodes() {
		n.Kill()
		c.script(story)
		c.verb(fmt.Sprintf("split m%d", i)).prints()
		must(t, n.Start(bounded(t)))
	}
	c.killAll()
	c.script(story)
	c.verify()
}

// shoppers sell one unit after another of a key each, and know what every answer must be.
type shoppers struct {
	stop    atomic.Bool
	sales   atomic.Int64
	running sync.WaitGroup
}

func (s *shoppers) shop(c *cluster, key string) {
	const stocked = 1_000_000
	c.script(fmt.Sprintf("STOCK.ADD %s %d first -> %[2]d", key, stocked))
	left := stocked
	for ; !s.stop.Load() && !c.t.Failed(); s.sales.Add(1) {
		left--
		c.script(fmt.Sprintf(`
			STOCK.RESERVE %[1]s h%[2]d 1 600000 -> %[2]d
			STOCK.COMMIT %[1]s h%[2]d           -> OK
			STOCK.GET %[1]s                     -> [%[2]d 0]
		`, key, left))
	}
}

// sell waits for more sales, so that each fault meets traffic.
func (s *shoppers) sell(t *testing.T, more int64) {
	t.Helper()
	goal := s.sales.Load() + more
	eventually(t, func() error {
		if s.sales.Load() < goal && !t.Failed() {
			return fmt.Errorf("sales have stopped at %d", s.sales.Load())
		}
		return nil
	})
}

func TestEverySaleCountsOnceThroughKillsAndSplits(t *testing.T) {
	t.Parallel()
	// Short logs, so that a node that was away needs snapshots.
	c := start(t, devcluster.Config{Flags: []string{"--tune", "trim-entries=50;follower-patience=100ms;flush-period=200ms;save-period=100ms"}})
	var s shoppers
	defer s.running.Wait()
	defer s.stop.Store(true)
	for i := range 16 {
		s.running.Go(func() { s.shop(c, "key"+strconv.Itoa(10+i)) })
	}
	for round := range 6 {
		n := c.Node(round % 3)
		s.sell(t, 200)
		if round < 3 {
			n.Kill()
		} else {
			n.Stop()
		}
		c.verb(fmt.Sprintf("split key%d key%d", 11+round, 24-round)).prints()
		s.sell(t, 500)
		must(t, n.Start(bounded(t)))
	}
	c.verify()
}

// expectStale requires a refusal. A broken connection would have a library send the command again.
func expectStale(t *testing.T, conn net.Conn) {
	t.Helper()
	if reply, err := bufio.NewReader(conn).ReadString('\n'); !strings.HasPrefix(reply, "-STALE") {
		t.Errorf("a command that had waited for a whole window got %q, %v", reply, err)
	}
}

// A Redis command says nothing of its age, so one that waited in a frozen node's socket must never run.
func TestCommandsThatWaitedThroughAPauseAreDropped(t *testing.T) {
	t.Parallel()
	const window = 4 * time.Second
	c := start(t, devcluster.Config{Flags: []string{"--id-window", window.String()}})
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", c.Node(0).Resp)
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		must(t, conn.SetDeadline(time.Now().Add(waitLimit)))
		return conn
	}
	open := dial()
	fmt.Fprint(open, "PING\r\n")
	_, err := io.ReadFull(open, make([]byte, len("+PONG\r\n")))
	must(t, err)

	c.Node(0).Pause()
	time.Sleep(time.Second) // for the signal to land
	conns := []net.Conn{open, dial(), dial()}
	for _, conn := range conns {
		fmt.Fprint(conn, "STOCK.ADD sku 5 delivery\r\n")
	}
	time.Sleep(window + window/10)
	c.Node(0).Resume()
	for _, conn := range conns {
		expectStale(t, conn)
	}
	eventually(t, func() error { return c.ports[0].Ping(t.Context()).Err() })
	c.script("STOCK.GET sku -> [0 0]")
}

// If the node closed the connection, gRPC would send what had waited behind its full socket on a new one.
func TestGRPCCallsBehindAFullSocketAreNotAppliedAfterAPause(t *testing.T) {
	t.Parallel()
	const window = 4 * time.Second
	c := start(t, devcluster.Config{Flags: []string{"--id-window", window.String()}})
	connect := func() *grpc.ClientConn {
		conn, err := grpc.NewClient(c.Node(0).Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		eventually(t, func() error {
			_, err := larchpb.NewLarchClient(conn).StockGet(bounded(t), &larchpb.KeyRequest{Key: []byte("sku")})
			return err
		})
		_ = conn.Invoke(bounded(t), "/grpc.health.v1.Health/Check", &adminpb.Empty{}, &adminpb.Empty{}) // which is no operator's call
		return conn
	}
	plain, admin := larchpb.NewLarchClient(connect()), adminpb.NewAdminClient(connect())

	c.Node(0).Pause()
	time.Sleep(time.Second) // for the signal to land
	var calls sync.WaitGroup
	for range 90 {
		calls.Go(func() {
			_, _ = plain.Set(bounded(t), &larchpb.SetRequest{Key: []byte("large"), Value: make([]byte, 60_000)})
		})
	}
	time.Sleep(time.Second) // for those to fill the socket
	calls.Go(func() {
		_, _ = plain.StockAdd(bounded(t), &larchpb.StockAddRequest{Key: []byte("sku"), Delta: 5, Id: []byte("delivery")})
	})
	calls.Go(func() { // this one waits for its connection to be accepted
		conn, _ := grpc.NewClient(c.Node(0).Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
		defer conn.Close()
		_, _ = larchpb.NewLarchClient(conn).StockAdd(bounded(t), &larchpb.StockAddRequest{Key: []byte("sku"), Delta: 7, Id: []byte("other")}, grpc.WaitForReady(true))
	})
	calls.Go(func() {
		if _, err := admin.Identify(bounded(t), &adminpb.Empty{}); err == nil {
			t.Error("an operator's call was served after the pause")
		}
	})
	time.Sleep(window)
	c.Node(0).Resume()
	calls.Wait()
	eventually(t, func() error { return c.ports[0].Ping(t.Context()).Err() })
	c.script("STOCK.GET sku -> [0 0]")
}

// A library sends again what a closed connection has left unanswered.
func TestANodeThatIsToldToStopAnswersEveryWriteThatItHasApplied(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Flags: plainCounters})
	var callers sync.WaitGroup
	var done, unknown atomic.Int64
	for range 32 {
		conn, err := net.Dial("tcp", c.Node(0).Resp)
		must(t, err)
		defer conn.Close()
		callers.Go(func() {
			for replies := bufio.NewReader(conn); ; {
				fmt.Fprint(conn, "INCR n\r\n")
				switch reply, err := replies.ReadString('\n'); {
				case err != nil:
					return
				case strings.HasPrefix(reply, ":"):
					done.Add(1)
				case strings.HasPrefix(reply, "-UNKNOWN"):
					unknown.Add(1)
				}
			}
		})
	}
	eventually(t, func() error {
		if done.Load() < 100 {
			return fmt.Errorf("%d writes have been answered", done.Load())
		}
		return nil
	})
	c.Node(0).Stop()
	callers.Wait()
	var count int64
	eventually(t, func() (err error) {
		count, err = c.ports[1].Get(t.Context(), "n").Int64()
		return err
	})
	if count > done.Load()+unknown.Load() {
		t.Errorf("the count is %d, but %d writes were done and %d unknown", count, done.Load(), unknown.Load())
	}
}
