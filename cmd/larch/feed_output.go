package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/larchkv/larch/internal/sys/rawconn"
)

// This file has the outputs of larch feed follow. Each says in its own way that lines have been delivered, and one that
// cannot say so is refused beside a cursor file.

// An output takes a follower's lines.
type output interface {
	// deliver succeeds only once the lines have arrived.
	deliver(ctx context.Context, lines []byte) error
}

// confirmingOutput returns standard output as one that confirms what it has taken, or fails if it cannot.
func confirmingOutput() (output, error) {
	info, err := os.Stdout.Stat()
	if err != nil {
		return nil, err
	}
	address, _ := unix.Getsockname(unix.Stdout) // nil unless it is a socket
	_, isLocalSocket := address.(*unix.SockaddrUnix)
	switch {
	case info.Mode().IsRegular():
		return syncedFile{}, nil
	case info.Mode()&fs.ModeNamedPipe != 0:
		return stream{func() (int, error) { return rawconn.UnreadAt(uintptr(unix.Stdout)), nil }}, nil
	case isLocalSocket: // what has been written counts against the writer until it is read
		return stream{func() (int, error) { return unix.IoctlGetInt(unix.Stdout, unix.TIOCOUTQ) }}, nil
	}
	return nil, errors.New("standard output cannot say whether events have been read, so the cursor could pass some " +
		"that were not: send it to a file, a pipe or a local socket, or give --exec")
}

// printer is standard output when there is no cursor to save.
type printer struct{}

func (printer) deliver(_ context.Context, lines []byte) error { return writeLines(dataOut(), lines) }

// syncedFile is standard output that is a file.
type syncedFile struct{}

func (syncedFile) deliver(_ context.Context, lines []byte) error {
	if err := writeLines(stdout, lines); err != nil {
		return err
	}
	return os.Stdout.Sync()
}

// stream is standard output that is a pipe or a local socket. It tells that lines have been read, and not that
// their reader has dealt with them.
type stream struct{ unreadBytes func() (int, error) }

// readerHasLeft stays set though a named pipe gets a new reader, which would not know what the last one had read.
var readerHasLeft atomic.Bool

// watchReader waits for a hang-up.
func watchReader() {
	const forEver = -1
	readerHasLeft.Store(readerLeavesWithin(forEver))
}

func (s stream) deliver(ctx context.Context, lines []byte) error {
	const lookMillis = 2
	if readerHasLeft.Load() {
		return errReaderLeft
	}
	if err := writeLines(dataOut(), lines); err != nil {
		return err
	}
	for ctx.Err() == nil {
		unread, err := s.unreadBytes()
		if err != nil {
			return err
		}
		// This check must follow the count, since a socket that is closed drops what it has not read.
		if readerLeavesWithin(min(unread, 1) * lookMillis) {
			return errReaderLeft
		}
		if unread == 0 {
			return nil
		}
	}
	return ctx.Err()
}

var errReaderLeft = errors.New("the reader of standard output has left, and may not have dealt with all the events")

// readerLeavesWithin waits, and reports whether standard output has no reader any more.
func readerLeavesWithin(millis int) bool {
	for {
		// A poll for no event ends early only at a hang-up.
		closed, err := unix.Poll([]unix.PollFd{{Fd: int32(unix.Stdout)}}, millis)
		if err != unix.EINTR {
			return closed > 0 || readerHasLeft.Load()
		}
	}
}

// shellCommand is that of --exec. Its exit status alone says whether lines were delivered.
type shellCommand string

func (c shellCommand) deliver(ctx context.Context, lines []byte) error {
	group, release, err := startMortalGroup()
	if err != nil {
		return err
	}
	defer release()
	consumer := exec.CommandContext(ctx, "/bin/sh", "-c", string(c))
	consumer.Stdout, consumer.Stderr = os.Stdout, os.Stderr
	consumer.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group}
	consumer.Cancel = func() error { return syscall.Kill(-group, syscall.SIGKILL) }
	input, err := consumer.StdinPipe()
	if err != nil {
		return err
	}
	go func() { // Run closes the pipe as it returns, which ends a write that nobody reads
		_ = writeLines(input, lines)
		input.Close()
	}()
	if err := consumer.Run(); err != nil {
		return fmt.Errorf("the command of --exec failed, so the cursor stays before its events: %w", err)
	}
	return nil
}

// startMortalGroup returns a process group that is killed if this process ends before release, whatever ends it.
// A command that outlived its follower could deliver old events after a new run's.
func startMortalGroup() (group int, release func(), _ error) {
	watcher := exec.Command("/bin/sh", "-c", "read -r released || kill -KILL 0")
	watcher.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	lifeline, err := watcher.StdinPipe()
	if err != nil {
		return 0, nil, err
	}
	if err := watcher.Start(); err != nil {
		return 0, nil, err
	}
	return watcher.Process.Pid, func() { // both fail only if the group has been killed already
		_, _ = io.WriteString(lifeline, "\n")
		_ = watcher.Wait()
	}, nil
}

// writeLines writes whole lines, in pieces that a pipe takes whole or not at all. So a reader is not left with half of
// a line when this process is killed.
func writeLines(out io.Writer, lines []byte) error {
	const atomicPipeBytes = 4096
	for len(lines) > 0 {
		end := bytes.LastIndexByte(lines[:min(len(lines), atomicPipeBytes)], '\n') + 1
		if end == 0 { // the first line is longer than that
			end = bytes.IndexByte(lines, '\n') + 1
		}
		if _, err := out.Write(lines[:end]); err != nil {
			return err
		}
		lines = lines[end:]
	}
	return nil
}

// outputEndsWithinALine reports whether standard output is a file whose last line is cut short, as a power cut can
// leave it. A file that cannot be read is taken to be whole.
func outputEndsWithinALine() bool {
	output, err := os.Stdout.Stat()
	if err != nil || !output.Mode().IsRegular() || output.Size() == 0 {
		return false
	}
	file, err := os.Open("/dev/stdout") // standard output itself may be open only for writing
	if err != nil {
		return false
	}
	defer file.Close()
	var last [1]byte
	_, err = file.ReadAt(last[:], output.Size()-1)
	return err == nil && last[0] != '\n'
}
