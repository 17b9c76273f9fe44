package datadir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Folder is the small files in a node's data folder, which can be read while its store cannot be opened.
type Folder struct {
	FS     vfs.FS
	Dir    string
	Logger *slog.Logger
}

// WriteFile durably and atomically replaces a small file of the node's own.
func (d Folder) WriteFile(name string, data []byte) error {
	return d.writeFile(name, withChecksum(data))
}

func withChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clone(data), crc32.ChecksumIEEE(data))
}

// ReadFile returns what WriteFile wrote, or nil if it never did or the file is damaged.
func (d Folder) ReadFile(name string) ([]byte, error) {
	data, err := d.readFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	n := len(data) - crc32.Size
	if n < 0 || crc32.ChecksumIEEE(data[:n]) != binary.LittleEndian.Uint32(data[n:]) {
		d.Logger.Error("ignoring a damaged file", "file", d.path(name))
		return nil, nil
	}
	return data[:n], nil
}

func (d Folder) writeFile(name string, data []byte) error {
	temporary := d.path(name + ".new")
	err := d.create(temporary, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
	if err == nil {
		err = d.FS.Rename(temporary, d.path(name))
	}
	if err != nil {
		return err
	}
	return d.syncDir(d.Dir)
}

func (d Folder) create(path string, fill func(io.Writer) error) error {
	f, err := d.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(fill(f), f.Sync(), f.Close())
}

// KeepAside writes a file for people to study, and returns its path. It leaves no part of one.
func (d Folder) KeepAside(name string, fill func(io.Writer) error) (string, error) {
	path := d.path(asideDir, name)
	if err := d.FS.MkdirAll(d.path(asideDir), 0o750); err != nil {
		return "", err
	}
	if err := d.create(path, fill); err != nil {
		_ = d.FS.Remove(path) // it may never have been made
		return "", err
	}
	return path, nil
}

// setAside moves those of the named folders that exist to where people can study them.
func (d Folder) setAside(random uint64, names ...string) error {
	suffix := fmt.Sprintf("-%08x", uint32(random))
	for _, name := range names {
		if !d.mayExist(name) {
			continue
		}
		if err := d.FS.MkdirAll(d.path(asideDir), 0o750); err != nil {
			return err
		}
		if err := d.FS.Rename(d.path(name), d.path(asideDir, name+suffix)); err != nil {
			return err
		}
	}
	return d.syncDir(d.Dir)
}

func (d Folder) path(names ...string) string {
	return d.FS.PathJoin(append([]string{d.Dir}, names...)...)
}

// exists reports whether the folder has a file of that name. A disk that cannot say is an error, and never an
// absence, from which the caller might conclude that the folder is empty or has lost its log.
func (d Folder) exists(name string) (bool, error) {
	_, err := d.FS.Stat(d.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// mayExist is exists for a caller that does no harm by taking a file to be there.
func (d Folder) mayExist(name string) bool {
	found, err := d.exists(name)
	return found || err != nil
}

func (d Folder) syncDir(path string) error {
	dir, err := d.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// MakePrivate closes a real data folder, if it exists already, to all who could not use one that Open had made.
// One with other programs' folders in it is not ours to close.
func MakePrivate(dir string) error {
	const loose = 0o027
	info, err := os.Stat(dir)
	if err != nil || !info.IsDir() || info.Mode()&loose == 0 {
		return nil // Open makes it, or says why it cannot
	}
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if e.IsDir() && !slices.Contains([]string{logDir, stateDir, asideDir, anchorDir, "lost+found"}, e.Name()) {
			err = fmt.Errorf("it holds %s, which is not Larch's", e.Name())
		}
	}
	if err == nil {
		err = os.Chmod(dir, info.Mode()&^loose)
	}
	if err != nil {
		return fmt.Errorf("the data folder %s is open to other users, and cannot be closed: %w; give the node a folder of its own, or run chmod 750 on this one", dir, err)
	}
	return nil
}

// syncParent makes the folder's own name durable. In a parent that only another user may list, that user made the folder.
func (d Folder) syncParent() error {
	if err := d.syncDir(d.FS.PathDir(d.Dir)); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

func (d Folder) readFile(name string) ([]byte, error) {
	f, err := d.FS.Open(d.path(name))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(f)
	return data, errors.Join(err, f.Close())
}
