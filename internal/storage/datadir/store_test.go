package datadir

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// machine is a simulated disk with real marks, and a store on it that has one replica.
type machine struct {
	listed   string // the address in its list of nodes
	replicas int    // in its settings
	*world.World
	*Store
	t       *testing.T
	disk    *disk.Disk
	addr    string
	marks   Marks
	box     Machine
	anew    bool
	moved   bool
	replace *Replacement
	hook    disk.Hook
	wrap    func(vfs.FS) vfs.FS // if not nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newMachine(t *testing.T) *machine {
	m := &machine{World: world.New(1, nil), t: t, disk: disk.New(), marks: MachineMarks(t.TempDir())}
	must(t, m.start())
	must(t, m.Adopt(7, 0, 1, keyspace.StoreID{}, 0))
	d := keyspace.Initial(keyspace.FirstRange, []keyspace.Member{{Node: 1, Store: m.Identity().Store}})
	must(t, m.State.Stage(statedb.Meta{Range: d, Applied: statedb.InitialApplied}).Install())
	must(t, m.State.Flush())
	m.Logs = append(m.Logs, m.Log.NewRange(d.ID, 1, statedb.InitialApplied, raftlog.Normal))
	m.acknowledge("first")
	m.acknowledge("second")
	t.Cleanup(m.stop)
	return m
}

func (m *machine) start() (err error) {
	fs := m.disk.Mount(m.hook)
	var seen vfs.FS = fs
	if m.wrap != nil {
		seen = m.wrap(fs)
	}
	m.Store, err = Open(Config{
		Anchor: fs.Anchor, Moved: m.moved, Machine: m.box, Build: formats.ThisBuild,
		ListedReplicas: func(Folder) int { return m.replicas },
		ListedAddr:     func(Folder, keyspace.NodeID) string { return m.listed }, Replace: m.replace,
		FS: seen, Dir: "/data", Addr: m.addr, Marks: m.marks, Runtime: m.Spawn(0), Observer: observe.Nobody{},
		Logger: slog.New(slog.DiscardHandler), Fatal: func(error) {}, MemoryBytes: 8 << 20, SegmentBytes: 4 << 10, StartAnew: m.anew,
	})
	return err
}

func (m *machine) stop() {
	if m.Store != nil {
		m.Run(time.Second)
		must(m.t, m.Store.Close())
		m.disk.Unmount()
		m.Store = nil
	}
}

func (m *machine) acknowledge(data string) {
	log := m.Logs[0]
	id := raftlog.EntryID{Index: log.Last().Index + 1, Term: log.Term}
	log.Append([]*pb.Entry{raftlog.NewEntry(id, false, []byte(data))}, raftlog.WaiterFunc(func() {}))
	m.Run(time.Second)
}

// trim flushes a state that has all the entries, and lets go of them.
func (m *machine) trim() {
	meta := statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange, []keyspace.Member{{Node: 1}}), Applied: m.Logs[0].Last()}
	must(m.t, errors.Join(m.State.Stage(meta).Install(), m.State.Flush()))
	m.Logs[0].Commit = meta.Applied.Index
	m.Logs[0].Trim(meta.Applied.Index)
	m.acknowledge("third")
}

func (m *machine) reboot() {
	m.disk.LoseUnsynced()
	m.marks = MachineMarks(m.t.TempDir())
}

// overwrite damages the files under a path that hold some text.
func (m *machine) overwrite(under, text string) {
	fs := m.disk.Mount(nil)
	for _, path := range m.disk.Files() {
		f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		must(m.t, err)
		data := make([]byte, 1<<16)
		_, _ = f.ReadAt(data, 0) // it ends early
		if i := strings.Index(wire.View(data), text); i >= 0 && strings.HasPrefix(path, under) {
			_, err = f.WriteAt([]byte("!!!!"), int64(i))
			must(m.t, errors.Join(err, f.Sync()))
		}
	}
}

