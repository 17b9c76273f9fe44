//go:build !linux

package cpuload

import "runtime"

// machineUsage is not known here.
func machineUsage() usage { return usage{} }

// allowedCores is taken to be all of them here.
func allowedCores() int { return runtime.NumCPU() }
