//go:build !linux

package netpoll

import "runtime"

// Yield can only make way for goroutines that are already runnable.
func Yield() { runtime.Gosched() }