func (m *machine) restoreOldCopy() {
	old := m.disk.Copy()
	must(m.t, m.start())
	m.acknowledge("forgotten")
	m.stop()
	m.disk = old
}

func (m *machine) runElsewhere() {
	home := m.marks
	m.marks = MachineMarks(m.t.TempDir())
	must(m.t, m.start())
	m.stop()
	m.marks = home
}

// restoreOldState does what damage to the last record of Pebble's manifest does.
func (m *machine) restoreOldState() {
	old := m.disk.Copy().Mount(nil)
	must(m.t, m.start())
	must(m.t, errors.Join(m.State.Range(m.Metas[0].Range.ID).Erase(1), m.State.Flush()))
	m.acknowledge("third")
	m.stop()
	fs := m.disk.Mount(nil)
	must(m.t, fs.RemoveAll("/data/state"))
	_, err := vfs.Clone(old, fs, "/data/state", "/data/state")
	must(m.t, err)
}

// deleteOldestSegment leaves a log that is whole in itself, and has never heard of the replica.
func (m *machine) deleteOldestSegment() {
	must(m.t, m.start())
	m.Log.NewRange(99, 1, statedb.InitialApplied, raftlog.Normal).Drop()
	m.Log.Barrier(raftlog.WaiterFunc(func() {}))
	m.stop()
	must(m.t, m.disk.Mount(nil).Remove(m.under("/data/log")[0]))
}

func (m *machine) supersede() {
	must(m.t, m.start())
	m.SaveIncarnations(fence.Incarnations{1: m.Identity().Store.Incarnation.Next(0)})
	m.stop()
}

func TestEvidenceDecidesHowFarAReplicaIsTrusted(t *testing.T) {
	cases := []struct {
		name  string
		event func(*machine)
		want  raftlog.Recovery
	}{
		{"the process restarts", func(*machine) {}, raftlog.Normal},
		{"the machine reboots", (*machine).reboot, raftlog.Unverified},
		{"an old copy", (*machine).restoreOldCopy, raftlog.Amnesiac},
		{"an old copy and a reboot", func(m *machine) { m.restoreOldCopy(); m.reboot() }, raftlog.Unverified},
		{"a copy from an earlier incarnation", func(m *machine) { m.reboot(); m.restoreOldCopy() }, raftlog.Amnesiac},
		{"others know of a later copy", (*machine).supersede, raftlog.Amnesiac},
		{"damage within the log", func(m *machine) { m.overwrite("/data/log", "first"); m.reboot() }, raftlog.Amnesiac},
		{"damage that looks like a torn tail", func(m *machine) { m.overwrite("/data/log", "second") }, raftlog.Amnesiac},
		{"the folder is back from another machine", (*machine).runElsewhere, raftlog.Unverified},
		{"the state has lost a tombstone", (*machine).restoreOldState, raftlog.Amnesiac},
		{"the oldest segment is deleted", (*machine).deleteOldestSegment, raftlog.Amnesiac},
		{"the log is deleted, and a reboot", func(m *machine) { m.reboot(); must(t, m.disk.Mount(nil).RemoveAll("/data/log")) }, raftlog.Amnesiac},
		{"the log is deleted", func(m *machine) { must(t, m.disk.Mount(nil).RemoveAll("/data/log")) }, raftlog.Amnesiac},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			m := newMachine(t)
			before := m.Identity()
			m.stop()
			c.event(m)
			// The second start has a mark that agrees with the disk. That must not make the replica trusted again.
			for range 2 {
				must(t, m.start())
				if len(m.Metas) != 1 || len(m.Logs) != 1 || m.Logs[0].Recovery != c.want {
					t.Fatalf("found %d states and %d logs, the first with %+v", len(m.Metas), len(m.Logs), m.Logs[0].State)
				}
				if got := m.RecoveryOfNew(m.Metas[0].Range.Members[0]); got != c.want {
					t.Errorf("a new log for an old member would have the recovery %d", got)
				}
				if got := m.RecoveryOfNew(keyspace.Member{Store: m.Identity().Store}); got != raftlog.Normal {
					t.Errorf("a member added from now on would have the recovery %d", got)
				}
				if m.Identity().Store.Disk != before.Store.Disk {
					t.Error("the disk has a new id")
				}
				m.stop()
			}
		})
	}
}

