package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

func TestACorruptStoreGivesUpItsRoomOnlyWhileEveryRangeIsServed(t *testing.T) {
	t.Parallel()
	free := filepath.Join(t.TempDir(), "free")
	c := start(t, devcluster.Config{Customize: func(i int, s *devcluster.Spec) {
		s.Flags = append(s.Flags, "--tune", fmt.Sprint("free-bytes-file=", free, i))
	}})
	c.script("STOCK.ADD k 5 a -> 5")
	n1, n2, n3 := c.Node(0), c.Node(1), c.Node(2)
	keeps := func(parts int) error {
		if kept, err := os.ReadDir(filepath.Join(n1.Data, "aside")); len(kept) != parts || err != nil {
			return fmt.Errorf("aside/ has %v, and not %d parts: %v", kept, parts, err)
		}
		return nil
	}
	n1.Kill()
	corrupt(t, n1)
	startCorrupt(t, n1)
	must(t, n1.AwaitReady(bounded(t)))
	c.verify()

	n2.Kill()
	n3.Kill()
	c.awaitStatus("no leader", func(s adminclient.Status) bool { return s.Unavailable == s.Ranges })
	must(t, os.WriteFile(free+"0", []byte("40000000"), 0o600))
	c.awaitProblem("On n1, the disk is nearly full")
	time.Sleep(3 * time.Second)
	must(t, keeps(2))

	must(t, errors.Join(n2.Spawn(), n3.Spawn()))
	eventually(t, func() error { return keeps(0) })
	must(t, errors.Join(os.Remove(free+"0"), n2.AwaitReady(bounded(t)), n3.AwaitReady(bounded(t))))
	c.script("STOCK.GET k -> [5 0]")
	c.verify()
}

func TestACorruptStoreKeepsItsRoomAfterARecovery(t *testing.T) {
	t.Parallel()
	free := filepath.Join(t.TempDir(), "free")
	c := start(t, devcluster.Config{Customize: func(i int, s *devcluster.Spec) {
		s.Flags = append(s.Flags, "--tune", fmt.Sprint("free-bytes-file=", free, i))
	}})
	c.script("STOCK.ADD k 5 a -> 5")
	n1 := c.Node(0)
	n1.Kill()
	corrupt(t, n1)
	startCorrupt(t, n1)
	must(t, n1.AwaitReady(bounded(t)))
	c.verify()

	c.Node(1).Kill()
	c.Node(2).Kill()
	c.verb("recover --yes " + briefSilence).prints("Recovered")
	must(t, os.WriteFile(free+"0", []byte("40000000"), 0o600))
	eventually(t, func() error {
		if log := n1.LogFrom(0); !strings.Contains(log, "that a recovery has lost") && !strings.Contains(log, "deleting the corrupt") {
			return errors.New("the node has yet to decide about its corrupt store")
		}
		return nil
	})
	n1.Stop()
	if kept, err := os.ReadDir(filepath.Join(n1.Data, "aside")); len(kept) != 2 {
		t.Errorf("aside/ has %v (%v)", kept, err)
	}
}

func TestANodeOutlivesADiskThatIsFullOnlyAtASync(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1, Binary: devtest.Binary(t, "failpoints"), Flags: []string{"--tune", "flush-period=200ms;save-period=100ms"}})
	c.Node(0).Stop()
	dir, argv := t.TempDir(), c.Node(0).Argv()
	full := filepath.Join(dir, "full")
	log, err := os.Create(filepath.Join(dir, "log"))
	must(t, err)
	defer log.Close()
	node := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	node.Stderr, node.Env = log, append(os.Environ(), "FAILPOINT_FULL_AT_SYNC="+full)
	must(t, node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // it has ended, or been killed

	sent := 0
	add := func(id int) error { return c.ports[0].Do(t.Context(), "STOCK.ADD", "k", 1, id).Err() }
	for _, files := range []string{".log", "MANIFEST", "/"} {
		eventually(t, func() error { return add(sent) })
		before, err := os.ReadFile(log.Name())
		must(t, errors.Join(err, os.WriteFile(full+".new", []byte(files), 0o600), os.Rename(full+".new", full)))
		confirmed := sent
		eventually(t, func() error {
			sent++
			_ = add(sent) // it is repeated below
			all, _ := os.ReadFile(log.Name())
			news := string(all[len(before):])
			if !strings.Contains(news, "starting again") || files == "/" && !strings.Contains(news, "waiting to start") {
				return fmt.Errorf("with no room for %q, the log says: %s", files, news)
			}
			return nil
		})
		must(t, os.Remove(full))
		for id := confirmed + 1; id <= sent; id++ {
			eventually(t, func() error { return add(id) })
		}
		eventually(t, func() error {
			got, err := c.ports[0].Do(t.Context(), "STOCK.GET", "k").Int64Slice()
			if err == nil && got[0] != int64(sent+1) {
				t.Fatalf("%d were added, and the count is %d", sent+1, got[0])
			}
			return err
		})
	}
	must(t, errors.Join(node.Process.Signal(syscall.SIGTERM), node.Wait()))
}
