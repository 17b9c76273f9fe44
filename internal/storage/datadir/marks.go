package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Marks is the machine's memory of its stores: kept outside the data folder, and lost at reboot.
type Marks interface {
	// Open returns the mark for a disk id, blank if there is none.
	Open(disk uint64) (Mark, error)
}

// Mark remembers one store's Progress. A blank one has incarnation zero.
type Mark interface {
	Get() Progress
	Set(Progress)
	Close() error
}

// Progress is how far a store has come.
type Progress struct {
	Incarnation keyspace.Incarnation
	Syncs       uint64 // of the log
	Tail        uint32 // the log has kept every segment from this one on
	Erasures    uint64 // see statedb.Store.Erasures
}

// lacks reports whether a store at p has lost something that it had when it was marked.
// The mark of an earlier incarnation shows nothing: the folder has been elsewhere since.
func (p Progress) lacks(marked Progress) bool {
	return p.Incarnation < marked.Incarnation || p.Incarnation == marked.Incarnation && (p.Syncs < marked.Syncs || p.Tail > marked.Tail || p.Erasures < marked.Erasures)
}

// MachineMarks keeps marks in dir, which must not outlive a reboot. Empty means the default.
func MachineMarks(dir string) Marks {
	if dir == "" {
		dir = os.TempDir()
		if _, err := os.Stat("/dev/shm"); err == nil {
			dir = "/dev/shm"
		}
		dir = filepath.Join(dir, fmt.Sprintf("larch-%d", os.Getuid()))
	}
	return machineMarks(dir)
}

type machineMarks string

// mappedMark is a file mapped into memory, so that advancing it costs no system call.
type mappedMark struct {
	file   *os.File // locked
	memory []byte
	*markWords
}

type markWords struct{ boot, incarnation, syncs, tail, erasures atomic.Uint64 }

func (dir machineMarks) Open(disk uint64) (Mark, error) {
	if err := os.MkdirAll(string(dir), 0o700); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(string(dir), fmt.Sprintf("%016x.mark", disk)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// Two copies of a folder that shared a mark would both look current.
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("a copy of this folder is in use by another process on this machine; stop one of the two (%w)", err), f.Close())
	}
	memory, err := mapMark(f.Name())
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening the store's mark in %s: %w", dir, err), f.Close())
	}
	m := &mappedMark{file: f, memory: memory, markWords: (*markWords)(unsafe.Pointer(&memory[0]))}
	// A mark that did outlive a reboot was never synced, and could be as old as any copy of the disk.
	if boot := bootID(); m.boot.Load() != boot {
		m.incarnation.Store(0)
		m.boot.Store(boot)
	}
	return m, nil
}

// mapMark opens the file anew. A mapping keeps its file open, and so would keep the lock,
// and the kernel may take down a killed process's memory some time after it has been reaped.
func mapMark(path string) ([]byte, error) {
	const size = int(unsafe.Sizeof(markWords{}))
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if err := f.Truncate(int64(size)); err != nil {
		return nil, err
	}
	return syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
}

// bootID differs after each reboot, where the system can tell.
func bootID() uint64 {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return xxh3.HashString(strings.TrimSpace(string(id)))
}

func (m *mappedMark) Get() Progress {
	return Progress{Incarnation: keyspace.Incarnation(m.incarnation.Load()), Syncs: m.syncs.Load(), Tail: uint32(m.tail.Load()), Erasures: m.erasures.Load()}
}

// Set stores the incarnation last, so that a kill half way leaves a mark that proves nothing new.
func (m *mappedMark) Set(p Progress) {
	m.syncs.Store(p.Syncs)
	m.tail.Store(uint64(p.Tail))
	m.erasures.Store(p.Erasures)
	m.incarnation.Store(uint64(p.Incarnation))
}

func (m *mappedMark) Close() error { return errors.Join(syscall.Munmap(m.memory), m.file.Close()) }
