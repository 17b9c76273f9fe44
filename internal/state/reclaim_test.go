package state

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A third of the rows are deleted, all over the key space, with room for only a quarter of the store.
func TestACrampedStoreGivesSpaceBack(t *testing.T) {
	const rows, rowBytes = 3000, 2 << 10
	s, err := Open(Config{
		FS: vfs.NewMem(), Dir: "state", StagingDir: "staging", MemoryBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler),
		Tune: func(o *pebble.Options) {
			o.DisableAutomaticCompactions = true
			o.TargetFileSizes[0], o.TargetFileSizes[1] = 256<<10, 256<<10
		},
	})
	must(t, err)
	defer s.Close()
	change := func(step int, do func(b *Batch, key []byte)) {
		b := s.NewBatch()
		for i := 0; i < rows; i += step {
			do(b, fmt.Appendf(nil, "v%05d", i))
		}
		must(t, b.Commit())
		must(t, s.Flush())
		s.Adapt()
	}
	change(1, func(b *Batch, key []byte) {
		value := make([]byte, rowBytes)
		rand.Read(value)
		b.Set(key, value)
	})
	must(t, s.Reclaim(whole(valuePrefix)))
	const room = rows * rowBytes / 4
	must(t, s.LimitCompactions(room))
	change(3, (*Batch).Delete)

	untidy, err := s.Untidy(true)
	must(t, err)
	for _, b := range untidy {
		must(t, s.LimitCompactions(room))
		must(t, s.Reclaim(b))
	}
	if left := s.db.Metrics().Total().TablesSize; left > rows*rowBytes*3/4 {
		t.Errorf("%d bytes are left of %d", left, rows*rowBytes)
	}
}
