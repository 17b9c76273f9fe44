package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

func awaitLogged(t *testing.T, n *devcluster.Node, phrase string) {
	t.Helper()
	eventually(t, func() error {
		if !strings.Contains(n.LogTail(), phrase) {
			return fmt.Errorf("the log does not say %q: %s", phrase, n.LogTail())
		}
		return nil
	})
}

func TestANodeWaitsToStartOnAFullDisk(t *testing.T) {
	t.Parallel()
	c := startWithOwnMarks(t)
	c.script("STOCK.ADD k 5 a -> 5")
	n := c.Node(0)
	n.Kill()
	// After a reboot it must write to its log's next segment.
	next := filepath.Join(n.Data, "log", "0000000002.log")
	must(t, errors.Join(os.RemoveAll(next), os.Symlink("/dev/full", next)))
	reboot(t, n)
	awaitLogged(t, n, "waiting to start until the disk has some space")
	must(t, errors.Join(os.Remove(next), n.AwaitReady(bounded(t))))
	c.script("STOCK.GET k -> [5 0]")
	c.verify()
}

func TestANodeThatHasLostItsListOfNodesAsksForSeeds(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	n, err := c.Add(bounded(t))
	must(t, err)
	c.verb("node drain n2").prints() // so that it has no replica of the directory
	n.Kill()
	for _, name := range []string{"directory-nodes", "directory"} {
		must(t, os.WriteFile(filepath.Join(n.Data, name), []byte("damaged"), 0o600))
	}
	seeds := slices.Clone(n.Join)
	n.Join = nil
	c.Node(0).Pause() // or it would miss the node, and find it
	must(t, n.Spawn())
	awaitLogged(t, n, "start it again with --join")
	n.Kill()
	c.Node(0).Resume()
	n.Join = seeds
	must(t, n.Start(bounded(t)))
}
