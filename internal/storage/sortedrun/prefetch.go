package sortedrun

// maxPrefetches bounds a folder's prefetches that the kernel has yet to take. More are left out, which costs only time.
const maxPrefetches = 256

// prefetch has the disk begin to read a part of a file that the page cache lacked, for the read that will follow.
//
// The read that found it missing may not have begun that: from Linux 5.9 to about 6.11, one that must not wait starts
// no I/O. Asking the kernel can itself wait, for a full queue or for the file's extents, so the caller does not do it.
// No simulated file comes here, since those have no page cache to ask.
func (f *Folder) prefetch(d *descriptor, offset, bytes int64) {
	if f.prefetches.Add(1) > maxPrefetches || !d.acquire() {
		f.prefetches.Add(-1)
		return
	}
	go func() {
		defer f.prefetches.Add(-1)
		defer d.release()
		_ = d.file.Prefetch(offset, bytes) // the read that follows will meet any error
	}()
}
