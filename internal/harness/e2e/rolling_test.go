package e2e

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/ops/adminclient"
	larchpb "github.com/larchkv/larch/proto"
)

// builds returns this source's binary, and one that speaks formats.Rehearsal, which that cannot read.
func builds(t *testing.T) (old, next string) {
	return devtest.Binary(t), devtest.Binary(t, "nextformat")
}

// install restarts some nodes in turn with a binary, as the manual says to.
func (c *cluster) install(binary string, nodes ...*devcluster.Node) {
	c.t.Helper()
	for _, n := range nodes {
		c.verb(fmt.Sprintf("node can-stop n%d --wait 1m", n.ID())).prints()
		n.Stop()
		n.Binary = binary
		must(c.t, n.Start(bounded(c.t)))
	}
}

// verbOf is verb, by another binary.
func (c *cluster) verbOf(binary, line string) run {
	args := append(strings.Fields(line), "--addr", strings.Join(c.Addrs(), ","))
	out, err := exec.CommandContext(bounded(c.t), binary, args...).CombinedOutput()
	return run{t: c.t, args: args, stdout: string(out), err: err}
}

// An adder adds one to a key's count, and returns the count.
type adder func(ctx context.Context, key, id string) (int64, error)

// adders returns one for each API, with its library's default retries. Redis and gRPC reach whichever of the first
// two nodes takes connections, as through a load balancer.
func (c *cluster) adders() map[string]adder {
	dialEither := func(first, second string) (net.Conn, error) {
		if conn, err := net.Dial("tcp", first); err == nil {
			return conn, nil
		}
		return net.Dial("tcp", second)
	}
	goClient, err := client.Dial(bounded(c.t), c.Addrs())
	must(c.t, err)
	port := redis.NewClient(&redis.Options{Dialer: func(context.Context, string, string) (net.Conn, error) {
		return dialEither(c.Node(0).Resp, c.Node(1).Resp)
	}})
	conn, err := grpc.NewClient("passthrough:///larch", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true)),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			return dialEither(c.Node(0).Addr, c.Node(1).Addr)
		}))
	must(c.t, err)
	c.t.Cleanup(func() { goClient.Close(); port.Close(); conn.Close() })
	return map[string]adder{
		"go": func(ctx context.Context, key, id string) (int64, error) { return goClient.StockAdd(ctx, key, 1, id) },
		"redis": func(ctx context.Context, key, id string) (int64, error) {
			return port.Do(ctx, "STOCK.ADD", key, 1, id).Int64()
		},
		"grpc": func(ctx context.Context, key, id string) (int64, error) {
			request := &larchpb.StockAddRequest{Key: []byte(key), Delta: 1, Id: []byte(id)}
			reply, err := larchpb.NewLarchClient(conn).StockAdd(ctx, request)
			return reply.GetOnHand(), err
		},
	}
}

// countUp has callers of every API add to keys of their own, in every range. Any error or wrong count fails the test.
func (c *cluster) countUp(prefixes ...string) (stop func()) {
	var stopped atomic.Bool
	var callers sync.WaitGroup
	for api, add := range c.adders() {
		for _, prefix := range prefixes {
			callers.Go(func() {
				key, count, slowest := prefix+"/"+api, int64(0), time.Duration(0)
				for ; !stopped.Load(); time.Sleep(2 * time.Millisecond) {
					count++
					ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
					began := time.Now()
					got, err := add(ctx, key, fmt.Sprint(count))
					if cancel(); err != nil || got != count {
						c.t.Errorf("%s is %d after %d additions: %v", key, got, count, err)
						return
					}
					slowest = max(slowest, time.Since(began))
				}
				c.t.Logf("%s: %d answers were right, and the slowest took %v", key, count, slowest)
			})
		}
	}
	return func() { stopped.Store(true); callers.Wait() }
}

func digestsOfFiles(t *testing.T, dir string) map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var data []byte
			data, err = os.ReadFile(path)
			digests[path] = sha256.Sum256(data)
		}
		return err
	}))
	return digests
}

// requireRefused starts a stopped node with a binary, which must exit with a reason.
func requireRefused(t *testing.T, n *devcluster.Node, binary, reason string) {
	t.Helper()
	n.Binary = binary
	if err := n.Start(bounded(t)); err == nil || n.Running() || !strings.Contains(err.Error(), reason) {
		t.Fatalf("the binary was not refused for %q: %v", reason, err)
	}
}

