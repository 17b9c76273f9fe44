// Package harness has the ways to run Larch, load it and test it. No node depends on any of them.
//
//   - sim runs whole clusters in one goroutine, from a seed or a scenario, and mutants proves that it catches known bugs.
//   - devcluster starts real processes, which e2e and fullsize test, chaos attacks and bench measures.
//   - check judges a record of what clients saw against Larch's promises.
//   - redisconn connects bench and chaos to the Redis port.
//   - translate puts commands into the form of the public APIs, for bench and chaos.
//   - knownissue marks the tests of open bugs as expected to fail.
//   - layers tests that imports run downwards.
//
// Three of them make traffic, and each draws its own, because they need different histories.
// The simulator's is driven by events and one seed, and goes to the core with no API between.
// That of chaos comes from goroutines that wait for each answer, and fight over a few short-lived keys.
// Both record every attempt, and have check search for an order that explains the answers. Bench
// sends at a fixed rate whatever has been answered, and far too much to record or search.
// So it gives each key one writer, and holds each answer against running bounds.
package harness
