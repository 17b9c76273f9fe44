// Package ontime has timers that fire on time in a busy process.
//
// One of Go's timers belongs to the processor that set it, and another runs it
// only if that one is idle. While the collector has a processor, for a tenth of
// a second, its timers may therefore not fire at all. Ours are descriptors, which
// any processor finds readable together with the sockets.
package ontime
