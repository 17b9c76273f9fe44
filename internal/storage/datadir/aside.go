package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
)

// corruptTag ends the names of a corrupt store's parts in asideDir. Nothing else there is ever deleted: a folder of
// another history may have writes that its cluster never had.
const corruptTag = "-corrupt"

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

// setAside moves those of the named folders that exist to where people can study them. Their new names end with tag.
func (d Folder) setAside(random uint64, tag string, names ...string) error {
	suffix := fmt.Sprintf("-%08x%s", uint32(random), tag)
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

// CorruptStores lists the parts of the corrupt stores that have been set aside.
func (d Folder) CorruptStores() ([]string, error) {
	names, err := d.FS.List(d.path(asideDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, corruptTag) }), err
}

// DiscardCorruptStores deletes them. The caller must just have seen that all their keys are served without them.
func (d Folder) DiscardCorruptStores() error {
	names, err := d.CorruptStores()
	for _, name := range names {
		err = errors.Join(err, d.FS.RemoveAll(d.path(asideDir, name)))
	}
	return err
}
