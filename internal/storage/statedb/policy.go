package statedb

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/storage/room"
)

// DefaultTreeBytes suits a server. It bounds what a split copies.
const DefaultTreeBytes = 1 << 20

// defaultFileBytes is the size at which a run is cut, and so the room that a pass needs.
const defaultFileBytes = 4 << 20

// Policy is what the store's compactions may take, and must achieve.
type Policy struct {
	// QuotaBytes is how many bytes compactions and snapshots may write, until the next Policy. One that
	// needs more is put off, which leaves the last of the disk to flushes and the log.
	QuotaBytes int64
	// ReservedBytes of those are not for merges, which would make the disk count as full while they lasted.
	ReservedBytes int64
	// LastBytes of those are only for what gives its room back. Runs that leave the journal do not, until Pebble has been compacted.
	LastBytes int64
	// JournalOverdraftBytes beyond the quota are for Pebble's compaction alone, which gives back at once all that it takes.
	JournalOverdraftBytes int64
	// Scarce says that even a little garbage is worth a compaction.
	Scarce bool
	// Exhausted says that any is. Nothing more will be deleted until there is more room.
	Exhausted bool
	// SpareBytes of the files of deleted runs may be kept for new ones to overwrite, and as many of deleted segments.
	SpareBytes int64
	// TreeBytes is the size in the journal at which a tree's runs go to a file, whatever memory there is.
	TreeBytes int64
	// JournalBytes, unless it is zero, replaces the journal's share of memory. Tests have too little data to fill that.
	JournalBytes int64
	// MergeBytes, unless it is zero, bounds a merge as a full disk would. Tests have too little data to need a pass.
	MergeBytes int64
}

// planner is how a Store chooses its compactions.
type planner struct {
	policy      atomic.Pointer[Policy]
	quota       room.Quota
	pebbleClaim pebbleClaim

	journalBytes atomic.Int64 // of all trees
	deletedBytes atomic.Int64 // from the journal, since Pebble was last compacted
	pebbleBytes  atomic.Int64 // on disk, at the last Reclaim
	outdated     atomic.Bool  // the list must be made again

	// pilingUp says that runs are coming faster than they are merged, in some tree whose look-ups must test them all.
	pilingUp atomic.Bool
	// longMerges counts the compactions under way that read more than longMergeFiles of full size.
	longMerges atomic.Int32

	listMu     sync.Mutex
	list       []candidate // the most pressing last
	reviewedAt uint64      // the plan of the warm-up at the last reviewRecentKeys
}

type candidate struct {
	*Range
	tree         Tree
	journalBytes int64
	dueBytes     int64 // at which its runs leave the journal, whatever memory there is
	evict        bool
	keepsSegment bool   // that is overdue
	file         uint64 // to be rewritten in a pass, or zero
	needed       int64  // for that, or for a wasteful tree

	// These are for a wasteful tree.
	files    []layer
	failures int
}

// SetPolicy should be called about twice a second. The store then looks for compactions afresh.
func (s *Store) SetPolicy(p Policy) {
	s.policy.Store(&p)
	s.quota.Set(p.QuotaBytes)
	s.outdated.Store(true)
}

// Quota returns what is left of the policy's.
func (s *Store) Quota() *room.Quota { return &s.quota }

func (s *Store) mergeQuota() int64 {
	p := s.policy.Load()
	return min(max(0, s.quota.Unclaimed()-p.ReservedBytes), cmp.Or(p.MergeBytes, math.MaxInt64))
}

// fileBytes returns the size at which runs are cut.
func (s *Store) fileBytes() int64 { return cmp.Or(s.cfg.FileBytes, defaultFileBytes) }

// RoomNeeded returns the quota without which the journal's garbage could not be dropped. It goes only when all that lives there has been copied.
func (s *Store) RoomNeeded() int64 {
	if claim := s.pebbleClaim.Load(); claim != nil {
		return claim.Left()
	}
	return s.journalBytes.Load()
}

// JournalBytes returns what RoomNeeded would be if no copy of the journal were under way.
func (s *Store) JournalBytes() int64 { return s.journalBytes.Load() }

// claimForPebble sets aside the room for a copy of the journal, or returns nil.
func (s *Store) claimForPebble() *room.Claim {
	return s.quota.Overdraw(s.journalBytes.Load(), s.policy.Load().JournalOverdraftBytes)
}

func (s *Store) journalMemory() int64 {
	return cmp.Or(s.policy.Load().JournalBytes, max(s.cfg.MemoryBytes/journalShare, 4<<20))
}

