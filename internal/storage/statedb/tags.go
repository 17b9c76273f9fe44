package statedb

import (
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// The files of the Carts have tags, by which a leader finds what is due, and a listing finds a key's carts. They are
// made as each file is written, so a command pays nothing for them. They go wherever the file goes, and are no part of
// the range's replicated state. Runs in memory have none, and are read whole.

// A Tagger gives the pairs of one file of the Carts their tags.
type Tagger interface {
	// Tag is shown each pair just after the writer has taken it, and passes the writer its tags.
	Tag(w *sortedrun.Writer, name, value []byte)
	// Note returns the file's note, after its last pair.
	Note() []byte
}

// maxFilePostings ends a file early, and so bounds the memory and the time that it takes to sort them.
// A cart of three lines has four.
const maxFilePostings = 128 << 10

// tagWith must come before the first pair of an output that may go to files. newTagger may be nil.
func (o *output) tagWith(newTagger func() Tagger) {
	if o.tree == Carts && newTagger != nil {
		o.newTagger, o.tagger = newTagger, newTagger()
	}
}

// Search makes a search within b, at the excerpt's moment.
func (e Excerpt) Search(b Bounds, s *sortedrun.Search) error { return s.In(e.runs, b.Lower, b.Upper) }

// EachTag passes visit the tags of each file that may have keys within b, once for each page that has the tag.
// They come in order from one tag on, until visit returns false, and then those of the next file do.
// It reports whether there is a file whose tags are missing or damaged.
func (e Excerpt) EachTag(b Bounds, from sortedrun.Tag, visit func(sortedrun.Tag) bool) (lacksTags bool, _ error) {
	for _, run := range e.runs {
		if run.InFile() && reaches(run, b) {
			isSound, err := run.EachTag(from, visit)
			if err != nil {
				return false, err
			}
			lacksTags = lacksTags || !isSound
		}
	}
	return lacksTags, nil
}

// RewriteCarts has all the runs of the Carts merged soon, which gives their files tags. Any goroutine may call it.
func (r *Range) RewriteCarts() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if tree := &r.trees[Carts]; r.store.cfg.NewTagger != nil {
		tree.splits = max(tree.splits, 1)
	}
}
