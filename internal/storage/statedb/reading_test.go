package statedb

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/room"
)

// flushLayer adds a table that overlaps all those before it.
func flushLayer(t *testing.T, s *Store, number int) {
	must(t, s.NoteVacated(1, uint64(number)))
	must(t, s.NoteVacated(900, uint64(number)))
	must(t, s.Flush())
}

// descriptorFS refuses to have more than so many tables open for reading.
type descriptorFS struct {
	vfs.FS
	limit, open, refusals atomic.Int64
}

func (fs *descriptorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return f, err
	}
	if fs.open.Add(1) > fs.limit.Load() {
		fs.refusals.Add(1)
		return nil, errors.Join(countedFile{f, fs}.Close(), &os.PathError{Op: "open", Path: name, Err: syscall.EMFILE})
	}
	return countedFile{f, fs}, nil
}

type countedFile struct {
	vfs.File
	fs *descriptorFS
}

func (f countedFile) Close() error { f.fs.open.Add(-1); return f.File.Close() }

func layers(s *Store) int { return int(s.db.Metrics().Levels[0].Sublevels) }

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never came about that %s", what)
		}
	}
}

func TestHundredsOfLayersAreReadAndCompactedWithAFewDescriptors(t *testing.T) {
	const flushes = 300
	fs := &descriptorFS{FS: vfs.NewMem()}
	fs.limit.Store(4)
	cfg := config(fs)
	cfg.Tune = func(o *pebble.Options) { o.DisableAutomaticCompactions = true } // as a nearly full disk puts them off
	s, err := Open(cfg)
	must(t, err)
	for number := range flushes {
		flushLayer(t, s, number)
	}
	must(t, s.Close())
	if vacated, err := PeekVacated(cfg); err != nil || vacated[900] != flushes-1 {
		t.Fatalf("a restart reads %v: %v", vacated, err)
	}
	s = openWith(t, config(fs))
	await(t, "the layers are compacted", func() bool { return layers(s) < 10 })
	if refusals := fs.refusals.Load(); refusals > 0 {
		t.Errorf("it ran out of descriptors %d times", refusals)
	}
}

func TestACompactionThatCannotOpenItsInputsPausesBetweenTries(t *testing.T) {
	const tries = 5
	fs := &descriptorFS{FS: vfs.NewMem()}
	s := openWith(t, config(fs))
	began := time.Now()
	for number := 0; fs.refusals.Load() == 0; number++ {
		began = time.Now()
		flushLayer(t, s, number)
	}
	await(t, "it tries again", func() bool { return fs.refusals.Load() > 4*tries })
	if took := time.Since(began); took < tries*room.Pause {
		t.Errorf("%d opens failed in %v", fs.refusals.Load(), took)
	}
	fs.limit.Store(math.MaxInt64)
	await(t, "the layers are compacted", func() bool { return layers(s) < 10 })
}

// ageManifest flushes until the manifests have taken so many bytes in all. Long keys make each flush take many.
func ageManifest(t *testing.T, s *Store, bytes int) (flushes int) {
	padding := strings.Repeat("k", 500)
	for ; flushes*2*len(padding) < bytes; flushes++ {
		must(t, s.db.Delete([]byte("\x01"+padding), pebble.NoSync))
		must(t, s.db.Delete([]byte("\xfe"+padding), pebble.NoSync))
		must(t, s.NoteVacated(keyspace.RangeID(flushes%50), uint64(flushes)))
		must(t, s.Flush())
	}
	return flushes
}

func readManifest(t *testing.T, fs vfs.FS) (path string, data []byte) {
	name, err := atomicfs.ReadMarker(fs, "/state", "manifest")
	must(t, err)
	f, err := fs.Open("/state/" + name)
	must(t, err)
	defer f.Close()
	data, err = io.ReadAll(f)
	must(t, err)
	return "/state/" + name, data
}

func TestTheManifestStaysShort(t *testing.T) {
	fs := vfs.NewMem()
	s := openWith(t, config(fs))
	ageManifest(t, s, 2*longManifestBytes)
	if _, data := readManifest(t, fs); len(data) > longManifestBytes {
		t.Errorf("it has %d bytes", len(data))
	}
}

// listTables gives the number, size and layers of the tables that a manifest lists for each level.
func listTables(t *testing.T, options *pebble.Options) (content []string) {
	options.ReadOnly, options.DisableConsistencyCheck = true, true
	db, err := pebble.Open("/state", options)
	must(t, err)
	defer db.Close()
	for _, level := range db.Metrics().Levels {
		content = append(content, fmt.Sprint(level.TablesCount, "/", level.TablesSize, "/", level.Sublevels))
	}
	return content
}

// measuringFS notes the most live heap at any moment at which a manifest is read.
type measuringFS struct {
	vfs.FS
	most *uint64
}

func (fs measuringFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	if err != nil || !strings.Contains(name, "MANIFEST") {
		return f, err
	}
	return &measuringFile{File: f, most: fs.most}, nil
}

type measuringFile struct {
	vfs.File
	most  *uint64
	reads int
}

func (f *measuringFile) Read(p []byte) (int, error) {
	if f.reads++; f.reads%64 == 0 {
		*f.most = max(*f.most, liveHeap())
	}
	return f.File.Read(p)
}

func liveHeap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

// This test measures the heap, so it must not be parallel.
func TestTheLongManifestOfAnEarlierReleaseOpensWholeInLittleMemory(t *testing.T) {
	const manifestBytes = 8 << 20
	fs := vfs.NewMem()
	cfg := config(fs)
	cfg.Tune = func(o *pebble.Options) { o.MaxManifestFileSize = 128 << 20 }
	s, err := Open(cfg)
	must(t, err)
	flushes := ageManifest(t, s, manifestBytes)
	must(t, s.Close())
	path, whole := readManifest(t, fs)
	if len(whole) < manifestBytes {
		t.Fatalf("the manifest has only %d bytes", len(whole))
	}

	// Wherever it is torn, it lists the tables that Pebble finds in it unaided.
	for _, length := range []int{longManifestBytes + 1, len(whole) / 2, len(whole) - 1, len(whole)} {
		f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.Write(slices.Clone(whole[:length]))
		must(t, errors.Join(err, f.Close()))
		unaided := newOptions(cfg, fs)
		unaided.FS = fs
		if got, want := listTables(t, newOptions(cfg, fs)), listTables(t, unaided); !slices.Equal(got, want) {
			t.Fatalf("its first %d bytes list %v, and should list %v", length, got, want)
		}
	}

	before := liveHeap()
	most := before
	s, err = Open(config(measuringFS{fs, &most}))
	must(t, err)
	if most-before > manifestBytes/2 {
		t.Errorf("reading it took %d bytes", most-before)
	}
	must(t, errors.Join(s.NoteVacated(0, uint64(flushes)), s.Flush(), s.Close()))
	vacated, err := PeekVacated(config(fs))
	must(t, err)
	want := map[keyspace.RangeID]uint64{}
	for number := range flushes {
		want[keyspace.RangeID(number%50)] = uint64(number)
	}
	if want[0] = uint64(flushes); !maps.Equal(vacated, want) {
		t.Errorf("it holds %v, and should hold %v", vacated, want)
	}
	if _, data := readManifest(t, fs); len(data) > longManifestBytes {
		t.Errorf("the next manifest has %d bytes", len(data))
	}
}
