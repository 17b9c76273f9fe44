// Package nonblock reads and writes sockets without telling Go's scheduler.
//
// Go announces each system call, in case it blocks. In a process that is often idle,
// that wakes the runtime's monitor thread, which then polls every 20 µs and hands the
// caller's processor to another thread. A socket of package net's never blocks, so all
// of this is waste. Waiting, deadlines and closing are still package net's.
package nonblock

import (
	"net"
	"syscall"
)

// Moved returns how many bytes c has received, and has had acknowledged. It is zero if the kernel does not say.
func Moved(c net.Conn) (bytes uint64) {
	control(c, func(fd int) { bytes = moved(fd) })
	return bytes
}

func control(c net.Conn, f func(fd int)) {
	if socket, ok := c.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}
