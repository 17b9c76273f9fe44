package state

import "golang.org/x/sys/unix"

// readCached fills p if the page cache has all of it.
func readCached(fd uintptr, p []byte, offset int64) (whole bool, err error) {
	n, err := unix.Preadv2(int(fd), [][]byte{p}, offset, unix.RWF_NOWAIT)
	return err == nil && n == len(p), err
}
