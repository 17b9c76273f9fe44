package sortedrun

import (
	"slices"
	"time"
)

// Fetched is pages of files that have been read ahead for short scans, by a caller that must not wait for the disk.
// No answer depends on it. One goroutine at a time may use it, and the zero Fetched is empty.
type Fetched struct {
	pages []fetchedPage
	data  []byte
}

type fetchedPage struct {
	run      *Run
	number   int
	from, to int // in the data
}

// Fetch reads the first pages that NewMergeSince would need of a run. It returns ErrWouldWait if they are on the disk,
// which has then begun to read them. The caller needs no reference to the run.
func (f *Fetched) Fetch(r *Run, lower, upper []byte, since time.Duration) error {
	const mostPages = 2 // the scan may begin at the very end of one
	if !r.InFile() {
		return nil
	}
	rd, err := r.openPinned(false)
	defer rd.unpin()
	if err != nil {
		return err
	}
	from, to := rd.pagesWithin(lower, upper)
	for number, left := from, mostPages; number < to && left > 0; number++ {
		size := int(rd.offset(number+1) - rd.offset(number))
		if rd.allBefore(number, since) {
			continue
		}
		if size > 2*maxPageBytes {
			return ErrWouldWait // so much is not worth reading twice
		}
		f.data = slices.Grow(f.data, size)
		start := len(f.data)
		if _, err := r.load(rd, number, number+1, f.data[start:], false); err != nil {
			return err
		}
		f.data, f.pages = f.data[:start+size], append(f.pages, fetchedPage{r, number, start, start + size})
		left--
	}
	return nil
}

// page returns one that has been fetched, unverified, or nil. f may be nil.
func (f *Fetched) page(r *Run, number int) []byte {
	if f == nil {
		return nil
	}
	for _, p := range f.pages {
		if p.run == r && p.number == number {
			return f.data[p.from:p.to]
		}
	}
	return nil
}

// Reset forgets the pages. No Merge may still be using them.
func (f *Fetched) Reset() {
	clear(f.pages)
	if f.pages, f.data = f.pages[:0], f.data[:0]; cap(f.data) > maxKeptValueBytes {
		f.data = nil
	}
}
