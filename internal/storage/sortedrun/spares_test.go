package sortedrun

import (
	"errors"
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/storage/page"
)

func TestALookUpWhoseFileIsOverwrittenFindsItDeletedAndNotDamaged(t *testing.T) {
	d, duringRead := disk.New(), func() {}
	f, _, err := OpenFolder(d.Mount(func(op disk.Op, _ string) error {
		if op == disk.Read {
			duringRead()
		}
		return nil
	}), "/runs", roomy, nil)
	must(t, err)
	f.KeepSpares(1 << 20)
	old := write(t, f, numbered(500))
	duringRead = func() {
		old.Unref()
		must(t, f.Sweep())
		w := NewWriter(page.Rows, 0)
		w.ExpectedBytes = old.Bytes
		file, err := f.Create(w)
		must(t, err)
		for i := range 500 {
			w.Add(fmt.Appendf(nil, "other%05d", i), []byte("other"))
		}
		_, err = file.Finish()
		must(t, err)
	}
	if _, _, err := get(old, "00001", true); !errors.Is(err, ErrDeleted) {
		t.Errorf("got %v", err)
	}
	if files := d.Files(); len(files) != 1 {
		t.Errorf("the new run should have taken the old one's file, and the folder has %q", files)
	}
}

func TestASalvageDeletesSparesUnlessAFileIsLost(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		d := disk.New()
		f, _, err := OpenFolder(d.Mount(nil), "/runs", roomy, nil)
		must(t, err)
		f.KeepSpares(1 << 20)
		needed := write(t, f, numbered(100))
		write(t, f, numbered(500)).Unref()
		must(t, f.Sweep())
		named, want := map[uint64]Summary{needed.Number: needed.Summary}, 1
		if isLost {
			named[99], want = needed.Summary, 2
		}
		if _, _, err := SalvageFolder(d.Mount(nil), "/runs", roomy, named); err != nil || len(d.Files()) != want {
			t.Errorf("with a file lost (%v), the salvage gives %v and leaves %q", isLost, err, d.Files())
		}
	}
}
