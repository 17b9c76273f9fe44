package statedb

// Shape returns a tree's size on disk, and how many runs a look-up may have to test.
func (r *Range) Shape(t Tree) (bytes int64, runs int) {
	layers := r.trees[t].current()
	for rest := layers; len(rest) > 0; rest = rest[runLength(rest):] {
		runs++
	}
	return sum(layers).bytes, runs
}

// MoveHistoryTo gives another range the changes that have yet to be saved. The other must have none.
func (r *Range) MoveHistoryTo(other *Range) {
	from, to := &r.trees[History].memtable, &other.trees[History].memtable
	*from, *to = *to, *from
}
