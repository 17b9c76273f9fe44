package apply

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
	"github.com/larchkv/larch/internal/sys/pread"
)

// holdInFiles gives a key holds of one unit that expire a second apart, and has all that go to files.
func (n *node) holdInFiles(holds int64) *Machine {
	n.expect(n.request("sku", command.Command{Op: command.StockAdd, N: holds + 1, ID: "delivery"}), fmt.Sprint(holds+1))
	for i := range holds {
		reserve := command.Command{Op: command.Reserve, N: 1, M: (i + 1) * 1000, ID: fmt.Sprint("hold", i)}
		n.expect(n.request("sku", reserve), fmt.Sprint(holds-i))
	}
	must(n.t, n.machines[0].Save())
	n.compact()
	return n.machines[0]
}

// lookAheadFor returns a Lookahead that has run for a write, on a machine whose clock is the node's.
func (n *node) lookAheadFor(m *Machine, c command.Command) (*Lookahead, []*command.Call) {
	lookahead, call := new(Lookahead), &command.Call{Request: n.request("sku", c)}
	m.Backdate(m.Meta().Clock - n.now)
	lookahead.Add(m, call)
	lookahead.Run()
	return lookahead, []*command.Call{call}
}

func TestSettlingFromAColdPageIsLeftOutOfItsBatch(t *testing.T) {
	n := newNode(t, 1<<20)
	m := n.holdInFiles(3)
	n.warm() // which brings only rows into the pool
	for now, needsDisk := range map[time.Duration]bool{0: false, 1500 * time.Millisecond: true} {
		n.now = now
		lookahead, _ := n.lookAheadFor(m, command.Command{Op: command.StockSettle})
		if lookahead.NeedsDisk(m) != needsDisk {
			t.Errorf("at %v, it is %v that settling needs the disk", now, !needsDisk)
		}
		lookahead.Reset()
	}
}

func TestAWriteToARowWithManyHoldsReadsNoFileAfterItsLookahead(t *testing.T) {
	for _, write := range []command.Command{
		{Op: command.StockSettle},
		{Op: command.Commit, ID: "hold250"},
		{Op: command.Extend, ID: "hold100", M: 398_500},
		{Op: command.Reserve, ID: "another", N: 1, M: 398_500},
	} {
		n, dir := newNode(t, 1), t.TempDir()
		store, err := statedb.Open(statedb.Config{
			FS: vfs.Default, Dir: dir, MemoryBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler),
			BufferPool: bufferpool.New(0),
		})
		must(t, err)
		must(t, n.env.Store.Close())
		must(t, store.Stage(*n.machines[0].Meta()).Install())
		n.env.Store = store
		n.machines[0], err = Open(n.env, *n.machines[0].Meta())
		must(t, err)
		m := n.holdInFiles(500)
		n.warm()

		n.now = 1500 * time.Millisecond
		lookahead, calls := n.lookAheadFor(m, write)
		files, _ := filepath.Glob(filepath.Join(dir, statedb.RunsDir, "*"))
		for _, name := range files {
			skipUnlessReadsCanSpareTheDisk(t, name)
			must(t, os.Truncate(name, 0))
		}
		id := raftlog.EntryID{Index: m.Meta().Applied.Index + 1, Term: 6}
		_, err = m.Apply(raftlog.NewEntry(id, false, entry.AppendWrites(nil, n.header(m), calls)), calls)
		if err != nil || lookahead.NeedsDisk(m) || calls[0].Results[0].Code != command.OK {
			t.Errorf("%v has ended with %v, and %+v", write.Op, err, calls[0].Reply)
		}
		lookahead.Reset()
	}
}

func skipUnlessReadsCanSpareTheDisk(t *testing.T, name string) {
	f, err := os.Open(name)
	must(t, err)
	defer f.Close()
	if !pread.Cached(f.Fd(), make([]byte, 1), 0) {
		t.Skip("this file system cannot read from the page cache alone")
	}
}
