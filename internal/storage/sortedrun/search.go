package sortedrun

import (
	"bytes"
	"cmp"

	"github.com/larchkv/larch/internal/storage/page"
)

// A Search finds the pairs that have certain tags in several runs, in which a key has the value that the newest run
// gives it. Its cost follows the pages that have those tags, and the size of the runs that have no tags at all.
type Search struct {
	Tags TagSpan
	// ReadsWhole, unless it is nil, reports whether all of a file must be read, given the file's note.
	ReadsWhole func(note []byte) bool
	// Look is shown the pairs that are read, in order, until it says that the search ends before one. They include
	// deletions, pairs that are out of date, and neighbours of those that have the tags.
	Look func(key, value []byte) (isWanted, goesOn bool)
	// Take follows the Look at a wanted pair, unless a newer run hides that. Neither may keep the pair.
	Take func(key, value []byte)
}

// searchedRun is a run's part in a Search.
type searchedRun struct {
	*Run
	rd *reader
	// chosen has the pages that are read, or is nil if all are. It is decided when the search first comes to the run.
	chosen    pageSet
	isDecided bool

	// kept is the page that was last read in order to tell whether the run hides a pair.
	kept     []byte
	keptPage int
}

// pageSet has a bit for each page of a run.
type pageSet []uint64

func (s pageSet) has(page int) bool { return s[page/64]>>(page%64)&1 != 0 }

// In makes the search among the keys from lower up to upper, which is no bound if it is empty. The runs come newest
// first, and the caller must hold a reference to each.
//
// It goes by stretches of keys, each of which ends where some file does. A stretch thus has about one file of each
// large run, and the tags of the files that the search never comes to are not read.
func (s *Search) In(runs []*Run, lower, upper []byte) (err error) {
	all := make([]searchedRun, len(runs))
	defer func() {
		for i := range all {
			all[i].rd.unpin()
		}
	}()
	for i, r := range runs {
		all[i].Run = r
		if all[i].rd, err = r.openPinned(true); err != nil {
			return err
		}
	}
	for goesOn := true; goesOn && err == nil; {
		end, within := nextStretch(all, lower, upper)
		goesOn, err = s.inStretch(within, lower, end)
		lower, goesOn = end, goesOn && !bytes.Equal(end, upper)
	}
	return err
}

// nextStretch returns the end of the stretch that begins at lower, and the runs that may have keys in it.
func nextStretch(all []searchedRun, lower, upper []byte) (end []byte, within []*searchedRun) {
	isBefore := func(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }
	end = upper
	for i := range all {
		if last := all[i].rd.last; len(last) > 0 && bytes.Compare(last, lower) >= 0 && isBefore(last, end) {
			end = append(bytes.Clone(last), 0)
		}
	}
	for i := range all {
		if rd := all[i].rd; len(rd.last) == 0 || bytes.Compare(rd.last, lower) >= 0 && isBefore(rd.first, end) {
			within = append(within, &all[i])
		}
	}
	return end, within
}

func (s *Search) inStretch(within []*searchedRun, lower, upper []byte) (goesOn bool, err error) {
	runs, chosen := make([]*Run, len(within)), make([]pageSet, len(within))
	for i, r := range within {
		if err := s.choosePages(r); err != nil {
			return false, err
		}
		runs[i], chosen[i] = r.Run, r.chosen
	}
	m := (*Fetched)(nil).newMerge(runs, chosen, lower, upper, 0)
	for goesOn = true; goesOn && err == nil && m.Next(); {
		var isWanted, isHidden bool
		if isWanted, goesOn = s.Look(m.Key, m.Value); !isWanted || !goesOn {
			continue
		}
		if isHidden, err = anyHides(within[:m.Source()], m.Key); !isHidden && err == nil {
			s.Take(m.Key, m.Value)
		}
	}
	return goesOn, cmp.Or(err, m.Close())
}

func (s *Search) choosePages(r *searchedRun) error {
	if r.isDecided {
		return nil
	}
	r.isDecided = true
	if note, _ := r.rd.tags(); len(note) == 0 || s.ReadsWhole != nil && s.ReadsWhole(note) {
		return nil
	}
	chosen := make(pageSet, r.rd.pages()/64+1)
	isSound, err := r.eachPosting(r.rd, s.Tags.From, func(tag Tag, page int) bool {
		if tag < s.Tags.To {
			chosen[page/64] |= 1 << (page % 64)
		}
		return tag < s.Tags.To
	})
	if isSound {
		r.chosen = chosen
	}
	return err
}

// anyHides reports whether some newer runs have a key in a page that the search has passed over.
func anyHides(newer []*searchedRun, key []byte) (_ bool, err error) {
	probe := NewProbe(Hash(key))
	for _, r := range newer {
		if r.chosen == nil || !r.rd.filter.MayHold(probe) {
			continue
		}
		i, isPossible := r.rd.locate(key)
		if !isPossible || r.chosen.has(i) {
			continue
		}
		if r.kept == nil || r.keptPage != i {
			if r.kept, err = r.readPage(r.rd, i, r.kept, true); err != nil {
				return false, err
			}
			r.keptPage = i
		}
		var value [16]byte
		if _, found := page.Find(r.kept, key, value[:]); found {
			return true, nil
		}
	}
	return false, nil
}
