package apply

import (
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// news is what a machine has to tell its node's driver of carts. No replicated state depends on it.
type news struct {
	wanted           bool
	updates          []carts.Update
	tally, toldTally carts.Tally // as it stands, and as CartUpdates last passed it on
	count            *Count      // that began last; until it has ended, the tally has only the changes since
	// origin turns the range's clock into the local times that are reported. Until ReportCarts is called again,
	// it only moves later, so no time that has been reported is later than it would now be.
	origin time.Duration
	later  time.Duration // the earliest expiry that reportLater has told of since the last survey, or zero
	// surveyedThrough is the latest expiry for which the last survey can have made an appointment.
	surveyedThrough time.Duration
}

// ReportCarts says whether the machine should gather CartUpdates, as a leader's must.
func (m *Machine) ReportCarts(wanted bool) {
	m.news = news{wanted: wanted, tally: m.news.tally, count: m.news.count, origin: m.clockOrigin()}
}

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

// timeOf returns when a clock with that origin will have passed an expiry, which is never if that is zero.
func timeOf(origin, expiry time.Duration) carts.Time {
	if expiry == 0 {
		return carts.Time{}
	}
	return carts.Time{Due: max(origin+expiry+time.Millisecond, carts.AtOnce), Expiry: expiry}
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
	u.Key, u.Time = both[:len(name)], timeOf(m.news.origin, m.carts.record.TendAfter())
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
		u.Key, u.Row, u.Time = strings.Clone(key), true, timeOf(m.news.origin, expiry)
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

// needsCheck reports whether a stored record will ask its lines about a recovery's gap as soon as it is loaded.
func needsCheck(meta *statedb.Meta, name string, r *carts.Record) bool {
	_, hasNewDoubt := newDoubt(meta, name, r)
	return hasNewDoubt && meta.Format >= formats.V11 && len(r.Items) > 0
}
