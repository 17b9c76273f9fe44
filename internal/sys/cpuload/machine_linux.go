package cpuload

import (
	"os"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// allowedCores counts the processors on which the process may run.
func allowedCores() int {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(os.Getpid(), &allowed) != nil {
		return runtime.NumCPU()
	}
	return allowed.Count()
}

// machineUsage is that of the processors on which the process may run. It is zero if the kernel does not say.
func machineUsage() usage {
	var allowed unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return usage{}
	}
	return parseStat(string(stat), allowed.IsSet)
}

// parseStat counts time that a virtual machine's host has taken as busy, and time spent waiting for a disk as idle.
func parseStat(stat string, allowed func(cpu int) bool) (u usage) {
	const idle, ioWait, steal = 4, 5, 8 // fields of a line; those after steal repeat parts of earlier ones
	for line := range strings.Lines(stat) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		if cpu, err := strconv.Atoi(fields[0][len("cpu"):]); err != nil || !allowed(cpu) {
			continue
		}
		for i := 1; i <= steal && i < len(fields); i++ {
			ticks, _ := strconv.ParseFloat(fields[i], 64)
			if u.all += ticks; i != idle && i != ioWait {
				u.busy += ticks
			}
			if i == steal {
				u.stolen += ticks
			}
		}
	}
	return u
}
