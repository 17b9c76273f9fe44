// Package invariants says whether the assertions that are too costly for a server
// are compiled in. The build tag of the same name does that, and the tests use it.
package invariants
