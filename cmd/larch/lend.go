package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// rebootSignal stops a node as SIGTERM does, and tells it that its machine is going down.
// deploy/larch.service sends it.
const rebootSignal = syscall.SIGUSR1

// lendFlags say when a stopping node lends its mark to other nodes; see package loan.
type lendFlags struct {
	// LendMark spares a node's ranges the wait for a dead member, after a stop that loses the marks. It is off outside
	// a container, since a mark that stays on its machine needs no keeper to survive: turn it on wherever every stop
	// loses the --marks folder, as in a pod. See journal/lent-marks.md.
	LendMark *bool `help:"Lend the proof that the disk is current to other nodes at every stop, not only on SIGUSR1. The default is to do so as a container's first process." negatable:""`
}

// watchForReboot returns a context that also ends on rebootSignal, and a function for node.Config.LendMark.
func (f lendFlags) watchForReboot(parent context.Context) (_ context.Context, lendMark func() bool) {
	always := os.Getpid() == 1
	if f.LendMark != nil {
		always = *f.LendMark
	}
	// The signal counts even if it comes during a stop that SIGTERM began, so this context has no parent.
	rebooting, _ := signal.NotifyContext(context.Background(), rebootSignal)
	ctx, stop := context.WithCancel(parent)
	context.AfterFunc(rebooting, stop)
	return ctx, func() bool { return always || rebooting.Err() != nil }
}