// journalBudget shrinks as the disk fills, since Pebble needs as much space again to give any of it back.
func (s *Store) journalBudget() int64 {
	return min(s.journalMemory(), max(s.policy.Load().QuotaBytes/4, 1<<20))
}

// CompactionUrgent reports whether compactions should no longer yield to other work.
//
// Putting a merge off saves nothing, and each run that waits makes every look-up dearer. If merges only yielded, a busy
// node would get busier by its own backlog, and would not recover when the load had passed.
func (s *Store) CompactionUrgent() bool { return s.pilingUp.Load() || s.journalIsOverBudget() }

func (s *Store) journalIsOverBudget() bool { return s.journalBytes.Load() > s.journalBudget()*9/8 }

// CompactionStepsPerTurn returns how many Steps a compaction should take before it lets other work run.
//
// Other tasks keep a processor for up to a hundred times as long as one Step. So a compaction that merely took its turn
// would get a hundredth of a busy node's time, and the journal would fill however quick the disk. The turns therefore
// grow with the journal's excess, until the compactions have taken enough of the processors from the writes.
func (s *Store) CompactionStepsPerTurn() int {
	const stepsPerShare, mostSteps = 64, 64
	share := s.journalMemory()
	excessBytes := max(s.journalBytes.Load()-share*9/8, 0)
	return int(min(1+excessBytes*stepsPerShare/share, mostSteps))
}

// CompactionBehind reports whether compactions are so far behind that work in bulk should wait.
func (s *Store) CompactionBehind() bool { return s.journalBytes.Load() > s.journalMemory()*3/2 }

// WriteStalled reports whether compactions are so far behind that no write which begins something should be taken, if the
// journal had so many more bytes.
func (s *Store) WriteStalled(moreBytes int64) bool {
	return s.journalBytes.Load()+moreBytes > s.stallBytes()
}

// JournalFull reports whether the journal has also used the room beyond that, which is for the writes that end
// something. Those add to it like any other, so now all must wait.
func (s *Store) JournalFull() bool { return s.journalBytes.Load() > s.stallBytes()+s.journalMemory()/8 }

// stallBytes is twice the journal's share, and room for the largest value with its change. On a small node, that one
// write would otherwise take the journal from behind to stalled.
func (s *Store) stallBytes() int64 {
	return 2*s.journalMemory() + min(2*command.MaxValueBytes, s.journalMemory()/2)
}

// noteGrowth is told a tree's size in the journal after a save, lest the next Policy come too late.
func (s *Store) noteGrowth(journalBytes int64) {
	if journalBytes >= s.policy.Load().TreeBytes || s.journalIsOverBudget() {
		s.outdated.Store(true)
	}
}

// MayHaveWork reports whether NextCompaction has anything new to consider.
func (s *Store) MayHaveWork() bool { return s.outdated.Load() }

// NextCompaction begins one that is due, or returns nil. Several may be under way at once.
func (s *Store) NextCompaction() *Compaction {
	s.listMu.Lock()
	defer s.listMu.Unlock()
	for listed := false; ; {
		if len(s.list) == 0 && !listed && s.outdated.Swap(false) {
			s.list, listed = s.candidates(), true
		}
		if len(s.list) == 0 {
			return nil
		}
		last := len(s.list) - 1
		next := s.list[last]
		s.list = slices.Delete(s.list, last, last+1)
		if c := next.start(); c != nil {
			return c
		}
	}
}

// Eviction begins the compaction that frees the most memory, and reads no file. It returns nil if the disk has no room
// for that, or if other compactions have all the trees that are worth a file.
func (s *Store) Eviction() *Compaction {
	s.mu.Lock()
	ranges := slices.Clone(s.ranges)
	s.mu.Unlock()
	largest := candidate{journalBytes: s.meanJournalBytes(len(ranges))}
	if !s.hasRoomToEvict(largest.journalBytes) {
		return nil
	}
	for _, r := range ranges {
		for t := range trees {
			layers := r.trees[t].current()
			if bytes := sum(layers[:leading(layers, false)]).journalBytes; bytes > largest.journalBytes && !r.damaged {
				largest = candidate{Range: r, tree: t, journalBytes: bytes}
			}
		}
	}
	if largest.Range == nil {
		return nil
	}
	return largest.evictAlone(largest.tree)
}

// meanJournalBytes is what a tree has in the journal on average, in a store of so many ranges.
func (s *Store) meanJournalBytes(ranges int) int64 {
	return s.journalBytes.Load() / int64(ranges*int(trees)+1)
}

func (s *Store) hasRoomToEvict(bytes int64) bool {
	return bytes <= s.quota.Unclaimed()-s.policy.Load().LastBytes
}

