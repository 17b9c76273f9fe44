package blocking

import (
	"syscall"
	_ "unsafe" // for linkname
)

// Syscall makes a system call, and lets another thread have the processor at once.
//
//go:uintptrescapes
func Syscall(trap, a1, a2, a3, a4 uintptr) (result uintptr, errno syscall.Errno) {
	entersyscallblock()
	result, _, errno = syscall.RawSyscall6(trap, a1, a2, a3, a4, 0, 0)
	exitsyscall()
	return result, errno
}

// The runtime promises to keep these two for callers outside it.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
