//go:build amd64 || arm64

package prefetch

import "unsafe"

// These two ask for each line of 64 bytes that overlaps the given ones.

func forReading(start, bytes uintptr)
func forWriting(start, bytes uintptr)

//go:noescape
func pointees(words unsafe.Pointer, bytes uintptr)

// whereabouts returns the address of the running goroutine's descriptor, the bounds of its stack, with which
// a descriptor begins, and the stack pointer.
func whereabouts() (descriptor, low, pointer, high uintptr)
