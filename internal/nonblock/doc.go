// Package nonblock reads and writes sockets without telling Go's scheduler.
//
// Go announces each system call, in case it blocks. In a process that is often idle,
// that wakes the runtime's monitor thread, which then polls every 20 µs and hands the
// caller's processor to another thread. A socket of package net's never blocks, so all
// of this is waste. Waiting, deadlines and closing are still package net's.
package nonblock