func (c candidate) start() *Compaction {
	if c.damaged {
		return nil
	}
	if c.file != 0 {
		return c.rewrite(c.tree, c.file, c.needed)
	}
	if c.keepsSegment {
		return c.leaveSegments(c.tree)
	}
	return c.compact(c.tree, c.evict)
}

// candidates lists the next file of the passes, the trees that are wasteful or crowded, and then those that must
// leave memory for the journal to fit its budget. Those are the largest, so that each file is worth its syncs.
func (s *Store) candidates() []candidate {
	s.mu.Lock()
	ranges := slices.Clone(s.ranges)
	s.mu.Unlock()
	s.reviewRecentKeys(ranges)
	var wasteful, crowded, inMemory []candidate
	excess, treeBytes := -s.journalBudget(), s.policy.Load().TreeBytes
	smallest := int64(math.MaxInt64)
	if s.journalBytes.Load() > s.journalBudget() {
		smallest = s.meanJournalBytes(len(ranges))
	}
	quota, overdue := s.mergeQuota(), s.overdueSegment()
	var mayPass []candidate
	isAnyOverdue := false
	for _, r := range ranges {
		r.mu.Lock()
		for t := range trees {
			if r.outgrown(t, quota) {
				r.beginPass(t)
			}
			layers := r.trees[t].current()
			c := candidate{Range: r, tree: t, journalBytes: sum(layers[:leading(layers, true)]).journalBytes}
			c.dueBytes = treeBytes * r.journalShares(t)
			excess, isAnyOverdue = excess+c.journalBytes, isAnyOverdue || r.overdue(t)
			due := r.needsFullCompaction(t)
			if due || r.trees[t].splits > 0 || r.trees[t].pass.begun() {
				mayPass = append(mayPass, c)
			}
			if due {
				c.files, c.needed, c.failures = filesOf(layers), r.liveBytes(t), r.trees[t].failures
				// They may be larger than they look, and a pass is sure to end. But ids that are all forgotten need less room than that.
				if c.failures > 0 && (t == Rows || quota > 2*s.fileBytes()) {
					c.needed = sum(layers).bytes
				}
				wasteful = append(wasteful, c)
			} else if c.keepsSegment = r.trees[t].keepsSegment(overdue); c.keepsSegment || r.crowded(t) {
				c.evict, excess = true, excess-c.journalBytes
				crowded = append(crowded, c)
			} else if c.journalBytes >= min(smallest, c.dueBytes) {
				inMemory = append(inMemory, c)
			}
		}
		r.mu.Unlock()
	}
	if !isAnyOverdue {
		s.pilingUp.Store(false)
	}
	wasteful, putOff := choose(wasteful, quota)
	for _, c := range putOff {
		c.mu.Lock()
		if c.gainsByPass(c.tree) {
			c.beginPass(c.tree)
		}
		c.keepsSegment = c.trees[c.tree].keepsSegment(overdue)
		c.mu.Unlock()
		if c.keepsSegment {
			crowded = append(crowded, c)
		} else if c.journalBytes >= min(smallest, c.dueBytes) {
			inMemory = append(inMemory, c)
		}
	}
	slices.SortStableFunc(inMemory, func(a, b candidate) int { return cmp.Compare(a.journalBytes, b.journalBytes) })
	first := len(inMemory)
	for first > 0 && (excess > 0 || inMemory[first-1].journalBytes >= treeBytes) {
		first--
		inMemory[first].evict, excess = true, excess-inMemory[first].journalBytes
	}
	return slices.Concat(nextOfPasses(mayPass, quota), wasteful, crowded, inMemory[first:])
}

// journalShares returns how many times Policy.TreeBytes a tree may have in the journal, while there is memory to spare.
// The History waits until it nearly fills a file, since no later merge will. So do runs that are covered, since they
// cost no look-up anything. The range must be locked.
func (r *Range) journalShares(t Tree) int64 {
	if t == History {
		return defaultFileBytes/DefaultTreeBytes - 1
	}
	layers := r.trees[t].current()
	if n := leading(layers, false); n > 0 && r.trees[t].recency.coverage().covers(&layers[n-1]) {
		return defaultFileBytes / DefaultTreeBytes
	}
	return 1
}

// crowded reports whether look-ups in a tree must test many runs in memory, which are too large for a save to merge.
// A restart leaves a run for every save in the journal. The range must be locked.
func (r *Range) crowded(t Tree) bool {
	const maxRuns = 16
	layers := r.trees[t].current()
	inMemory := layers[:leading(layers, false)]
	return r.isSearched(t) && r.trees[t].recency.coverage().uncovered(inMemory) > maxRuns && !sum(inMemory).small()
}

