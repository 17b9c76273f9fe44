package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

func TestAFollowingBackupOutlastsEveryNodeThatItBeganWith(t *testing.T) {
	t.Parallel()
	c, archive := start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	c.follow(archive)
	first := c.Node(0)
	second, err := c.Add(bounded(t))
	must(t, err)
	c.verb(fmt.Sprintf("node remove n%d", first.ID())).prints()
	awaitArchived(t, archive)
	first.Kill()
	must(t, second.Restart(bounded(t)))
	awaitArchived(t, archive)
}

func TestAFollowingBackupReplacesABaseThatHasGone(t *testing.T) {
	t.Parallel()
	c, archive := start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	c.follow(archive)
	must(t, os.RemoveAll(filepath.Join(archive, "bases")))
	eventually(t, func() error { return larch(t, "", "restore", "--dry-run", archive).err })
}

func TestARestoredClusterForgetsTheBackupOfItsEmptyRanges(t *testing.T) {
	t.Parallel()
	source, c, archive := start(t, devcluster.Config{Nodes: 1}), start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	source.verb("backup " + archive).prints()
	c.verb("backup " + t.TempDir()).prints()
	c.verb("restore " + archive).prints()
	shows(t, func() string {
		reply, err := http.Get("http://" + c.Node(0).HTTP + "/metrics")
		must(t, err)
		defer reply.Body.Close()
		body, err := io.ReadAll(reply.Body)
		must(t, err)
		return string(body)
	}, `larch_backup_age_seconds \+Inf`)
}
