package apply

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/invariants"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file finds a leader's work by the tags of carttags.go. A survey does a bounded amount of work, and says where
// the next must go on. So a range with millions of carts keeps no other range's survey waiting.

const (
	// maxSurveyPairs is how many pairs one search of a survey reads, which takes some tens of milliseconds.
	// A pair counts once more for each surveyBytesPerPair.
	maxSurveyPairs, surveyBytesPerPair = 128 << 10, 256
	// backlogAge is how long ago an expiry must have been for it to belong to a backlog. A leader keeps its appointments
	// well within that, so the carts whose tags are older have nearly all ended.
	backlogAge = 5 * time.Second
	// backlogShare is the part of a survey's limit from which the pages of those are left to surveys of their own.
	backlogShare = 16
)

// Surveyor finds a leader's work in an excerpt of the range, so that the range's commands need not wait for it.
type Surveyor struct {
	trees   *statedb.Range
	excerpt statedb.Excerpt
	// meta is a shallow copy of the range's. A survey uses only fields that are never changed in place.
	meta   statedb.Meta
	origin time.Duration
	now    time.Duration // by the range's clock
	scope  carts.Scope
	found  carts.Survey
	record carts.Scanner
	yield  func()
}

// Surveyor captures the range for a survey. It must be Run.
func (m *Machine) Surveyor(scope carts.Scope) *Surveyor {
	s := &Surveyor{trees: m.trees, meta: m.meta, origin: m.news.origin, now: m.runningClock(), scope: scope}
	m.news.later, m.news.surveyedThrough = 0, min(s.now+carts.Lookahead+carts.DueGrain, m.meta.Expiries.Last())
	s.excerpt = m.trees.Excerpt(statedb.Carts, s.boundsFrom(""))
	return s
}

// Run makes the survey, on any goroutine. It calls yield every so often.
func (s *Surveyor) Run(yield func()) (_ carts.Survey, err error) {
	defer s.excerpt.Close()
	s.yield = yield
	stretch := s.scope.Rest
	if s.scope.Before != 0 {
		stretch, err = s.chooseStretch()
	}
	if err == nil && !stretch.IsEmpty() {
		err = s.findDue(&stretch)
	}
	if err == nil && s.scope.UnsettledFrom != "" {
		err = s.findUnsettled()
	}
	if slices.SortStableFunc(s.found.Soon, byExpiry); err == nil && invariants.Enabled {
		err = s.assertComplete(stretch)
	}
	return s.found, err
}

// HasFindings reports whether the survey has come upon anything that is due. Only its yield may call this.
func (s *Surveyor) HasFindings() bool { return len(s.found.Soon) > 0 }

func byExpiry(a, b carts.Appointment) int {
	return cmp.Compare(a.Expiry, b.Expiry)
}

// boundsFrom covers the range's pairs from those of a key on.
func (s *Surveyor) boundsFrom(key string) statedb.Bounds {
	span := s.meta.Range.Span
	span.Start = max(span.Start, key)
	return statedb.Carts.Bounds(span)
}

// chooseStretch returns as much of the scope's time as has about its limit of pages, but no less than all that is
// overdue. It notes the first tag beyond that, and sets a large backlog aside.
func (s *Surveyor) chooseStretch() (carts.Stretch, error) {
	from, to := dueTag(s.scope.From), dueTag(s.scope.Before-s.origin)+1
	recent, backlogPages := dueTag(s.now-backlogAge), 0
	_, err := s.excerpt.EachTag(s.boundsFrom(""), from, func(tag sortedrun.Tag) bool {
		if tag < recent {
			backlogPages++
		}
		return tag < recent && backlogPages <= s.scope.Limit/backlogShare
	})
	if err != nil {
		return carts.Stretch{}, err
	}
	if backlogPages > s.scope.Limit/backlogShare {
		s.found.Backlog, from = s.stretchOf(firstDueTag, recent), recent
	}
	pagesByTag := map[sortedrun.Tag]int{}
	lacksTags, err := s.excerpt.EachTag(s.boundsFrom(""), from, func(tag sortedrun.Tag) bool {
		if tag < firstKeyTag {
			pagesByTag[tag]++
		}
		return tag < to
	})
	if lacksTags { // an earlier build wrote the file
		s.trees.RewriteCarts()
	}
	pages := 0
	for _, tag := range slices.Sorted(maps.Keys(pagesByTag)) {
		if isTooMuch := pages >= s.scope.Limit && tag > dueTag(s.now); isTooMuch || tag >= to {
			to = min(to, tag)
			s.leaveOut(firstExpiry(tag))
			break
		}
		pages += pagesByTag[tag]
	}
	return s.stretchOf(from, max(from, to)), err
}

