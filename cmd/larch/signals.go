package main

import (
	"os"
	"os/signal"
	"syscall"
)

// outliveTerminal keeps a process that serves from ending when the reader of its output goes away, or on SIGHUP, which
// operators and log rotators send in order to have a server reload. onHangUp is called for each.
//
// The signals are caught, and not ignored, since child processes would inherit that.
func outliveTerminal(onHangUp func()) {
	outliveReader()
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	go func() {
		for range hangUps {
			onHangUp()
		}
	}()
}

// outliveReader has a write to a broken standard output or error fail. Unless SIGPIPE is caught, Go ends the process.
func outliveReader() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }
