//go:build !linux

package datadir

// birthTime is not asked for here, so an anchor is known by its inode number alone.
func birthTime(string) int64 { return 0 }
