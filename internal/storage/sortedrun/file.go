package sortedrun

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/buffers"
	"github.com/larchkv/larch/internal/storage/page"
)

// File is a run that is being written. It ends with Finish or Abandon.
type File struct {
	folder *Folder
	number uint64
	file   vfs.File // nil once it is closed
	writer *Writer
}

// Create begins a file for what a Writer has, and will be given.
func (f *Folder) Create(w *Writer) (*File, error) {
	number := f.number.Add(1)
	file, err := f.fs.Create(f.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &File{f, number, file, w}, nil
}

// Drain writes out what the Writer has gathered.
func (f *File) Drain() error { return f.writer.drain(f.file.Write) }

// Finish makes the file and its name durable, and returns its run, with one reference.
func (f *File) Finish() (*Run, error) {
	defer f.writer.release()
	encoded := buffers.Clone(f.writer.finish(true)) // a vfs.File may change what it writes
	if err := f.seal(f.Drain()); err != nil {
		return nil, err
	}
	r := f.folder.adopt(f.number, f.writer.summary)
	r.archive.Store(f.writer.Archive)
	if f.writer.builder.Layout != page.Changes { // most of which are never read
		f.folder.keepIndex(r, encoded) // to spare its first reader the wait
	}
	return r, nil
}

// seal makes the file and its name durable, given how its last write ended. If it fails, the file is abandoned.
func (f *File) seal(written error) error {
	err := errors.Join(written, f.file.SyncData(), f.file.Close(), syncDir(f.folder.fs, f.folder.dir))
	f.file = nil
	if err != nil {
		f.Abandon()
	}
	return err
}

// Abandon deletes an unfinished file. What cannot be deleted now goes when the folder is next opened.
func (f *File) Abandon() {
	if f.file != nil {
		_ = f.file.Close()
	}
	_ = f.folder.fs.Remove(f.folder.path(f.number))
}
