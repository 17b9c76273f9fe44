package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

func TestTheBackupsOfEarlierReleasesAreRestored(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"backup-format9", "backup-format10", "backup-format11"} {
		t.Run(name, func(t *testing.T) { restoreReleasedBackup(t, "testdata/"+name+".tar.gz") })
	}
}

// testdata/make-backup.sh says what the backup has.
func restoreReleasedBackup(t *testing.T, tarball string) {
	t.Parallel()
	dir := t.TempDir()
	must(t, exec.Command("tar", "-xzf", tarball, "-C", dir).Run())
	archive := filepath.Join(dir, "backup")
	beforeMistake, err := os.ReadFile(filepath.Join(dir, "before-mistake"))
	must(t, err)
	larch(t, "", "restore", "--dry-run", archive).prints("It covers")
	for flags, tea := range map[string]string{"": "[99 0]", " --to " + string(beforeMistake): "[9 0]"} {
		c := start(t, devcluster.Config{Nodes: 1})
		c.verb("restore " + archive + flags).prints("Restored")
		c.verb("upgrade finalize").prints("already") // which waits until the restored ranges have switched by themselves
		c.script(`
			STOCK.ADD a/milk 10 first -> 10
			STOCK.GET a/milk -> [10 3]
			STOCK.COMMIT a/milk paid -> OK
			CART.COMMIT basket 1 -> OK
			STOCK.GET a/milk -> [7 0]
			GET filler -> nil
			STOCK.GET z/tea -> ` + tea)
		c.verify()
	}
}
