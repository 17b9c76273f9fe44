package netpoll

import (
	"encoding/binary"
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// bell is an eventfd, each write to which wakes its reader by way of Go's poller.
type bell struct {
	conn syscall.RawConn
	rung bool
}

var spareBells sync.Pool

func newBell() (*bell, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	conn, err := os.NewFile(uintptr(fd), "bell").SyscallConn()
	return &bell{conn: conn}, err
}

var one = binary.NativeEndian.AppendUint64(nil, 1)

// ring is called before the wait and after it, and reports whether that is over.
func (b *bell) ring(fd uintptr) bool {
	if b.rung {
		return true
	}
	b.rung = true
	_, err := unix.Write(int(fd), one)
	return err != nil
}

// Yield returns once the network has been polled.
func Yield() {
	b, _ := spareBells.Get().(*bell)
	if b == nil {
		var err error
		b, err = newBell()
		if err != nil {
			runtime.Gosched() // out of descriptors
			return
		}
	}
	b.rung = false
	if b.conn.Read(b.ring) == nil {
		spareBells.Put(b)
	}
}
