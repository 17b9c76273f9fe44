package store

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
)

// Marks is the machine's memory of its stores: kept outside the data folder, and lost at reboot.
type Marks interface {
	// Open returns the mark for a disk id, blank if there is none.
	Open(disk uint64) (Mark, error)
}

// Mark remembers how far one store's log has been synced. A blank one has era zero.
type Mark interface {
	Get() (era, syncs uint64)
	Set(era, syncs uint64)
	Close() error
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

type markWords struct{ boot, era, syncs atomic.Uint64 }

func (dir machineMarks) Open(disk uint64) (Mark, error) {
	if err := os.MkdirAll(string(dir), 0o700); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(string(dir), fmt.Sprintf("%016x.mark", disk)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	const size = int(unsafe.Sizeof(markWords{}))
	// Two copies of a folder that shared a mark would both look current.
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("a copy of this folder is in use by another process on this machine; stop one of the two (%w)", err), f.Close())
	}
	var memory []byte
	if err = f.Truncate(int64(size)); err == nil {
		memory, err = syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening the store's mark in %s: %w", dir, err), f.Close())
	}
	m := &mappedMark{file: f, memory: memory, markWords: (*markWords)(unsafe.Pointer(&memory[0]))}
	// A mark that did outlive a reboot was never synced, and could be as old as any copy of the disk.
	if boot := bootID(); m.boot.Load() != boot {
		m.era.Store(0)
		m.boot.Store(boot)
	}
	return m, nil
}

// bootID differs after each reboot, where the system can tell.
func bootID() uint64 {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return xxh3.HashString(strings.TrimSpace(string(id)))
}

func (m *mappedMark) Get() (era, syncs uint64) { return m.era.Load(), m.syncs.Load() }

// Set stores the era last, so that a kill between the two leaves a mark that proves nothing new.
func (m *mappedMark) Set(era, syncs uint64) {
	m.syncs.Store(syncs)
	m.era.Store(era)
}

func (m *mappedMark) Close() error { return errors.Join(syscall.Munmap(m.memory), m.file.Close()) }
