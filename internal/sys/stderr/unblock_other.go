//go:build !linux

package stderr

import "os"

// Unblock does nothing on this system.
func Unblock() *os.File { return os.Stderr }