func (s *Surveyor) stretchOf(from, to sortedrun.Tag) carts.Stretch {
	return carts.Stretch{From: timeOf(s.origin, firstExpiry(from)), To: firstExpiry(to)}
}

func tagsOf(stretch carts.Stretch) sortedrun.TagSpan {
	return sortedrun.TagSpan{From: dueTag(stretch.From.Expiry), To: dueTag(stretch.To)}
}

func (s *Surveyor) leaveOut(expiry time.Duration) {
	s.found.Later = s.found.Later.OrEarlier(timeOf(s.origin, expiry))
}

// search has take called for each pair that is wanted and up to date, from those of a key on. It returns the key from
// which to go on, if it has used up its work or its limit. take reports whether there is room for more.
func (s *Surveyor) search(
	from string, search sortedrun.Search, wants func(name, value []byte) (bool, error), take func() bool,
) (next string, _ error) {
	const pairsPerYield = 1024
	var malformed error
	var lastKey []byte // once the search is only finishing the pairs of a key, which it must not part
	pairs, yieldAt, hasRoom := 0, pairsPerYield, true
	search.Look = func(name, value []byte) (isWanted, goesOn bool) {
		if pairs += 1 + (len(name)+len(value))/surveyBytesPerPair; pairs >= yieldAt {
			yieldAt = pairs + pairsPerYield
			s.yield()
		}
		if pairs > maxSurveyPairs || !hasRoom {
			if key, _ := statedb.SplitName(name); lastKey == nil {
				lastKey = []byte(key)
			} else if key != string(lastKey) {
				next = strings.Clone(key)
				return false, false
			}
		}
		if len(value) > 0 {
			isWanted, malformed = wants(name, value)
		}
		return isWanted, malformed == nil
	}
	search.Take = func(_, _ []byte) { hasRoom = take() }
	err := s.excerpt.Search(s.boundsFrom(from), &search)
	return next, cmp.Or(err, malformed)
}

// weightOf returns how often a finding counts towards the limit.
func weightOf(key string) int { return 1 + len(key)/carts.UsualKeyBytes }

// findDue may shorten the stretch.
func (s *Surveyor) findDue(stretch *carts.Stretch) error {
	var last carts.Appointment
	tags, weight := tagsOf(*stretch), 0
	wants := func(name, value []byte) (_ bool, err error) {
		if last, err = s.appointmentOf(name, value); last.Due != 0 && dueTag(last.Expiry) >= tags.To {
			s.leaveOut(last.Expiry) // it may be in a run that has no tags
		}
		return last.Due != 0 && tags.Contains(dueTag(last.Expiry)), err
	}
	next, err := s.search(stretch.Key, sortedrun.Search{Tags: tags}, wants, func() bool {
		last.Key = strings.Clone(last.Key)
		s.found.Soon = append(s.found.Soon, last)
		weight += weightOf(last.Key)
		return weight < s.scope.Limit
	})
	if weight >= s.scope.Limit {
		s.keepSoonest(stretch)
	}
	if next != "" {
		s.found.Rest = carts.Stretch{From: stretch.From, To: stretch.To, Key: next}
		// The rest will pass over what is due later, once the runs that are now in memory have gone to files.
		s.leaveOut(stretch.To)
	}
	return err
}

