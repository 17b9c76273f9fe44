package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// A timeline is a part of a cluster's life in which logical times can be compared. larch recover begins another.
type timeline struct {
	lineage uint64 // a later one is greater
	feed    uint64 // what a cursor knows it by
}

// A position is a moment of a cluster's life.
type position struct {
	lineage uint64
	time    command.LogicalTime
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.lineage, q.lineage), cmp.Compare(p.time, q.time))
}

func (p position) before(q position) bool { return p.compare(q) < 0 }

// An entry is what the name of a stretch or a manifest says, so that a listing alone tells what an archive covers.
//
// A stretch has the changes after from, up to and including to. A base's images have logical times between the two.
type entry struct {
	folder string
	timeline
	from, to command.LogicalTime
	wallMs   int64 // its date; see dates.go
	// start is the time from which the backup that wrote the entry had an unbroken history.
	// A pin has a random one, to make its name unique, and its wallMs is when it was written.
	start command.LogicalTime
}

const entryLayout = "/%016x-%016x/%014x-%014x-%014x-%d"

func (e entry) name() string {
	return e.folder + fmt.Sprintf(entryLayout, e.lineage, e.feed, e.to, e.from, e.start, e.wallMs)
}

func (e entry) begins() position { return position{e.lineage, e.from} }
func (e entry) ends() position   { return position{e.lineage, e.to} }
func (e entry) wall() time.Time  { return time.UnixMilli(e.wallMs).UTC() }

// A catalog is an archive's entries, each kind in order of timeline and then of to.
type catalog struct{ bases, stretches []entry }

// catalog lists the bases first, so that each has its history though a backup is running.
func (a *Archive) catalog(ctx context.Context) (c catalog, err error) {
	if c.bases, err = a.list(ctx, basesFolder); err == nil {
		c.stretches, err = a.list(ctx, historyFolder)
	}
	return c, err
}

func (a *Archive) list(ctx context.Context, folder string) (entries []entry, _ error) {
	err := a.store.List(ctx, folder, "", func(name string, _ int64) bool {
		e := entry{folder: folder}
		_, err := fmt.Sscanf(name, folder+entryLayout, &e.lineage, &e.feed, &e.to, &e.from, &e.start, &e.wallMs)
		if err == nil && e.name() == name {
			entries = append(entries, e)
		}
		return true
	})
	slices.SortFunc(entries, func(a, b entry) int { return a.ends().compare(b.ends()) })
	return entries, err
}

// chain returns stretches that have every change after a time, as far as there are any without a gap.
// They overlap if two backups have run at once.
func (c catalog) chain(line timeline, after command.LogicalTime) (chain []entry) {
	useless := func(s entry) bool { return s.timeline != line || s.to <= after }
	later := slices.DeleteFunc(slices.Clone(c.stretches), useless)
	slices.SortStableFunc(later, func(a, b entry) int { return cmp.Compare(a.from, b.from) })
	for _, s := range later {
		if s.from <= after && after < s.to {
			chain, after = append(chain, s), s.to
		}
	}
	return chain
}

// history returns the chain that rolls a base forward. It fails if that does not reach all of the base's images.
func (c catalog) history(base entry) ([]entry, error) {
	chain := c.chain(base.timeline, base.from)
	if len(chain) == 0 || last(chain).to < base.to {
		return nil, fmt.Errorf("%w: some of the history that %s needs is missing", ErrDamaged, base.name())
	}
	return chain, nil
}

func last(entries []entry) entry { return entries[len(entries)-1] }

// reach returns the latest wall time up to which a base's history surely has every change.
//
// The release of format 9 dated a stretch by adding its end to the wall time at which logical time seemed to have begun.
// If it sealed one after an outage, the date is after that too, though the stretch may lack the last writes before it.
// Names do not say who wrote them. So such a date counts once a stretch follows it, or if it completes the base.
func reach(base entry, chain []entry) time.Time {
	// The chain may end with another backup's stretch, which has an earlier date than the base's own.
	return slices.MaxFunc([]time.Time{base.wall(), trustedEnd(base, chain)}, time.Time.Compare)
}

func trustedEnd(base entry, chain []entry) time.Time {
	const wallClockSlack = time.Second
	end := last(chain)
	if len(chain) == 1 {
		return end.wall()
	}
	before := chain[len(chain)-2]
	withoutOutage := before.wall().Add((end.to - before.to).Duration())
	if completesBase := before.to <= base.to; completesBase || end.wall().Sub(withoutOutage) <= wallClockSlack {
		return end.wall()
	}
	return withoutOutage
}

// A Period is times to any of which an archive can be restored.
type Period struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// TimeLayout is RFC 3339, to the millisecond.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

func (p Period) String() string { return p.From.Format(TimeLayout) + " to " + p.To.Format(TimeLayout) }

func (c catalog) periods() (periods []Period) {
	var reached entry
	for _, base := range c.bases {
		inSameHistory := base.timeline == reached.timeline && base.to <= reached.to && len(periods) > 0
		if inSameHistory && !base.wall().After(periods[len(periods)-1].To) {
			continue
		}
		if chain, err := c.history(base); err == nil {
			reached = last(chain)
			periods = append(periods, Period{base.wall(), reach(base, chain)})
		}
	}
	return periods
}

// choose returns the newest base that can be restored to a time, or to the latest if that is zero, and the stretches
// that it needs.
func (c catalog) choose(to time.Time) (entry, []entry, error) {
	if len(c.bases) == 0 {
		return entry{}, nil, fmt.Errorf("%w: no run of larch backup has got to its end here", ErrUnfinished)
	}
	for _, base := range slices.Backward(c.bases) {
		if !to.IsZero() && base.wall().After(to) {
			continue
		}
		chain, err := c.history(base)
		if err != nil {
			return base, nil, c.suggestEarlierTime(base, err)
		}
		if to.IsZero() {
			return base, chain, c.checkEnd(last(chain))
		}
		if reach(base, chain).Before(to) {
			break
		}
		// In stretches of format 9, the last writes before an outage may come this much later; see reach. One may
		// end with a sweep that was under way at the outage, and the next with one that lags the restart.
		const furtherStretches = 2
		reaches := func(s entry) bool { return s.to >= base.to && !s.wall().Before(to) }
		if end := slices.IndexFunc(chain, reaches); end >= 0 {
			chain = chain[:min(end+1+furtherStretches, len(chain))]
		}
		return base, chain, nil
	}
	var covered []string
	for _, p := range c.periods() {
		covered = append(covered, p.String())
	}
	const shown = 10
	covered = covered[max(0, len(covered)-shown):]
	return entry{}, nil, fmt.Errorf("%w; it has %s", ErrNotCovered, strings.Join(covered, ", "))
}

// suggestEarlierTime adds to a base's failure the latest time that the bases before it can restore, if there is one.
func (c catalog) suggestEarlierTime(failed entry, err error) error {
	for _, p := range slices.Backward(c.periods()) {
		if p.From.Before(failed.wall()) {
			latest := time.UnixMilli(min(p.To.UnixMilli(), failed.wallMs-1)).UTC()
			return fmt.Errorf("%w; --to %s can restore an earlier time", err, latest.Format(TimeLayout))
		}
	}
	return err
}

// checkEnd fails if a chain ends with a stretch only because the next has been lost.
func (c catalog) checkEnd(end entry) error {
	for _, s := range c.stretches {
		if s.timeline == end.timeline && s.start <= end.to && end.to < s.to {
			return fmt.Errorf("%w: some of the history after %s is missing; --to can restore that time",
				ErrDamaged, end.wall().Format(TimeLayout))
		}
	}
	return nil
}
