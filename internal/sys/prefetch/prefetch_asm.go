//go:build amd64 || arm64

package prefetch

import "unsafe"

// These ask for each line of 64 bytes that overlaps the given ones.

//go:noescape
func forReading(start unsafe.Pointer, bytes uintptr)

//go:noescape
func forWriting(start unsafe.Pointer, bytes uintptr)
