package devcluster

import "syscall"

// childAttributes ties a node's life to ours. Its own process group keeps the
// terminal's interrupt from reaching it before we have decided how to stop it.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
