package rawconn

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const askUnread = syscall.TIOCINQ

// tcpInfo is zero if the kernel does not say.
func tcpInfo(fd int) unix.TCPInfo {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return unix.TCPInfo{}
	}
	return *info
}

func moved(fd int) uint64 {
	info := tcpInfo(fd)
	return info.Bytes_acked + info.Bytes_received
}

func unsent(fd int) int {
	bytes, _ := unix.IoctlGetInt(fd, unix.SIOCOUTQNSD)
	return bytes
}

// kernelGrain bounds the error of the kernel's times.
const kernelGrain = 10 * time.Millisecond

func input(fd int) Input {
	info := tcpInfo(fd)
	sinceLast := time.Duration(info.Last_data_recv)*time.Millisecond - kernelGrain
	return Input{info.Bytes_received, info.Data_segs_in, sinceLast, uint64(info.Rcv_wnd)}
}

// AgeAtAccept returns a time within which a connection was made. Nothing must have been written to it, since until
// then the kernel gives that moment as the last at which it sent data.
func AgeAtAccept(c net.Conn) (age time.Duration, known bool) {
	control(c, func(fd int) {
		info := tcpInfo(fd)
		age, known = time.Duration(info.Last_data_sent)*time.Millisecond+kernelGrain, info.State != 0
	})
	return age, known
}

// LimitUnsent has a write to c wait while the kernel holds that many bytes which it has yet to send.
func LimitUnsent(c net.Conn, bytes int) {
	control(c, func(fd int) { unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

// Read is one system call on a socket that does not block. b must not be empty.
func Read(fd uintptr, b []byte) (int, error) { return move(syscall.SYS_READ, fd, b) }

// Write is like Read.
func Write(fd uintptr, b []byte) (int, error) { return move(syscall.SYS_WRITE, fd, b) }

func move(call, fd uintptr, b []byte) (int, error) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(min(len(b), MaxCallBytes)))
		if errno == 0 {
			return int(n), nil
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}
