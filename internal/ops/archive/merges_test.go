package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/ops/objects"
	"github.com/larchkv/larch/internal/statemachine/apply"
	logentry "github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

var shopKeys = []string{"a", "b", "c", "d", "e", "f"}

// Real machines split, merge and compact at random, while their clocks lose time as they do in outages. Their archive
// is then restored whole into another store, to many times, and must answer as they did at each.
func TestEveryKeyIsRestoredAsItWasAcrossMerges(t *testing.T) {
	for run := range uint64(16) {
		seed, format := run/2, []formats.Version{formats.V10, formats.Latest}[run%2]
		t.Run(fmt.Sprint(seed, "-format", format), func(t *testing.T) {
			s := newSourceOf(t, seed, format)
			for range 40 {
				s.step()
			}
			s.takeBase(s.step)
			was := map[time.Duration]map[string]keyState{}
			for step := range 150 {
				if s.step(); step%10 == 0 {
					was[s.now] = s.states()
				}
				if s.IntN(40) == 0 { // so that boundaries come and go between two stretches
					s.seal()
				}
			}
			s.seal()
			for at, want := range was {
				s.checkRestore(at, want)
			}
		})
	}
}

func TestTheHalvesOfASplitAreRestoredWithTheirOwnClocks(t *testing.T) {
	must(t, restoreAfterSplit(t, formats.V10, false))
}

func TestFormat9RestoresTheHalvesOfAnUnrecordedSplitWithTheirOwnClocks(t *testing.T) {
	must(t, restoreAfterSplit(t, formats.V9, false))
}

func TestALaterMergeShowsFormat9WhereClocksHadParted(t *testing.T) {
	must(t, restoreAfterSplit(t, formats.V9, true))
}

// The restore is to just after a split, and after an outage that has stopped the clock of one half.
func restoreAfterSplit(t *testing.T, format formats.Version, mergesLater bool) (wrong error) {
	for stopped, running := range map[string]string{"a": "f", "f": "a"} {
		s := newSourceOf(t, 0, format)
		s.pass()
		s.takeBase(s.pass)
		s.pass()
		s.admin(s.owner("d"), logentry.AdminCommand{Kind: logentry.Split, Key: "d", Child: keyspace.FirstRange + 1})

		const outage = 10 * time.Second
		s.now += outage
		measured := s.header()
		measured.Elapsed = outage
		s.commit(s.owner(running), logentry.AppendWrites(nil, measured, nil))
		s.trade(stopped, "hold")
		s.trade(running, "hold")

		at, want := s.now, s.states()
		if left := want[stopped].millisLeft["hold"]; left < time.Hour.Milliseconds() {
			t.Fatalf("the hold on %s has %d ms left", stopped, left)
		}
		if mergesLater {
			s.now += time.Second
			s.merge(s.owner("a"), s.owner("f"))
		}
		s.seal()
		wrong = errors.Join(wrong, s.compareRestore(at, want))
	}
	return wrong
}