// A client learns the ids of disks from any redirect, and what it stores stays in the files that the log uses again.
func TestNoValuePassesForABatchOfTheLog(t *testing.T) {
	m := newMachine(t)
	var forged []byte
	for _, known := range []uint64{0, m.Identity().Cluster, m.Identity().Store.Disk, uint64(m.Identity().Store.Incarnation)} {
		for segment := range uint64(20) {
			header := wire.Fixed(wire.Fixed(nil, known^segment*0x9e3779b97f4a7c15), uint64(0))
			header = binary.LittleEndian.AppendUint32(header, 24)
			forged = binary.LittleEndian.AppendUint32(append(forged, header...), crc32.Checksum(header, crc32.MakeTable(crc32.Castagnoli)))
		}
	}
	for range 10 {
		m.acknowledge(string(forged))
	}
	m.trim()
	m.Log.Release(m.Logs[0].Pin())
	m.stop()
	must(t, m.start())
	if aside := m.under("/data/" + asideDir); m.Log.Tail() == 1 || len(aside) > 0 || m.Logs[0].Recovery != raftlog.Normal {
		t.Errorf("the log begins at segment %d, with %+v, and %v has been set aside", m.Log.Tail(), m.Logs[0].State, aside)
	}
}

func TestADamagedFolderIsSetAsideAndStartsAnew(t *testing.T) {
	harms := map[string]func(*machine){
		"label":    func(m *machine) { m.overwrite("/data/"+labelFile, "Cluster") },
		"manifest": func(m *machine) { m.overwrite("/data/state/MANIFEST", "leveldb") },
		"table":    func(m *machine) { m.overwrite("/data/state/000", "m\x00\x00\x00") },
	}
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			before := m.Identity()
			m.stop()
			harm(m)
			if err := m.start(); !errors.Is(err, ErrCorrupt) || len(m.under("/data/"+asideDir)) > 0 {
				t.Fatalf("without StartAnew: %v, and the folder holds %v", err, m.disk.Files())
			}
			m.anew = true
			must(t, m.start())
			if len(m.Metas)+len(m.Logs) > 0 || m.Identity().Store.Disk == before.Store.Disk {
				t.Errorf("the store is %+v, with %d states and %d logs", m.Identity(), len(m.Metas), len(m.Logs))
			}
			if kept, err := m.cfg.FS.List(m.path(asideDir)); len(kept) != 2 {
				t.Errorf("kept %v aside: %v", kept, err)
			}
		})
	}
}

func TestAStateThatIsBehindItsLogIsCorruptAndKeepsItsTables(t *testing.T) {
	m := newMachine(t)
	m.trim()
	m.stop()

	// Pebble takes damage to its manifest's last record for a torn write.
	manifest, err := m.disk.Mount(nil).OpenReadWrite(m.under("/data/state/MANIFEST")[0], vfs.WriteCategoryUnspecified)
	must(t, err)
	info, err := manifest.Stat()
	must(t, err)
	_, err = manifest.WriteAt([]byte("!!!!"), info.Size()-4)
	must(t, err)
	files := m.under("/data/state")
	if err := m.start(); !errors.Is(err, ErrCorrupt) || !slices.Equal(files, m.under("/data/state")) {
		t.Errorf("got %v, and %v has become %v", err, files, m.under("/data/state"))
	}
}

func TestAnUnknownFormatIsRefusedAndLeftAlone(t *testing.T) {
	m := newMachine(t)
	must(t, m.writeLabel(label{Format: formats.Latest.Number() + 1}))
	m.stop()
	files := len(m.disk.Files())
	if err := m.start(); err == nil || !strings.Contains(err.Error(), "run the newer build") {
		t.Errorf("got %v", err)
	}
	if len(m.disk.Files()) != files {
		t.Errorf("the folder now holds %v", m.disk.Files())
	}
}

