package sortedrun

// ring is a set of runs, in an order that depends only on what was added and removed.
type ring struct {
	runs   []*Run
	places map[*Run]int
}

func (g *ring) add(r *Run) {
	if g.places == nil {
		g.places = map[*Run]int{}
	}
	g.places[r], g.runs = len(g.runs), append(g.runs, r)
}

// remove reports whether the ring had the run.
func (g *ring) remove(r *Run) bool {
	place, found := g.places[r]
	if found {
		last := len(g.runs) - 1
		g.runs[place], g.places[g.runs[last]] = g.runs[last], place
		g.runs[last], g.runs = nil, g.runs[:last]
		delete(g.places, r)
	}
	return found
}

// clock is the runs that have something costly in memory. It chooses among them by the algorithm of that name.
type clock struct {
	ring
	hand int
}

// victim returns a run that has not been used lately. The clock must not be empty.
// used reports whether a run has been used since it was last asked.
func (c *clock) victim(used func(*Run) bool) *Run {
	for range len(c.runs) + 1 { // others may use the runs as fast as the hand moves
		if c.hand = (c.hand + 1) % len(c.runs); !used(c.runs[c.hand]) {
			break
		}
	}
	return c.runs[c.hand]
}
