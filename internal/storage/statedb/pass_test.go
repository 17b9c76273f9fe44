package statedb

import (
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/disk"
)

// The large range has sixteen files, and the room that is left is for two.
const largeRows, largeFileBytes = 2 * familyRows, drainBytes
const largeBytes, roomLeft = largeRows * familyRowBytes, 2 * largeFileBytes

func largeKey(i int) string { return fmt.Sprintf("v%05d", i) }

func openWithSmallFiles(t *testing.T, d *disk.Disk, hook disk.Hook) *Store {
	cfg := config(d.Mount(hook))
	cfg.FileBytes = largeFileBytes - 1 // so a file ends with each step
	return openWith(t, cfg)
}

// setRows gives that size to every so many of a range's rows, from one on. Zero deletes them.
func setRows(t *testing.T, s *Store, d *keyspace.Descriptor, first, stride, bytes int) {
	r := treesOf(t, s, d)
	for i := first; i < largeRows; i += stride {
		if value := make([]byte, bytes); d.Contains(largeKey(i)) {
			rand.Read(value)
			r.Put(Rows, []byte(largeKey(i)), value)
			r.Free(int64(familyRowBytes - bytes))
		}
	}
	must(t, r.Save(&Meta{Range: d}))
}

func largeRange(t *testing.T, platter *disk.Disk, hook disk.Hook) (*Store, *keyspace.Descriptor) {
	s, d := openWithSmallFiles(t, platter, hook), describe(0, "", "")
	setRows(t, s, d, 0, 1, familyRowBytes)
	compactAll(t, s, eager)
	must(t, errors.Join(s.Flush(), s.Reclaim()))
	return s, d
}

func requireFilesOf(t *testing.T, s *Store, rowBytes int64) {
	t.Helper()
	if requireNoLeaks(t, s); s.folder.Bytes() > rowBytes*21/20 {
		t.Errorf("%d bytes of rows still take %d", rowBytes, s.folder.Bytes())
	}
}

func TestDeletesFreeSpaceInARangeThatIsLargerThanTheRoomLeft(t *testing.T) {
	for how, prepare := range map[string]func(*Store, *disk.Disk) *Store{
		"as it was written": func(s *Store, _ *disk.Disk) *Store { return s },
		"after a restart":   func(_ *Store, d *disk.Disk) *Store { return openWithSmallFiles(t, d.Copy(), nil) },
		"from a snapshot": func(s *Store, _ *disk.Disk) *Store {
			to := openWithSmallFiles(t, disk.New(), nil)
			must(t, stage(t, s.Range(0).View(&Meta{Range: describe(0, "", "")}), to, 8<<10).Install())
			return to
		},
		"that seems to be all garbage": func(s *Store, _ *disk.Disk) *Store {
			s.Range(0).Free(largeBytes)
			return s
		},
	} {
		t.Run(how, func(t *testing.T) {
			platter := disk.New()
			s, d := largeRange(t, platter, nil)
			s = prepare(s, platter)
			setRows(t, s, d, 0, 2, 0)
			compactOnDisk(t, s, roomLeft)
			requireFilesOf(t, s, largeBytes/2)
			if s.SetPolicy(Policy{QuotaBytes: roomLeft, Scarce: true, TreeBytes: DefaultTreeBytes}); s.NextCompaction() != nil {
				t.Error("compactions go on with nothing to gain")
			}
		})
	}
}

func TestThePartsOfASplitFreeSpaceThoughTheirParentIsLargerThanTheRoomLeft(t *testing.T) {
	const parts = 21
	s, d := largeRange(t, disk.New(), nil)
	setRows(t, s, d, 0, 20, familyRowBytes) // a file that every part has rows in
	compactAll(t, s, eager)
	var all []*keyspace.Descriptor
	for part := 1; part < parts; part++ {
		left, right := d.Split(largeKey(part*largeRows/parts), keyspace.RangeID(part))
		_, err := s.Range(left.ID).Split(&Meta{Range: left}, &Meta{Range: right})
		must(t, err)
		all, d = append(all, left), right
	}
	for _, d := range append(all, d) {
		setRows(t, s, d, 1, 4, 0)
	}
	compactOnDisk(t, s, roomLeft)
	requireFilesOf(t, s, largeBytes*3/4)
}

