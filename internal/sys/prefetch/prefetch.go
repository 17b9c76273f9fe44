// Package prefetch asks the processor for memory that will soon be needed, without waiting for it.
//
// A cache miss takes 200 to 700 ns by itself, and 20 to 50 ns among a few dozen that overlap. So a loop over a batch
// first asks for every item's memory, and then does its work. A prefetch is only a hint. It cannot fault, even on
// nil, and the race detector does not see it. On processors other than amd64 and arm64 it does nothing.
package prefetch

import "unsafe"

// Read asks for all of *p, which will be read.
func Read[T any](p *T) { forReading(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// Write asks for all of *p, which will be written. That also takes it from the caches of other cores.
func Write[T any](p *T) { forWriting(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// WriteFrom is Write for so many bytes, however large *p is.
func WriteFrom[T any](p *T, bytes uintptr) { forWriting(uintptr(unsafe.Pointer(p)), bytes) }

// Bytes asks for the contents of b, which will be read.
func Bytes(b []byte) { forReading(uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))) }

// Slice asks for the elements of s, which will be read.
func Slice[T any](s []T) {
	forReading(uintptr(unsafe.Pointer(unsafe.SliceData(s))), uintptr(len(s))*unsafe.Sizeof(s[0]))
}
