// Package e2e tests the larch binary from outside, as real processes: through
// its verbs and its Redis port, and by what it does when it is killed.
//
// The tests wait for what must happen, and set no limit that a slow machine could miss.
// Each has its own nodes, folders and ports, so they run in parallel.
package e2e
