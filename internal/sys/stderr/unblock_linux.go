package stderr

import (
	"io/fs"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// Unblock has writes to descriptor 2 fail where they would wait for a reader. It returns a file for the same
// destination whose writes do wait. A plain file has no such mode, and is left as it is.
//
// The mode belongs to an open file, which other processes may have inherited too, and they expect their writes to
// wait. So Unblock never changes the mode of the file that it finds, but puts another file in its place.
func Unblock() *os.File {
	info, err := os.Stderr.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket|fs.ModeCharDevice) == 0 {
		return os.Stderr
	}
	fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return os.Stderr
	}
	inherited := os.NewFile(uintptr(fd), os.Stderr.Name())
	private, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
	if err != nil { // a socket cannot be opened again, and nor can another user's pipe or terminal
		private, err = relayTo(inherited)
	}
	if err == nil { // otherwise a crash waits for the reader, as it does in any program
		_ = unix.Dup3(private, unix.Stderr, 0)
		_ = unix.Close(private)
	}
	return inherited
}

// relayTo returns the non-blocking end of a pipe, which a child process copies to the destination. It takes a process,
// since no goroutine runs during a crash. The child ignores the signals that stop a service, and ends with the pipe.
func relayTo(destination *os.File) (fd int, _ error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return 0, err
	}
	source := os.NewFile(uintptr(pipe[0]), "relay")
	defer source.Close()
	cat, err := exec.LookPath("/bin/cat")
	if err == nil {
		relay := exec.Command("/bin/sh", "-c", `trap "" HUP INT QUIT TERM USR1; exec `+cat)
		relay.Stdin, relay.Stdout, relay.Dir, relay.Env = source, destination, "/", []string{}
		if err = relay.Start(); err == nil {
			go func() { _ = relay.Wait() }()
			return pipe[1], unix.SetNonblock(pipe[1], true)
		}
	}
	_ = unix.Close(pipe[1])
	return 0, err
}