func TestAClusterRollsForwardBackAndForwardAndNoClientGetsAnError(t *testing.T) {
	t.Parallel()
	old, next := builds(t)
	c := start(t, devcluster.Config{})
	c.verb("split b c d").prints()
	c.verb("upgrade finalize").prints("already")
	stop := c.countUp("a", "b", "c", "d")
	defer stop()

	c.install(next, c.Node(0))
	c.verify()
	c.verb("status").prints("is not finalized")
	c.verb("upgrade finalize").fails("is not spoken by the build on", "Nothing was changed")
	c.verbOf(next, "stock add e 1 x").prints("1 on hand") // the newer Go client, among older nodes
	c.install(next, c.Node(1), c.Node(2))
	c.verb("split c/h").prints()
	c.install(old, c.Nodes()...)
	c.verify()
	c.install(next, c.Nodes()...)

	victim := c.Node(2)
	c.verb("status --wait 1m").prints()
	var finalized run
	var operator sync.WaitGroup
	operator.Go(func() { finalized = c.verb("upgrade finalize") })
	hasBegun := func(n *devcluster.Node) bool { return strings.Contains(n.LogTail(), "upgraded the data folder") }
	for ctx := bounded(t); !slices.ContainsFunc(c.Nodes(), hasBegun) && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	victim.Kill()
	c.verb("upgrade finalize --wait 2s").fails("is not finished", fmt.Sprint("no answer from n", victim.ID()))
	must(t, victim.Start(bounded(t)))
	operator.Wait()
	finalized.prints(fmt.Sprint("is now of format ", formats.Rehearsal))

	var status adminclient.Status
	c.verb("status --wait 1m --json").decode(&status)
	format, first := formats.Rehearsal.Number(), status.Nodes[0]
	if status.Format != format || first.Format != format || first.Build == "" {
		t.Errorf("the status is %+v", status)
	}

	victim.Stop()
	before := digestsOfFiles(t, victim.Data)
	requireRefused(t, victim, old, fmt.Sprintf("%s has been upgraded to format %d", victim.Data, format))
	if !maps.Equal(before, digestsOfFiles(t, victim.Data)) {
		t.Error("the old binary has changed the folder")
	}
	must(t, os.RemoveAll(victim.Data))
	requireRefused(t, victim, old, "the cluster has been upgraded")
	victim.Binary = next
	must(t, victim.Start(bounded(t)))
	c.verb("status --wait 1m").prints()
	stop()
	c.verify()
}

// If it could, the test above would prove nothing.
func TestTheOldBinaryCannotReadWhatTheNextOneStores(t *testing.T) {
	t.Parallel()
	old, next := builds(t)
	c := start(t, devcluster.Config{Nodes: 1})
	n := c.Node(0)
	n.Binary, n.Flags = next, append(n.Flags, "--tune", "save-period=50ms", "--tune", "flush-period=100ms")
	must(t, n.Restart(bounded(t)))
	label, err := os.ReadFile(filepath.Join(n.Data, "IDENTITY"))
	must(t, err)
	c.verb("upgrade finalize").prints("is now of format")
	c.script("STOCK.ADD k 5 a -> 5")
	n.Stop()

	must(t, os.WriteFile(filepath.Join(n.Data, "IDENTITY"), label, 0o600))
	n.Binary = old
	must(t, n.Spawn())
	eventually(t, func() error {
		if n.Running() {
			return errors.New("the old binary runs on the new format")
		}
		return nil
	})
	n.Binary = next
	must(t, n.Start(bounded(t)))
	c.script("STOCK.GET k -> [5 0]")
}

func TestABackupIsRestoredIntoItsOwnFormatOrTheNext(t *testing.T) {
	t.Parallel()
	_, next := builds(t)
	oldBackup, newBackup := t.TempDir(), t.TempDir()
	source := start(t, devcluster.Config{Nodes: 1})
	source.script("STOCK.ADD k 5 a -> 5")
	source.verb("backup " + oldBackup).prints()

	newer := start(t, devcluster.Config{Nodes: 1, Binary: next})
	newer.verbOf(next, "restore "+oldBackup).prints()
	newer.verb("upgrade finalize").prints("already") // which waits until the restored range has switched by itself
	newer.script("STOCK.ADD k 1 b -> 6")
	newer.verb("backup " + t.TempDir()).fails("use the larch command of the nodes' own release")
	newer.verbOf(next, "backup "+newBackup).prints()

	older := start(t, devcluster.Config{Nodes: 1})
	older.verb("restore " + newBackup).fails("use the larch command that wrote it")
	older.Node(0).Binary = next
	must(t, older.Node(0).Restart(bounded(t)))
	older.verbOf(next, "restore "+newBackup).fails("run larch upgrade finalize", "Nothing was restored")
	older.verb("upgrade finalize").prints()
	older.verbOf(next, "restore "+newBackup).prints()
	older.script("STOCK.GET k -> [6 0]")
}

func TestTheRollInstallsABinary(t *testing.T) {
	t.Parallel()
	_, next := builds(t)
	c := start(t, devcluster.Config{})
	c.roll(waitLimit, "--install", "doc.go").fails("does not run on n")
	c.roll(waitLimit, "--install", next).prints("n1 is back", "n3 is back", "larch upgrade finalize")
	c.verb("upgrade finalize --json").prints(fmt.Sprintf(`"format":%v`, formats.Rehearsal))
}
