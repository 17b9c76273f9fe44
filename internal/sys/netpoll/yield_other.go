//go:build !linux

package netpoll

import "runtime"

// awaitPoll can only make way for goroutines that are already runnable.
func awaitPoll() { runtime.Gosched() }

// socketsMayWait is false, since nothing could be done about them.
func socketsMayWait() bool { return false }
