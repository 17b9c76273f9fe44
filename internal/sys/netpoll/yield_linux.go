package netpoll

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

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

func awaitPoll() {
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

// socketsMayWait reports whether Go's poller may have events that no processor has taken. It takes none itself.
func socketsMayWait() bool {
	set := unix.PollFd{Fd: runtimeSet(), Events: unix.POLLIN}
	if set.Fd < 0 {
		return true
	}
	var noWait unix.Timespec
	ready, _, _ := syscall.RawSyscall6(
		unix.SYS_PPOLL, uintptr(unsafe.Pointer(&set)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
	return ready != 0
}

// runtimeSet returns the descriptor of the epoll set that is Go's poller, or -1 if /proc does not show it.
// The runtime makes that set when the process opens its first file, and never closes it.
// It is known by having a member that only the runtime has been told of.
var runtimeSet = sync.OnceValue(func() (set int32) {
	const searchedDescriptors = 256
	set = -1
	b, err := newBell()
	if err != nil {
		return set
	}
	defer spareBells.Put(b)
	_ = b.conn.Control(func(bell uintptr) { // it fails only for a closed file
		member := fmt.Appendf(nil, "\ntfd: %8d ", bell)
		for fd := int32(0); fd < searchedDescriptors && set < 0; fd++ {
			if info, _ := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", fd)); bytes.Contains(info, member) {
				set = fd
			}
		}
	})
	return set
})
