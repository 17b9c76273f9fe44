package disk

import (
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Op is a moment in the use of a disk.
type Op string

// All but Synced come before the thing is done.
const (
	Read   Op = "read"
	Write  Op = "write"
	Sync   Op = "sync"
	Synced Op = "synced"
	Name   Op = "name" // a file is created, linked or renamed
	Remove Op = "remove"
)

// Hook is told of each Op, on the goroutine that does it. It may wait, or
// unmount the disk. An error from a Sync fails it as Linux does: the cache
// still shows the writes, but no later sync will save them.
type Hook func(op Op, path string) error

// FS is a process's view of a Disk. It is a vfs.FS.
type FS struct {
	disk *Disk
	hook Hook

	mu   sync.Mutex // guards every inode
	root *inode
}

func (f *FS) tell(op Op, name string) error {
	if f.hook == nil {
		return nil
	}
	return f.hook(op, name)
}

// inDir calls do with the directory that holds name, and name's last element.
func (f *FS) inDir(op Op, name string, do func(dir *inode, base string) error) error {
	if err := f.tell(op, name); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	err := fs.ErrNotExist
	if dir := f.root.lookup(path.Dir(name)); dir != nil && dir.isDir() {
		err = do(dir, path.Base(name))
	}
	if err != nil {
		return &fs.PathError{Op: string(op), Path: name, Err: err}
	}
	return nil
}

// Create implements vfs.FS.
func (f *FS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	n := &inode{}
	err := f.inDir(Name, name, func(dir *inode, base string) error {
		dir.change(rename{to: base, inode: n})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &file{fs: f, inode: n, path: name}, nil
}

// Link implements vfs.FS.
func (f *FS) Link(oldname, newname string) error {
	return f.inDir(Name, newname, func(dir *inode, base string) error {
		n := f.root.lookup(oldname)
		switch {
		case n == nil:
			return fs.ErrNotExist
		case dir.entries[base] != nil:
			return fs.ErrExist
		}
		dir.change(rename{to: base, inode: n})
		return nil
	})
}

// Open implements vfs.FS.
func (f *FS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.root.lookup(name)
	if n == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return &file{fs: f, inode: n, path: name}, nil
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if file, err := f.Open(name); err == nil {
		return file, nil
	}
	return f.Create(name, category)
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) { return f.Open(name) }

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	return f.inDir(Remove, name, func(dir *inode, base string) error {
		switch n := dir.entries[base]; {
		case n == nil:
			return fs.ErrNotExist
		case len(n.entries) > 0:
			return syscall.ENOTEMPTY
		}
		dir.change(rename{from: base})
		return nil
	})
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	err := f.inDir(Remove, name, func(dir *inode, base string) error {
		dir.change(rename{from: base})
		return nil
	})
	if os.IsNotExist(err) {
		return nil
	}
	return err
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldname, newname string) error {
	return f.inDir(Name, newname, func(dir *inode, base string) error {
		n := f.root.lookup(oldname)
		if n == nil {
			return fs.ErrNotExist
		}
		from := f.root.lookup(path.Dir(oldname))
		if from == dir {
			dir.change(rename{from: path.Base(oldname), to: base, inode: n})
			return nil
		}
		// A move between directories is atomic too. Syncing both is the simplest way to be so.
		from.change(rename{from: path.Base(oldname)})
		dir.change(rename{to: base, inode: n})
		from.sync()
		dir.sync()
		return nil
	})
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldname, newname string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldname, newname); err != nil {
		return nil, err
	}
	return f.Open(newname)
}

// Truncate implements spares.Truncater.
func (f *FS) Truncate(name string, bytes int64) error {
	return f.inDir(Write, name, func(dir *inode, base string) error {
		if dir.entries[base] == nil {
			return fs.ErrNotExist
		}
		dir.entries[base].truncate(int(bytes))
		return nil
	})
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(name string, _ os.FileMode) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	dir := f.root
	for base := range strings.SplitSeq(path.Clean(name), "/") {
		if base == "" || base == "." {
			continue
		}
		if dir.entries[base] == nil {
			made := newDir()
			f.root.birth++
			made.birth = f.root.birth
			dir.change(rename{to: base, inode: made})
		}
		dir = dir.entries[base]
		if !dir.isDir() {
			return &fs.PathError{Op: "mkdir", Path: name, Err: syscall.ENOTDIR}
		}
	}
	return nil
}

// Anchor returns a number, never zero, that a directory keeps in a Disk's Copy and loses in its CopyFiles.
func (f *FS) Anchor(name string) (uint64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	dir := f.root.lookup(name)
	if dir == nil {
		return 0, &fs.PathError{Op: "stat", Path: name, Err: fs.ErrNotExist}
	}
	return dir.birth, nil
}

// Lock implements vfs.FS. Only one process has the disk, so it always succeeds.
func (f *FS) Lock(name string) (io.Closer, error) {
	return f.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
}

// List implements vfs.FS.
func (f *FS) List(name string) ([]string, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	dir := f.root.lookup(name)
	if dir == nil {
		return nil, &fs.PathError{Op: "list", Path: name, Err: fs.ErrNotExist}
	}
	return slices.Sorted(maps.Keys(dir.entries)), nil
}

// Count returns how many names List would, without the cost of sorting them.
func (f *FS) Count(name string) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	if dir := f.root.lookup(name); dir != nil {
		return len(dir.entries)
	}
	return 0
}

// Stat implements vfs.FS.
func (f *FS) Stat(name string) (vfs.FileInfo, error) {
	file, err := f.Open(name)
	if err != nil {
		return nil, err
	}
	return file.Stat()
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.disk.Free, TotalBytes: f.disk.Size, UsedBytes: f.disk.Size - f.disk.Free}, nil
}

// PathBase implements vfs.FS.
func (*FS) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*FS) PathJoin(elements ...string) string { return path.Join(elements...) }

// PathDir implements vfs.FS.
func (*FS) PathDir(name string) string { return path.Dir(name) }

// Unwrap implements vfs.FS.
func (*FS) Unwrap() vfs.FS { return nil }
