package node

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/server/admin/adminpb"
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
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer new(security).serveCorrupt(l, places)()
	call := func(patience time.Duration, header ...string) (*grpc.ClientConn, codes.Code) {
		conn, err := grpc.NewClient(l.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), header...), patience)
		defer cancel()
		_, err = adminpb.NewAdminClient(conn).Summarize(ctx, &adminpb.Empty{})
		return conn, status.Code(err)
	}
	first, code := call(time.Minute, "large", strings.Repeat("x", 100_000))
	if code == codes.DataLoss {
		t.Error("it took headers of 100 KB")
	}
	first.Close()
	for range places {
		if _, code := call(time.Minute); code != codes.DataLoss {
			t.Fatal("a call was answered", code)
		}
	}
	if _, code := call(300 * time.Millisecond); code == codes.DataLoss {
		t.Error("it took one connection too many")
	}
}
