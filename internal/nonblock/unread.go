//go:build unix

package nonblock

import (
	"net"

	"golang.org/x/sys/unix"
)

// Unread returns how many bytes could be read from c at once. It is zero unless c is an open socket.
func Unread(c net.Conn) (bytes int) {
	control(c, func(fd int) { bytes, _ = unix.IoctlGetInt(fd, askUnread) })
	return bytes
}
