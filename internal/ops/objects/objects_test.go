package objects

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchkv/larch/internal/harness/fakes3"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// stocked are in order of name, which is not the order in which a folder's entries sort.
var stocked = []string{"a/1", "a/2", "a/b-c", "a/b/1", "a/b/2", "a/c", "a/d"}

func stock(t *testing.T, s Store) Store {
	must(t, s.Claim(t.Context(), "label", []byte("label")))
	for _, name := range stocked {
		must(t, s.Put(t.Context(), name, []byte("of "+name)))
	}
	return s
}

func open(t *testing.T, location string) Store {
	s, err := Open(location, 0)
	must(t, err)
	return s
}

func holds(ctx context.Context, s Store, name, want string) error {
	if got, err := s.Get(ctx, name); err != nil || string(got) != want {
		return fmt.Errorf("%s has %q, and not %q: %w", name, got, want, err)
	}
	return nil
}

func lists(ctx context.Context, s Store, after string, want []string) error {
	var got []string
	err := s.List(ctx, "a", after, func(name string, size int64) bool {
		got = append(got, name)
		return size == int64(len("of "+name))
	})
	if err != nil || !slices.Equal(got, want) {
		return fmt.Errorf("the listing has %q, and not %q: %w", got, want, err)
	}
	return nil
}

// operations each do one thing to a stocked store, and then check its effect.
var operations = map[string]func(context.Context, Store) error{
	"get":  func(ctx context.Context, s Store) error { return holds(ctx, s, "a/1", "of a/1") },
	"list": func(ctx context.Context, s Store) error { return lists(ctx, s, "a/1", stocked[1:]) },
	"put": func(ctx context.Context, s Store) error {
		if err := s.Put(ctx, "a/1", []byte("new")); err != nil {
			return err
		}
		return holds(ctx, s, "a/1", "new")
	},
	"claim": func(ctx context.Context, s Store) error {
		if err := s.Claim(ctx, "free", []byte("new")); err != nil {
			return err
		}
		return holds(ctx, s, "free", "new")
	},
	"delete": func(ctx context.Context, s Store) error {
		if err := s.Delete(ctx, "a/1"); err != nil {
			return err
		}
		if _, err := s.Get(ctx, "a/1"); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("reading a deleted object gives %v", err)
		}
		return lists(ctx, s, "", stocked[1:])
	},
}

func TestEachOperationOnABucketOutlastsAFault(t *testing.T) {
	var all sync.WaitGroup // so that the stalls are waited out together
	for name, operate := range operations {
		cases := [][]fakes3.Fault{{}, {fakes3.Cut, fakes3.Cut}, {fakes3.Stalled}, {fakes3.Busy, fakes3.Busy}}
		if name == "list" { // in its second page
			cases = append(cases, []fakes3.Fault{fakes3.None, fakes3.Cut}, []fakes3.Fault{fakes3.None, fakes3.Stalled})
		}
		for _, faults := range cases {
			bucket := fakes3.Start(t)
			s := stock(t, open(t, bucket.URL))
			bucket.Inflict(faults...)
			all.Go(func() {
				if err, unmet := operate(t.Context(), s), bucket.Inflict(); err != nil || len(unmet) > 0 {
					t.Errorf("%s under the faults %v, of which %v are left: %v", name, faults, unmet, err)
				}
			})
		}
	}
	all.Wait()
}

