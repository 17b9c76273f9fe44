package statedb

// Shape returns a tree's size on disk, and how many runs a look-up may have to test.
func (r *Range) Shape(t Tree) (bytes int64, runs int) {
	layers := r.trees[t].current()
	for rest := layers; len(rest) > 0; rest = rest[runLength(rest):] {
		runs++
	}
	return sum(layers).bytes, runs
}
