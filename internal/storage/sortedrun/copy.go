package sortedrun

import (
	"errors"
	"hash/crc32"
	"slices"

	"github.com/larchkv/larch/internal/base/buffers"
)

// This file copies runs byte for byte, for backups and snapshots. No pair is decoded.

// ErrNotARun reports bytes that are not those of the run that a Summary describes.
var ErrNotARun = errors.New("a sorted run fails its checksums")

// ReadAll returns the run's bytes, which the caller must not change. Those of a file are verified first.
func (r *Run) ReadAll() ([]byte, error) {
	if !r.InFile() {
		return r.Data(), nil
	}
	data := make([]byte, r.Bytes)
	if err := r.read(data, 0, true); err != nil {
		return nil, err
	}
	if _, err := Parse(r.Summary, data); err != nil {
		return nil, r.damaged("fails its checksums")
	}
	return data, nil
}

// Parse is InMemory for bytes that have come from elsewhere. It verifies the index and every page.
func Parse(s Summary, data []byte) (*Run, error) {
	pagesEnd := s.Bytes - s.indexBytes
	sizesFit := s.Bytes == int64(len(data)) && 0 <= pagesEnd && pagesEnd <= s.Bytes
	if !sizesFit || crc32.Checksum(data[pagesEnd:], castagnoli) != s.indexSum {
		return nil, ErrNotARun
	}
	r := InMemory(s, data)
	rd := r.reader.Load()
	for page := range rd.pages() {
		start, end := rd.offset(page), rd.offset(page+1)
		if end < start || end > pagesEnd || crc32.Checksum(data[start:end], castagnoli) != rd.checksum(page) {
			return nil, ErrNotARun
		}
	}
	return r, nil
}

// A RawReader reads the bytes of a run's file in order, and verifies them. The run must have a reference meanwhile.
type RawReader struct {
	Run  *Run
	page int // the next
}

// Next appends about maxBytes of the file to b, and reports whether they were the last. The index comes in one piece.
func (raw *RawReader) Next(b []byte, maxBytes int) (_ []byte, last bool, _ error) {
	r := raw.Run
	rd, err := r.openPinned(true)
	defer rd.unpin()
	if err != nil {
		return b, false, err
	}
	from, start := raw.page, len(b)
	for ; raw.page < rd.pages() && rd.offset(raw.page)-rd.offset(from) < int64(max(maxBytes, 1)); raw.page++ {
		if end := rd.offset(raw.page + 1); end < rd.offset(raw.page) || end > r.Bytes-r.indexBytes {
			return b, false, r.damaged("has an index that does not fit its pages")
		}
	}
	size := int(rd.offset(raw.page) - rd.offset(from))
	if last = from == rd.pages(); last {
		size = int(r.Bytes - rd.offset(from))
	}
	b = slices.Grow(b, size)[:start+size]
	data := b[start:]
	if err := r.read(data, rd.offset(from), true); err != nil {
		return b, false, err
	}
	if last && crc32.Checksum(data[size-int(r.indexBytes):], castagnoli) != r.indexSum {
		return b, false, r.damaged("has an index that fails its checksum")
	}
	for page := from; page < raw.page && err == nil; page++ {
		size := rd.offset(page+1) - rd.offset(page)
		err, data = r.verify(rd, page, data[:size]), data[size:]
	}
	return b, last, err
}

// A Copy is another folder's file on its way into this one. It ends with Finish or Abandon.
type Copy struct {
	summary   Summary
	file      *File
	lackBytes int64
}

// BeginCopy begins the file of the run that a Summary describes.
func (f *Folder) BeginCopy(s Summary) (*Copy, error) {
	if s.indexBytes <= 0 || s.indexBytes > s.Bytes {
		return nil, ErrNotARun
	}
	file, err := f.Create(nil)
	if err != nil {
		return nil, err
	}
	return &Copy{summary: s, file: file, lackBytes: s.Bytes}, nil
}

// Write takes the file's next bytes, and reports whether they were its last.
func (c *Copy) Write(data []byte) (last bool, _ error) {
	if c.lackBytes -= int64(len(data)); c.lackBytes < 0 {
		return false, ErrNotARun
	}
	for block := range slices.Chunk(data, blockBytes) { // more would reach the vfs.File itself, which may change it
		if _, err := c.file.blocks.Write(block); err != nil {
			return false, err
		}
	}
	return c.lackBytes == 0, nil
}

// Finish makes the file and its name durable, and reads it back to verify it. It returns its run, with one reference.
func (c *Copy) Finish() (*Run, error) {
	if err := c.file.seal(nil); err != nil {
		return nil, err
	}
	raw, buffer := RawReader{Run: c.file.folder.adopt(c.file.number, c.summary)}, buffers.Get(2*blockBytes)
	defer buffers.Put(buffer)
	for last := false; !last; {
		var err error
		if _, last, err = raw.Next(buffer[:0], blockBytes); err != nil {
			if raw.Run.Unref(); errors.Is(err, ErrDamaged) { // but in no file that the folder's owner has
				err = ErrNotARun
			}
			return nil, err
		}
	}
	return raw.Run, nil
}

// Abandon deletes an unfinished copy.
func (c *Copy) Abandon() { c.file.Abandon() }
