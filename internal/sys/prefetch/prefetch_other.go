//go:build !amd64 && !arm64

package prefetch

import "unsafe"

func forReading(unsafe.Pointer, uintptr) {}
func forWriting(unsafe.Pointer, uintptr) {}
