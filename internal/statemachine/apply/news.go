package apply

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// news is what a machine has to tell its node's driver of carts. No replicated state depends on it.
type news struct {
	wanted           bool
	updates          []carts.Update
	tally, toldTally carts.Tally // of the changes since ReportCarts, and as CartUpdates last passed it on
	// origin turns the range's clock into the local times that are reported. Until ReportCarts is called again,
	// it only moves later, so no time that has been reported is later than it would now be.
	origin time.Duration
	later  time.Duration // the earliest expiry that reportLater has told of since the last survey, or zero
	// surveyedThrough is the latest expiry for which the last survey can have made an appointment.
	surveyedThrough time.Duration
}

// ReportCarts says whether the machine should gather CartUpdates, as a leader's must. It resets the tally.
func (m *Machine) ReportCarts(wanted bool) { m.news = news{wanted: wanted, origin: m.clockOrigin()} }

// CartUpdates passes take the updates since it was last called, and the running tally, if either is news.
func (m *Machine) CartUpdates(take func([]carts.Update, carts.Tally)) {
	if n := &m.news; n.wanted && (len(n.updates) > 0 || n.tally != n.toldTally) {
		take(n.updates, n.tally)
		clear(n.updates)
		n.updates, n.toldTally = n.updates[:0], n.tally
	}
}

// clockOrigin returns the local time at which the range's clock, running on as it does now, would have read zero.
func (m *Machine) clockOrigin() time.Duration { return m.runsFrom - m.meta.Clock }

// ClockHasLeapt follows Backdate. It reports whether the range's clock has gained so much on local time, as it does
// while old entries are applied, that the times which have been reported are too late.
func (m *Machine) ClockHasLeapt() bool {
	const bearable = 250 * time.Millisecond
	m.news.origin = max(m.news.origin, m.clockOrigin())
	return m.news.origin > m.clockOrigin()+bearable
}

// dueAt returns the local time at which a clock with that origin will have passed an expiry. Zero is never, for both.
func dueAt(origin, expiry time.Duration) time.Duration {
	if expiry == 0 {
		return 0
	}
	return max(origin+expiry+time.Millisecond, 1)
}

// reportStoredCart is reportCart for a record that has been written. Most are settled within their entries, and end long
// before their deadlines, so the driver hears nothing of them.
func (m *Machine) reportStoredCart(name string, waiter *command.Call) {
	s := &m.carts
	if expiry := s.record.TendAfter(); s.isFollowed || !s.record.Settled() || m.isSoon(s.expiry) || m.isSoon(expiry) {
		m.reportCart(name, s.encoded, waiter)
	} else {
		m.reportLater(expiry)
	}
}

// reportCart tells of the record that was loaded last.
func (m *Machine) reportCart(name string, encoded []byte, waiter *command.Call) {
	if !m.news.wanted {
		return
	}
	if waiter == &m.replayed { // the entry was proposed elsewhere, or its callers have been given up
		waiter = nil
	}
	both := name + string(encoded) // in one allocation
	u := carts.Update{Record: both[len(name):], Waiter: waiter}
	u.Key, u.Due = both[:len(name)], dueAt(m.news.origin, m.carts.record.TendAfter())
	u.RecordBytes = int32(len(encoded))
	m.news.updates = append(m.news.updates, u)
}

// reportUnchecked has the driver tend the record that was loaded last at once, which stores its check.
func (m *Machine) reportUnchecked(name string) {
	if m.reportCart(name, m.carts.stored, nil); m.news.wanted {
		m.news.updates[len(m.news.updates)-1].Due = carts.AtOnce
	}
}

// reportListedKey tells when a key should next be settled.
func (m *Machine) reportListedKey(key string, expiry time.Duration) {
	if m.news.wanted {
		var u carts.Update
		u.Key, u.Row, u.Due = strings.Clone(key), true, dueAt(m.news.origin, expiry)
		m.news.updates = append(m.news.updates, u)
	}
}

// isSoon reports whether the driver should hear of a cart or a key with that expiry. Zero is none. A later expiry is left
// to a survey, by when most carts and holds have ended.
func (m *Machine) isSoon(expiry time.Duration) bool {
	const leastSurveyPeriod = 10 * time.Second
	return expiry != 0 && expiry <= max(m.meta.Clock+leastSurveyPeriod, m.news.surveyedThrough)
}

// reportLater tells that some cart or key is due at a time which is not soon, unless the driver will survey the range before
// that anyway. So most carts and holds cost the driver nothing.
func (m *Machine) reportLater(expiry time.Duration) {
	n := &m.news
	if isNews := n.later == 0 || expiry < n.later; n.wanted && expiry != 0 && isNews {
		n.later = expiry
		m.reportListedKey("", expiry)
	}
}

