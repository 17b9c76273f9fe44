package datadir

import "golang.org/x/sys/unix"

// birthTime returns when a directory was made, in nanoseconds, or zero if its file system does not say.
func birthTime(dir string) int64 {
	var info unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &info); err != nil || info.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return info.Btime.Sec*1e9 + int64(info.Btime.Nsec)
}
