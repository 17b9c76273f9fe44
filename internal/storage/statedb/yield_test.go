package statedb

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchkv/larch/internal/storage/room"
)

func TestAFlushOnAFullDiskPausesBetweenTriesAndEndsWhenThereIsSpace(t *testing.T) {
	const refusals = 4
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		var tries atomic.Int32
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && strings.HasSuffix(op.Path, ".sst") && tries.Add(1) <= refusals {
				return syscall.ENOSPC
			}
			return nil
		}))
		s, err := Open(Config{FS: fs, Dir: "/state", MemoryBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler)})
		must(t, err)
		began := time.Now()
		must(t, s.Flush()) // Open has left a key in the memtable
		if took := time.Since(began); tries.Load() <= refusals || took < refusals*room.Pause {
			t.Errorf("operation %d was tried %d times in %v", kind, tries.Load(), took)
		}
		must(t, s.Close())
	}
}

func TestACompactionOfPebblesKeepsItsRoomWhenAnotherEnds(t *testing.T) {
	var options *pebble.Options
	cfg := config(vfs.NewMem())
	cfg.Tune = func(o *pebble.Options) { options = o }
	s := openWith(t, cfg)
	create := func() error {
		_, err := yieldingFS{s.cfg.FS, s}.Create("/state/output", "pebble-compaction")
		return err
	}
	events := options.EventListener
	events.CompactionBegin(pebble.CompactionInfo{})
	events.CompactionBegin(pebble.CompactionInfo{})
	events.CompactionEnd(pebble.CompactionInfo{})
	must(t, create())
	events.CompactionEnd(pebble.CompactionInfo{})
	if err := create(); err == nil || room.Lacking(err) {
		t.Errorf("without a claim, on a disk that has space, a compaction gets %v", err)
	}
}
