package datadir

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// badSectorFS cannot read the files whose paths contain some text.
type badSectorFS struct {
	vfs.FS
	pattern string
}

func (fs badSectorFS) sound() vfs.FS { return fs.FS }

type badSectorFile struct{ vfs.File }

func (badSectorFile) Read([]byte) (int, error)          { return 0, syscall.EIO }
func (badSectorFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (fs badSectorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	return fs.spoil(name, f), err
}

func (fs badSectorFS) OpenReadWrite(name string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, c, options...)
	return fs.spoil(name, f), err
}

func (fs badSectorFS) spoil(name string, f vfs.File) vfs.File {
	if f != nil && strings.Contains(name, fs.pattern) {
		return badSectorFile{f}
	}
	return f
}

// restartUnable starts the store again on a badSectorFS, or on a sound disk if the pattern is empty.
func (m *machine) restartUnable(pattern string) error {
	m.stop()
	if m.wrap = nil; pattern != "" {
		m.wrap = func(fs vfs.FS) vfs.FS { return badSectorFS{fs, pattern} }
	}
	return m.start()
}

// newMachineWithRows has a range whose rows are in a segment of the journal, or else in a file of their own.
func newMachineWithRows(t *testing.T, inFile bool) *machine {
	m := newMachine(t)
	m.State.SetPolicy(statedb.Policy{QuotaBytes: 1 << 30, TreeBytes: 1 << 20})
	metas, err := m.State.Metas()
	must(t, err)
	rows, random := m.State.Range(keyspace.FirstRange), rand.NewChaCha8([32]byte{})
	for i := range 10 {
		value := make([]byte, 1<<10)
		_, _ = random.Read(value) // which cannot fail
		rows.Put(statedb.Rows, fmt.Append(nil, "key ", i), value)
	}
	must(t, rows.Save(&metas[0]))
	if inFile {
		m.State.SetPolicy(statedb.Policy{QuotaBytes: 1 << 30, TreeBytes: 1})
		for c, ended := m.State.NextCompaction(), false; !ended; must(t, err) {
			ended, err = c.Step()
		}
	}
	must(t, m.State.Flush())
	return m
}

// meetDamage reads the range, and fails as a running node would.
func (m *machine) meetDamage() {
	view := m.State.Range(keyspace.FirstRange).View(&m.Metas[0])
	defer view.Close()
	_, err := view.Checksum(func() {})
	if !errors.Is(err, syscall.EIO) {
		m.t.Fatalf("the read ended with %v", err)
	}
	m.Fail(err)
}

func TestUnreadableRowsCostTheirReplicaUntilTheErrorPasses(t *testing.T) {
	for pattern, inFile := range map[string]bool{".run": true, statedb.SegmentSuffix: false} {
		t.Run(pattern, func(t *testing.T) {
			m := newMachineWithRows(t, inFile)
			before := m.Identity().Store.Disk
			if must(t, m.restartUnable(pattern)); inFile {
				m.meetDamage()
				must(t, m.restartUnable(pattern))
			}
			if got := m.Damaged(); !slices.Equal(got, []keyspace.RangeID{keyspace.FirstRange}) {
				t.Errorf("while the error lasts, the damaged ranges are %v", got)
			}
			hasPassedBefore := m.HasReadErrorPassed()
			if m.FS = m.FS.(interface{ sound() vfs.FS }).sound(); hasPassedBefore || !m.HasReadErrorPassed() {
				t.Errorf("that the error has passed is %v while it lasts, or false afterwards", hasPassedBefore)
			}
			must(t, m.restartUnable(""))
			if len(m.Damaged()) > 0 || m.Identity().Store.Disk != before || m.mayExist(damagedFile) {
				t.Errorf("afterwards, %v are damaged, and the folder holds %v", m.Damaged(), m.disk.Files())
			}
		})
	}
}

func TestAnUnreadableLogOrTableIsSetAsideOnlyOnceThatIsAllowed(t *testing.T) {
	for pattern, statesLeft := range map[string]int{"/data/log/": 1, ".sst": 0, "MANIFEST-": 0} {
		t.Run(pattern, func(t *testing.T) {
			m := newMachine(t)
			last := m.Logs[0].Last()
			if err := m.restartUnable(pattern); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("without StartAnew, the opening ended with %v", err)
			}
			m.anew = true
			if must(t, m.restartUnable("")); m.Logs[0].Last() != last || m.Logs[0].Recovery == raftlog.Amnesiac {
				t.Fatalf("afterwards, the log ends at %+v, and is %v", m.Logs[0].Last(), m.Logs[0].Recovery)
			}
			must(t, m.restartUnable(pattern))
			isSetAside := len(m.under("/data/"+asideDir)) > 0
			if !isSetAside || len(m.Metas) != statesLeft || m.hasAmnesiacLog() != (statesLeft > 0) {
				t.Errorf("there are %d states, and the folder holds %v", len(m.Metas), m.disk.Files())
			}
		})
	}
}

func TestAReadErrorThatARecoveryMeetsCostsNothingOnceItHasPassed(t *testing.T) {
	m := newMachineWithRows(t, true)
	must(t, m.restartUnable(".run"))
	if isDamaged, err := m.ReadThrough(&m.Metas[0]); !isDamaged || err != nil {
		t.Fatalf("the range is damaged: %v, %v", isDamaged, err)
	}
	if must(t, m.restartUnable("")); len(m.Damaged()) > 0 {
		t.Errorf("afterwards, %v are damaged", m.Damaged())
	}
}
