package datadir

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// MachineInodes is those of real disks.
var MachineInodes Inodes = machineInodes{}

type machineInodes struct{}

func (machineInodes) Free(dir string) (uint64, bool) {
	var stat unix.Statfs_t
	err := unix.Statfs(dir, &stat)
	return stat.Ffree, err == nil && stat.Files > 0
}

func (machineInodes) Hold(dir string) (io.Closer, error) {
	return os.OpenFile(dir, os.O_WRONLY|unix.O_TMPFILE, 0o600)
}
