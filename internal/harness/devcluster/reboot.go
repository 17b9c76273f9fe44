package devcluster

import "syscall"

// StopForReboot is Stop as deploy/larch.service does it when the machine is going down, so the node lends its mark.
func (n *Node) StopForReboot() {
	if n.end(syscall.SIGUSR1) {
		n.Stop()
	}
}
