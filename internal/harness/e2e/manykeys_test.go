package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

// So many keys are first read by a glance, which goes by what the node last knew of their ranges.
func TestALongStockMGetSeesEveryWriteThroughSplitsAndTheLossOfANode(t *testing.T) {
	t.Parallel()
	const keys = "a b c d e f g h i j k l"
	c, names := start(t, devcluster.Config{Nodes: 3}), strings.Fields(keys)
	counts := make([][2]int, len(names))
	for step := range 5 * len(names) {
		i := step % len(names)
		counts[i][0] += step + 1
		c.script(fmt.Sprintf("STOCK.ADD %s %d id%d -> %d", names[i], step+1, step, counts[i][0]))
		switch step {
		case 10, 20, 30:
			c.verb("split " + names[i]).prints()
		case 40:
			c.Node(0).Kill()
		}
		for range c.Nodes() {
			c.script(fmt.Sprint("STOCK.MGET ", keys, " -> ", counts))
		}
	}
	c.script(`
		SET plain value -> OK
		STOCK.MGET ` + keys + ` plain -> WRONGTYPE`)
}
