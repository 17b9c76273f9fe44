// Package harness has the ways to run Larch, load it and test it. No node depends on any of them.
//
//   - sim runs whole clusters in one goroutine, from a seed or a scenario, and mutants proves that it catches known bugs.
//   - devcluster starts real processes, which e2e and fullsize test, chaos attacks and bench measures.
//   - geography says in which regions the nodes of a local or simulated cluster are, and how far apart.
//   - faults is the catalogue of what chaos, and the recorder in audit/promises, do to those processes.
//   - check judges a record of what clients saw against Larch's promises.
//   - shoppers draws the carts that sim and chaos send.
//   - redisconn connects bench and chaos to the Redis port.
//   - translate puts commands into the form of the public APIs, for bench and chaos.
//   - fakes3 is a bucket in memory, whose replies can be cut or stalled.
//   - overload makes a reactor seem overloaded, for the tests of its protocols.
//   - knownissue marks the tests of open bugs as expected to fail.
//   - layers tests that imports run downwards.
//
// Three of them make traffic, and each draws its own, because they need different histories.
// The simulator's is driven by events and one seed, and goes to the core with no API between.
// That of chaos comes from goroutines that wait for each answer, and fight over a few short-lived keys.
// Both record every attempt, and have check search for an order that explains the answers. Bench
// sends at a fixed rate whatever has been answered, and far too much to record or search.
// So it gives each key one writer, and holds each answer against running bounds.
//
// # What larch chaos checks
//
//   - Keys: Porcupine finds each key's history linearizable. TRYAGAIN had no effect. Scans and pipelines kept their
//     order.
//   - Stock: every count is conserved, and a repeated id got its first answer. No hold expired early, and an untouched
//     one expires within 2 s.
//   - Carts: each changed its keys whole and once, and none stays held.
//   - The feed: each event began where its key's last one ended, and together they add up to the counts.
//   - Replicas: they catch up within 60 s, with equal checksums. Harmed disks are rebuilt within five minutes. Earlier
//     rounds' writes are still there.
//   - Nodes: none crashed, passed --memory by over a tenth, or called a sound disk damaged.
//
// A run also fails if it met too few cases of a promise, or if a search ran out of steps. A round has only one grave
// fault, since two could destroy every copy of a write. The checks are themselves tested with doctored histories.
//
// # What the simulator checks
//
//   - Throughout: no term is won twice, and no key has two owners. Log indexes are in order, and checksums agree. etcd's
//     raft agrees with the fast paths.
//   - After the faults: within 60 s every range takes a write and every replica applies it. Within three more minutes
//     every range has all its voters.
//   - With a lasting fault: in a quarter of the seeds a disk stays hung or slow, or a link dead. Every range must
//     answer within 15 s.
//   - At the end: the history passes the same checks as in larch chaos, and every hold and cart has ended in time.
//
// The simulator plays the operator in two cases: a replica waits for the machine whose disk was harmed, or a half-done
// larch recover must be finished. Any other wait fails the seed. At most one node's disk is damaged in a seed.
package harness
