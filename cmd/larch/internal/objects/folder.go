package objects

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// partialPrefix begins the name of a file that is being written. A process that is killed may leave some behind.
const partialPrefix = ".partial-"

// folder is a Store at that path. Only its owner can read what it creates.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

func (f folder) Put(ctx context.Context, name string, data []byte) error {
	dir := filepath.Dir(f.path(name))
	if err := errors.Join(ctx.Err(), makeDir(dir)); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, partialPrefix)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), f.path(name))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncDir(dir)
}

// makeDir durably makes a directory and its parents.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(filepath.Dir(dir))
}

func syncDir(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (f folder) Get(ctx context.Context, name string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return os.ReadFile(f.path(name))
}

func (f folder) List(_ context.Context, beneath string, visit func(name string, size int64) bool) error {
	return fs.WalkDir(os.DirFS(string(f)), path.Clean(beneath), func(name string, entry fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case name == "lost+found" && entry.IsDir(): // a new volume has it
			return fs.SkipDir
		case err != nil || entry.IsDir() || strings.HasPrefix(entry.Name(), partialPrefix):
			return err
		}
		info, err := entry.Info()
		if errors.Is(err, fs.ErrNotExist) { // it has just been deleted
			return nil
		}
		if err == nil && !visit(name, info.Size()) {
			return fs.SkipAll
		}
		return err
	})
}

func (f folder) Delete(ctx context.Context, name string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return syncDir(filepath.Dir(f.path(name)))
}
