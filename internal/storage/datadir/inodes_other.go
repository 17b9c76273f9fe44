//go:build !linux

package datadir

// MachineInodes is nil, since inodes are counted only on Linux.
var MachineInodes Inodes
