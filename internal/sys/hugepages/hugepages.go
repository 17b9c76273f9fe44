// Package hugepages asks the kernel to back a node's busiest memory with 2 MiB pages.
//
// A node's work is mostly single look-ups in tables far larger than the TLB
// covers with small pages, and in a virtual machine each miss is a walk of two
// page tables. All of this is advice: where it is not taken, nothing else changes.
package hugepages

import (
	"fmt"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Bytes is the size of a huge page.
const Bytes = 2 << 20

// Reserve returns zeroed memory, valid for as long as owner is reachable, and in huge pages if huge is set.
// Unless it is small, it lies outside the Go heap and is not resident until it is touched.
func Reserve[Owner any](owner *Owner, bytes int, huge bool) []byte {
	if bytes < Bytes {
		return make([]byte, bytes)
	}
	const flags = unix.MAP_ANON | unix.MAP_PRIVATE | unix.MAP_NORESERVE
	mapping, err := unix.Mmap(-1, 0, bytes+Bytes, unix.PROT_READ|unix.PROT_WRITE, flags)
	if err != nil {
		panic(fmt.Sprintf("cannot reserve %d bytes of address space: %v", bytes, err)) // the heap could not have them either
	}
	runtime.AddCleanup(owner, func(m []byte) { _ = unix.Munmap(m) }, mapping)
	aligned := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%Bytes:][:bytes]
	if huge {
		advise(aligned)
	}
	return aligned
}

// Populate makes some reserved memory resident, which nobody may be using. That can take milliseconds,
// for which a page fault would hold a processor, and a system call does not.
func Populate(memory []byte) {
	if populate(memory) {
		return
	}
	for at := 0; at < len(memory); at += os.Getpagesize() {
		memory[at] = 0
	}
}

// Release gives the whole pages of some reserved memory back to the kernel. Their contents are lost.
func Release(memory []byte) {
	if len(memory)%os.Getpagesize() == 0 { // the kernel refuses an unaligned start, but would round the length up
		_ = unix.Madvise(memory, unix.MADV_DONTNEED)
	}
}

// AdviseHeap covers the next bytes by which the Go heap will grow. The runtime
// has no way to ask for that, but it reuses address space: so we allocate that
// much without touching it, advise the kernel, and let it go.
func AdviseHeap(bytes int64) {
	const worthwhileBytes = 512 << 20
	if bytes >= worthwhileBytes {
		advise(make([]byte, bytes))
		runtime.GC()
	}
}
