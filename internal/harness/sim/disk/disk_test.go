package disk

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func contents(d *Disk, name string) []byte {
	f, err := d.Copy().Mount(nil).Open(name)
	if err != nil {
		return nil
	}
	return must(io.ReadAll(f))
}

func TestPowerCutKeepsWhatWasSyncedAndTearsTheRest(t *testing.T) {
	d := New()
	fs := d.Mount(nil)
	synced, unsynced := bytes.Repeat([]byte{1}, 100), bytes.Repeat([]byte{2}, 2000)
	f := must(fs.Create("/kept", vfs.WriteCategoryUnspecified))
	must(f.Write(synced))
	check(f.Sync())
	check(must(fs.OpenDir("/")).Sync())
	must(f.Write(unsynced))
	nameless := must(fs.Create("/nameless", vfs.WriteCategoryUnspecified))
	must(nameless.Write(synced))
	check(nameless.Sync())
	d.Unmount()
	check(f.Sync()) // too late

	seen := map[string]bool{}
	for seed := range uint64(200) {
		cut := d.Copy()
		cut.LosePower(seed)
		rest, ok := bytes.CutPrefix(contents(cut, "/kept"), synced)
		if !ok {
			t.Fatalf("seed %d lost synced bytes", seed)
		}
		seen["dropped"] = seen["dropped"] || len(rest) == 0
		seen["kept"] = seen["kept"] || bytes.Equal(rest, unsynced)
		seen["holed"] = seen["holed"] || bytes.Contains(rest, []byte{0, 2})
		seen["unnamed"] = seen["unnamed"] || contents(cut, "/nameless") == nil
	}
	for outcome, happened := range seen {
		if !happened {
			t.Errorf("no cut left the unsynced part %s", outcome)
		}
	}
}

func TestPebbleSurvivesAPowerCutAtEveryWrite(t *testing.T) {
	for cutAt, cut := 1, true; cut; cutAt++ {
		d, ops, flushed := New(), 0, 0
		cut = false
		fs := d.Mount(func(op Op, _ string) error {
			if op != Read && op != Remove {
				ops++
				if ops == cutAt {
					cut = true
					d.Unmount()
				}
			}
			return nil
		})
		db := must(pebble.Open("/db", &pebble.Options{FS: fs, DisableWAL: true, Logger: quiet{pebble.DefaultLogger}}))
		for i := 1; i <= 3; i++ {
			check(db.Set(fmt.Append(nil, i), nil, pebble.NoSync))
			check(db.Flush())
			if !cut {
				flushed = i
			}
		}
		check(db.Close())
		d.Unmount()
		d.LosePower(uint64(cutAt))

		db = must(pebble.Open("/db", &pebble.Options{FS: d.Mount(nil), DisableWAL: true, Logger: quiet{pebble.DefaultLogger}}))
		for i := 1; i <= flushed; i++ {
			_, closer, err := db.Get(fmt.Append(nil, i))
			if err != nil {
				t.Fatalf("cut at operation %d: key %d: %v", cutAt, i, err)
			}
			check(closer.Close())
		}
		check(db.Close())
	}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func TestOnlyACopyOfFilesLosesAnAnchor(t *testing.T) {
	anchor := func(d *Disk) uint64 {
		t.Helper()
		fs := d.Mount(nil)
		defer d.Unmount()
		if err := fs.MkdirAll("/data/anchor", 0); err != nil {
			t.Fatal(err)
		}
		anchor, err := fs.Anchor("/data/anchor")
		if err != nil || anchor == 0 {
			t.Fatalf("the anchor is %d: %v", anchor, err)
		}
		return anchor
	}
	d := New()
	original := anchor(d)
	if anchor(d.Copy()) != original {
		t.Error("a snapshot of the volume has lost the anchor")
	}
	if anchor(d.CopyFiles(0)) == original {
		t.Error("a copy of the files has kept the anchor")
	}
	if err := d.Mount(nil).RemoveAll("/data"); err != nil || anchor(d) == original {
		t.Errorf("a directory that was made again has its old anchor: %v", err)
	}
}
