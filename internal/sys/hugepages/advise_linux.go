package hugepages

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/larchkv/larch/internal/sys/blocking"
)

func advise(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// populate reports whether the kernel has made the memory resident. Linux can since 5.14.
func populate(memory []byte) bool {
	return populateAt(uintptr(unsafe.Pointer(unsafe.SliceData(memory))), len(memory))
}

// populateAt changes no contents, so the memory may be in use.
func populateAt(address uintptr, bytes int) bool {
	_, errno := blocking.Syscall(unix.SYS_MADVISE, address, uintptr(bytes), unix.MADV_POPULATE_WRITE, 0)
	return errno == 0
}
