package e2e

import (
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func TestADivergedReplicaIsKeptAsideAndRebuilt(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Flags: []string{"--tune", "flush-period=200ms;save-period=100ms"}})
	c.script("STOCK.ADD k 5 a -> 5")
	c.verify()

	// The forged row is under a key that no entry writes, so replaying the log cannot mend it.
	victim := c.Node(1)
	eventually(t, func() error {
		if tables, _ := filepath.Glob(filepath.Join(victim.Data, "state", "*.sst")); len(tables) == 0 {
			return errors.New("nothing has been flushed")
		}
		return nil
	})
	victim.Kill()
	store, err := statedb.Open(statedb.Config{
		FS: vfs.Default, Dir: filepath.Join(victim.Data, "state"), MemoryBytes: 1 << 20, Logger: slog.Default(),
	})
	must(t, err)
	metas, err := store.Metas()
	must(t, err)
	meta := &metas[slices.IndexFunc(metas, func(m statedb.Meta) bool { return m.Range.ID == keyspace.FirstRange })]
	trees := store.Range(keyspace.FirstRange)
	trees.Put(statedb.Rows, []byte("forged"), rules.Row{Kind: rules.Stock, Count: 999}.Append(nil))
	must(t, errors.Join(trees.Save(meta), store.Flush(), store.Close()))
	must(t, victim.Start(bounded(t)))

	eventually(t, func() error {
		if kept, _ := filepath.Glob(filepath.Join(victim.Data, "aside", "*.state")); len(kept) == 0 {
			c.verb("verify")
			return errors.New("no replica has been kept aside")
		}
		return nil
	})
	eventually(t, func() error { return c.verb("verify").err })
	c.script("STOCK.GET k -> [5 0]\nSTOCK.GET forged -> [0 0]")
}
