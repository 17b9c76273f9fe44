package format8_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/format8"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// killedCluster returns a disk with the folders of testdata/killed.tar.gz on it, all synced.
func killedCluster(t *testing.T) *disk.Disk { return unpack(t, "testdata/killed.tar.gz") }

func unpack(t *testing.T, file string) *disk.Disk {
	d := disk.New()
	fs, archive := d.Mount(nil), tar.NewReader(bytes.NewReader(unzip(t, file)))
	defer d.Unmount()
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return d
		}
		must(t, err)
		name := path.Join("/", header.Name)
		if header.Typeflag == tar.TypeDir {
			must(t, fs.MkdirAll(name, 0o750))
		} else {
			f, err := fs.Create(name, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = io.Copy(f, archive)
			must(t, errors.Join(err, f.Sync(), f.Close()))
		}
		dir, err := fs.OpenDir(path.Dir(name))
		must(t, err)
		must(t, errors.Join(dir.Sync(), dir.Close()))
	}
}

// withFolder opens one node's folder as after a reboot, and closes it again.
func withFolder(t *testing.T, fs *disk.FS, node int, use func(*datadir.Store)) {
	w := world.New(1, nil)
	s, err := datadir.Open(datadir.Config{
		Predecessor: format8.Folder(), FS: fs, Anchor: fs.Anchor, Dir: fmt.Sprint("/node", node),
		Marks: datadir.MachineMarks(t.TempDir()), Runtime: w.Spawn(0), Observer: observe.Nobody{},
		Logger: slog.New(slog.DiscardHandler), MemoryBytes: 8 << 20, SegmentBytes: 256 << 10,
	})
	must(t, err)
	use(s)
	w.Run(time.Second)
	must(t, s.Close())
}

// contents describes all that a folder holds.
func contents(t *testing.T, s *datadir.Store) string {
	var all strings.Builder
	fmt.Fprintln(&all, s.Identity().Cluster, s.Identity().Node, s.IDWindow())
	for _, meta := range s.Metas {
		view := s.State.Range(meta.Range.ID).View(&meta)
		must(t, view.Dump(&all))
		view.Close()
	}
	for _, log := range s.Logs {
		fmt.Fprintln(&all, log.ID(), log.Replica, log.Term, log.Vote, log.Commit, log.Base(), log.Last())
		entries, err := log.FetchAll().Load()
		must(t, err)
		for _, e := range entries {
			all.Write(e.Data)
		}
	}
	return all.String()
}

func TestAPowerCutAtAnyPointOfTheConversionLosesNothing(t *testing.T) {
	d := killedCluster(t)
	original := d.Copy()
	var mu sync.Mutex
	var moments []*disk.Disk
	var want string
	withFolder(t, d.Mount(func(op disk.Op, _ string) error {
		if op != disk.Read {
			mu.Lock()
			defer mu.Unlock()
			moments = append(moments, d.Copy())
		}
		return nil
	}), 1, func(s *datadir.Store) { want = contents(t, s) })

	converted := 0
	for i, cut := range moments {
		cut.LosePower(uint64(i))
		if bytes.Contains(cut.Contents("/node1/IDENTITY"), []byte(`"Format":8`)) {
			// The older build would open this folder, so it must find no record that it cannot read.
			for _, file := range original.Files() {
				if strings.HasPrefix(file, "/node1/log/") && !bytes.Equal(cut.Contents(file), original.Contents(file)) {
					t.Fatalf("at moment %d, %s has changed and the label has not", i, file)
				}
			}
		} else {
			converted++
		}
		withFolder(t, cut.Mount(nil), 1, func(s *datadir.Store) {
			if contents(t, s) != want {
				t.Fatalf("after a power cut at moment %d, the folder holds something else", i)
			}
		})
	}
	if converted == 0 || converted == len(moments) {
		t.Errorf("the folder was converted at %d moments of %d", converted, len(moments))
	}
}