// The range has so many holds that their deadlines are moved in several steps. It splits meanwhile, and afterwards.
func TestARestoreIntoASkipLeavesEachHoldItsTime(t *testing.T) {
	for _, c := range []struct {
		isBaseAmidSkip bool
		holds          int
		outage         time.Duration // once the steps have counted their work, so that they are late
	}{{false, 1800, 0}, {true, 1800, 0}, {false, 14_000, 3 * time.Second}} {
		s, isBaseAmidSkip := newSource(t, 0), c.isBaseAmidSkip
		s.pass()
		for i := range c.holds {
			s.trade(shopKeys[i%len(shopKeys)], fmt.Sprint("hold", i))
		}
		tick := func(ranges *ranges, elapsed time.Duration) {
			for _, m := range ranges.machines {
				h := s.header()
				h.Elapsed = elapsed
				s.commit(m, logentry.AppendWrites(nil, h, nil))
			}
		}
		step := func() {
			s.now += 10 * time.Millisecond
			tick(s.ranges, 10*time.Millisecond)
		}
		if !isBaseAmidSkip {
			s.takeBase(step)
		}
		skip := calendar.Skip{At: 500 * time.Millisecond, By: 3 * time.Hour}
		s.admin(s.owner("a"), logentry.AdminCommand{Kind: logentry.Skip, Skip: skip})
		if step(); isBaseAmidSkip {
			s.now += time.Millisecond
			tick(s.ranges, 0)
			s.takeBase(func() {})
		}
		s.admin(s.owner("e"), logentry.AdminCommand{Kind: logentry.Split, Key: "e", Child: keyspace.FirstRange + 1})
		was := map[time.Duration]map[string]keyState{}
		sawLateSteps, outage := false, c.outage
		for i := 0; i < 4 || s.owner("a").Meta().Skipping.IsPending() || i%40 != 1; i++ {
			if step(); outage > 0 && !s.owner("a").Meta().Skipping.IsCounting() {
				s.now += outage
				tick(s.ranges, outage)
				outage = 0
			}
			meta := s.owner("a").Meta()
			isLate := meta.Skipping.IsPending() && meta.Clock > meta.Skipping.At
			if s.trade(shopKeys[i%len(shopKeys)], fmt.Sprint("later", i)); i < 4 || i%40 == 0 || isLate {
				was[s.now], sawLateSteps = s.states(), sawLateSteps || isLate
			}
		}
		if sawLateSteps != (c.outage > 0) {
			t.Fatalf("with an outage of %v, the steps were late: %v", c.outage, sawLateSteps)
		}
		// The notice of the skip's end lies outside this new range.
		s.admin(s.owner("c"), logentry.AdminCommand{Kind: logentry.Split, Key: "c", Child: keyspace.FirstRange + 2})
		step()
		s.trade("a", "last")
		s.trade("c", "last")
		was[s.now] = s.states()
		s.seal()
		for at, want := range was {
			restored := s.restore(time.UnixMilli(at.Milliseconds()))
			const run = 4 * time.Second
			for range 40 {
				tick(restored, run/40)
			}
			if restored.owner("a").Meta().Skipping.IsPending() {
				t.Fatalf("restored to %v, the range does not finish its skip", at)
			}
			for key, got := range restored.states() {
				for hold, left := range want[key].millisLeft {
					if late := got.millisLeft[hold] + run.Milliseconds() - left; late < 0 || late > 2000 {
						t.Fatalf("restored to %v, the hold %s on %s is %d ms late", at, hold, key, late)
					}
				}
			}
		}
	}
}

func TestARestoreKnowsWhatARecoveryMayHaveLost(t *testing.T) {
	s := newSource(t, 0)
	s.pass()
	recovered := s.owner("a").Meta()
	recovered.AddGap(recovered.Logical)
	recovered.NoteLoss(1)
	s.pass()
	s.takeBase(s.pass)
	s.seal()
	if got := s.restore(time.Time{}).owner("a").Meta(); got.LostAfter("a", 0) != recovered.LostAfter("a", 0) || got.LostIn != 1 {
		t.Errorf("the restored range has %+v", got)
	}
}

func TestARestoreKnowsOfAnUpgradeAndALongerIDWindowSinceItsBase(t *testing.T) {
	s := newSourceOf(t, 0, formats.V9)
	tell := func(reading ticks.Reading) {
		s.pass()
		h := s.header()
		h.Ticks = reading
		s.commit(s.owner("a"), logentry.AppendWrites(nil, h, nil))
	}
	first := ticks.Founding(time.Minute)
	tell(first)
	s.takeBase(s.pass)
	s.pass()
	s.admin(s.owner("a"), logentry.AdminCommand{Kind: logentry.Upgrade, Format: formats.V10})
	tell(first.WithWindow(time.Hour))
	s.seal()
	moment, err := s.writer.archive.At(t.Context(), time.Time{})
	must(t, err)
	defer moment.Close()
	if b := moment.Backup(t.Context(), nil); b.Ticks.Window != time.Hour || b.Format != formats.V10 {
		t.Errorf("the restore has an id window of %v, and format %v", b.Ticks.Window, b.Format)
	}
}

// keyState is what a caller can see of a key.
type keyState struct {
	onHand, held int64
	millisLeft   map[string]int64 // of each live hold
}

// keeps reports whether a restored key has the counts that it had, and each hold at least the time that it had left.
func (k keyState) keeps(had keyState) bool {
	for hold, left := range had.millisLeft {
		if k.millisLeft[hold] < left {
			return false
		}
	}
	return k.onHand == had.onHand && k.held == had.held
}

// ranges is a store, and one replica of each range.
type ranges struct {
	t        *testing.T
	env      *apply.Env
	machines []*apply.Machine
}

func newRanges(t *testing.T) *ranges {
	store, err := statedb.Open(statedb.Config{
		FS: disk.New().Mount(nil), Dir: "/state", MemoryBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler),
		BufferPool: bufferpool.New(0),
	})
	must(t, err)
	t.Cleanup(func() { must(t, store.Close()) })
	return &ranges{t: t, env: &apply.Env{
		Store: store, Runtime: world.New(0, nil).Spawn(0), Observer: observe.Nobody{}, Build: formats.ThisBuild,
	}}
}

