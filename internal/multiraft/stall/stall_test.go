package stall

import (
	"errors"
	"log/slog"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func detectorOn(t *testing.T, fs vfs.FS, space datadir.Space) *Detector {
	state, err := statedb.Open(statedb.Config{FS: fs, Dir: "state", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { state.Close() })
	return New(Config{Store: &datadir.Store{State: state}, Space: func() datadir.Space { return space }})
}

func TestANodeThatCannotFlushIsStalledThoughItsDiskHasSpace(t *testing.T) {
	var noInodes atomic.Bool
	var refusals atomic.Int32
	d := detectorOn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && noInodes.Load() {
			refusals.Add(1)
			return syscall.ENOSPC
		}
		return nil
	})), datadir.Space{Free: 1000, Reserve: 100, Floor: 10})
	stalled := func() (is bool) {
		for range 2 * flushStallLimit / Period {
			is = d.flushStalled()
		}
		return is
	}
	noInodes.Store(true)
	flushed := make(chan error)
	go func() { flushed <- d.cfg.Store.State.Flush() }()
	for refusals.Load() < 2 {
		runtime.Gosched()
	}
	during := stalled()
	noInodes.Store(false)
	if err := <-flushed; err != nil || !during || stalled() {
		t.Errorf("stalled was %v during the failures, and %v after them (%v)", during, stalled(), err)
	}
}

func TestANodeWithOneReadThatHangsIsStalledThoughOthersEnd(t *testing.T) {
	var hangNext atomic.Bool
	hanging, release := make(chan struct{}), make(chan struct{})
	d := detectorOn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".run") && hangNext.Swap(false) {
			close(hanging)
			<-release
		}
		return nil
	})), datadir.Space{})
	state, meta := d.cfg.Store.State, statedb.Meta{Range: &keyspace.Descriptor{ID: 2, Epoch: 1}}
	if err := state.Stage(meta).Install(); err != nil {
		t.Fatal(err)
	}
	r := state.Range(2)
	r.Put(statedb.Rows, []byte("k"), []byte("row"))
	err := r.Save(&meta)
	state.SetPolicy(statedb.Policy{QuotaBytes: 1 << 20, TreeBytes: 1})
	for c, ended := state.NextCompaction(), false; err == nil && !ended; {
		ended, err = c.Step()
	}
	read := func() error { return r.Get(statedb.Rows, []byte("k"), func([]byte) error { return nil }) }
	stalled := func() (is bool) {
		for range 2 * readStallLimit / Period {
			is, err = d.readStalled(), errors.Join(err, read())
		}
		return is
	}
	before, ended := stalled(), make(chan error)
	hangNext.Store(true)
	go func() { ended <- read() }()
	<-hanging
	during := stalled()
	close(release)
	err = errors.Join(err, <-ended)
	if after := stalled(); err != nil || before || !during || after {
		t.Errorf("stalled was %v before the read, %v during it and %v after it (%v)", before, during, after, err)
	}
}

func TestASyncIsNotBlamedForAPauseOfTheProcess(t *testing.T) {
	d := New(Config{QueueDelay: func() time.Duration { return time.Minute }})
	if d.syncStalled(d.watchSync(2 * stallLimit)) {
		t.Error("the first look after a pause has found a stall")
	}
	d.watchSync(0)
	for age := Period; age <= hurtingStallLimit+Period; age += Period {
		if got, want := d.syncStalled(d.watchSync(age)), age > hurtingStallLimit; got != want {
			t.Errorf("that a sync of %v is a stall is %v", age, got)
		}
	}
}
