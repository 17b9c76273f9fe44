// Package malloc keeps the C library from hoarding freed memory. Importing it is all that is needed.
//
// A binary that is built with cgo, as by go install, takes Pebble's memtables and cache from malloc, outside the
// limit on Go's heap. Pebble needs only a fortieth of a node's budget. But glibc gives each thread an arena, which
// keeps what was freed into it, and goroutines move among all the threads. So the memory that malloc holds would grow
// with the number of threads. See journal/release.md.
//
// Without cgo, or with another C library, the package does nothing.
package malloc
