package e2e

import (
	"errors"
	"fmt"
	"os/exec"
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
	const line = "import - --key {store}/{sku} --count qty"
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
		c.feed(file.String(), "import -").prints()
		var ranges []adminclient.Range
		if c.verb("ranges --json").decode(&ranges); len(ranges) != 3 {
			t.Fatalf("night %d left %d ranges", night, len(ranges))
		}
	}
}
