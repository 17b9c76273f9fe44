//go:build !linux || !(amd64 || arm64)

package pread

func cached(uintptr, []byte, int64) (n int, missed bool) { return 0, false }

func waiting(uintptr, []byte, int64) int { return 0 }

// SkipAccessTimes does nothing on this system.
func SkipAccessTimes(uintptr) {}
