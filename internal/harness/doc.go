// Package harness has the ways to run Larch, load it and test it. No node depends on any of them.
//
//   - sim runs whole clusters in one goroutine, from a seed or a scenario, and mutants proves that it catches known bugs.
//   - devcluster starts real processes, which e2e and fullsize test, chaos attacks and bench measures.
//   - check judges a record of what clients saw against Larch's promises.
//   - layers tests that imports run downwards.
package harness
