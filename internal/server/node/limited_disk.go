package node

import (
	"os"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// limitedDisk is a disk that claims no more free bytes than a file says, while that file exists.
// With it, tests can fill a disk without the right to mount one.
type limitedDisk struct {
	vfs.FS
	file string
}

func (d limitedDisk) Unwrap() vfs.FS { return d.FS }

func (d limitedDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	text, _ := os.ReadFile(d.file)
	free, unset := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if unset == nil {
		usage.AvailBytes = min(usage.AvailBytes, free)
	}
	return usage, err
}

func (c *Config) disk() vfs.FS {
	if c.FreeBytesFile == "" {
		return vfs.Default
	}
	return limitedDisk{vfs.Default, c.FreeBytesFile}
}
