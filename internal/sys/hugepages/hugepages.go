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
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/larchkv/larch/internal/sys/cadence"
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

// Heap is the address space into which the Go heap will grow, from its start upwards.
type Heap struct {
	start uintptr
	bytes int64
}

// AdviseHeap covers the next bytes by which the Go heap will grow. The runtime
// has no way to ask for that, but it reuses address space: so we allocate that
// much without touching it, advise the kernel, and let it go.
func AdviseHeap(bytes int64) Heap {
	const worthwhileBytes = 512 << 20
	if bytes < worthwhileBytes {
		return Heap{}
	}
	memory := make([]byte, bytes)
	advise(memory)
	heap := Heap{start: uintptr(unsafe.Pointer(&memory[0])), bytes: bytes}
	runtime.GC()
	return heap
}

// PopulateAhead keeps a growing heap resident a little beyond what it uses, and returns if it ever reaches its full size.
// Otherwise whoever first touches each huge page waits for it, and holds a processor meanwhile. That takes 8 ms
// in a virtual machine whose host supplies memory only then.
func (h Heap) PopulateAhead() {
	const period, aheadShare = 200 * time.Millisecond, 4 // of what is used
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	for populated := int64(0); populated+Bytes <= h.bytes; cadence.Sleep(period) {
		metrics.Read(samples)
		objects, gaps, goal := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		wanted := min(int64(min(objects+objects/aheadShare, goal)+gaps), h.bytes)
		for ; populated+Bytes <= wanted; populated += Bytes {
			if !populateAt(h.start+uintptr(populated), Bytes) {
				return
			}
		}
	}
}
