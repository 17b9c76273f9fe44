package sortedrun

import (
	"bufio"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/buffers"
	"github.com/larchkv/larch/internal/storage/page"
)

// File is a run that is being written. It ends with Finish or Abandon.
type File struct {
	folder *Folder
	number uint64
	file   vfs.File // nil once it is closed
	// blocks gathers what is drained into whole blocks. It is nil once the file is closed.
	blocks *bufio.Writer
	writer *Writer
}

// blockBytes is how much goes to a file at once. Linux caches a block that is so aligned as one large folio, which
// halves the cost of writing it, and takes a fifth off each later read of a page.
const blockBytes = 256 << 10

var spareBlocks = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, blockBytes) }}

// Create begins a file for what a Writer has, and will be given.
func (f *Folder) Create(w *Writer) (*File, error) {
	number := f.number.Add(1)
	var expectedBytes int64
	if w != nil {
		expectedBytes = w.ExpectedBytes
	}
	file, err := f.spares.Create(f.path(number), expectedBytes)
	if err != nil {
		return nil, err
	}
	blocks := spareBlocks.Get().(*bufio.Writer)
	blocks.Reset(file)
	return &File{folder: f, number: number, file: file, blocks: blocks, writer: w}, nil
}

// Drain takes what the Writer has gathered. Up to blockBytes of it may reach the file only later.
func (f *File) Drain() error { return f.writer.drain(f.blocks.Write) }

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
		f.folder.keepIndex(r, encoded, true) // to spare its first reader the wait
	}
	return r, nil
}

// seal makes the file and its name durable, given how its last write ended. If it fails, the file is abandoned.
func (f *File) seal(written error) error {
	err := errors.Join(written, f.blocks.Flush(), f.file.SyncData(), f.close(), syncDir(f.folder.fs, f.folder.dir))
	if err != nil {
		f.Abandon()
	}
	return err
}

func (f *File) close() error {
	err := f.file.Close()
	f.blocks.Reset(nil)
	spareBlocks.Put(f.blocks)
	f.file, f.blocks = nil, nil
	return err
}

// Abandon deletes an unfinished file. What cannot be deleted now goes when the folder is next opened.
func (f *File) Abandon() {
	if f.file != nil {
		_ = f.close()
	}
	_ = f.folder.fs.Remove(f.folder.path(f.number))
}
