package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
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

func TestAFollowingBackupNoticesThatItsLastStretchesHaveGone(t *testing.T) {
	t.Parallel()
	c, archive := start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	backup := c.follow(archive)
	stretches := func() []string {
		isPartial := func(name string) bool { return filepath.Base(name)[0] == '.' }
		return slices.DeleteFunc(objectsIn(t, archive, "history"), isPartial)
	}
	kept := len(stretches())
	awaitArchived(t, archive)
	awaitArchived(t, archive)
	must(t, backup.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(backup.Process.Pid, nil, syscall.WUNTRACED, nil)
	must(t, err)
	for _, name := range stretches()[kept:] {
		must(t, os.Remove(name))
	}
	must(t, backup.Process.Signal(syscall.SIGCONT))
	eventually(t, func() error {
		if len(objectsIn(t, archive, "bases")) < 2 {
			return errors.New("the backup has taken no new base")
		}
		return nil
	})
	awaitArchived(t, archive)
	larch(t, "", "restore", "--dry-run", archive).prints()
}
