package archive

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file dates stretches. Logical time stalls and jumps across outages, so no sum turns it into a wall time.
// A stretch's date is instead a reading of a node's wall clock, of which two things are known:
//
//  1. Every change up to the stretch's beginning was made before the date.
//  2. Every write that was confirmed before the date lies at or before the stretch's end.
//
// The start of any of the stretch's sweeps has the first property, since every range had passed the sweep before.
// It gains the second when the history reaches the newest logical time that any range reported to that sweep.
//
// The latest restore ends where a stretch does, at one logical time. That has a caller's commands in order only if the
// ranges passed it together. So a stretch does not end with a sweep that shows signs of an outage.

// A sighting is what one whole sweep has learnt of the clocks.
type sighting struct {
	wallMs int64               // when the sweep began
	passed command.LogicalTime // no range was behind this time at wallMs
	newest command.LogicalTime // no range was beyond this time at wallMs
}

// note takes each of the sweep's replies in turn, and the time at which the sweep ends.
func (s *sighting) note(reply *adminpb.SweepReply, end command.LogicalTime) {
	if s.wallMs == 0 {
		s.wallMs = reply.BeganMs
	}
	s.newest = max(s.newest, end, command.LogicalTime(reply.Newest))
}

// A dater finds the date of the stretch that is being gathered.
type dater struct {
	date    sighting   // the latest that the history has reached, or zero
	awaited []sighting // later ones, in order

	originMs  int64 // as in the last reply
	disturbed bool  // the sweep under way has shown that the nodes' cluster times had parted
	restarts  int   // how often that has cost this stretch its sightings
}

const (
	// maxAwaited bounds the sightings. Further ones are dropped, which only makes a date earlier than it could be.
	maxAwaited = 64
	// maxRestarts keeps a wrong wall clock, which can make every sweep seem disturbed, from stopping the backup.
	maxRestarts = 2
	// clockNoiseMs is by how much two readings of the clocks may disagree without being a sign of an outage.
	clockNoiseMs = 100
)

// inspect looks for the signs of an outage in a reply to a sweep that began at a wall time: the node's cluster time has
// stalled or jumped, or a range has made one of the changes since, although the sweep ends in the past.
func (d *dater) inspect(reply *adminpb.SweepReply, beganMs int64) error {
	if shift := reply.OriginMs - d.originMs; d.originMs != 0 && max(shift, -shift) > clockNoiseMs {
		d.disturbed = true
	}
	d.originMs = reply.OriginMs
	return adminpb.EachChange(reply.Changes, func(item command.Item) error {
		change, err := statedb.DecodeChange(item)
		d.disturbed = d.disturbed || change.WallMillis > beganMs+clockNoiseMs
		return err
	})
}

// beginStretch forgets the sightings, which are too early to date the next stretch.
func (d *dater) beginStretch() { *d = dater{originMs: d.originMs, disturbed: d.disturbed} }

// add takes the sighting of a sweep, which has brought the history to a time.
func (d *dater) add(s sighting, reached command.LogicalTime) {
	if d.disturbed && d.restarts < maxRestarts {
		*d = dater{originMs: d.originMs, restarts: d.restarts + 1}
		return
	}
	d.disturbed = false
	if len(d.awaited) < maxAwaited {
		d.awaited = append(d.awaited, s)
	}
	for len(d.awaited) > 0 && d.awaited[0].newest <= reached {
		d.date, d.awaited = d.awaited[0], d.awaited[1:]
	}
}

func (d *dater) hasDate() bool { return d.date.wallMs != 0 }