func (r *ranges) open(meta statedb.Meta) error {
	m, err := apply.Open(r.env, meta)
	r.machines = append(r.machines, m)
	return err
}

func (r *ranges) owner(key string) *apply.Machine {
	return r.machines[slices.IndexFunc(r.machines, func(m *apply.Machine) bool { return m.Meta().Range.Contains(key) })]
}

func (r *ranges) read(key string, c command.Command) command.Result {
	call := &command.Call{Request: command.Request{Key: key, Commands: []command.Command{c}}}
	must(r.t, r.owner(key).Read(call, -time.Hour)) // so long ago that no hold is overdue
	return call.Results[0]
}

func (r *ranges) states() map[string]keyState {
	states := map[string]keyState{}
	for _, key := range shopKeys {
		row := r.read(key, command.Command{Op: command.StockGet})
		states[key] = keyState{row.N, row.Held, map[string]int64{}}
		for _, hold := range r.read(key, command.Command{Op: command.Holds, N: 1000}).Items {
			states[key].millisLeft[hold.Key] = hold.M
		}
	}
	return states
}

func (r *ranges) compact() {
	store := r.env.Store
	store.SetPolicy(statedb.Policy{QuotaBytes: math.MaxInt64, TreeBytes: 1})
	for c := store.NextCompaction(); c != nil; c = store.NextCompaction() {
		for ended, err := false, error(nil); !ended; must(r.t, err) {
			ended, err = c.Step()
		}
	}
}

// source is ranges that are being backed up. Their cluster time is also their wall time.
type source struct {
	*ranges
	*rand.Rand
	now    time.Duration
	serial int
	writer stretchWriter
	sealed entry
}

func newSource(t *testing.T, seed uint64) *source { return newSourceOf(t, seed, formats.Latest) }

func newSourceOf(t *testing.T, seed uint64, format formats.Version) *source {
	store, err := objects.Open(t.TempDir(), objects.DefaultPatience)
	must(t, err)
	s := &source{ranges: newRanges(t), Rand: rand.New(rand.NewPCG(seed, 0)), serial: int(keyspace.FirstRange)}
	s.writer.archive, err = Create(t.Context(), store, 7)
	must(t, err)
	first := statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange, nil), Applied: statedb.InitialApplied}
	first.Format = format
	must(t, s.env.Store.Stage(first).Install())
	must(t, s.open(first))
	return s
}

func (s *source) header() logentry.Header {
	return logentry.Header{Now: s.now, History: 24 * time.Hour, WallMillis: s.now.Milliseconds()}
}

func (s *source) commit(m *apply.Machine, data []byte) {
	effect, err := m.Apply(raftlog.NewEntry(raftlog.EntryID{Index: m.Meta().Applied.Index + 1, Term: 6}, false, data), nil)
	if must(s.t, err); effect.Refused {
		s.t.Fatalf("%v refuses an admin command", m.Meta().Range)
	} else if effect.Child != nil {
		s.machines = append(s.machines, effect.Child)
	}
}

func (s *source) admin(m *apply.Machine, cmd logentry.AdminCommand) {
	cmd.Epoch = m.Meta().Range.Epoch
	s.commit(m, cmd.Append(nil, s.header()))
}

// pass lets some seconds go by, of which each range's clock misses a different part.
func (s *source) pass() {
	const period = 10 * time.Second
	s.now += period
	for _, m := range s.machines {
		h := s.header()
		h.Elapsed = time.Duration(s.Int64N(int64(period)))
		s.commit(m, logentry.AppendWrites(nil, h, nil))
	}
}

func (s *source) step() {
	s.pass()
	s.serial++
	key, id := shopKeys[s.IntN(len(shopKeys))], fmt.Sprint(s.serial)
	switch m, choice := s.owner(key), s.IntN(8); {
	case choice < 2 && m.Meta().Range.Start != key:
		s.admin(m, logentry.AdminCommand{Kind: logentry.Split, Key: key, Child: keyspace.RangeID(s.serial)})
	case choice < 4 && m.Meta().Range.End != "":
		s.merge(m, s.owner(m.Meta().Range.End))
	case choice == 4:
		must(s.t, m.Save())
		s.compact()
	default:
		s.trade(key, id)
	}
}

func (s *source) trade(key, id string) {
	q := command.Request{Key: key, Commands: []command.Command{
		{Op: command.StockAdd, ID: "delivery" + id, N: 10},
		{Op: command.Reserve, ID: id, N: 1 + s.Int64N(5), M: time.Hour.Milliseconds()}, // which outlasts the run
		{Op: command.Commit, ID: fmt.Sprint(s.IntN(s.serial))},
	}}
	s.commit(s.owner(key), logentry.AppendWrites(nil, s.header(), []*command.Call{{Request: q}}))
}

