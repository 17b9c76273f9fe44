//go:build amd64 || arm64

package pread

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/larchkv/larch/internal/sys/blocking"
)

// maxCachedBytes keeps a call short that the collector cannot interrupt.
const maxCachedBytes = 256 << 10

// cached reads as much as the page cache has, and reports whether the rest is to be had from the disk.
func cached(fd uintptr, p []byte, offset int64) (n int, missed bool) {
	if len(p) == 0 || len(p) > maxCachedBytes {
		return 0, false
	}
	vector := unix.Iovec{Base: &p[0], Len: uint64(len(p))}
	read, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	if errno != 0 {
		return 0, errno == syscall.EAGAIN
	}
	return int(read), 0 < read && int(read) < len(p)
}

// waiting reads what it can, and lets another thread have the processor at once.
func waiting(fd uintptr, p []byte, offset int64) int {
	read, errno := blocking.Syscall(unix.SYS_PREAD64,
		fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(offset))
	if errno != 0 {
		return 0
	}
	return int(read)
}

// SkipAccessTimes has reads of a descriptor leave its file's time of access alone, which spares each a look at the
// clock and at the inode. The kernel allows that only to the file's owner, and anybody else's reads work as before.
func SkipAccessTimes(fd uintptr) {
	if flags, err := unix.FcntlInt(fd, unix.F_GETFL, 0); err == nil {
		_, _ = unix.FcntlInt(fd, unix.F_SETFL, flags|unix.O_NOATIME)
	}
}
