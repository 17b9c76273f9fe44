package bulk

import (
	"container/heap"
	"iter"
	"slices"
	"sort"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// partBlocks from each run are about what one job merges. It also reads a block of each that is partly another job's.
const partBlocks = 8

// mergeParts divides the key order into parts, and yields a job for each, which merges what the runs have of it.
func mergeParts(runs [][]block) iter.Seq[job] {
	return func(yield func(job) bool) {
		firsts, step := firstKeys(slices.Concat(runs...)), partBlocks*len(runs)
		for i := 0; i < len(firsts); i += step {
			part := keyspace.Span{Start: firsts[i]}
			if i+step < len(firsts) {
				part.End = firsts[i+step]
			}
			if !yield(func(w *runWriter) error { return merge(w, runs, part) }) {
				return
			}
		}
	}
}

// firstKeys returns the keys that begin blocks, in order.
func firstKeys(blocks []block) []string {
	keys := make([]string, len(blocks))
	for i, b := range blocks {
		keys[i] = b.first
	}
	slices.Sort(keys)
	return keys
}

func merge(w *runWriter, runs [][]block, part keyspace.Span) error {
	var next cursors
	for _, run := range runs {
		c := &cursor{blocks: run[sort.Search(len(run), func(i int) bool { return run[i].last >= part.Start }):]}
		if err := c.refill(w.spool); err != nil {
			return err
		}
		c.rows = slices.DeleteFunc(c.rows, func(r row) bool { return r.Key < part.Start })
		if len(c.rows) > 0 {
			next = append(next, c)
		}
	}
	heap.Init(&next)
	for len(next) > 0 && part.Contains(next[0].rows[0].Key) {
		c := next[0]
		err := w.add(c.rows[0])
		c.rows = c.rows[1:]
		if err == nil && len(c.rows) == 0 {
			err = c.refill(w.spool)
		}
		if err != nil {
			return err
		}
		if len(c.rows) == 0 {
			heap.Pop(&next)
		} else {
			heap.Fix(&next, 0)
		}
	}
	return nil
}

// cursor is what is left of a run.
type cursor struct {
	rows   []row
	blocks []block
}

// refill reads the next block, if there is one.
func (c *cursor) refill(s *spool) (err error) {
	if len(c.blocks) > 0 {
		c.rows, err = s.read(c.blocks[0])
		c.blocks = c.blocks[1:]
	}
	return err
}

// cursors is a heap, by next row.
type cursors []*cursor

func (h cursors) Len() int           { return len(h) }
func (h cursors) Less(i, j int) bool { return compareRows(h[i].rows[0], h[j].rows[0]) < 0 }
func (h cursors) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)        { *h = append(*h, c.(*cursor)) }

func (h *cursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
