package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

func TestDamageToOneOfTwoBases(t *testing.T) {
	t.Parallel()
	source, archive := start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	source.script("STOCK.ADD k 5 first -> 5")
	source.verb("backup " + archive).prints()
	oldBase, oldFile := objectsIn(t, archive, "bases")[0], objectsIn(t, archive, "files")[0]
	oldStretch := objectsIn(t, archive, "history")[0]
	source.script("STOCK.ADD k 2 second -> 7")
	source.verb("backup " + archive).prints()
	newBase := objectsIn(t, archive, "bases")[1]
	newFile := slices.DeleteFunc(objectsIn(t, archive, "files"), func(name string) bool { return name == oldFile })[0]
	flipABit := func(name string) {
		data, err := os.ReadFile(name)
		must(t, err)
		data[len(data)/2] ^= 1
		must(t, os.WriteFile(name, data, 0o600))
	}

	// The latest time needs none of these, but a dry run must not pass a backup that has lost its earlier times.
	for _, name := range []string{oldBase, oldFile, oldStretch} {
		flipABit(name)
		source.verb("restore --dry-run " + archive).fails(filepath.Base(name) + " fails its checksum")
		flipABit(name)
	}
	source.verb("restore --dry-run " + archive).prints("It covers")

	// The earlier base reaches the latest time too, and the refusal says how to use it.
	c := start(t, devcluster.Config{Nodes: 1})
	for _, name := range []string{newFile, newBase} {
		flipABit(name)
		c.verb("restore " + archive).fails(filepath.Base(newBase) + " out of the backup")
	}
	must(t, os.Remove(newBase))
	c.verb("restore " + archive).prints("Restored")
	c.script("STOCK.GET k -> [7 0]")
}

func TestABackupSendsARottenFileAgain(t *testing.T) {
	t.Parallel()
	source, archive := start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	source.script("STOCK.ADD k 5 first -> 5")
	source.verb("backup " + archive).prints()
	for _, name := range objectsIn(t, archive, "files") {
		info, err := os.Stat(name)
		must(t, err)
		must(t, os.WriteFile(name, make([]byte, info.Size()), 0o600))
	}
	source.verb("backup --keep latest " + archive).prints()
	source.verb("restore --dry-run " + archive).prints("It covers")
}

func TestABackupThatHasLostItsNewestObjectsIsRefused(t *testing.T) {
	t.Parallel()
	source, archive := start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	records := func() []string {
		return append(objectsIn(t, archive, "bases"), objectsIn(t, archive, "history")...)
	}
	source.script("STOCK.ADD k 5 first -> 5")
	source.verb("backup " + archive).prints()
	older := records()
	source.script("STOCK.ADD k 2 second -> 7")
	source.verb("backup " + archive).prints()
	for _, name := range records() {
		if !slices.Contains(older, name) {
			must(t, os.Remove(name))
		}
	}

	c := start(t, devcluster.Config{Nodes: 1})
	c.verb("restore --dry-run " + archive).fails("its newest objects are missing")
	refusal := c.verb("restore " + archive)
	refusal.fails("its newest objects are missing")
	c.verb("restore " + archive + regexp.MustCompile(` --to \S+`).FindString(refusal.stderr)).prints("Restored")
	c.script("STOCK.GET k -> [5 0]")
}

func TestAFollowingBackupThatHasLostItsLastStretchesIsRefused(t *testing.T) {
	t.Parallel()
	source, archive := start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	follower := source.follow(archive)
	kept := len(objectsIn(t, archive, "history"))
	for len(objectsIn(t, archive, "history")) < kept+4 { // the follower may be killed before it has noted its last
		awaitArchived(t, archive)
	}
	must(t, follower.Process.Kill())
	_ = follower.Wait() // it reports the signal
	for _, name := range objectsIn(t, archive, "history")[kept+1:] {
		must(t, os.Remove(name))
	}
	source.verb("restore --dry-run " + archive).fails("its newest objects are missing")
}

func TestANodeReportsABadPageThatOnlyABackupReads(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Flags: []string{"--tune", "flush-period=200ms;save-period=100ms;tree-bytes=1"}})
	c.verb("split b c d e f").prints() // so that each node is asked for some range
	for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
		for i := range 5 { // the middle page is then one that only a copy of the whole file reads
			value := make([]byte, 16<<10)
			rand.Read(value)
			c.script(fmt.Sprintf("SET %s%d %x -> OK", key, i, value))
		}
	}
	c.verify()
	time.Sleep(3 * time.Second) // for the compactions, which would meet the damage first
	node, spoiled := c.Nodes()[0], map[string]bool{}
	eventually(t, func() error {
		runs, _ := filepath.Glob(filepath.Join(node.Data, "state", "runs", "*"))
		for _, path := range runs {
			if data, _ := os.ReadFile(path); len(data) > 64<<10 && !spoiled[path] {
				data[len(data)/2] ^= 1
				spoiled[path] = os.WriteFile(path, data, 0o600) == nil
			}
		}
		if c.verb("backup --timeout 2s " + t.TempDir()); node.Running() {
			return errors.New("the node has not stopped for the damage")
		}
		return nil
	})
	must(t, node.Spawn())
	awaitLog(t, node, "a replica's files are damaged")
	node.Kill()
}
