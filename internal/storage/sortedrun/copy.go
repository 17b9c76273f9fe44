package sortedrun

import (
	"bytes"
	"errors"
	"hash/crc32"
)

// This file copies runs byte for byte, for backups. No pair is decoded.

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

// Copy durably writes a run that Parse has made of another folder's file, and uses it up.
// It returns the copy, with one reference.
func (f *Folder) Copy(parsed *Run) (*Run, error) {
	file, err := f.Create(nil)
	if err != nil {
		return nil, err
	}
	data := parsed.Data()
	encodedIndex := bytes.Clone(data[parsed.Bytes-parsed.indexBytes:]) // a vfs.File may change what it writes
	_, err = file.file.Write(data)
	if err := file.seal(err); err != nil {
		return nil, err
	}
	r := f.adopt(file.number, parsed.Summary)
	f.keepIndex(r, encodedIndex, false)
	return r, nil
}
