package host

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/multiraft/snapshot"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A shortcut is a snapshot that spares a follower the applying of entries which it has in its log.
//
// Replaying takes processors, and a snapshot takes the link and the disk. No node knows beforehand which will be
// quicker, so the two race: the follower asks for a shortcut, and goes on replaying. A shortcut that is overtaken is
// given up. One that arrives takes the place of the entries that it covers, in the apply queue. The replica does not
// stop and its log does not change, so it votes and acknowledges throughout, and its leader's raft knows nothing of it.
// See journal/shortcuts.md.

const (
	// copyCheapness is about how many bytes of files are copied in the processor time that replays one byte of the log.
	copyCheapness = 64
	// largeShortcutsAtOnce keep a link and a disk busy. More would only arrive later, with more to replay after them.
	// A snapshot that is not large counts as a part of one, and at least as leastShortcutBytes.
	largeShortcutsAtOnce, leastShortcutBytes = 4, snapshot.LargeBytes / 8
)

// shortcuts chooses the followers that ask for one. It belongs to the janitor's pass.
type shortcuts struct {
	host    *Host
	replays map[*group]replayStart // of the followers that had a backlog at the last pass, and no snapshot on its way
}

// replayStart is when a follower was first seen to have its present backlog, and what it had applied by then.
type replayStart struct {
	at      time.Duration
	applied uint64
}

// outlasts reports whether a replay will take so much longer, at its pace so far. A tenth of that time shows the pace.
func (r replayStart) outlasts(more time.Duration, s *Status, now time.Duration) bool {
	done, left, lasted := float64(s.Applied-r.applied), float64(s.Committed-s.Applied), now-r.at
	return lasted >= more/10 && left*lasted.Seconds() >= done*more.Seconds()
}

// review asks for the shortcuts that skip the most entries for their size, as far as there are places for them.
func (c *shortcuts) review() {
	h, before := c.host, c.replays
	if c.replays = nil; h.memory.applyBacklog.Load() == 0 {
		return
	}
	type candidate struct {
		group   *group
		bytes   int64
		benefit float64
	}
	var candidates []candidate
	now, placesBytes := h.cfg.Runtime.Now(), int64(largeShortcutsAtOnce*snapshot.LargeBytes)
	placeOf := func(bytes int64) int64 { return min(max(bytes, leastShortcutBytes), snapshot.LargeBytes) }
	c.replays = map[*group]replayStart{}
	for _, g := range h.ranges.all() {
		if !g.hasBacklog.Load() || !g.follows() || g.id == keyspace.DirectoryRange || g.Format() < formats.V12 {
			continue
		}
		s := g.status()
		if h.ranges.isReceiving(g.id) {
			placesBytes -= placeOf(s.DiskBytes)
			continue
		}
		start, wasWatched := before[g]
		if !wasWatched || start.applied > s.Applied {
			start = replayStart{now, s.Applied}
		}
		c.replays[g] = start
		benefit := float64(s.UnappliedBytes) * copyCheapness / float64(max(s.DiskBytes, 1))
		published := g.Published()
		changesAhead := published != nil && published.Epoch > s.Range.Epoch // which no shortcut may skip
		if !changesAhead && start.outlasts(h.cfg.LongReplay, &s, now) && benefit > 1 {
			candidates = append(candidates, candidate{g, s.DiskBytes, benefit})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.benefit, a.benefit) })
	for _, next := range candidates {
		// A shortcut is only good to have, and costs the sender much more if its files do not fit here as they are.
		if placesBytes > 0 && !h.disk.Tight() && next.bytes <= h.cfg.Store.State.RoomForFiles() {
			placesBytes -= placeOf(next.bytes)
			next.group.do((*replica.Replica).AskForShortcut)
		}
	}
}

// sendShortcut answers ShortcutWanted, unless that member is being sent one. It runs in a step.
func (g *group) sendShortcut(id keyspace.ReplicaID) {
	to, isMember := g.desc.Load().Member(id)
	if !isMember || slices.Contains(g.shortcutsTo, id) {
		return
	}
	g.shortcutsTo = append(g.shortcutsTo, id)
	g.sendSnapshot(to, snapshot.Size{}, func(snapshot.Outcome) {
		g.post(func() {
			g.shortcutsTo = slices.DeleteFunc(g.shortcutsTo, func(other keyspace.ReplicaID) bool { return other == id })
		})
	})
}

// takeShortcut puts a snapshot in the place of the committed entries that it covers, and reports whether it could.
// It runs in a step.
//
// The new state is exactly what those entries would have made, so it becomes durable as theirs would have: by the next
// flush, before which the log is not trimmed.
func (g *group) takeShortcut(st *statedb.Staging, done func()) bool {
	if g.phase != running || g.id == keyspace.DirectoryRange {
		return false
	}
	w := g.replica.Skip(st.Meta.Applied, st.Meta.Range.Epoch)
	if w == nil {
		return false
	}
	h, a := g.host, &g.applier
	a.do(func() (err error) {
		if a.machine != nil {
			a.takeMachine().Close()
			if a.machine, err = h.ingest(st); err != nil {
				return err
			}
			h.cfg.Observer.Event(observe.ShortcutTaken, g.id)
			rows := a.machine.Shared()
			a.shared.Store(rows)
			g.post(func() { // in the step that takes the Work back or an earlier one, and so before any read
				if g.rows = rows; a.leads() {
					rows.SetServed(true)
				}
			})
			a.showProgress()
			a.handBack(w)
		}
		h.flusher.Shortly(done)
		return nil
	})
	return true
}