// keepSoonest shortens a stretch that has proved too full, so that it has about half of the findings. It keeps its
// first tag, and all that are overdue. So the order of names, in which a stretch is gone through, makes nothing late.
func (s *Surveyor) keepSoonest(stretch *carts.Stretch) {
	slices.SortStableFunc(s.found.Soon, byExpiry)
	leastTo := max(tagsOf(*stretch).From, dueTag(s.now)) + 1
	if to := firstExpiry(max(dueTag(s.found.Soon[len(s.found.Soon)/2].Expiry), leastTo)); to < stretch.To {
		s.found.Soon = slices.DeleteFunc(s.found.Soon, func(a carts.Appointment) bool { return a.Expiry >= to })
		stretch.To = to
		s.leaveOut(to)
	}
}

// appointmentOf returns that of a pair, whose Due is zero if it needs none. Its key lies in the name.
func (s *Surveyor) appointmentOf(name, value []byte) (a carts.Appointment, err error) {
	var expiry time.Duration
	switch {
	case statedb.IsCartName(name):
		_, encoded := statedb.SplitTimestamp(value)
		err = s.record.Skim(wire.View(encoded))
		expiry, a.RecordBytes = s.record.TendAfter(), int32(len(encoded))
	case statedb.IsShortName(name):
		expiry, _ = decodeListed(value)
		a.Row = true
	}
	a.Key, _ = statedb.SplitName(name)
	a.Time = timeOf(s.origin, expiry)
	return a, err
}

func (s *Surveyor) findUnsettled() (err error) {
	last, weight := "", 0
	search := sortedrun.Search{
		Tags:       sortedrun.TagSpan{From: owingTag, To: owingTag + 1},
		ReadsWhole: func(note []byte) bool { return mayHaveUntaggedWork(&s.meta, note) },
	}
	wants := func(name, value []byte) (bool, error) {
		last, _ = statedb.SplitName(name)
		return s.isUnsettled(name, value)
	}
	s.found.NextUnsettled, err = s.search(s.scope.UnsettledFrom, search, wants, func() bool {
		s.found.Unsettled, weight = append(s.found.Unsettled, strings.Clone(last)), weight+weightOf(last)
		return weight < s.scope.Limit
	})
	return err
}

func (s *Surveyor) isUnsettled(name, value []byte) (bool, error) {
	if !statedb.IsCartName(name) {
		return false, nil
	}
	cart, _ := statedb.SplitName(name)
	_, encoded := statedb.SplitTimestamp(value)
	err := s.record.Next(cart, wire.View(encoded))
	return err == nil && hasWork(&s.meta, cart, &s.record.Record), err
}

// assertComplete compares the findings with those of a scan of all the pairs.
func (s *Surveyor) assertComplete(stretch carts.Stretch) error {
	isCovered := func(key, from, next string) bool { return from <= key && (next == "" || key < next) }
	var whole carts.Survey
	err := s.excerpt.Scan(s.boundsFrom(""), func(name, value []byte) bool {
		a, _ := s.appointmentOf(name, value)
		a.Key = strings.Clone(a.Key)
		isScanned := isCovered(a.Key, stretch.Key, s.found.Rest.Key)
		switch tag := dueTag(a.Expiry); {
		case a.Due == 0:
		case tagsOf(stretch).Contains(tag) && isScanned:
			whole.Soon = append(whole.Soon, a)
		case tag >= tagsOf(stretch).To && isScanned && s.scope.Before != 0:
			whole.Later = whole.Later.OrEarlier(a.Time)
		}
		if from := s.scope.UnsettledFrom; from != "" && isCovered(a.Key, from, s.found.NextUnsettled) {
			if isUnsettled, _ := s.isUnsettled(name, value); isUnsettled {
				whole.Unsettled = append(whole.Unsettled, a.Key)
			}
		}
		return true
	})
	slices.SortStableFunc(whole.Soon, byExpiry)
	isSame := slices.Equal(whole.Soon, s.found.Soon) && slices.Equal(whole.Unsettled, s.found.Unsettled)
	if err == nil && (!isSame || s.found.Later.OrEarlier(whole.Later) != s.found.Later) {
		panic(fmt.Sprintf("r%d: %+v finds %+v by tags, and %+v by a scan", s.meta.Range.ID, s.scope, s.found, whole))
	}
	return err
}
