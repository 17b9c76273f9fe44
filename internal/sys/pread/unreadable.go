package pread

import (
	"errors"
	"fmt"
	"syscall"
)

// ErrUnreadable marks a read that failed because the disk could not give those bytes back. That is damage, as a bad
// checksum is, except that it may pass.
var ErrUnreadable = errors.New("the disk cannot read a part")

// Mark adds ErrUnreadable to the error of a read from a file, if that is how disks and file systems report a bad
// sector, or a block that fails a checksum of their own. It returns any other error, or nil, as it is.
func Mark(path string, readErr error) error {
	for _, errno := range [...]syscall.Errno{syscall.EIO, syscall.EBADMSG, syscall.EILSEQ, syscall.ENODATA} {
		if errors.Is(readErr, errno) {
			return fmt.Errorf("%w of %s: %w", ErrUnreadable, path, readErr)
		}
	}
	return readErr
}