func TestOverwritesNeitherFillTheRoomLeftNorMakeEverMoreFiles(t *testing.T) {
	s, d := largeRange(t, disk.New(), nil)
	const size = largeBytes*5/4 + roomLeft
	for round := range 150 {
		setRows(t, s, d, round%7, 23+round%20, familyRowBytes)
		for range 4 {
			compactAll(t, s, Policy{QuotaBytes: size - s.folder.Bytes(), TreeBytes: 1})
			must(t, errors.Join(s.Flush(), s.Sweep()))
		}
		if files := len(runFiles(t, s)); s.journalBytes.Load() > 0 || files > 3*largeBytes/largeFileBytes {
			t.Fatalf("after %d rounds there are %d files of %d bytes, and %d bytes find no room", round, files, s.folder.Bytes(), s.journalBytes.Load())
		}
	}
}

func TestALookUpOrAShortScanReadsOnlyTheFileThatHasItsKeys(t *testing.T) {
	var read map[string]bool
	s, _ := largeRange(t, disk.New(), func(op disk.Op, path string) error {
		if op == disk.Read && strings.Contains(path, RunsDir) && read != nil {
			read[path] = true
		}
		return nil
	})
	read = map[string]bool{}
	r, key := s.Range(0), []byte(largeKey(largeRows/2+5))
	must(t, r.Get(Rows, key, func([]byte) error { return nil }))
	must(t, r.Scan(Rows, Bounds{Lower: key}, func(_, _ []byte) bool { return false }))
	if files := len(runFiles(t, s)); len(read) != 1 || files < 8 {
		t.Errorf("of %d files, it read %v", files, read)
	}
}

// A family is known by its oldest file. If only one part names its files again between two restarts, both must still agree on that.
func TestThePartsOfASplitAreOneFamilyAfterRestarts(t *testing.T) {
	platter := disk.New()
	s, d := largeRange(t, platter, nil)
	restart := func() {
		must(t, s.Flush())
		platter = platter.Copy()
		s = openWithSmallFiles(t, platter, nil)
	}
	left, right := d.Split(largeKey(largeRows/2), 1)
	_, err := s.Range(left.ID).Split(&Meta{Range: left}, &Meta{Range: right})
	must(t, err)
	restart()
	setRows(t, s, left, 0, 100, 0)
	restart()
	family := func(d *keyspace.Descriptor) uint64 {
		return candidate{files: filesOf(s.Range(d.ID).trees[Rows].current())}.family()
	}
	if family(left) != family(right) {
		t.Errorf("their oldest files are %d and %d", family(left), family(right))
	}
}

// A few of many long holds end, and their records are then forgotten. Those must outlast the holds that they hide.
func TestHoldsThatEndFreeSpaceThoughTheirRangeIsLargerThanTheRoomLeft(t *testing.T) {
	const holds, holdBytes, oneIn = 16 << 10, 128, 20
	for how, treeBytes := range map[string]int64{"in files": 1, "in memory": DefaultTreeBytes} {
		t.Run(how, func(t *testing.T) {
			s, m := openWithSmallFiles(t, disk.New(), nil), &Meta{Range: describe(0, "", "")}
			r, names := treesOf(t, s, m.Range), make([][]byte, holds)
			for i := range names {
				id := make([]byte, holdBytes)
				rand.Read(id)
				names[i] = Name(nil, "sku", string(id))
				r.Put(IDs, names[i], AppendTimestamp(nil, 24*time.Hour))
			}
			must(t, r.Save(m))
			compactAll(t, s, eager)
			must(t, errors.Join(s.Flush(), s.Sweep()))
			before := s.folder.Bytes()
			for _, name := range names[:holds/oneIn] {
				r.Put(IDs, name, AppendTimestamp(nil, time.Second))
			}
			must(t, r.Save(m))
			compactAll(t, s, Policy{QuotaBytes: 2 * roomLeft, TreeBytes: treeBytes})
			m.Forgotten = time.Minute
			must(t, r.Save(m))
			tight := Policy{QuotaBytes: roomLeft, LastBytes: roomLeft, Exhausted: true, TreeBytes: DefaultTreeBytes}
			for range 100 {
				compactAll(t, s, tight)
				must(t, errors.Join(s.Flush(), s.Sweep()))
			}
			if s.folder.Bytes() > before-before/oneIn*3/4 {
				t.Errorf("the files had %d bytes, and have %d", before, s.folder.Bytes())
			}
			if s.SetPolicy(tight); s.NextCompaction() != nil {
				t.Error("the passes never end")
			}
			for i, name := range names {
				must(t, r.Get(IDs, name, func(value []byte) error {
					if live := IDs.counts(nil, value, m.Forgotten, m.horizon()); live != (i >= holds/oneIn) {
						return fmt.Errorf("hold %d is live: %v", i, live)
					}
					return nil
				}))
			}
		})
	}
}

