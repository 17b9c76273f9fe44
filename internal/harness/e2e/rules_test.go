package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

// requireBoundaries waits as an operator would, and then wants ranges to begin at just these keys.
func (c *cluster) requireBoundaries(want string) {
	c.t.Helper()
	c.verb("status --wait 2m").prints()
	var ranges []struct{ Start string }
	c.verb("ranges --json").decode(&ranges)
	var starts []string
	for _, r := range ranges[1:] {
		starts = append(starts, r.Start)
	}
	if got := strings.Join(starts, " "); got != want {
		c.t.Fatalf("ranges begin at %q, want %q", got, want)
	}
}

// wholeStores are the boundaries that the rule gives a storesFile. The import's own record sorts after the last store.
const wholeStores = "shop/1/ shop/2/ shop/3/ shop/30"

// storesFile has enough rows in each of three stores for an import to split ahead of them.
func storesFile(t *testing.T) string {
	var rows strings.Builder
	rows.WriteString("key,count\n")
	for i := range 180_000 {
		fmt.Fprintf(&rows, "shop/%d/gtin/%06d,5\n", 1+i%3, i)
	}
	path := filepath.Join(t.TempDir(), "stock.csv")
	must(t, os.WriteFile(path, []byte(rows.String()), 0o600))
	return path
}

func TestRulesAreSetListedAndRemoved(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("rule list").prints("no rules")
	for line, why := range map[string]string{
		"set a/": "at least one of", "set a/*b/ --together": "a slash must follow", "set a/ --survive planet": "region",
		"set a/ --home east,east": "twice", "set a/ --together --home=": "needs a name", "remove a/": "no rule",
		"set a/ --home east --home east": "twice",
		"set a/ --home nowhere":          "region", "set " + strings.Repeat("a", 600) + " --together": "at most 512",
	} {
		c.verb("rule " + line).fails(why)
	}
	c.verb("rule set shop/* --together").prints("shop/*/ now has --together")
	c.verb("rule set shop/*/ --together").prints("already")
	// All rules share a record, and yet none of those that are set at once may be lost.
	var operators sync.WaitGroup
	for i := range 6 {
		operators.Go(func() { c.verb(fmt.Sprintf("rule set t%d/ --together", i)).prints() })
	}
	operators.Wait()
	c.verb("rule remove t0/").prints("Removed")

	c.killAll()
	eventually(t, func() error { return c.verb("rule list").err })
	var rules []struct {
		Prefix   string
		Together bool
	}
	if c.verb("rule list --json").decode(&rules); len(rules) != 6 || rules[0].Prefix != "shop/*/" || !rules[0].Together {
		t.Errorf("after a restart the rules are %+v", rules)
	}
}

func TestImportedStoresComeTogetherAndStaySoAfterARecovery(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("import " + storesFile(t)).prints()
	c.script("CART.RESERVE shop/2/cart/a 1 3600000 shop/2/gtin/000001 2 shop/2/gtin/179998 3 -> OK")
	c.verb("rule set shop/*/ --together").prints()
	c.requireBoundaries(wholeStores)
	c.script("CART.COMMIT shop/2/cart/a 1 -> OK\nSTOCK.GET shop/2/gtin/179998 -> [2 0]")
	c.verb("merge shop/2/").fails("a rule needs that boundary")
	c.verb("split shop/2/gtin/09").prints()
	c.requireBoundaries(wholeStores)
	c.verify()

	c.Node(1).Kill()
	c.Node(2).Kill()
	c.verb("recover --yes " + briefSilence).prints()
	eventually(t, func() error { return c.verb("rule list").err })
	c.verb("rule list").prints("shop/*/")
}

func TestNeitherAnImportNorARestoreCutsAStore(t *testing.T) {
	t.Parallel()
	smallRanges := devcluster.Config{Flags: []string{"--split-size", "256KiB"}}
	source, archive := start(t, smallRanges), t.TempDir()
	source.verb("rule set shop/*/ --together").prints()
	source.verb("import " + storesFile(t)).prints()
	requireWholeStores := func(c *cluster) {
		t.Helper()
		if ranges := c.verb("ranges").prints().stdout; strings.Contains(ranges, "gtin") {
			t.Fatalf("a store has been cut:\n%s", ranges)
		}
		c.requireBoundaries(wholeStores)
	}
	requireWholeStores(source)
	source.verb("backup " + archive).prints()
	source.Close()

	restored := start(t, smallRanges)
	restored.verb("rule set own/ --together").prints()
	restored.verb("restore " + archive).prints()
	restored.verb("rule list").prints("own/", "shop/*/")
	requireWholeStores(restored)
}