// The tests of package e2e upgrade this cluster. They would show little if its replicas had been level.
func TestTheKilledClusterHasEveryKindOfEntryStillToApply(t *testing.T) {
	d, unapplied, uncommitted := killedCluster(t), map[entry.Kind]int{}, uint64(0)
	for node := 1; node <= 4; node++ {
		withFolder(t, d.Copy().Mount(nil), node, func(s *datadir.Store) {
			applied := map[keyspace.RangeID]uint64{}
			for _, meta := range s.Metas {
				applied[meta.Range.ID] = meta.Applied.Index
			}
			for _, log := range s.Logs {
				uncommitted += log.Last().Index - log.Commit
				entries, err := log.FetchAll().Load()
				must(t, err)
				for _, raw := range entries {
					if e, err := entry.Decode(raw); err == nil && raw.GetIndex() > applied[log.ID()] {
						unapplied[e.Kind]++
					}
				}
			}
		})
	}
	t.Logf("by kind, %v entries are not applied; %d are not known to be committed", unapplied, uncommitted)
	if unapplied[entry.Writes] < 100 || unapplied[entry.Split] == 0 || unapplied[entry.Change] == 0 || uncommitted == 0 {
		t.Error("that is too few; run testdata/make.sh again")
	}
}

// Each range is made to look as the older build's larch recover left it, before the new replica had taken over the log.
func TestARecoveredRangeCarriesOutTheSplitsInTheLogThatItTakesOver(t *testing.T) {
	splits := 0
	withFolder(t, killedCluster(t).Mount(nil), 1, func(s *datadir.Store) {
		first := keyspace.Generation(1).First()
		for _, meta := range s.Metas {
			place := slices.IndexFunc(s.Logs, func(log *raftlog.Range) bool { return log.ID() == meta.Range.ID })
			if place < 0 {
				continue
			}
			rest, err := s.Logs[place].FetchAll().Load()
			must(t, err)
			rest = slices.DeleteFunc(rest, func(e *pb.Entry) bool { return e.GetIndex() <= meta.Applied.Index })
			want := apply.Foresee(meta.Range, rest).Span
			if want == meta.Range.Span {
				continue
			}
			splits++
			reformed := *meta.Range
			reformed.Epoch, reformed.NextReplica = first, keyspace.ReplicaID(first+1)
			reformed.Members = []keyspace.Member{{Node: 1, Replica: keyspace.ReplicaID(first)}}
			meta.Range = &reformed
			if len(format8.Folder().Heirs([]statedb.Meta{meta}, s.Logs)) != 1 {
				t.Errorf("%v would not take over its log", meta.Range)
			}
			env := &apply.Env{Store: s.State, Runtime: world.New(1, nil).Spawn(0), Observer: observe.Nobody{}}
			m, err := apply.Open(env, meta)
			must(t, err)
			for _, e := range rest {
				effect, err := m.Apply(e, nil)
				if must(t, err); effect.View != nil {
					effect.View.Close()
				}
			}
			if got, foreseen := m.Meta().Range.Span, apply.Foresee(&reformed, rest).Span; got != want || foreseen != want {
				t.Errorf("%v is left with %v, and %v was foreseen, but its log leaves %v", &reformed, got, foreseen, want)
			}
		}
	})
	if splits == 0 {
		t.Error("no log has a split")
	}
}

// The folder is from a build of 950f4fe that was made to exit once it had saved a reformed range.
func TestAReplicaTakesOverTheLogThatRecoverWasHandingIt(t *testing.T) {
	d := unpack(t, "testdata/mid-recover.tar.gz")
	for range 2 {
		withFolder(t, d.Mount(nil), 1, func(s *datadir.Store) {
			meta, log := s.Metas[1], s.Logs[1]
			if log.Replica != meta.Range.Members[0].Replica || log.Last().Index <= meta.Applied.Index {
				t.Errorf("%v has applied %v, and the log of replica %d ends at %v", meta.Range, meta.Applied, log.Replica, log.Last())
			}
		})
		d.Unmount()
	}
}
