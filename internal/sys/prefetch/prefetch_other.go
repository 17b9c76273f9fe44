//go:build !amd64 && !arm64

package prefetch

import "unsafe"

func forReading(start, bytes uintptr) {}
func forWriting(start, bytes uintptr) {}

func pointees(unsafe.Pointer, uintptr) {}

func whereabouts() (descriptor, low, pointer, high uintptr) { return 0, 0, 0, 0 }
