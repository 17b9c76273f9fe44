// Package hugepages asks the kernel to back a node's busiest memory with 2 MiB pages.
//
// A node's work is mostly single look-ups in tables far larger than the TLB
// covers with small pages, and in a virtual machine each miss is a walk of two
// page tables. All of this is advice: where it is not taken, nothing else changes.
package hugepages

import (
	"runtime"
	"syscall"
	"unsafe"
)

// worthwhileBytes is the size below which memory is better left as it is.
const worthwhileBytes = 32 << 20

// Slice returns n zero values of a type without pointers, valid for as long as
// owner is reachable. A large slice lies outside the Go heap, so that it does
// not count towards when the collector runs.
func Slice[T, Owner any](owner *Owner, n int) []T {
	var zero T
	if size := n * int(unsafe.Sizeof(zero)); size >= worthwhileBytes {
		memory, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
		if err == nil {
			advise(memory)
			runtime.AddCleanup(owner, func(m []byte) { _ = syscall.Munmap(m) }, memory)
			return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), n)
		}
	}
	return make([]T, n)
}

// AdviseHeap covers the next bytes by which the Go heap will grow. The runtime
// has no way to ask for that, but it reuses address space: so we allocate that
// much without touching it, advise the kernel, and let it go.
func AdviseHeap(bytes int64) {
	if bytes >= 16*worthwhileBytes {
		advise(make([]byte, bytes))
		runtime.GC()
	}
}
