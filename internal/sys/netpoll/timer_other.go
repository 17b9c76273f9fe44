//go:build !linux

package netpoll

// NewTimer returns one of Go's timers, which is the best that there is here.
func NewTimer(f func()) Timer { return newPlain(f) }
