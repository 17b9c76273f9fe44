package e2e

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/larchkv/larch/internal/harness/chaos/flood"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

func TestAFloodOfLargeValuesIsSlowedAndFitsInMemory(t *testing.T) {
	t.Parallel()
	const memoryBytes = 512 << 20
	c := start(t, devcluster.Config{MemoryBytes: memoryBytes})
	var targets []flood.Target
	for _, n := range c.Nodes() {
		targets = append(targets, flood.Target{Addr: n.Addr, Resp: n.Resp})
	}
	values := flood.Values{Prefix: "large/", Bytes: 1 << 20}
	must(t, values.Load(bounded(t), targets[0]))

	ctx, cancel := context.WithTimeout(t.Context(), 3*waitLimit)
	defer cancel()
	var crowds sync.WaitGroup
	for _, f := range []flood.Flood{
		{Kind: flood.RedisGet, Connections: 100, Depth: 30},
		{Kind: flood.RedisSet, Connections: 100, Depth: 1},
		{Kind: flood.RedisMGet, Connections: 15, Depth: 1},
		{Kind: flood.RedisRange, Connections: 15, Depth: 1},
		{Kind: flood.GRPCGet, Connections: 12, Depth: 40},
		{Kind: flood.GRPCSet, Connections: 30, Depth: 1},
		{Kind: flood.ClientGet, Connections: 3, Depth: 100},
	} {
		f.Values, f.Rounds = values, 1
		crowds.Go(func() {
			// A slow machine may make any number time out, but nobody may be cut off, and every crowd must have its turn.
			// That of the readers is one in which few are refused for any reason.
			for served := false; !served && !t.Failed(); time.Sleep(time.Second) {
				got := f.Run(ctx, targets...)
				t.Logf("%s: %+v", f.Kind, got)
				if got.Served+got.Refused != int64(f.Connections*f.Depth) {
					t.Errorf("%s was not answered in full, or was never served", f.Kind)
				}
				if f.Kind == flood.RedisGet && got.Hasty > got.Served/10 {
					t.Errorf("readers were refused, and not slowed")
				}
				served = got.Served > 0 && (f.Kind != flood.RedisGet || got.Refused <= got.Served/10)
			}
		})
	}
	crowds.Wait()
	for _, n := range c.Nodes() {
		if peak := peakMemory(t, n); peak > memoryBytes+memoryBytes/10 {
			t.Errorf("node %d has had %d MiB", n.Index+1, peak>>20)
		}
	}
}

func peakMemory(t *testing.T, n *devcluster.Node) uint64 {
	process, err := procfs.NewProc(n.PID())
	if err != nil {
		t.Skip("this system has no /proc")
	}
	status, err := process.NewStatus()
	must(t, err)
	return status.VmHWM
}

// withOpenFiles returns a program that runs larch with that limit.
func withOpenFiles(t *testing.T, limit int) string {
	path := filepath.Join(t.TempDir(), "larch")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d && exec %q \"$@\"\n", limit, devtest.Binary(t))
	// A child that another test forks meanwhile would inherit the open file, and the script could not be run.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	must(t, os.WriteFile(path, []byte(script), 0o755))
	return path
}

func TestANodeWithTooFewDescriptorsDoesNotStart(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "data")
	out, err := exec.CommandContext(bounded(t), withOpenFiles(t, 256), "start", "--data", dir).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "only 256 files") || !strings.Contains(string(out), "ulimit -n") {
		t.Errorf("it ended with %v: %s", err, out)
	}
	if _, err := os.Stat(dir); err == nil {
		t.Error("it touched its folder")
	}
}

func TestIdleConnectionsStarveNeitherTheStoreNorProbes(t *testing.T) {
	t.Parallel()
	const limit = 1024
	c := start(t, devcluster.Config{Binary: withOpenFiles(t, limit), Flags: []string{"--tune", "flush-period=200ms"}})
	n := c.Node(0)
	must(t, c.ports[0].Ping(bounded(t)).Err())
	for _, port := range [][2]string{{n.Resp, ""}, {n.Addr, "PRI"}, {n.Addr, ""}, {n.HTTP, ""}} {
		for range limit / 2 {
			conn, err := net.Dial("tcp", port[0])
			must(t, err)
			t.Cleanup(func() { conn.Close() })
			conn.Write([]byte(port[1]))
		}
	}
	// The idle connections would time out after ten seconds.
	response, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + n.HTTP + "/healthz")
	must(t, err)
	response.Body.Close()

	// Peers still get in, and the log and the store still make files.
	must(t, c.Node(1).Restart(bounded(t)))
	c.Node(2).Kill()
	value := strings.Repeat("v", 1<<20)
	for i := range 40 {
		eventually(t, func() error { return c.ports[0].Set(bounded(t), fmt.Sprint("k", i), value, 0).Err() })
	}
}
