package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

const (
	pollPeriod = 100 * time.Millisecond
	// stretchLength is the least that a stretch covers, unless a base waits for it. Each is an object to store and list.
	stretchLength = 2 * time.Second
	// notePeriod lies between two writes of a backup's age to the directory, which every node hears of and saves.
	notePeriod = 15 * time.Second
	// A backup that follows takes a new base when the history outweighs the last and leastHistoryBytes, or after
	// longestHistory. A restore thus never replays much more than it copies.
	leastHistoryBytes, longestHistory = 64 << 20, 6 * time.Hour
	// maxBreaks is how often a backup that does not follow begins again.
	maxBreaks = 3
)

// A finalError is one that no retry would mend.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

func isFinal(err error) bool {
	return errors.As(err, new(finalError)) || errors.Is(err, adminclient.ErrRefused) || errors.Is(err, context.Canceled)
}

var errBroken error = finalError{errors.New("the cluster has not kept the history that a backup needs. " +
	"It is off or too short (see larch config get), the disks are nearly full, " +
	"or a first import or a recovery has cut it")}

var errBaseGone = errors.New("the backup no longer has a base for the history that is being archived")

// A Backup is one run of larch backup. Every field must be set. Its callbacks may be called at the same time.
type Backup struct {
	Cluster *adminclient.Client
	Archive *Archive
	// Follow has it go on until it is interrupted, through any outage of the cluster.
	Follow bool
	// Patience is for how long it otherwise goes on without progress.
	Patience time.Duration
	// BytesPerSec, unless it is zero, bounds what it has each node read for a base.
	BytesPerSec int64

	Progress func(copied, ranges int)
	Finished func(Outcome) // is told of each base
	Warn     func(error)
}

// Outcome describes a base that can now be restored.
type Outcome struct {
	Cluster string    `json:"cluster"`
	Time    time.Time `json:"time"` // the latest to which it can
	Ranges  int       `json:"ranges"`
	// Bytes is the size of the base. SentBytes is how much of that the archive lacked.
	Bytes     int64 `json:"bytes"`
	SentBytes int64 `json:"sent_bytes"`
}

