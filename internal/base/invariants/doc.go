// Package invariants says whether the assertions that are too costly for a server
// are compiled in. The build tag of the same name does that, and the tests use it.
//
// They stop a node where a log, a tree or the map of ranges first goes wrong. They are off since some go through the whole
// of a structure at each change; neither their cost nor their gain was measured. Turn them on in tests, and to hunt
// a fault. The journal has no entry on the tag; journal/simulator.md is on its chief user.
package invariants
