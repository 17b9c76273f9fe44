package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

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