// overdue reports whether a tree's runs in memory should long have gone to a file. The range must be locked.
func (r *Range) overdue(t Tree) bool {
	layers := r.trees[t].current()
	waitingBytes := sum(layers[:leading(layers, false)]).journalBytes
	return t != History && waitingBytes/(r.journalShares(t)+1) >= r.store.policy.Load().TreeBytes || r.crowded(t)
}

// choose returns the wasteful trees to compact next, the first last, and those that must make do with a pass.
//
// The parts of a split share their parent's files, and copying out of those frees nothing until all have
// done so. So they go one family after another, and a family begins only if there is room for it to end.
func choose(wasteful []candidate, quota int64) (chosen, putOff []candidate) {
	const most = 16 // so that memory is soon looked at again
	sharers, familyGrowth := map[uint64]int{}, map[uint64]int64{}
	for _, c := range wasteful {
		for _, l := range c.files {
			sharers[l.Number]++
		}
	}
	growth := func(c candidate) int64 {
		freed := c.journalBytes
		for i := range c.files {
			if l := &c.files[i]; sharers[l.Number] <= 1 {
				freed += l.Bytes
			}
		}
		return max(0, c.needed-freed)
	}
	for _, c := range wasteful {
		familyGrowth[c.family()] += growth(c)
	}
	left, fits := quota, map[uint64]bool{}
	for _, family := range slices.Sorted(maps.Keys(familyGrowth)) {
		if familyGrowth[family] <= left {
			left, fits[family] = left-familyGrowth[family], true
		}
	}
	for _, c := range wasteful {
		if c.needed > quota || c.needsPass() || growth(c) > 0 && !fits[c.family()] {
			putOff = append(putOff, c)
		} else {
			chosen = append(chosen, c)
		}
	}
	// Those that have proved larger than they look must not keep the others waiting.
	slices.SortStableFunc(chosen, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.failures, a.failures), cmp.Compare(b.family(), a.family()))
	})
	return chosen[max(0, len(chosen)-most):], putOff
}

// family is the number of a wasteful tree's oldest file, or zero.
func (c candidate) family() uint64 {
	if len(c.files) == 0 {
		return 0
	}
	return c.files[len(c.files)-1].Number
}

// Bytes returns the store's size on disk, with Pebble's part as of the last Reclaim.
func (s *Store) Bytes() int64 {
	return s.pebbleBytes.Load() + s.segments.fileBytes.Load() + s.folder.Bytes()
}

// Sweep deletes the files that nothing needs. Unlike Reclaim it never waits for Pebble, which may be waiting for their space.
// It also gives the indexes their present share of memory.
func (s *Store) Sweep() error {
	s.folder.SetIndexLimit(s.indexBudget())
	spareBytes := s.policy.Load().SpareBytes
	s.folder.KeepSpares(spareBytes)
	s.segments.spares.SetLimit(spareBytes)
	return errors.Join(s.folder.Sweep(), s.segments.sweep())
}

// indexBudget is the memory for the indexes and filters of files.
//
// A node with few ranges has little in its journal, and lends the indexes as much again as their own share. That loan
// shrinks twice as fast as the journal grows, so the two together never take more than they could without it.
func (s *Store) indexBudget() int64 {
	const leastBytes = 4 << 20
	share := s.cfg.MemoryBytes / indexShare
	return cmp.Or(s.cfg.IndexBytes, max(share, 2*(share-s.journalBytes.Load()), leastBytes))
}

// Reclaim sweeps, and gives back the space of the journal's deleted runs if they are many.
// It may take seconds. It should be called about twice a second, and calls must not overlap.
func (s *Store) Reclaim() error {
	err := s.Sweep()
	live, deleted := s.journalBytesInPebble(), s.deletedBytes.Load()
	// All that is live must be copied. With room to spare, that waits until it adds only a third to what was written.
	const ampleShare = 8
	p := s.policy.Load()
	worthwhile := max(live, 32<<20, min(3*live, p.QuotaBytes/ampleShare))
	if p.Exhausted {
		worthwhile = 64 << 10
	} else if p.Scarce {
		worthwhile = max(live/4, 64<<10)
	}
	claim := s.claimForPebble()
	claim.Release() // Pebble makes its own
	if deleted > worthwhile && claim != nil && err == nil {
		err = s.db.Compact(context.Background(), []byte{0}, []byte{0xff}, false)
		if err == nil {
			s.deletedBytes.Add(-deleted)
		}
	}
	s.pebbleBytes.Store(int64(s.db.Metrics().DiskSpaceUsage()))
	return err
}
