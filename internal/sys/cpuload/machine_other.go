//go:build !linux

package cpuload

// machineUsage is not known here.
func machineUsage() usage { return usage{} }
