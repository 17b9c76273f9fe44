package node

import (
	"os"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cramped is a disk that claims no more free bytes than a file says, while that file exists.
// With it, tests can fill a disk without the right to mount one.
type cramped struct {
	vfs.FS
	file string
}

func (c cramped) Unwrap() vfs.FS { return c.FS }

func (c cramped) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := c.FS.GetDiskUsage(path)
	text, _ := os.ReadFile(c.file)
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
	return cramped{vfs.Default, c.FreeBytesFile}
}
