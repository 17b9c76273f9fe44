package hugepages

import "golang.org/x/sys/unix"

func advise(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// populate reports whether the kernel has made the memory resident. Linux can since 5.14.
func populate(memory []byte) bool { return unix.Madvise(memory, unix.MADV_POPULATE_WRITE) == nil }
