package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

func (m *machine) copyFiles() { m.disk = m.disk.CopyFiles(m.Uint32()) }

func (m *machine) expect(provenance Provenance, recovery raftlog.Recovery) {
	m.t.Helper()
	must(m.t, m.start())
	if m.Provenance() != provenance || m.Logs[0].Recovery != recovery {
		m.t.Errorf("the provenance is %d and the recovery %d, not %d and %d",
			m.Provenance(), m.Logs[0].Recovery, provenance, recovery)
	}
}

func TestACopyIsAmnesiacUntilItHasSettled(t *testing.T) {
	m := newMachine(t)
	m.stop()
	m.copyFiles() // it is at its mark
	m.expect(Copied, raftlog.Amnesiac)
	m.stop()
	m.reboot()
	m.expect(Copied, raftlog.Amnesiac)
	if got := m.RecoveryOfNew(keyspace.Member{}); got != raftlog.Amnesiac {
		t.Errorf("after a reboot, a replica that the copy lacks begins with recovery %d", got)
	}
	m.Logs[0].Recovery = raftlog.Normal
	m.acknowledge("caught up")
	must(t, m.Settle())
	m.stop()
	m.reboot()
	m.expect(Settled, raftlog.Unverified)
}

func TestACopyAtAnotherAddressWaitsUntilItIsSaidToHaveMoved(t *testing.T) {
	m := newMachine(t)
	m.stop()
	m.addr = "home"
	m.expect(Settled, raftlog.Normal)
	m.stop()
	m.copyFiles()
	m.addr = "elsewhere"
	for i, c := range []struct{ moved, waits bool }{{false, true}, {false, true}, {true, false}, {false, false}} {
		m.moved = c.moved
		m.expect(Copied, raftlog.Amnesiac)
		if err := m.Misplaced(); (err != nil) != c.waits {
			t.Errorf("at start %d, Misplaced says %v", i, err)
		}
		m.stop()
	}
}

func TestAVolumeAtANewAddressIsInDoubtOnlyWithoutItsMark(t *testing.T) {
	m := newMachine(t)
	for _, addr := range []string{"first", "second"} {
		m.stop()
		m.addr = addr
		m.expect(Settled, raftlog.Normal)
	}
	m.stop()
	m.reboot()
	m.addr = "third"
	m.expect(Relocated, raftlog.Unverified)
	must(t, m.Misplaced())
}

func TestALabelWithoutAnAddressGoesByWhereItWasDrawn(t *testing.T) {
	m := newMachine(t)
	must(t, m.updateLabel(func(l *label) { l.Addr, l.DrawnAt = "", "production" }))
	m.stop()
	m.reboot()
	m.addr = "staging"
	m.expect(Relocated, raftlog.Unverified)
}

func TestALabelWithoutAnAnchorGetsOne(t *testing.T) {
	m := newMachine(t)
	must(t, errors.Join(m.updateLabel(func(l *label) { l.Anchor = 0 }), m.FS.Remove(m.path(anchorDir))))
	m.stop()
	m.expect(Settled, raftlog.Normal)
	m.stop()
	m.copyFiles()
	m.expect(Copied, raftlog.Amnesiac)
}

func TestAReplacedFolderKeepsItsNodeAndNothingThatItBelieved(t *testing.T) {
	m := newMachine(t)
	before := m.Identity()
	m.SaveIncarnations(fence.Incarnations{2: 99})
	must(t, m.WriteFile("beliefs", []byte("of another history")))
	m.stop()
	m.replace = &Replacement{Cause: errors.New("shut out"), After: 40 << 32, Files: []string{"beliefs"}}
	must(t, m.start())
	beliefs, _ := m.ReadFile("beliefs")
	if len(m.Metas) > 0 || beliefs != nil || m.Incarnations()[2] != 0 {
		t.Errorf("it still has %v, %q and %v", m.Metas, beliefs, m.Incarnations())
	}
	now := m.Identity()
	if now.Node != before.Node || now.Store.Disk == before.Store.Disk || now.Store.Incarnation <= 40<<32 {
		t.Errorf("it was %+v, and is %+v", before, now)
	}
	if aside, _ := m.FS.List(m.path(asideDir)); len(aside) != 3 {
		t.Errorf("only %q were set aside", aside)
	}
}

func TestARealAnchorFollowsARenameAndNotACopy(t *testing.T) {
	root := t.TempDir()
	anchorOf := func(folder string) uint64 {
		anchor, err := MachineAnchor(filepath.Join(root, folder, anchorDir))
		must(t, err)
		return anchor
	}
	must(t, os.MkdirAll(filepath.Join(root, "data", anchorDir), 0o750))
	original := anchorOf("data")
	must(t, os.CopyFS(filepath.Join(root, "copy"), os.DirFS(filepath.Join(root, "data"))))
	must(t, os.Rename(filepath.Join(root, "data"), filepath.Join(root, "renamed")))
	if anchorOf("copy") == original || anchorOf("renamed") != original {
		t.Errorf("the anchor was %x; the copy has %x, and the renamed folder %x",
			original, anchorOf("copy"), anchorOf("renamed"))
	}
}

func TestAFolderWithoutAnAnchorWaitsAtAnotherAddress(t *testing.T) {
	m := newMachine(t)
	must(t, m.updateLabel(func(l *label) { l.Anchor, l.Addr, l.DrawnAt = 0, "", "production" }))
	m.addr = "elsewhere"
	for i, c := range []struct{ moved, waits bool }{{false, true}, {false, true}, {true, false}, {false, false}} {
		m.stop()
		m.moved = c.moved
		m.expect(Relocated, raftlog.Normal)
		if err := m.Misplaced(); (err != nil) != c.waits {
			t.Errorf("at start %d, Misplaced says %v", i, err)
		}
	}
}

func TestALabelWithoutAnAddressGoesFirstByTheListOfNodes(t *testing.T) {
	m := newMachine(t)
	must(t, m.updateLabel(func(l *label) { l.Anchor, l.Addr, l.DrawnAt = 0, "", "first" }))
	m.stop()
	m.reboot()
	m.addr, m.listed = "second", "second"
	m.expect(Settled, raftlog.Unverified)
	must(t, m.Misplaced())
}

func TestAnUnreplicatedCopyLeavesItsOriginalsMarkAlone(t *testing.T) {
	m := newMachine(t)
	m.replicas = 1
	m.stop()
	original := m.disk
	m.copyFiles()
	for _, m.moved = range []bool{false, true} {
		if m.expect(Copied, raftlog.Amnesiac); !m.IsUnreplicatedCopy() {
			t.Errorf("with moved %v, the copy may take part in its cluster", m.moved)
		}
		m.stop()
	}
	m.disk, m.moved = original, false
	if m.expect(Settled, raftlog.Normal); m.IsUnreplicatedCopy() {
		t.Error("the original is taken for a copy")
	}
}
