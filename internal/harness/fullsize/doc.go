// Package fullsize provokes, on real processes, the three failures that only
// bite at scale: a snapshot over queued entries, purges behind appends, and a
// split cut short. The simulator tells the same stories in small.
//
// Its tests take minutes and need the build tag failpoints: run make full-size.
package fullsize
