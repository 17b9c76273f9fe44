package statedb

import (
	"time"

	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// followUps are the reads that a Lookahead makes after its Run, since they depend on what that has found.
type followUps struct {
	gets    *Lookahead // nil until there has been one
	fetched sortedrun.Fetched
}

// FollowWithGet notes a GetSince of a range for which the Lookahead has Run. It copies the name. A plain Get of that
// name must not follow.
func (a *Lookahead) FollowWithGet(r *Range, name []byte, since time.Duration) {
	a.follow(r, IDs, name, since)
}

// FollowWithRow is FollowWithGet for a Get of a row. It may follow a Scout too.
func (a *Lookahead) FollowWithRow(r *Range, key []byte) { a.follow(r, Rows, key, 0) }

func (a *Lookahead) follow(r *Range, t Tree, name []byte, since time.Duration) {
	if a.followUps.gets == nil {
		a.followUps.gets = new(Lookahead)
	}
	gets := a.followUps.gets
	gets.Add(r, t, name)
	added := &gets.all[len(gets.all)-1]
	if added.Since = since; a.hasRun { // a scout must not touch the memtable
		r.trees[t].memtable.prefetch(added.Hash)
	}
}

// FollowWithScan reads the pages with which a ScanSince of such a range will begin.
func (a *Lookahead) FollowWithScan(r *Range, b Bounds, since time.Duration) {
	var usualRuns [32]*sortedrun.Run
	for _, run := range r.trees[IDs].appendRunsWithin(usualRuns[:0], b) {
		if a.followUps.fetched.Fetch(run, b.Lower, b.Upper, since) != nil {
			a.noteCold(r)
		}
	}
}

// RunFollowUps is Run for what FollowWithGet has noted.
func (a *Lookahead) RunFollowUps() {
	gets := a.followUps.gets
	if gets == nil || len(gets.all) == 0 {
		return
	}
	gets.fillPlaces()
	for i := range gets.targets {
		if t, l := &gets.targets[i], &gets.all[i]; !t.answered {
			_, t.answered = t.unsavedValue(t.tree, l.Key, l.Hash)
		}
	}
	gets.hasRun = true
	a.findOrNoteCold(&gets.lookups)
}

// ScoutFollowUps is Scout for what FollowWithRow has noted.
func (a *Lookahead) ScoutFollowUps() {
	if gets := a.followUps.gets; gets != nil && len(gets.all) > 0 {
		gets.Scout()
	}
}

// found is Lookahead.found for the follow-ups.
func (f *followUps) found(r *Range, t Tree, key []byte, hash uint64) (value []byte, known bool) {
	if f.gets == nil || !f.gets.hasRun && f.gets.adopter == nil {
		return nil, false
	}
	return f.gets.found(r, t, key, hash)
}

// fetchedPages returns those of a Lookahead, which may be nil.
func (a *Lookahead) fetchedPages() *sortedrun.Fetched {
	if a == nil {
		return nil
	}
	return &a.followUps.fetched
}

func (f *followUps) reset() {
	if f.fetched.Reset(); f.gets != nil {
		f.gets.Reset()
	}
}