func TestARefusalIsNotRetried(t *testing.T) {
	bucket := fakes3.Start(t)
	s := stock(t, open(t, bucket.URL))
	for name, operate := range operations {
		bucket.Inflict(fakes3.Denied)
		if err := operate(t.Context(), s); !strings.Contains(fmt.Sprint(err), "Access Denied") {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestOfManyClaimsAtOnceTheFirstStands(t *testing.T) {
	for _, location := range []string{filepath.Join(t.TempDir(), "new", "folder"), fakes3.Start(t).URL} {
		s, read := open(t, location), make([]string, 16)
		var all sync.WaitGroup
		for i := range read {
			all.Go(func() {
				claimErr := s.Claim(t.Context(), "label", fmt.Append(nil, i))
				data, err := s.Get(t.Context(), "label")
				if read[i] = string(data); claimErr != nil || err != nil {
					t.Error(claimErr, err)
				}
			})
		}
		all.Wait()
		must(t, s.Claim(t.Context(), "label", []byte("late")))
		for _, first := range read {
			must(t, holds(t.Context(), s, "label", first))
		}
	}
}

func TestOperationsThatRaceSeeOnlyWholeObjects(t *testing.T) {
	for _, location := range []string{t.TempDir(), fakes3.Start(t).URL} {
		s, ctx := stock(t, open(t, location)), t.Context()
		const size = 50_000
		var all sync.WaitGroup
		for _, letter := range "wxyz" {
			all.Go(func() {
				for range 5 {
					putErr := s.Put(ctx, "b/raced", []byte(strings.Repeat(string(letter), size)))
					data, err := s.Get(ctx, "b/raced")
					if !errors.Is(err, fs.ErrNotExist) && (len(data) != size || len(slices.Compact(data)) != 1) {
						t.Errorf("a read has %d bytes: %v", len(data), err)
					}
					listErr := s.List(ctx, "b", "", func(name string, listed int64) bool {
						if name != "b/raced" || listed != size {
							t.Errorf("a listing has %s, of %d bytes", name, listed)
						}
						return true
					})
					if err := errors.Join(putErr, listErr, s.Delete(ctx, "b/raced")); err != nil {
						t.Error(err)
					}
				}
			})
		}
		all.Wait()
	}
}

func TestAFolderSyncsWhatItHasChanged(t *testing.T) {
	f := newFolder(t.TempDir())
	var synced []string
	f.sync = func(file *os.File) error {
		name, _, _ := strings.Cut(strings.TrimPrefix(filepath.ToSlash(file.Name()), filepath.ToSlash(f.root)), "-")
		_, missing := os.Stat(f.locate("a/1"))
		synced = append(synced, fmt.Sprintf("%q %t", name, missing == nil))
		return nil
	}
	must(t, patient{medium: f}.Put(t.Context(), "a/1", []byte("x")))
	must(t, patient{medium: f}.Delete(t.Context(), "a/1"))
	if want := []string{`"" false`, `"/a/.partial" false`, `"/a" true`, `"/a" false`}; !slices.Equal(synced, want) {
		t.Errorf("the syncs, and whether the object had its name, are %v, and not %v", synced, want)
	}
}

func TestAFolderThatHasGoneIsNotMadeAgain(t *testing.T) {
	root := filepath.Join(t.TempDir(), "backup")
	s := stock(t, open(t, root))
	must(t, os.Rename(root, root+".old"))
	if err := s.Put(t.Context(), "a/3", []byte("x")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a write gives %v", err)
	}
}

// troubled is a folder each of whose operations first calls a function, and fails if that does.
type troubled struct {
	folder
	before func(progress func()) error
}

func (m troubled) put(ctx context.Context, name string, data []byte, progress func()) error {
	return m.after(progress, func() error { return m.folder.put(ctx, name, data, progress) })
}

func (m troubled) claim(ctx context.Context, name string, data []byte) error {
	return m.after(nil, func() error { return m.folder.claim(ctx, name, data) })
}

func (m troubled) delete(ctx context.Context, name string) error {
	return m.after(nil, func() error { return m.folder.delete(ctx, name) })
}

func (m troubled) list(ctx context.Context, beneath, after string, progress func(), visit visitor) error {
	return m.after(progress, func() error { return m.folder.list(ctx, beneath, after, progress, visit) })
}

func (m troubled) get(ctx context.Context, name string, progress func()) ([]byte, error) {
	if err := m.before(progress); err != nil {
		return nil, err
	}
	return m.folder.get(ctx, name, progress)
}

func (m troubled) after(progress func(), operate func() error) error {
	if err := m.before(progress); err != nil {
		return err
	}
	return operate()
}

// A file system whose server has gone does not heed a context.
func TestEachOperationOnAFolderOutlastsTroubleOrEnds(t *testing.T) {
	for name, operate := range operations {
		synctest.Test(t, func(t *testing.T) {
			f, released := newFolder(t.TempDir()), make(chan error)
			defer close(released)
			stock(t, patient{medium: f})
			hang := func(func()) error { return errors.Join(<-released, syscall.EIO) }

			began := time.Now()
			err := operate(t.Context(), patient{troubled{f, hang}, DefaultPatience})
			if took := time.Since(began); !errors.Is(err, errStalled) || took > DefaultPatience+time.Second {
				t.Errorf("%s on a folder that hangs gives %v, after %v", name, err, took)
			}

			var attempts atomic.Int32
			hangAndThenFail := func(func()) error {
				switch attempts.Add(1) {
				case 1:
					return hang(nil)
				case 2:
					return &fs.PathError{Err: syscall.ESTALE}
				}
				return nil
			}
			if err := operate(t.Context(), patient{troubled{f, hangAndThenFail}, DefaultPatience}); err != nil {
				t.Errorf("%s on a folder that recovers: %v", name, err)
			}
		})
	}
}

func TestASlowTransferIsNotTakenForStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crawl := func(progress func()) error {
			for range 100 {
				time.Sleep(longestStall / 2)
				progress()
			}
			return nil
		}
		must(t, operations["put"](t.Context(), patient{troubled{newFolder(t.TempDir()), crawl}, DefaultPatience}))
	})
}

func TestAnEndpointWithAPathIsRefused(t *testing.T) {
	url := fakes3.Start(t).URL
	if _, err := Open(url+"/storage", 0); !strings.Contains(fmt.Sprint(err), "nothing after") {
		t.Errorf("got %v", err)
	}
	stock(t, open(t, url+"/"))
}
