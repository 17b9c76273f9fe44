package stderr

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Unblock has writes to descriptor 2 fail where they would wait for a reader. It returns a file for the same
// destination whose writes do wait. A plain file has no such mode, and is left as it is.
func Unblock() *os.File {
	info, err := os.Stderr.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket|fs.ModeCharDevice) == 0 {
		return os.Stderr
	}
	// The mode is shared with whoever else has inherited the descriptor. A terminal's shell would not bear that.
	if isTerminal := info.Mode()&fs.ModeCharDevice != 0; reopen() != nil && isTerminal {
		return os.Stderr
	}
	fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return os.Stderr
	}
	_ = unix.SetNonblock(fd, true) // the file works in either mode
	return os.NewFile(uintptr(fd), os.Stderr.Name())
}

// reopen gives descriptor 2 a mode that no other process shares. It fails for a socket, and for another user's pipe.
func reopen() error {
	fd, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return unix.Dup3(fd, unix.Stderr, 0)
}
