package statedb

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/disk"
)

const testSegmentBytes = 64 << 10

var roomy = Policy{QuotaBytes: math.MaxInt64, TreeBytes: DefaultTreeBytes}

func openSegmented(t *testing.T, d *disk.Disk, hook disk.Hook) *Store {
	cfg := config(d.Mount(hook))
	cfg.FileBytes = testSegmentBytes
	return openWith(t, cfg)
}

func segmentFiles(d *disk.Disk) []string {
	return slices.DeleteFunc(d.Files(), func(name string) bool { return !strings.HasSuffix(name, SegmentSuffix) })
}

// saveMany makes so many saves of a size that is separated.
func saveMany(t *testing.T, s *Store, saves int) {
	for i := range saves {
		saveNoise(t, s, fmt.Sprint(i), 8<<10+i)
	}
}

func TestSavesGoToSegmentsOnlyWhileTheDiskHasRoom(t *testing.T) {
	scarce, small := roomy, roomy
	scarce.Scarce, small.QuotaBytes = true, 4<<20
	for policy, separates := range map[Policy]bool{roomy: true, scarce: false, small: false} {
		d := disk.New()
		s := openSegmented(t, d, nil)
		s.SetPolicy(policy)
		saveMany(t, s, 50)
		want := everything(t, s)
		inPebble := s.pebbleBytes.Load()
		if (inPebble < s.journalBytes.Load()/10) != separates || s.Bytes() < 50*8<<10 {
			t.Errorf("under %+v, Pebble has %d of the store's %d bytes", policy, inPebble, s.Bytes())
		}
		if !slices.Equal(everything(t, open(t, d.Copy())), want) {
			t.Errorf("under %+v, the rows differ after a restart", policy)
		}
	}
}

func TestASaveOfSeveralPiecesGoesToASegmentWhole(t *testing.T) {
	d := disk.New()
	s := openSegmented(t, d, nil)
	for i, bytes := range []int{3 * pieceBytes, 10, pieceBytes + 1, DefaultTreeBytes, 5 * pieceBytes} {
		saveNoise(t, s, fmt.Sprint(i), bytes)
	}
	want := everything(t, s)
	if inSegments := s.segments.liveBytes.Load(); inSegments < 9*pieceBytes || inSegments >= DefaultTreeBytes {
		t.Errorf("the segments have %d bytes", inSegments)
	}
	s = openSegmented(t, d.Copy(), nil)
	if !slices.Equal(everything(t, s), want) {
		t.Error("the rows differ after a restart")
	}
	compactAll(t, s, eager)
	requireNoLeaks(t, s)
}

func TestQuietTreesDoNotKeepSegmentsForGood(t *testing.T) {
	const quietRanges = 60
	d := disk.New()
	s := openSegmented(t, d, nil)
	for i := range quietRanges { // each leaves a save among others that are soon dropped
		quiet := describe(keyspace.RangeID(3+i), "", "")
		r := treesOf(t, s, quiet)
		r.Put(Rows, []byte("key"), make([]byte, []int{maxRejournalledBytes, 1 << 10}[min(i, 1)]))
		must(t, r.Save(&Meta{Range: quiet}))
		saveMany(t, s, 8)
		must(t, s.Range(2).Erase(0))
	}
	want := everything(t, s)
	for _, step := range []struct {
		scarce       bool
		mostSegments int
	}{{false, 8}, {true, 0}} {
		policy := roomy
		policy.Scarce = step.scarce
		compactAll(t, s, policy)
		requireNoLeaks(t, s)
		names, err := s.cfg.FS.List(s.cfg.Dir)
		must(t, err)
		segments := strings.Count(strings.Join(names, " "), SegmentSuffix)
		if files := len(runFiles(t, s)); segments > step.mostSegments || files != 1 {
			t.Errorf("%+v: %d segments are left, and %d trees have gone to files", step, segments, files)
		}
		if !slices.Equal(everything(t, open(t, d.Copy())), want) {
			t.Errorf("%+v: the rows differ after a restart", step)
		}
	}
}

func TestACrashAtAnyUseOfTheDiskFindsTheSegmentsThatPebblePointsTo(t *testing.T) {
	var mu sync.Mutex
	var crashes []*disk.Disk
	var opened atomic.Bool
	d := disk.New()
	s := openSegmented(t, d, func(op disk.Op, _ string) error {
		mu.Lock()
		defer mu.Unlock()
		if op == disk.Synced && opened.Load() {
			crashes = append(crashes, d.Copy())
		}
		return nil
	})
	opened.Store(true)
	states := map[string]bool{"": true}
	for i := range 200 { // which is enough for the store to begin a flush by itself
		saveNoise(t, s, fmt.Sprint(i%3), 8<<10+i)
		states[checksums(t, s)] = true
		if i == 20 {
			must(t, s.Flush())
		}
		must(t, s.Sweep())
	}
	requireNoLeaks(t, s)
	opened.Store(false)
	mu.Lock()
	defer mu.Unlock()
	for i, crash := range crashes {
		if state := checksums(t, open(t, crash)); !states[state] {
			t.Errorf("crash %d of %d leaves %s, which the store never had", i, len(crashes), state)
		}
	}
}

func TestASegmentThatFindsNoRoomIsWrittenAgain(t *testing.T) {
	var writes atomic.Int32
	d := disk.New()
	s := openSegmented(t, d, func(op disk.Op, path string) error {
		if op == disk.Sync && strings.HasSuffix(path, SegmentSuffix) && writes.Add(1) == 2 {
			return syscall.ENOSPC
		}
		return nil
	})
	saveMany(t, s, 30)
	if want := everything(t, s); !slices.Equal(everything(t, open(t, d.Copy())), want) || writes.Load() < 2 {
		t.Errorf("the rows differ after a restart, or only %d segments were synced", writes.Load())
	}
}

func TestADamagedOrMissingSegmentIsCorruption(t *testing.T) {
	d := disk.New()
	s := openSegmented(t, d, nil)
	saveMany(t, s, 3)
	must(t, s.Flush())
	name := segmentFiles(d)[0]
	for bit := range uint64(20) {
		damaged := d.Copy()
		damaged.FlipBit(name, bit*0x9e3779b97f4a7c15)
		fs := damaged.Mount(nil)
		if bit == 0 {
			must(t, fs.Remove(name))
		}
		if _, err := Open(config(fs)); !Corrupt(err) {
			t.Errorf("case %d: %v", bit, errors.Join(err, errors.New("not corrupt")))
		}
	}
}
