//go:build !linux

package devcluster

import "syscall"

// childAttributes leaves a node in our process group, where an interrupt reaches it too.
func childAttributes() *syscall.SysProcAttr { return nil }
