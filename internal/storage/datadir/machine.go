package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
)

// MachineMarks keeps marks in dir, or with an empty name in the default folder.
//
// A mark proves nothing if it could have been rolled back with its disk. So it is believed only in a
// file system that is in memory, which no disk's snapshot includes, and only in the very file in which it
// was made. A dir that is on a disk gets just an empty file, which leads to a mark in the default folder.
func MachineMarks(dir string) Marks { return machineMarks(dir) }

type machineMarks string

func (dir machineMarks) Open(disk uint64) (Mark, error) {
	path, err := dir.locate(fmt.Sprintf("%016x.mark", disk))
	var m Mark
	if err == nil {
		m, err = openMark(path)
	}
	if err != nil {
		return nil, fmt.Errorf("opening the store's mark: %w", err)
	}
	return m, nil
}

func (dir machineMarks) locate(name string) (string, error) {
	if dir == "" {
		shared, err := defaultMarksDir()
		return filepath.Join(shared, name), err
	}
	path := filepath.Join(string(dir), name)
	if err := os.MkdirAll(string(dir), 0o700); err != nil || inMemory(path) {
		return path, err
	}
	f, err := openOwn(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	return machineMarks("").locate(fmt.Sprintf("%016x-%s", seal(f), name))
}

// defaultMarksDir is in a place where any user could have made it first.
func defaultMarksDir() (string, error) {
	dir := "/dev/shm"
	if _, err := os.Stat(dir); err != nil {
		dir = os.TempDir()
	}
	dir = filepath.Join(dir, fmt.Sprintf("larch-%d", os.Geteuid()))
	var info unix.Stat_t
	if err := errors.Join(os.MkdirAll(dir, 0o700), unix.Lstat(dir, &info)); err != nil || info.Mode&unix.S_IFMT != unix.S_IFDIR || !own(&info) {
		return "", errors.Join(fmt.Errorf("%s is not a folder that only this user can change: remove it, or give --marks a folder in /run", dir), err)
	}
	return dir, nil
}

func own(info *unix.Stat_t) bool { return int(info.Uid) == os.Geteuid() && info.Mode&0o022 == 0 }

// openOwn opens or creates a file, unless someone else may have put it there, or have made its name lead to another.
func openOwn(path string) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	var info unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &info); err != nil || info.Mode&unix.S_IFMT != unix.S_IFREG || info.Nlink != 1 || !own(&info) {
		return nil, errors.Join(fmt.Errorf("%s is not a file that only this user can change: remove it", path), err, f.Close())
	}
	return f, nil
}

// inMemory reports whether a file of that name would be in a tmpfs or a ramfs.
func inMemory(path string) bool {
	const tmpfs, ramfs = 0x01021994, 0x858458f6
	var fs unix.Statfs_t
	return unix.Statfs(filepath.Dir(path), &fs) == nil && (uint32(fs.Type) == tmpfs || uint32(fs.Type) == ramfs)
}

// seal differs after a reboot, for a copy of a file, and once anything has been written over it: nobody can set
// the time of its last change. In memory, only the first store through a mapping counts as a change.
func seal(f *os.File) uint64 {
	var info unix.Stat_t
	_ = unix.Fstat(int(f.Fd()), &info) // openOwn has seen it succeed
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // another time namespace has another clock, as after a reboot
	return xxh3.Hash(fmt.Append(append(boot, offsets...), info.Ino, info.Ctim))
}

// mappedMark is a file mapped into memory, so that advancing it costs no system call.
type mappedMark struct {
	file   *os.File // locked
	memory []byte
	*markWords
}

type markWords struct{ seal, incarnation, syncs, tail, erasures atomic.Uint64 }

func openMark(path string) (*mappedMark, error) {
	f, err := openOwn(path)
	if err != nil {
		return nil, err
	}
	// Two copies of a folder that shared a mark would both look current.
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("a copy of this folder is in use by another process on this machine; stop one of the two (%w)", err), f.Close())
	}
	found := seal(f)
	memory, err := mapMark(path)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	m := &mappedMark{file: f, memory: memory, markWords: (*markWords)(unsafe.Pointer(&memory[0]))}
	if m.seal.Load() != found || !inMemory(path) {
		m.incarnation.Store(0)
	}
	m.seal.Add(0) // the first store
	m.seal.Store(seal(f))
	return m, nil
}

// mapMark opens the file anew. A mapping keeps its file open, and so would keep the lock,
// and the kernel may take down a killed process's memory some time after it has been reaped.
func mapMark(path string) ([]byte, error) {
	const size = int(unsafe.Sizeof(markWords{}))
	f, err := openOwn(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err == nil && info.Size() != int64(size) {
		_, err = f.Write(make([]byte, size)) // a store into a hole would be fatal if there were no room
	}
	if err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err == nil {
		_ = unix.Mlock(memory) // a store after swapping would break the seal, and the next start count as a reboot
	}
	return memory, err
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

func (*mappedMark) Now() time.Duration { return sched.MachineTime() }

func (m *mappedMark) Close() error { return errors.Join(unix.Munmap(m.memory), m.file.Close()) }
