package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// isSkipped requires the failure of an import whose rows were all set before.
func (r run) isSkipped() {
	r.t.Helper()
	r.fails("imported before", "--again", "--id")
	if exit, ok := errors.AsType[*exec.ExitError](r.err); !ok || exit.ExitCode() != 3 {
		r.t.Errorf("larch %v ended with %v", r.args, r.err)
	}
}

func TestANightlyFeedIsRightEveryNight(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	c.feed("cups,0\n", "import -").prints()
	c.feed("cups,25\n", "import -").prints()
	c.feed("cups,0\n", "import -").isSkipped()
	c.feed("cups,0\n", "import - --dry-run").isSkipped()
	for night, count := range []int{0, 25, 0, 25} {
		file, line := fmt.Sprintf("cups,%d\n", count), fmt.Sprint("import - --id night", night)
		c.feed(file, line).prints("Imported 1 of 1")
		c.script(fmt.Sprintf("STOCK.ADD cups 1 return%d -> %d", night, count+1))
		c.feed(file, line).isSkipped()
		c.script(fmt.Sprintf("STOCK.GET cups -> [%d 0]", count+1))
	}
}

func TestADryRunCountsChangesAndMakesNone(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	c.script("STOCK.SET n/cup 5 a -> OK")
	c.script("STOCK.SET n/pot 0 a -> OK")
	const file = "store,sku,qty\nn,cup,7\nn,pot,0\nn,pan ,0\nn,tray,\n"
	const line = "import - --key {store}/{sku} --count qty --create"
	before := c.verb("scan").prints().stdout
	c.feed(file, "import -").fails(`"store", "sku", "qty"`, "--key '{store}/{sku}' --count 'qty'")
	c.feed(file, line+" --dry-run").prints("1 new key, 1 changed, 1 unchanged", "Left out 1 row", "off 1 key")
	c.feed(file, line+" --dry-run --json").prints(`"new":1,"changed":1,"unchanged":1`,
		`[{"line":2,"key":"n/cup","from":5,"to":7},{"line":4,"key":"n/pan","from":null,"to":0}]`)
	if after := c.verb("scan").prints().stdout; after != before {
		t.Errorf("dry runs changed %q to %q", before, after)
	}
	c.feed(file, line).prints("Imported 3 of 3")
	c.script("STOCK.GET n/cup -> [7 0]")
	c.script("SET plain v -> OK")
	c.feed("plain,1\n", "import - --dry-run").fails("line 1", "plain value", "1 row would be refused")
}

func TestAKeyThatExistsWithItsSpaceIsNotTrimmed(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	c.send("STOCK.SET", "cup ", "1", "a")
	const earlierExport = "key,on_hand\ncup ,5\n"
	c.feed(earlierExport, "import -").fails("line 2", "--exact-keys", "nothing was imported")
	c.feed(earlierExport, "import - --exact-keys").prints()
	if got := c.verb("export").prints().stdout; got != "key,on_hand\n\"'cup%20\",5\n" {
		t.Errorf("exported %q", got)
	}
}

func TestNightlyImportsAddNoRanges(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	for night := range 3 {
		var file strings.Builder
		for i := range 62_000 {
			fmt.Fprintf(&file, "k%06d,%d\n", i+100*night, night)
		}
		c.feed(file.String(), "import - --create").prints()
		var ranges []adminclient.Range
		if c.verb("ranges --json").decode(&ranges); len(ranges) != 3 {
			t.Fatalf("night %d left %d ranges", night, len(ranges))
		}
	}
}

func TestAShopsExportCreatesKeysOnlyWhenAsked(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	c.script("STOCK.SET n/cup 5 a -> OK")
	const file = "store,sku,qty\nn,cup,7\nn,,0\nn,jug,-2\nn,pan,1\n"
	const line = "import - --key {store}/{sku} --count qty"
	for _, flags := range []string{"", " --dry-run"} {
		c.feed(file, line+flags).fails("2 of these 3 keys", `line 4: "n/jug"`, "--create", "nothing was imported")
		c.feed(file+"n,2-Mar,1\nn,pot,x\nn,cup,1\n", line+flags).fails("line 6", "line 7", "line 8", "3 rows are bad")
	}
	c.script("STOCK.GET n/cup -> [5 0]")
	c.feed(file, line+" --create").prints("Imported 3 of 3", "without a key: line 3", `"n/jug" is short`)
	c.script("STOCK.GET n/jug SHORT -> [0 0 2]")
}

// A cluster of format 8 opens in format 9, whose ranges keep no note of what a recovery may have lost.
func TestARerunUndoesNoSaleAfterARecoveryOfFormat9(t *testing.T) {
	t.Parallel()
	c := start(t, oldFolders(t, "stopped"))
	c.feed("cups,-1\n", "import - --create").fails("line 1", "upgrade finalize", "nothing was imported")
	for _, file := range []string{"cups,10\n", "pots,10\n"} {
		c.feed(file, "import - --create --id "+file[:4]).prints()
	}
	c.script("STOCK.ADD cups -7 sale -> 3")
	// This leaves what a recovery does if the records' range goes on from a replica that is behind.
	c.verb("del " + regexp.MustCompile(`~larch/import/\w+/cups`).FindString(c.verb("scan ~larch/import/").stdout)).prints()
	c.verify()
	for _, n := range c.Nodes()[1:] {
		n.Kill()
	}
	c.verb("recover --yes "+briefSilence).prints("At risk: import", "The records of imports are at risk")
	for _, n := range c.Nodes()[1:] {
		must(t, errors.Join(os.RemoveAll(n.Data), n.Spawn()))
	}
	c.verb("status --wait 60s").prints()
	for range 2 {
		c.feed("cups,10\n", "import - --id cups").fails("may have lost the record")
		c.feed("pots,10\n", "import - --id pots").fails("began before a recovery")
		c.verb("upgrade finalize").prints()
	}
	c.feed("pots,-1\n", "import - --again").prints("its count is -1")
	c.verb("export --start cups --end cupt").prints("cups,3\n")
}
