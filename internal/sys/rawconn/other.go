//go:build !linux

package rawconn

import (
	"net"
	"syscall"
	"time"
)

const askUnread = 0x4004667f // FIONREAD on macOS and the BSDs

func moved(int) uint64 { return 0 }

func unsent(int) int { return 0 }

func input(int) Input { return Input{} }

// AgeAtAccept is not known here.
func AgeAtAccept(net.Conn) (age time.Duration, known bool) { return 0, false }

// LimitUnsent does nothing.
func LimitUnsent(net.Conn, int) {}

// Read is one system call on a socket that does not block.
func Read(fd uintptr, b []byte) (int, error) {
	n, err := syscall.Read(int(fd), b)
	return max(n, 0), err
}

// Write is like Read.
func Write(fd uintptr, b []byte) (int, error) {
	n, err := syscall.Write(int(fd), b)
	return max(n, 0), err
}