// Surveyor finds a leader's work in a view of the range, so that the range's commands need not wait for it.
type Surveyor struct {
	view   *statedb.View // nil if the tree of carts is empty
	origin time.Duration
	scope  carts.Scope
	found  carts.Survey
	record carts.Scanner
}

// Surveyor captures the range for a survey. It must be Run.
func (m *Machine) Surveyor(scope carts.Scope) (s *Surveyor, err error) {
	s = &Surveyor{origin: m.news.origin, scope: scope}
	s.found.Base, m.news.later = carts.Tally{}.Minus(m.news.tally), 0
	m.news.surveyedThrough = min(m.meta.Clock+carts.Lookahead, m.meta.Expiries.Last())
	if m.trees.Has(statedb.Carts) {
		s.view, err = m.View()
	}
	return s, err
}

// Run makes the survey, on any goroutine. It calls yield every so often.
func (s *Surveyor) Run(yield func()) (carts.Survey, error) {
	if s.view == nil {
		return s.found, nil
	}
	defer s.view.Close()
	const pairsPerYield = 2048
	var malformed error
	pairs := 0
	err := s.view.Each(statedb.Carts, func(name, value []byte) {
		if pairs++; pairs%pairsPerYield == 0 {
			yield()
		}
		if !statedb.IsLineName(name) {
			malformed = cmp.Or(malformed, s.take(name, value))
		}
	})
	s.keepSoonest()
	return s.found, cmp.Or(err, malformed)
}

func (s *Surveyor) take(name, value []byte) error {
	key, _ := statedb.SplitName(name)
	if statedb.IsShortName(name) {
		expiry, isShort := decodeListed(value)
		if isShort {
			s.found.Base.ShortKeys++
		}
		s.consider(carts.Subject{Key: key, Row: true}, expiry, 0)
		return nil
	}
	_, encoded := statedb.SplitTimestamp(value)
	var err error
	if from := s.scope.UnsettledFrom; from == "" || key < from {
		err = s.record.Skim(wire.View(encoded))
	} else if err = s.record.Next(key, wire.View(encoded)); s.hasWork(key) {
		s.noteUnsettled(key)
	}
	if s.record.Expiry() != 0 && !s.record.Adjustment {
		s.found.Base.OpenCarts++
	}
	s.consider(carts.Subject{Key: key}, s.record.TendAfter(), int32(len(encoded)))
	return err
}

func (s *Surveyor) noteUnsettled(name string) {
	if len(s.found.Unsettled) < s.scope.Limit {
		s.found.Unsettled = append(s.found.Unsettled, strings.Clone(name))
	} else if s.found.NextUnsettled == "" {
		s.found.NextUnsettled = strings.Clone(name)
	}
}

// hasWork reports whether the record that was decoded last owes a write, or will once it is loaded.
func (s *Surveyor) hasWork(name string) bool {
	isOutside := func(it carts.Item) bool { return !s.view.Meta.Range.Contains(it.Key) }
	straddles := s.record.Embedded && slices.ContainsFunc(s.record.Items, isOutside) // only a restore leaves such a one
	return !s.record.Settled() || straddles || needsCheck(&s.view.Meta, name, &s.record.Record)
}

// needsCheck reports whether a stored record will ask its lines about a recovery's gap as soon as it is loaded.
func needsCheck(meta *statedb.Meta, name string, r *carts.Record) bool {
	_, hasNewDoubt := newDoubt(meta, name, r)
	return hasNewDoubt && meta.Format >= formats.V11 && len(r.Items) > 0
}

func (s *Surveyor) consider(subject carts.Subject, expiry time.Duration, recordBytes int32) {
	switch due := dueAt(s.origin, expiry); {
	case due == 0:
	case due >= s.scope.Before:
		s.leaveOut(due)
	default:
		subject.Key = strings.Clone(subject.Key)
		s.found.Soon = append(s.found.Soon, carts.Appointment{Subject: subject, Due: due, RecordBytes: recordBytes})
		if len(s.found.Soon) == 2*s.scope.Limit {
			s.keepSoonest()
		}
	}
}

func (s *Surveyor) keepSoonest() {
	soon, limit := s.found.Soon, s.scope.Limit
	slices.SortStableFunc(soon, func(a, b carts.Appointment) int { return cmp.Compare(a.Due, b.Due) })
	if len(soon) > limit {
		s.found.Soon, s.scope.Before = soon[:limit], soon[limit].Due
		s.leaveOut(s.scope.Before)
	}
}

func (s *Surveyor) leaveOut(due time.Duration) { s.found.Later = min(cmp.Or(s.found.Later, due), due) }
