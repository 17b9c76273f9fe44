//go:build !linux

package yield

import "runtime"

// Now can only give way to goroutines that are already runnable.
func Now() { runtime.Gosched() }
