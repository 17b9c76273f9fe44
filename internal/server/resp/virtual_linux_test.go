package resp

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// inFlight reports whether the kernel will move bytes between some of the sockets without anybody's help.
func inFlight(sockets []net.Conn) bool {
	type ports struct{ local, remote int }
	open := map[ports]*unix.TCPInfo{}
	for _, s := range sockets {
		if raw, err := s.(syscall.Conn).SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) {
				unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // a delayed acknowledgement takes real time
				if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.State != unix.BPF_TCP_CLOSE {
					open[ports{s.LocalAddr().(*net.TCPAddr).Port, s.RemoteAddr().(*net.TCPAddr).Port}] = info
				}
			})
		}
	}
	for p, sender := range open {
		receiver := open[ports{p.remote, p.local}]
		if receiver == nil || sender.Snd_wnd < sender.Snd_mss {
			continue
		}
		if sender.Notsent_bytes > 0 || sender.Bytes_sent-sender.Bytes_retrans > receiver.Bytes_received {
			return true
		}
	}
	return false
}
