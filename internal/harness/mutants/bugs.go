package main

// A bug is a mistake that Larch could have, and the edits that put it in.
type bug struct {
	name  string
	edits []edit
	// unit names the package whose own tests must catch a bug that no whole cluster shows.
	unit string
}

// An edit replaces text that occurs exactly once in a file under internal.
type edit struct{ file, old, new string }

func before(file, anchor, code string) edit { return edit{file, anchor, code + "\n" + anchor} }

// bugs has every mutant. Each bugs_*.go file adds those of one subject.
var bugs []bug

// register adds some mutants. It returns a value so that a declaration can call it.
func register(more []bug) struct{} {
	bugs = append(bugs, more...)
	return struct{}{}
}
