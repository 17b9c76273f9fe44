package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/statemachine/rollforward"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file checks what a restore rests on: that no state changes without being in the history.
//
// It takes images of random replicas at random moments. Each is compared with an earlier image of its keys, from any
// replica, which is rolled forward to its logical time by the changes that a sweep gives.

// A takenImage is an image that has been copied out of its node, as a backup would.
type takenImage struct {
	*statedb.Image
	cluster uint64
	lineage keyspace.Lineage
}

// planRestores adds that to the fault phase.
func (r *run) planRestores() {
	const images = 24
	r.repeat(r.plan.length/images, func() {
		m := r.Any()
		if replicas := m.Replicas(); len(replicas) > 0 {
			if d := world.Pick(r.World, replicas...).Range; !d.IsDirectory() {
				r.takeImage(m, d.ID)
			}
		}
	})
}

func (r *run) takeImage(m *cluster.Machine, id keyspace.RangeID) {
	m.Do(func(member *core.Member) {
		member.Host.Image(id, func(image *statedb.Image) {
			if image == nil {
				return
			}
			copied, err := copyImage(image)
			if image.Close(); err == nil { // the disk may have been harmed
				r.After(0, func() { r.restoreTo(m, takenImage{copied, member.Cluster, member.Lineage}) })
			}
		})
	})
}

func copyImage(image *statedb.Image) (_ *statedb.Image, err error) {
	outline, count := image.Outline()
	parts := make([][]byte, count)
	for i := range parts {
		if parts[i], err = image.Part(i); err != nil {
			return nil, err
		}
	}
	return statedb.LoadImage(outline, parts)
}

// restoreTo sweeps through a machine for the changes that lead up to an image. It gives up at any refusal.
func (r *run) restoreTo(m *cluster.Machine, later takenImage) {
	bases := slices.DeleteFunc(slices.Clone(r.images), func(base takenImage) bool {
		sameHistory := base.cluster == later.cluster && base.lineage == later.lineage
		leadsUp := later.Meta.Trimmed <= base.Meta.Logical && base.Meta.Logical < later.Meta.Logical
		return !sameHistory || !leadsUp || !base.Meta.Range.Covers(later.Meta.Range.Span)
	})
	if later.Meta.Logical > 0 {
		r.images = append(r.images, later)
	}
	if len(bases) == 0 {
		return
	}
	base, span := world.Pick(r.World, bases...), later.Meta.Range.Span
	restored := rollforward.Begin(base.Image, span, later.Meta.Logical)
	var sweep func(command.Cursor)
	sweep = func(cursor command.Cursor) {
		r.sweepOnce(m, later, cursor, func(next command.Cursor, items []command.Item) (err error) {
			for _, item := range items {
				err = cmp.Or(err, restored.Add(item))
			}
			switch {
			case err != nil:
			case cursor.Lineage == 0: // the first answer tells by what the feed knows the cluster
				cursor.Sweep = command.Sweep{Lineage: next.Lineage, From: base.Meta.Logical, To: later.Meta.Logical}
				sweep(cursor)
			case next.To != 0:
				sweep(next)
			default:
				r.restores++
				err = compareRestored(restored, *later.Image)
			}
			return err
		})
	}
	sweep(command.Cursor{Span: base.Meta.Range.Span}) // a notice lies under the first key that its range then had
}

func (r *run) sweepOnce(
	m *cluster.Machine, of takenImage, cursor command.Cursor, use func(command.Cursor, []command.Item) error,
) {
	const limit = 200
	call := &command.Call{Request: cursor.Request(command.ArchiveSweep, limit)}
	answered := func() {
		if call.Status != command.Done || call.Results[0].Code != command.OK {
			return
		}
		next, err := cursor.Next(&call.Results[0])
		if err := cmp.Or(err, use(next, call.Results[0].Items)); err != nil {
			r.Failf("restoring %v to time %d: %w", of.Meta.Range, of.Meta.Logical, err)
		}
	}
	call.Caller = command.CallerFunc(func(*command.Call) { r.After(0, answered) })
	m.Do(func(member *core.Member) {
		if member.Cluster == of.cluster && member.Lineage == of.lineage {
			member.Router.Submit([]*command.Call{call})
		}
	})
}

// compareRestored fails unless a restored range holds what the real one did, apart from what that had forgotten.
func compareRestored(restored *rollforward.Range, held statedb.Image) error {
	got, err := restored.Finish()
	if err != nil {
		return err
	}
	endsHoldsEarly := got.Meta.Clock > held.Meta.Clock+time.Millisecond
	got.Meta.Skipping.PaidTo = held.Meta.Skipping.PaidTo
	skipsOtherwise := got.Meta.Skipping.IsPending() && got.Meta.Skipping != held.Meta.Skipping
	if endsHoldsEarly || skipsOtherwise || got.Meta.Floor < held.Meta.Floor || forgetsMore(&got.Meta, &held.Meta) {
		return fmt.Errorf("it gets %+v, and had %+v", got.Meta, held.Meta)
	}
	got.Meta.Forgotten, got.Meta.Horizon, held.Meta.Floor = held.Meta.Forgotten, held.Meta.Horizon, got.Meta.Floor
	got.Meta.Sectors, got.Meta.Reprieve = held.Meta.Sectors, held.Meta.Reprieve
	for _, tree := range []statedb.Tree{statedb.Rows, statedb.IDs, statedb.Carts} {
		values := map[string][2]string{}
		for side, image := range []*statedb.Image{got, &held} {
			err = cmp.Or(err, image.Each(tree, 0, func(name, value []byte) error {
				both := values[string(name)]
				both[side] = string(value)
				values[string(name)] = both
				return nil
			}))
		}
		for _, name := range slices.Sorted(maps.Keys(values)) {
			isNonce := tree == statedb.IDs && statedb.IsNonceName([]byte(name)) // which serves only the old routers
			if both := values[name]; both[0] != both[1] && !isNonce {
				return fmt.Errorf("%q of tree %d is %q, and was %q", name, tree, both[0], both[1])
			}
		}
	}
	return err
}

// forgetsMore reports whether a restored range has forgotten more than the real one, for any key.
func forgetsMore(got, held *statedb.Meta) bool {
	keys := []string{held.Range.Start} // at which either may change
	for _, s := range slices.Concat(got.Sectors, held.Sectors) {
		keys = append(keys, s.Start, s.End)
	}
	return slices.ContainsFunc(keys, func(key string) bool {
		return held.Range.Contains(key) && got.At(key).Forgotten > held.At(key).Forgotten
	})
}
