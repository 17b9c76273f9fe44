package datadir

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// The start that finds a loss is cut short before each of its operations on the disk, and the machine loses its mark.
func TestNoCrashForgetsALoss(t *testing.T) {
	losses := map[string]func(*machine){
		"damage within the log": func(m *machine) { m.overwrite("/data/log", "first"); m.reboot() },
		"the log's folder is deleted": func(m *machine) {
			m.reboot()
			must(t, m.disk.Mount(nil).RemoveAll("/data/log"))
		},
		"the log's files are deleted": func(m *machine) {
			m.reboot()
			for _, path := range m.under("/data/log/") {
				must(t, m.disk.Mount(nil).Remove(path))
			}
		},
		"the oldest segment is deleted, and a later one needs nothing from it": func(m *machine) {
			must(t, m.start())
			m.Logs[0] = m.Log.NewRange(9, 1, statedb.InitialApplied, raftlog.Normal)
			m.acknowledge("of another range")
			m.stop()
			m.reboot()
			must(t, m.disk.Mount(nil).Remove("/data/log/0000000001.log"))
		},
		"a running node finds its last batch damaged": func(m *machine) {
			must(t, m.start())
			m.Fail(raftlog.ErrDamaged)
			m.stop()
			m.overwrite("/data/log", "second")
			m.reboot()
		},
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			m.stop()
			lose(m)
			var crashed []*disk.Disk
			var mu sync.Mutex // Pebble deletes files on a goroutine of its own
			m.hook = func(disk.Op, string) error {
				mu.Lock()
				defer mu.Unlock()
				crashed = append(crashed, m.disk.Copy())
				return nil
			}
			must(t, m.start())
			m.stop()
			m.hook = nil
			for i, left := range crashed {
				m.disk, m.marks = left, MachineMarks(t.TempDir())
				must(t, m.start())
				if got := m.Logs[0].Recovery; got != raftlog.Amnesiac {
					t.Fatalf("after a kill at operation %d of %d, the replica has the recovery %d", i, len(crashed), got)
				}
				m.stop()
			}
		})
	}
}

func TestAStartLeavesOtherPeoplesFilesInTheLogsFolder(t *testing.T) {
	m := newMachine(t)
	m.stop()
	paths := []string{"/data/log/larch.log", "/data/log/0000000001.log.bak", "/data/log/20270109.log", "/data/log/7"}
	for _, path := range paths {
		f, err := m.disk.Mount(nil).Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.Write([]byte("notes"))
		must(t, errors.Join(err, f.Sync(), f.Close()))
	}
	must(t, m.start())
	for _, path := range paths {
		if !slices.Contains(m.disk.Files(), path) {
			t.Errorf("%s is gone", path)
		}
	}
	if got := m.Logs[0].Recovery; got != raftlog.Normal {
		t.Errorf("the replica has the recovery %d", got)
	}
}

func TestARebootDoesNotMakeGoodTheLossOfAWholeReplica(t *testing.T) {
	m := newMachine(t)
	must(t, m.noteLoss())
	for range 2 {
		m.stop()
		m.reboot()
		m.expect(Settled, raftlog.Amnesiac)
		if got := m.RecoveryOfNew(keyspace.Member{}); got != raftlog.Amnesiac {
			t.Errorf("a replica that the folder lacks begins with recovery %d", got)
		}
	}
}
