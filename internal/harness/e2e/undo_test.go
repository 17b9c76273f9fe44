package e2e

import (
	"errors"
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

func TestUndoKeepsTheSalesSince(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	c.verb("undo").fails("no record")
	c.feed("counted,10\noversold,10\nsame,10\nshort,0\nsold,10\n", "import - --id first").prints()
	c.verb("split p").prints()
	c.script("STOCK.ADD short -3 till FORCE -> 0")
	c.feed("counted,100\nnew,100\noversold,100\nsame,10\nshort,100\nsold,100\n", "import - --id bad --create").prints()
	c.script(`
		STOCK.SET counted 8 recount -> OK
		STOCK.ADD oversold -15 sale -> 85
		STOCK.ADD sold -4 sale -> 96
		STOCK.RESERVE sold order 2 600000 -> 94`)

	c.feed("no\n", "undo").fails("sold would go from 96 to 6", "Skipped: counted", "nothing changed")
	c.script("STOCK.GET sold -> [96 2]")
	c.feed("undo\n", "undo --id bad").prints("Reversed 4 keys", "Skipped: counted", "Short: oversold")
	c.verb("undo --yes").prints("Reversed 0 keys", "had reversed 4 keys")
	c.script(`
		STOCK.MGET counted new same sold -> [[8 0] [0 0] [10 0] [6 2]]
		STOCK.GET oversold SHORT -> [0 0 5]
		STOCK.GET short SHORT -> [0 0 3]`)
	c.verb("undo --list").prints("bad", "undone")
	c.verb("undo --id first --yes").fails("incomplete")
}

func TestUndoLeavesWhatALaterImportCounted(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	c.feed("a,1\nb,1\nc,1\n", "import -").prints()
	c.feed("a,50\nb,50\nc,50\n", "import - --id bad").prints()
	c.feed("a,7\nb,50\n", "import - --id later").prints()
	c.verb("undo bad --yes").prints("a has been imported again", "b may have had its count confirmed")
	c.script("STOCK.MGET a b c -> [[7 0] [50 0] [1 0]]")
	c.verb("undo later --yes").prints()
	c.verb("undo bad --yes").prints()
	c.script("STOCK.MGET a b c -> [[1 0] [1 0] [1 0]]")
}

func TestUndoFromABackup(t *testing.T) {
	t.Parallel()
	c, archive := start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	c.script("STOCK.ADD k 10 first -> 10")
	c.follow(archive)
	c.feed("k,100\n", "import -").prints()
	c.script("STOCK.ADD k -1 sale -> 99")
	c.verb("config set history 10s").prints()
	eventually(t, func() error {
		if c.verb("undo --dry-run").err == nil {
			return errors.New("the cluster still has the history")
		}
		return nil
	})
	c.verb("undo --yes").fails("incomplete", "--backup")
	c.verb("undo --yes --backup " + archive).prints("Reversed 1 key")
	c.script("STOCK.GET k -> [9 0]")
}
