// Package blocking makes system calls that are known to take long, on Linux.
//
// Go leaves a goroutine its processor through a system call until a monitor notices, which can take milliseconds.
// A few long calls then stop a whole node, with its cores idle.
package blocking
