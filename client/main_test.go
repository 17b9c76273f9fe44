package client_test

import (
	"context"
	"log"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/server/node"
)

var stopNode = func() {}

func TestMain(m *testing.M) {
	m.Run()
	stopNode()
}

// clusterAddrs starts the examples' cluster: one node, in this process.
var clusterAddrs = sync.OnceValue(func() []string {
	dir := must(os.MkdirTemp("", "larch-examples"))
	free := must(net.Listen("tcp", "127.0.0.1:0"))
	free.Close()
	addrs := []string{free.Addr().String()}

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	stopNode = func() {
		cancel()
		running.Wait()
		os.RemoveAll(dir)
	}
	running.Go(func() {
		err := node.Run(ctx, node.Config{
			Dir: filepath.Join(dir, "data"), MarksDir: dir, Listen: addrs[0], Resp: "127.0.0.1:0", HTTP: "localhost:0",
			Host: host.DefaultTuning(2, node.MinMemoryBytes), Rebalancer: rebalancer.DefaultTuning(),
			Logger: slog.New(slog.DiscardHandler),
		})
		must(0, err)
	})

	starting, stop := context.WithTimeout(ctx, 2*time.Minute)
	defer stop()
	operator := adminclient.New(addrs)
	defer operator.Close()
	must(0, operator.AwaitListening(starting))
	must(operator.Init(starting, directory.Settings{Replicas: 1}))
	must(0, operator.AwaitAvailable(starting, 1))
	return addrs
})

func connect() *client.Client {
	return must(client.Dial(context.Background(), clusterAddrs(), client.WithTimeout(time.Minute)))
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
