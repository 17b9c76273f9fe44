package node

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestAnOpenConsoleOnLoopbackAnswersOnlyToItsOwnNames(t *testing.T) {
	for host, want := range map[string]int{
		"127.0.0.1:7402": 200, "localhost:7402": 200, "LOCALHOST": 200, "[::1]:7402": 200, "[::1]": 200,
		"rebound.example.com:7402": 403, "localhost.example.com": 403, "127.0.0.1.example.com:7402": 403,
	} {
		page := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
		answer := func(cfg Config) int {
			w := httptest.NewRecorder()
			cfg.guardHost(page).ServeHTTP(w, httptest.NewRequest("GET", "http://"+host+"/console/view", nil))
			return w.Code
		}
		if got := answer(Config{HTTP: "127.0.0.1:7402"}); got != want {
			t.Errorf("%s is answered %d", host, got)
		}
		if answer(Config{HTTP: ":7402", Insecure: true}) != 200 || answer(Config{HTTP: "127.0.0.1:7402", Certs: "certs"}) != 200 {
			t.Errorf("%s is refused by a node that may have any name", host)
		}
	}
}

func TestANodeWithACorruptStoreBoundsItsCallers(t *testing.T) {
	const places = 2
	serve := func() (addr string) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(new(security).serveCorrupt(l, places))
		return l.Addr().String()
	}
	call := func(addr string, patience time.Duration, header ...string) codes.Code {
		conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), header...), patience)
		defer cancel()
		_, err = adminpb.NewAdminClient(conn).Summarize(ctx, &adminpb.SummaryRequest{})
		return status.Code(err)
	}
	if call(serve(), time.Minute, "large", strings.Repeat("x", 100_000)) == codes.DataLoss {
		t.Error("it took headers of 100 KB")
	}
	addr := serve() // another, since a closed connection gives up its place only a moment later
	for range places {
		if code := call(addr, time.Minute); code != codes.DataLoss {
			t.Fatal("a call was answered", code)
		}
	}
	if call(addr, 300*time.Millisecond) == codes.DataLoss {
		t.Error("it took one connection too many")
	}
}

func TestTheNumbersOfConnections(t *testing.T) {
	for memory, want := range map[int64][5]int{512 << 20: {1024, 1365, 682, 64, 256}, 64 << 30: {2048, 10_000, 10_000, 64, 256}} {
		l, err := shareOut(1<<20, memory)
		if got := [5]int{l.port.Strangers, l.redis, l.port.Clients, l.port.Spare, l.http}; got != want || err != nil {
			t.Errorf("%d MiB allow %v, %v", memory>>20, got, err)
		}
	}
}

func TestANewHTTPConnectionDisplacesTheQuietest(t *testing.T) {
	conns := &httpConns{limit: 2}
	var open [3]net.Conn
	for i := range open {
		open[i], _ = net.Pipe()
	}
	conns.track(open[0], http.StateNew)
	conns.track(open[1], http.StateNew)
	conns.track(open[0], http.StateActive)
	conns.track(open[2], http.StateNew)
	for i, c := range open {
		if closed := c.SetDeadline(time.Time{}) != nil; closed != (i == 1) {
			t.Errorf("that connection %d is closed is %v", i, closed)
		}
	}
}

func TestEightPagesAreMadeAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int64
		finish := make(chan struct{})
		defer close(finish)
		pages := fewAtOnce(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			begun.Add(1)
			<-finish
		}))
		for range 20 {
			go pages.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/metrics", nil))
		}
		for want := int64(8); want <= 9; want++ {
			if synctest.Wait(); begun.Load() != want {
				t.Fatalf("%d have begun, not %d", begun.Load(), want)
			}
			finish <- struct{}{}
		}
	})
}

func TestStrangersOnTheHTTPPortTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guarded := (&security{gate: new(auth.Gate)}).guardHTTP(http.NotFoundHandler())
		began := time.Now()
		for range 1010 {
			guarded.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/healthz", nil))
			guarded.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/metrics", nil))
		}
		if took := time.Since(began); took.Truncate(100*time.Millisecond) != time.Second {
			t.Errorf("2,020 requests took %v", took)
		}
	})
}

func TestStrangersThatHaveGoneKeepNoProbeWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guarded := new(security).guardHTTP(http.NotFoundHandler())
		probe := func(connection context.Context) time.Duration {
			began := time.Now()
			guarded.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(connection, "GET", "/healthz", nil))
			return time.Since(began)
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		for range 10 * maxHTTPConnections {
			flood.Go(func() { probe(t.Context()) })
		}
		synctest.Wait()
		connection := noteRequests(t.Context(), nil)
		if first, second := probe(connection), probe(connection); first != 0 || second != maxHTTPConnections*strangerInterval {
			t.Errorf("a connection's first request waited for %v, and its second for %v", first, second)
		}
	})
}

func TestARedisAnswerTakesAnEighthOfASmallNode(t *testing.T) {
	if got := maxAnswerBytes(128 << 20); got != 16<<20 {
		t.Errorf("it may take %d bytes", got)
	}
}
