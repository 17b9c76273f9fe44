package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/larchkv/larch/internal/harness/devcluster"
	larchpb "github.com/larchkv/larch/proto"
)

// These tests send repeats within the id window, to a node that holds them up. An id outlasts its window,
// so each test waits until the ids are seen to be forgotten. Only a repeat's stamp can then stop it.

func TestARepeatThatWaitedThroughAPauseIsNotAppliedAgain(t *testing.T) {
	t.Parallel()
	inTime(t, 4*time.Second, repeatThroughAPause)
}

func repeatThroughAPause(t *testing.T, window time.Duration) (staged bool) {
	h := startHoldUp(t, window)
	open := h.dial()
	channel, err := grpc.NewClient(h.Node(0).Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer channel.Close()
	plain := larchpb.NewLarchClient(channel)
	eventually(t, func() error {
		_, err := plain.StockGet(bounded(t), &larchpb.KeyRequest{Key: []byte("grpc")})
		return err
	})

	h.deliverAndPause("open", "grpc", "handshake")
	fmt.Fprint(open, repeatOf("open"))
	var call sync.WaitGroup
	defer call.Wait()
	defer h.Node(0).Resume()
	call.Go(func() { // any answer will do
		_, _ = plain.StockAdd(bounded(t), &larchpb.StockAddRequest{Key: []byte("grpc"), Delta: 5, Id: []byte("delivery")})
	})
	greeting := h.dial()
	fmt.Fprint(greeting, "PING\r\n") // a library keeps its repeat until this is answered
	if !h.awaitForgetting() {
		return false
	}

	h.Node(0).Resume()
	must(t, greeting.SetDeadline(time.Now().Add(waitLimit)))
	_, _ = greeting.Read(make([]byte, 1))
	time.Sleep(time.Second) // for the node to hear the ticks
	fmt.Fprint(greeting, repeatOf("handshake"))
	call.Wait()
	h.expectCountedOnce(open, greeting)
	return true
}

// A connection that has used up its quota may be read long after a pause.
func TestARepeatThatIsReadLongAfterAShortPauseIsNotAppliedAgain(t *testing.T) {
	t.Parallel()
	inTime(t, 4*time.Second, repeatLongAfterAShortPause)
}

func repeatLongAfterAShortPause(t *testing.T, window time.Duration) (staged bool) {
	h := startHoldUp(t, window)
	must(t, h.ports[0].Set(t.Context(), "big", strings.Repeat("v", 1<<20), 0).Err())
	clog, filler := strings.Repeat("GET big\r\n", 100), strings.Repeat("PING\r\n", 2000) // more than one read takes
	before, during := h.dial(), h.dial()
	fmt.Fprint(before, clog)

	h.deliverAndPause("clogged-before", "clogged-during")
	fmt.Fprint(before, repeatOf("clogged-before"))
	fmt.Fprint(during, clog+filler+repeatOf("clogged-during"))
	time.Sleep(window / 4)
	h.Node(0).Resume()
	if !h.awaitForgetting() {
		return false
	}
	h.expectCountedOnce(before, during)
	return true
}

// holdUp is a cluster whose first node is to hold up the repeats of some deliveries.
type holdUp struct {
	*cluster
	window    time.Duration
	keys      []string
	delivered time.Time
}

func startHoldUp(t *testing.T, window time.Duration) *holdUp {
	return &holdUp{cluster: start(t, devcluster.Config{Flags: []string{"--id-window", window.String()}}), window: window}
}

func repeatOf(key string) string { return "STOCK.ADD " + key + " 5 delivery\r\nQUIT\r\n" }

func (h *holdUp) dial() net.Conn {
	conn, err := net.Dial("tcp", h.Node(0).Resp)
	must(h.t, err)
	h.t.Cleanup(func() { conn.Close() })
	return conn
}

func (h *holdUp) deliverAndPause(keys ...string) {
	h.keys, h.delivered = keys, time.Now()
	for _, key := range keys {
		h.script("STOCK.ADD " + key + " 5 delivery -> 5")
	}
	h.Node(0).Pause()
	time.Sleep(h.window / 10) // for the signal to land
}

// awaitForgetting follows the sending of the repeats. It returns false at once if they came too late to prove anything.
func (h *holdUp) awaitForgetting() (timely bool) {
	if time.Since(h.delivered) > h.window*9/10 {
		return false
	}
	for _, key := range h.keys {
		eventually(h.t, func() error {
			status, err := h.ports[1].Do(h.t.Context(), "STOCK.STATUS", key, "delivery").Result()
			if errors.Is(err, redis.Nil) {
				return nil
			}
			return fmt.Errorf("the delivery to %s is still remembered: %v, %v", key, status, err)
		})
	}
	return true
}

func (h *holdUp) expectCountedOnce(conns ...net.Conn) {
	h.t.Helper()
	for _, conn := range conns {
		must(h.t, conn.SetDeadline(time.Now().Add(waitLimit)))
		_, _ = io.Copy(io.Discard, conn) // any answers will do, or a closed connection
	}
	for _, key := range h.keys {
		h.script("STOCK.GET " + key + " -> [5 0]")
	}
}
