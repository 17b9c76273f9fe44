package objects

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// partialPrefix begins the name of a file that is being written. A process that is killed may leave some behind.
const partialPrefix = ".partial-"

// folder is the medium at a path. Only its owner can read what it creates.
type folder struct {
	root string
	sync func(*os.File) error // makes a file or a directory durable
}

func newFolder(root string) folder { return folder{filepath.Clean(root), (*os.File).Sync} }

func (f folder) locate(name string) string { return filepath.Join(f.root, filepath.FromSlash(name)) }

func (f folder) put(_ context.Context, name string, data []byte, progress func()) error {
	return f.write(name, data, progress, os.Rename)
}

func (f folder) claim(_ context.Context, name string, data []byte) error {
	if err := f.makeDir(f.root, ""); err != nil {
		return err
	}
	return f.write(name, data, func() {}, func(partial, whole string) error {
		if err := os.Link(partial, whole); err == nil || errors.Is(err, fs.ErrExist) {
			return os.Remove(partial)
		}
		// The file system has no links. The last writer then wins, which the others see when they next read the object.
		return os.Rename(partial, whole)
	})
}

// write makes a durable file under a name that no listing shows, and has place give it the object's.
func (f folder) write(name string, data []byte, progress func(), place func(partial, whole string) error) error {
	const sliceBytes = 1 << 20
	dir := filepath.Dir(f.locate(name))
	if err := f.makeDir(dir, f.root); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, partialPrefix)
	if err != nil {
		return err
	}
	// Each slice is synced by itself. One sync of the whole could be silent for so long that a slow disk seemed dead.
	for slice := range slices.Chunk(data, sliceBytes) {
		if _, err = file.Write(slice); err == nil {
			err = f.sync(file)
		}
		if err != nil {
			break
		}
		progress()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = place(file.Name(), f.locate(name))
	}
	if err != nil {
		_ = os.Remove(file.Name()) // it does no harm if it stays
		return err
	}
	return f.syncDir(dir)
}

// makeDir durably makes a directory and its parents, but only beneath another.
func (f folder) makeDir(dir, beneath string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || dir == beneath {
		return err
	}
	if err := f.makeDir(filepath.Dir(dir), beneath); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return f.syncDir(filepath.Dir(dir))
}

func (f folder) syncDir(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.sync(file), file.Close())
}

func (f folder) get(_ context.Context, name string, progress func()) ([]byte, error) {
	file, err := os.Open(f.locate(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.TeeReader(file, &meter{progress: progress}))
}

func (f folder) list(_ context.Context, beneath, after string, progress func(), visit visitor) error {
	if err := f.walk(asPrefix(beneath), after, progress, visit); !errors.Is(err, fs.SkipAll) {
		return err
	}
	return nil
}

// walk lists one directory, given what its objects' names begin with. Whatever is deleted meanwhile is passed over.
func (f folder) walk(prefix, after string, progress func(), visit visitor) error {
	entries, err := readDir(f.locate(prefix), progress)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var names []string // a directory's ends in a slash, so that they sort as the objects' names do
	for _, entry := range entries {
		if name := prefix + entry.Name(); entry.IsDir() && name != "lost+found" { // a new volume has that one
			names = append(names, name+"/")
		} else if !entry.IsDir() && name > after && !strings.HasPrefix(entry.Name(), partialPrefix) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		var info fs.FileInfo
		if strings.HasSuffix(name, "/") {
			err = f.walk(name, after, progress, visit)
		} else if info, err = os.Lstat(f.locate(name)); err == nil && !visit(name, info.Size()) {
			err = fs.SkipAll
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// readDir reads a directory in parts, since a month of history is a million entries.
func readDir(dir string, progress func()) (entries []fs.DirEntry, _ error) {
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for ; ; progress() {
		part, err := file.ReadDir(1000)
		if errors.Is(err, io.EOF) {
			return entries, nil
		} else if err != nil {
			return nil, err
		}
		entries = append(entries, part...)
	}
}

func (f folder) delete(_ context.Context, name string) error {
	if err := os.Remove(f.locate(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.syncDir(filepath.Dir(f.locate(name)))
}

// mayPass is true of what a network's file system says when its server is in trouble.
func (f folder) mayPass(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && (errno == syscall.EIO || errno == syscall.ESTALE || errno.Temporary())
}
