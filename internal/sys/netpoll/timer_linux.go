package netpoll

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchkv/larch/internal/sys/rawconn"
)

type descriptor struct {
	file *os.File
	conn syscall.RawConn
}

// NewTimer returns a Timer that is not set. Calls of f do not overlap, unless the process is out of descriptors.
func NewTimer(f func()) Timer {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newPlain(f)
	}
	t := descriptor{file: os.NewFile(uintptr(fd), "timer")}
	t.conn, _ = t.file.SyscallConn() // it fails only for a nil file
	go func() {
		var expiries [8]byte
		// Read returns only when the file is closed.
		_ = t.conn.Read(func(fd uintptr) bool {
			if n, _ := rawconn.Read(fd, expiries[:]); n > 0 {
				f()
			}
			return false
		})
	}()
	return t
}

func (t descriptor) Set(d time.Duration) {
	// Zero would disarm it. Neither call can fail but for a closed timer.
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(d), 1))}
	_ = t.conn.Control(func(fd uintptr) { _ = unix.TimerfdSettime(int(fd), 0, &spec, nil) })
}

func (t descriptor) Close() { _ = t.file.Close() }
