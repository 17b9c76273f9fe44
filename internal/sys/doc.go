// Package sys has the workarounds of Go's runtime that a real process needs to be prompt. No answer depends on them.
//
//   - netpoll yields to the network, and has timers that fire on time.
//   - cadence has periodic chores share their wake-ups.
//   - rawconn and pread make system calls without giving up a processor.
//   - blocking makes the long ones, and gives it up at once.
//   - hugepages spares the TLB, and prefetch lets cache misses overlap.
//   - bell wakes a goroutine with fewer cache misses than a channel does.
//   - cpuload says how short the process is of processor time, and resident how much memory it takes.
//   - gcpace makes garbage collections as rare as the memory budget allows.
//   - stderr keeps the report of a crash from waiting for a reader.
//   - malloc keeps the C library within that budget, in a build with cgo.
package sys