// longHolds is a range whose ids are day-long holds, in files. It is much larger than roomLeft.
type longHolds struct {
	*Store
	t     *testing.T
	meta  *Meta
	names [][]byte
}

// newLongHolds gives the holds that short picks a second instead.
func newLongHolds(t *testing.T, platter *disk.Disk, short func(i int) bool) *longHolds {
	h := &longHolds{Store: openWithSmallFiles(t, platter, nil), t: t, meta: &Meta{Range: describe(0, "", "")}}
	r, random := treesOf(t, h.Store, h.meta.Range), mathrand.NewChaCha8([32]byte{})
	for i := range 16 << 10 {
		id, ttl := make([]byte, 128), 24*time.Hour
		if random.Read(id); short(i) {
			ttl = time.Second
		}
		h.names = append(h.names, Name(nil, "sku", string(id)))
		r.Put(IDs, h.names[i], AppendTimestamp(nil, ttl))
	}
	must(t, r.Save(h.meta))
	h.settle(eager)
	return h
}

// settle compacts until nothing is due, and returns the size of the files.
func (h *longHolds) settle(p Policy) int64 {
	for range 100 {
		compactAll(h.t, h.Store, p)
		must(h.t, errors.Join(h.Flush(), h.Sweep()))
	}
	if h.SetPolicy(p); h.NextCompaction() != nil {
		h.t.Fatal("the passes never end")
	}
	return h.folder.Bytes()
}

func TestExtendedHoldsGiveBackTheRoomOfTheirOldRecords(t *testing.T) {
	for oneIn, exhausted := range map[int]bool{4: false, 20: true} {
		h := newLongHolds(t, disk.New(), func(int) bool { return false })
		r, before, extended := h.Range(0), h.folder.Bytes(), h.names[:len(h.names)/oneIn]
		for _, until := range []time.Duration{25 * time.Hour, 26 * time.Hour} {
			for _, name := range extended {
				r.Put(IDs, name, AppendTimestamp(nil, until))
			}
			must(t, r.Save(h.meta))
			compactAll(t, h.Store, Policy{QuotaBytes: before / 3, TreeBytes: 1})
			if after := h.settle(Policy{QuotaBytes: roomLeft, Scarce: true, Exhausted: exhausted, TreeBytes: 1}); after > before*51/50 {
				t.Errorf("with one in %d extended, the files went from %d bytes to %d", oneIn, before, after)
			}
			for _, name := range extended {
				must(t, r.Get(IDs, name, func(value []byte) error {
					if at, _ := SplitTimestamp(value); at != until {
						return fmt.Errorf("a hold lasts until %v", at)
					}
					return nil
				}))
			}
		}
	}
}

func TestHoldsThatExpireAmongLongOnesGiveTheirRoomBack(t *testing.T) {
	for _, quota := range []int64{roomLeft, 1 << 30} {
		platter := disk.New()
		h := newLongHolds(t, platter, func(i int) bool { return i%8 == 0 })
		before := h.folder.Bytes()
		h.Store, h.meta.Forgotten = openWithSmallFiles(t, platter.Copy(), nil), time.Minute
		must(t, h.Range(0).Save(h.meta))
		if after := h.settle(Policy{QuotaBytes: quota, Scarce: true, TreeBytes: DefaultTreeBytes}); after > before*9/10 {
			t.Errorf("with room for %d bytes, the files went from %d to %d", quota, before, after)
		}
	}
}

func TestEachFileOfIDsHasItsOwnTimes(t *testing.T) {
	s, m := openWithSmallFiles(t, disk.New(), nil), &Meta{Range: describe(0, "", "")}
	r := treesOf(t, s, m.Range)
	for i := range 4 << 10 {
		r.Put(IDs, Name(nil, largeKey(i), rand.Text()), append(AppendTimestamp(nil, time.Duration(i)*time.Second), strings.Repeat(rand.Text(), 8)...))
	}
	must(t, r.Save(m))
	compactAll(t, s, eager)
	files := filesOf(r.trees[IDs].current())
	if len(files) < 2 || files[0].shortLife <= files[1].life {
		t.Errorf("the later of %d files should have only later times: %+v", len(files), files)
	}
}