// Run takes a base. It goes on from the archive's history if the cluster still has all that came since, so that the
// archive covers the time between two runs too. A run that follows ends without an error once it has a base.
func (b *Backup) Run(ctx context.Context) error {
	stretches, err := b.Archive.list(ctx, historyFolder)
	if err != nil {
		return err
	}
	var resumed entry
	if len(stretches) > 0 {
		resumed = last(stretches)
	}
	var warnedAt time.Time
	for breaks := 0; ; resumed = (entry{}) {
		r := &recorder{Backup: b, writer: stretchWriter{archive: b.Archive}, sealed: resumed}
		err := r.run(ctx)
		switch {
		case ctx.Err() != nil && r.hasBase():
			return nil
		case !errors.Is(err, errBroken) && !errors.Is(err, errPruned) && !errors.Is(err, errBaseGone):
			return err
		case resumed.to != 0 && !r.hasBase(): // as is usual between nightly runs
			continue
		case r.hasBase():
			breaks = 0
		}
		if breaks++; breaks > maxBreaks && !b.Follow {
			return err
		} else if b.Follow && (breaks == 1 || time.Since(warnedAt) > b.Patience) {
			warnedAt = time.Now()
			b.Warn(fmt.Errorf("%w. Beginning again, with a new base", err))
		}
		if err := sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

// persist repeats a call to the cluster until it succeeds.
func (b *Backup) persist(ctx context.Context, call func() error) error {
	for began := time.Now(); ; {
		err := call()
		switch overdue := time.Since(began) > b.Patience; {
		case err == nil || isFinal(err) || overdue && !b.Follow:
			return err
		case overdue:
			b.Warn(fmt.Errorf("still trying: %w", err))
			began = time.Now()
		}
		if err := sleep(ctx, pollPeriod); err != nil {
			return err
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A recorder archives one unbroken history, and the bases that are taken during it.
type recorder struct {
	*Backup
	rulesVersion int64 // of the rules that it has copied

	nodes  *adminclient.Nodes // nil after a failure
	cursor command.Cursor
	dater  dater
	writer stretchWriter
	// sealed is the last stretch in the archive. The writer has the changes from its end up to the cursor.
	sealed  entry
	splits  splitLog
	skew    *skewMeter
	notedAt time.Time

	quickestSweep time.Duration

	copying *baseCopy // nil unless a base is under way
	copied  chan error
	pieces  []*piece // of that base; they belong to its goroutine until copied has been received from, and is nil

	// The next base is due when the writer has written so much, or the history has reached that time.
	nextBaseBytes int64
	nextBaseTime  command.LogicalTime
}

func (r *recorder) hasBase() bool { return r.nextBaseTime != 0 }

func (r *recorder) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		if cancel(); r.copied != nil {
			<-r.copied
		}
	}()
	r.skew = startSkewMeter(ctx, r.Cluster.ClockSkew)
	r.cursor.Sweep = command.Sweep{Lineage: r.sealed.feed, From: r.sealed.to}
	for r.Follow || !r.hasBase() {
		from, began := r.cursor.From, time.Now()
		if err := r.sweep(ctx); err != nil {
			return err
		}
		took := time.Since(began)
		if err := r.advance(ctx); err != nil {
			return err
		}
		if r.cursor.From != from {
			r.makeWayForBase(took)
		} else if sleep(ctx, pollPeriod) != nil {
			return ctx.Err()
		}
	}
	return nil
}

// makeWayForBase rests after a sweep, while ranges are being copied.
//
// A sweep costs each idle range an entry. With thousands on a node, one sweep would follow another, and the copying
// would starve, since it yields to all other work. The rest goes by the quickest sweep, which is nearest to that cost:
// the time that a sweep spends on changes would only grow by waiting.
func (r *recorder) makeWayForBase(took time.Duration) {
	const restPerSweep, longestRest = 3, 5 * time.Second
	if r.quickestSweep = min(cmp.Or(r.quickestSweep, took), took); r.copied == nil {
		return
	}
	select {
	case err := <-r.copied:
		r.copied <- err // for advance
	case <-time.After(min(restPerSweep*r.quickestSweep, longestRest)):
	}
}

// sweep gives the writer one whole sweep, if one is due.
func (r *recorder) sweep(ctx context.Context) error {
	seen, wasDue := sighting{passed: r.cursor.From}, r.cursor.To != 0
	for more := true; more; more = r.cursor.To != 0 {
		reply, err := r.read(ctx)
		if err != nil {
			return err
		}
		if reply.Cursor == "" {
			return errBroken
		}
		if r.cursor, err = command.ParseCursor(reply.Cursor); err != nil {
			return err
		}
		if r.sealed.to == 0 {
			r.sealed = entry{timeline: timeline{reply.Lineage, r.cursor.Lineage}, to: r.cursor.From, start: r.cursor.From}
		}
		end := max(r.cursor.From, r.cursor.To)
		seen.note(reply, end)
		if err := r.dater.inspect(reply, seen.wallMs); err != nil {
			return err
		}
		if err := r.writer.add(ctx, position{r.sealed.lineage, end}, reply.Changes); err != nil {
			return err
		}
	}
	if isFirst := seen.passed == 0; !isFirst && (wasDue || r.cursor.From > seen.passed) {
		r.dater.add(seen, r.cursor.From)
	}
	return nil
}

func (r *recorder) read(ctx context.Context) (reply *adminpb.SweepReply, _ error) {
	err := r.persist(ctx, func() (err error) {
		if r.nodes == nil {
			if r.nodes, err = r.Cluster.Nodes(ctx); err != nil {
				return err
			}
		}
		if reply, err = r.nodes.Sweep(ctx, r.cursor); err != nil {
			r.nodes = nil
		}
		return err
	})
	return reply, err
}

// advance does what is due between two sweeps.
func (r *recorder) advance(ctx context.Context) error {
	if r.copying == nil && (r.writer.written >= r.nextBaseBytes || r.cursor.From >= r.nextBaseTime) {
		r.beginBase(ctx)
	}
	select {
	case err := <-r.copied:
		if r.copied = nil; err != nil {
			return err
		}
	default:
	}
	// A base takes the date of its last stretch, which must therefore have been read after all that the images have.
	hasImages := r.copying != nil && r.copied == nil
	baseIsWhole := hasImages && r.dater.date.passed >= newest(r.pieces) && r.cursor.From > r.sealed.to
	if isLong := (r.cursor.From - r.sealed.to).Duration() >= stretchLength; baseIsWhole || isLong && r.dater.hasDate() {
		if err := r.seal(ctx, baseIsWhole); err != nil {
			return err
		}
	}
	if baseIsWhole {
		return r.finishBase(ctx)
	}
	if hasImages && !r.copying.sighted && r.cursor.From >= newest(r.pieces) {
		r.cursor.To, r.copying.sighted = r.cursor.From, true // an empty sweep reads the clocks without waiting its turn
	}
	if r.hasBase() && time.Since(r.notedAt) > notePeriod {
		if err := r.checkBase(ctx, r.sealed.start); err != nil {
			return err
		}
		r.noteAge(ctx)
		r.copyRules(ctx)
	}
	return nil
}

func (r *recorder) seal(ctx context.Context, endsBase bool) error {
	previous := r.sealed
	r.sealed = entry{historyFolder, r.sealed.timeline, r.sealed.to, r.cursor.From, r.dater.date.wallMs, r.sealed.start}
	r.dater.beginStretch()
	r.writer.skew = r.skew.take()
	if endsBase {
		r.splits.needless = !slices.ContainsFunc(r.pieces, func(p *piece) bool { return p.meta.Format < formats.V10 })
	}
	if err := r.writer.seal(ctx, r.sealed, r.splits.news(ctx, r.Cluster, endsBase)); err != nil {
		return err
	}
	if isFirst := previous.folder == ""; isFirst {
		return nil
	}
	if err := r.checkJoined(ctx, previous); err != nil || !r.hasBase() {
		return err
	}
	return r.Archive.noteEnd(ctx, r.sealed)
}

// checkJoined fails if the storage has lost the stretch before the last, as when a file server has gone back in time.
// It follows the writing of the last, so that no such loss can fall between two checks.
func (r *recorder) checkJoined(ctx context.Context, previous entry) error {
	if _, err := r.Archive.getRecord(ctx, previous.name()); !errors.Is(err, ErrDamaged) {
		return err
	}
	err := r.checkBase(ctx, previous.to) // with such a base, the stretch has only been pruned
	if errors.Is(err, errBaseGone) {
		// Nothing leads to the last stretch. Left in place, it would have every restore of the latest time refused.
		return cmp.Or(r.Archive.store.Delete(ctx, r.sealed.name()), err)
	}
	return err
}

func (r *recorder) beginBase(ctx context.Context) {
	base, copied := &baseCopy{Backup: r.Backup, line: r.sealed.timeline, from: r.cursor.From}, make(chan error, 1)
	r.copying, r.copied, r.splits = base, copied, splitLog{needless: r.splits.needless}
	go func() {
		var err error
		r.pieces, err = base.run(ctx)
		copied <- err
	}()
}

func newest(pieces []*piece) (t command.LogicalTime) {
	for _, p := range pieces {
		t = max(t, p.meta.Logical)
	}
	return t
}

func (r *recorder) finishBase(ctx context.Context) error {
	base := r.sealed
	base.folder, base.from = basesFolder, r.copying.from
	r.copyRules(ctx)
	if err := r.Archive.publish(ctx, base, r.copying.parent, r.pieces); err != nil {
		return err
	}
	if err := r.Archive.noteEnd(ctx, r.sealed); err != nil {
		return err
	}
	sent := r.copying.sent.Load()
	outcome := Outcome{
		Cluster: fmt.Sprintf("%x", r.Archive.Cluster), Time: r.sealed.wall(), Ranges: len(r.pieces),
		Bytes: sent + r.copying.reused.Load(), SentBytes: sent,
	}
	r.nextBaseBytes = r.writer.written + max(outcome.Bytes, leastHistoryBytes)
	r.nextBaseTime = r.sealed.to + command.LogicalTimeOf(longestHistory)
	r.copying, r.pieces = nil, nil
	r.noteAge(ctx)
	r.Finished(outcome)
	return nil
}

// checkBase fails unless the archive still has a base that begins within the recorder's history, at a time or later.
func (r *recorder) checkBase(ctx context.Context, since command.LogicalTime) error {
	bases, err := r.Archive.list(ctx, basesFolder)
	leadsHere := func(base entry) bool { return base.timeline == r.sealed.timeline && base.from >= since }
	if err == nil && !slices.ContainsFunc(bases, leadsHere) {
		return errBaseGone
	}
	return err
}

// noteAge cannot fail a backup, which needs no directory.
func (r *recorder) noteAge(ctx context.Context) {
	if err := r.Cluster.NoteBackup(ctx, r.sealed.wall()); err != nil && ctx.Err() == nil {
		r.Warn(fmt.Errorf("the cluster's metric will not show this backup: %w", err))
	}
	r.notedAt = time.Now()
}

// A splitLog finds the keys at which ranges begin, for the stretches to name. A restore cuts its ranges there too,
// since the halves of a split have clocks of their own.
type splitLog struct {
	needless bool // every range is of format 10, and so records its splits in its history
	named    map[string]bool
	lookedAt time.Time
}

// news returns the keys that it has not named before. Unless it is urged, it looks only now and then.
func (s *splitLog) news(ctx context.Context, cluster *adminclient.Client, urged bool) (keys []string) {
	if s.needless || !urged && time.Since(s.lookedAt) < notePeriod {
		return nil
	}
	if s.named == nil {
		s.named = map[string]bool{}
	}
	ranges, _ := cluster.Ranges(ctx) // the next look finds what this one misses
	for _, r := range ranges {
		if !s.named[r.Start] {
			s.named[r.Start], keys = true, append(keys, r.Start)
		}
	}
	s.lookedAt = time.Now()
	return keys
}