func (m *machine) under(dir string) []string {
	return slices.DeleteFunc(m.disk.Files(), func(path string) bool { return !strings.HasPrefix(path, dir) })
}

func TestWhatIsNotUnderstoodStopsTheNodeAndIsLeftAlone(t *testing.T) {
	causes := map[string]func(*machine, vfs.FS) error{
		"a newer Pebble's format": func(m *machine, fs vfs.FS) error {
			names, err := fs.List("/data/state")
			must(m.t, err)
			marker := "/data/state/" + names[slices.IndexFunc(names, func(name string) bool { return strings.Contains(name, "format-version") })]
			return fs.Rename(marker, marker[:strings.LastIndexByte(marker, '.')]+".099")
		},
		"no label": func(_ *machine, fs vfs.FS) error { return fs.Remove("/data/" + labelFile) },
		"no state": func(_ *machine, fs vfs.FS) error { return fs.RemoveAll("/data/state") },
		"a Meta that cannot be decoded": func(m *machine, fs vfs.FS) error {
			db, err := pebble.Open("/data/state", &pebble.Options{FS: fs, DisableWAL: true})
			must(m.t, err)
			return errors.Join(db.Set([]byte("m12345678"), []byte{0xff}, pebble.NoSync), db.Flush(), db.Close())
		},
	}
	for name, cause := range causes {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			m.stop()
			must(t, cause(m, m.disk.Mount(nil)))
			m.anew = true
			logs := m.under("/data/log")
			if err := m.start(); err == nil || errors.Is(err, ErrCorrupt) {
				t.Errorf("got %v", err)
			}
			if len(m.under("/data/"+asideDir))+len(m.under("/data/"+damagedFile)) > 0 || !slices.Equal(logs, m.under("/data/log")) {
				t.Errorf("the folder now holds %v", m.disk.Files())
			}
		})
	}
}

func TestAnEntryThatCannotBeDecodedMarksNothingAsCorrupt(t *testing.T) {
	m := newMachine(t)
	m.Fail(wire.ErrMalformed)
	m.stop()
	must(t, m.start())
}

func TestTwoCopiesCannotShareAMark(t *testing.T) {
	m := newMachine(t)
	twin := &machine{World: m.World, t: t, disk: m.disk.Copy(), marks: m.marks}
	if err := twin.start(); err == nil || !strings.Contains(err.Error(), "a copy of this folder is in use") {
		t.Errorf("got %v", err)
	}
}

func TestClonesOfAFolderThatHasJoinedNothingShareNoID(t *testing.T) {
	open := func(d *disk.Disk, addr string) label {
		m := &machine{World: world.New(uint64(len(addr)), nil), t: t, disk: d, addr: addr, marks: MachineMarks(t.TempDir())}
		must(t, m.start())
		defer m.stop()
		return m.label
	}
	image := disk.New()
	first := open(image, "a:1")
	if clone := open(image.Copy(), "bb:1"); clone.Store.Disk == first.Store.Disk || clone.LogSalt == first.LogSalt {
		t.Errorf("%+v was cloned as %+v", first, clone)
	}
	// An init that was cut off by a reboot names the disks that it found.
	if again := open(image, "a:1"); again.Store.Disk != first.Store.Disk || again.Store.Incarnation == first.Store.Incarnation {
		t.Errorf("%+v has rebooted as %+v", first, again)
	}
}

func TestAMemberKeepsItsDiskIDAtANewAddress(t *testing.T) {
	m := newMachine(t)
	before := m.Identity()
	m.stop()
	m.addr = "b:1"
	must(t, m.start())
	if m.Identity() != before {
		t.Errorf("%+v has moved, and is %+v", before, m.Identity())
	}
}
