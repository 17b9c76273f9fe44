//go:build !linux

package nonblock

import "net"

const askUnread = 0x4004667f // FIONREAD on macOS and the BSDs

func moved(int) uint64 { return 0 }

// LimitUnsent does nothing.
func LimitUnsent(net.Conn, int) {}

// Wrap returns c.
func Wrap(c net.Conn) net.Conn { return c }
