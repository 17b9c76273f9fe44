//go:build !linux

package netpoll

import "runtime"

// Yield can only give way to goroutines that are already runnable.
func Yield() { runtime.Gosched() }
