// Package resident measures the process's memory as the kernel sees it.
package resident

import (
	"fmt"
	"os"
)

// Bytes returns the memory that the process takes, or zero on a system that has no /proc.
func Bytes() int64 {
	var mappedPages, residentPages int64
	statm, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(statm), &mappedPages, &residentPages)
	return residentPages * int64(os.Getpagesize())
}
