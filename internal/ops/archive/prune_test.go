package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// haltingStore is a store in memory, whose callers are now and then paused for hours before a call takes effect.
type haltingStore struct {
	mu      sync.Mutex
	objects map[string][]byte
	random  *rand.Rand // nil for no pauses
}

func (s *haltingStore) enter() (leave func()) {
	if s.mu.Lock(); s.random != nil {
		pause := time.Duration(s.random.Int64N(int64(time.Second)))
		if s.random.IntN(12) == 0 {
			pause *= 8000
		}
		s.mu.Unlock()
		time.Sleep(pause)
		s.mu.Lock()
	}
	return s.mu.Unlock
}

func (s *haltingStore) Put(_ context.Context, name string, data []byte) error {
	defer s.enter()()
	s.objects[name] = data
	return nil
}

func (s *haltingStore) Claim(ctx context.Context, name string, data []byte) error {
	return s.Put(ctx, name, data)
}

func (s *haltingStore) Get(_ context.Context, name string) ([]byte, error) {
	defer s.enter()()
	if data, found := s.objects[name]; found {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (s *haltingStore) List(_ context.Context, folder, after string, visit func(string, int64) bool) error {
	defer s.enter()()
	for _, name := range slices.Sorted(maps.Keys(s.objects)) {
		if strings.HasPrefix(name, folder) && name > after && !visit(name, int64(len(s.objects[name]))) {
			break
		}
	}
	return nil
}

func (s *haltingStore) Delete(_ context.Context, name string) error {
	defer s.enter()()
	delete(s.objects, name)
	return nil
}

// takeBase takes the steps of a backup, for a cluster whose one range has some files.
func takeBase(t *testing.T, a *Archive, files ...string) error {
	now := func() command.LogicalTime { return command.LogicalTime(time.Now().UnixMicro()) }
	base := entry{folder: basesFolder, from: now(), start: now()}
	h, err := a.inherit(t.Context(), base.begins())
	must(t, err)
	p := &piece{outline: (&statedb.Meta{Range: &keyspace.Descriptor{ID: 2}}).Append(nil)}
	for _, data := range files {
		sum := sha256.Sum256([]byte(data))
		f, found := h.reusable[contents{sum, int64(len(data))}]
		if !found {
			f = file{sum, base.begins()}
			must(t, a.store.Put(t.Context(), f.name(), []byte(data)))
		}
		p.parts = append(p.parts, f)
	}
	time.Sleep(time.Second)
	base.to, base.wallMs = now(), time.Now().UnixMilli()
	stretch := base
	stretch.folder = historyFolder
	must(t, a.putRecord(t.Context(), stretch.name(), nil))
	return a.publish(t.Context(), base, h.parent, []*piece{p})
}

// readWhole fails unless the archive has a base's files and its history.
func readWhole(ctx context.Context, a *Archive, base entry, pieces []*piece) error {
	c, err := a.catalog(ctx)
	_, noHistory := c.history(base)
	for _, f := range pieces[0].parts {
		_, missing := a.getFile(ctx, f)
		err = errors.Join(err, missing)
	}
	return errors.Join(err, noHistory)
}

// readOldest takes the steps of a restore. Once it has pinned its base, it must find all of that.
func readOldest(t *testing.T, a *Archive) {
	bases, _ := a.list(t.Context(), basesFolder)
	pieces, err := a.readManifest(t.Context(), bases[0])
	if err != nil {
		return
	}
	if unpin, err := a.pin(t.Context(), bases[0], pieces, bases[0]); err == nil {
		defer unpin()
		if err := readWhole(t.Context(), a, bases[0], pieces); err != nil {
			t.Errorf("a restore has pinned its base, and yet: %v", err)
		}
	}
}

func TestPruningSpoilsNoBackupOrRestoreThatRunsBesideIt(t *testing.T) {
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			store := &haltingStore{objects: map[string][]byte{}, random: rand.New(rand.NewPCG(seed, 0))}
			a, err := Create(t.Context(), store, 7)
			must(t, err)
			var operators sync.WaitGroup
			for operator := range 4 {
				operators.Go(func() {
					time.Sleep(time.Duration(operator) * time.Millisecond)
					for round := range 5 {
						err := takeBase(t, a, "lasting", fmt.Sprint("recurring ", (operator+round)%3))
						if err != nil && !errors.Is(err, errPruned) {
							t.Error(err)
						}
						if readOldest(t, a); operator > 0 {
							_, _ = a.Prune(t.Context(), 0) // it fails if others keep deleting the manifests that it lists
						}
					}
				})
			}
			operators.Wait()
			_, err = a.Prune(t.Context(), 0)
			must(t, err)
			if readOldest(t, a); t.Failed() {
				t.Fatalf("seed %d", seed)
			}
		})
	}
}

func TestPruningKeepsJustWhatItsPeriodNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		store := &haltingStore{objects: map[string][]byte{}}
		a, err := Create(t.Context(), store, 7)
		must(t, err)
		store.objects[filesFolder+"/notes.txt"] = nil
		for night := range 6 {
			time.Sleep(day)
			must(t, takeBase(t, a, "lasting", fmt.Sprint(night)))
		}
		expectNights := func(keep time.Duration, nights int) {
			t.Helper()
			_, err := a.Prune(t.Context(), keep)
			// Each night has a manifest, a stretch and a file of its own.
			// The rest are the label, the lasting file and the notes.
			if must(t, err); len(store.objects) != 3*nights+3 {
				t.Errorf("%v should leave %d nights, and left %q", keep, nights, slices.Sorted(maps.Keys(store.objects)))
			}
		}
		time.Sleep(100 * day) // without backups
		expectNights(30*day, 6)
		expectNights(36*time.Hour, 3)

		bases, _ := a.list(t.Context(), basesFolder)
		pieces, _ := a.readManifest(t.Context(), bases[1])
		_, err = a.pin(t.Context(), bases[1], pieces, bases[1]) // by a restore that is killed
		must(t, err)
		expectNights(0, 2)
		time.Sleep(pinLife)
		expectNights(0, 1)
		readOldest(t, a)
	})
}

func TestEachNodeIsPacedByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pacer
		var readers sync.WaitGroup
		began := time.Now()
		for i := range uint32(10) {
			readers.Go(func() { _ = p.inTurn(t.Context(), i%2, 100, func() (int64, error) { return 200, nil }) })
		}
		if readers.Wait(); time.Since(began) != 8*time.Second {
			t.Errorf("the last of five reads of each of two nodes began after %v", time.Since(began))
		}
	})
}

// A follower has sent the first files of a long stretch, and stands still while another backup ends and prunes.
func TestPruningSpoilsNoStretchThatIsYetToBeSealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, err := Create(t.Context(), &haltingStore{objects: map[string][]byte{}}, 7)
		must(t, err)
		base, follower := command.LogicalTime(time.Now().UnixMicro()), stretchWriter{archive: a}
		long := between(0, base-100, base+command.LogicalTimeOf(time.Minute))
		for _, at := range []command.LogicalTime{base - 50, long.to - 1} {
			follower.batch = adminpb.AppendChange(nil, command.Item{Key: "k", N: int64(at)})
			must(t, follower.putBatch(t.Context(), position{time: at}))
		}
		must(t, takeBase(t, a, "rows"))
		_, err = a.Prune(t.Context(), -time.Hour)
		must(t, errors.Join(err, follower.seal(t.Context(), long, nil)))
		changes := 0
		_, err = a.Changes(t.Context(), command.Cursor{Sweep: command.Sweep{From: base}}, func(command.Item) error {
			changes++
			return nil
		})
		if must(t, err); changes != 1 {
			t.Errorf("%d changes follow the base", changes)
		}
	})
}