func (s *source) merge(left, right *apply.Machine) {
	d := left.Meta().Range
	s.admin(right, logentry.AdminCommand{Kind: logentry.Freeze, Freeze: keyspace.Freeze{Left: d.ID, Epoch: d.Epoch}})
	for !left.Shared().CanAbsorb(right.Shared(), d.End) {
		s.compact()
	}
	left.Give(right, 1)
	s.machines = slices.DeleteFunc(s.machines, func(m *apply.Machine) bool { return m == right })
	s.admin(left, logentry.AdminCommand{Kind: logentry.Merge, Merge: &logentry.MergeTerms{Right: right.Meta().Range}})
}

// takeBase copies one range at a time, while the ranges go on changing.
func (s *source) takeBase(change func()) {
	ctx, a, from := s.t.Context(), s.writer.archive, command.LogicalTimeOf(s.now)
	s.sealed = entry{to: from, start: from}
	var pieces []*piece
	for next := ""; !tile(pieces); next = pieces[len(pieces)-1].End {
		for range 3 {
			change()
		}
		m := s.owner(next)
		must(s.t, m.Save())
		image := s.env.Store.Range(m.Meta().Range.ID).Image(m.Meta().Clone())
		outline, parts := image.Outline()
		p := &piece{Span: keyspace.Span{Start: next, End: image.Meta.Range.End}, outline: outline, meta: image.Meta}
		for part := range parts {
			data, err := image.Part(part)
			must(s.t, err)
			p.parts = append(p.parts, file{hash: sha256.Sum256(data)})
			must(s.t, a.store.Put(ctx, p.parts[part].name(), data))
		}
		image.Close()
		pieces = append(pieces, p)
	}
	base := entry{folder: basesFolder, from: from, to: newest(pieces), wallMs: s.now.Milliseconds(), start: from}
	must(s.t, a.putManifest(ctx, base, pieces))
}

// seal archives the changes since the last stretch.
func (s *source) seal() {
	s.pass()
	next := between(s.sealed.start, s.sealed.to, command.LogicalTimeOf(s.now))
	next.wallMs = s.now.Milliseconds()
	for cursor := (command.Cursor{Sweep: command.Sweep{From: next.from, To: next.to}}); cursor.To != 0; {
		call := &command.Call{Request: cursor.Request(command.ArchiveSweep, 100)}
		page, _, err := s.owner(call.Key).OpenHistory(call, apply.HistoryRead{Now: s.now, Window: time.Hour})
		must(s.t, err)
		must(s.t, page.Read(func() {}))
		for _, item := range call.Results[0].Items {
			must(s.t, s.writer.add(s.t.Context(), next.ends(), adminpb.AppendChange(nil, item)))
		}
		cursor, err = cursor.Next(&call.Results[0])
		must(s.t, err)
	}
	must(s.t, s.writer.seal(s.t.Context(), next, nil))
	s.sealed = next
}

func (s *source) checkRestore(at time.Duration, want map[string]keyState) {
	must(s.t, s.compareRestore(at, want))
}

func (s *source) compareRestore(at time.Duration, want map[string]keyState) (wrong error) {
	for key, got := range s.restore(time.UnixMilli(at.Milliseconds())).states() {
		if !got.keeps(want[key]) {
			wrong = errors.Join(wrong, fmt.Errorf("at %v, %s had %+v, and is restored with %+v", at, key, want[key], got))
		}
	}
	return wrong
}

func (s *source) restore(to time.Time) *ranges {
	moment, err := s.writer.archive.At(s.t.Context(), to)
	must(s.t, err)
	defer moment.Close()
	var mu sync.Mutex
	restored := newRanges(s.t)
	must(s.t, moment.Backup(s.t.Context(), func(int, int) {}).Fill(func(span int, image *statedb.Image) error {
		mu.Lock()
		defer mu.Unlock()
		image.Meta.Range.ID, image.Meta.Applied = keyspace.FirstRange+keyspace.RangeID(span), statedb.InitialApplied
		var intake *statedb.Intake
		return image.Deliver(func(parcel []byte) (err error) {
			if intake == nil {
				intake, err = restored.env.Store.BeginIntake(parcel)
				return err
			}
			if installed, err := intake.Take(parcel); !installed || err != nil {
				return err
			}
			return restored.open(intake.Meta)
		})
	}))
	return restored
}
