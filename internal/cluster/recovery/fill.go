package recovery

import (
	"errors"
	"fmt"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/multiraft/dormant"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file is a node's own part in a restore.
//
// The ranges that a frozen folder is sent are tentative until it enters their lineage. They are never reported and
// never run. Whenever the folder is opened without a plan, they are erased.

// fillFile names the lineage of the tentative ranges. It is written before the first, and is part of the disk format.
const fillFile = "restore-lineage"

// maxIntakes bounds the ranges that are arriving at once, each with an open file. One more is refused.
const maxIntakes = 64

// filling is what a folder has been sent since it was opened.
type filling struct {
	lineage   keyspace.Lineage
	arriving  map[keyspace.RangeID]*statedb.Intake
	installed map[keyspace.RangeID]bool
}

// Fill takes that step.
func (f *Folder) Fill(o Order) error {
	freeze, frozen := f.Store.Frozen()
	if !frozen || freeze.Nonce != o.Nonce || o.Lineage.Generation() <= f.Store.Identity().Lineage.Generation() {
		return errors.New("another larch restore or larch recover has taken this node over")
	}
	if f.filling.lineage == 0 {
		if err := f.Store.WriteFile(fillFile, wire.Uint(nil, o.Lineage)); err != nil {
			return err
		}
		f.filling = filling{o.Lineage, map[keyspace.RangeID]*statedb.Intake{}, map[keyspace.RangeID]bool{}}
	}
	if space, err := f.Store.CheckSpace(); err == nil && space.RoomFor(datadir.Keeping) < 0 {
		return errors.New("this node's disk is too small for its share of the backup")
	}
	intake := f.filling.arriving[o.Range]
	if intake == nil {
		return f.beginIntake(o)
	}
	installed, err := intake.Take(o.Parcel)
	if installed || err != nil {
		intake.Discard()
		delete(f.filling.arriving, o.Range)
		f.filling.installed[o.Range] = err == nil
	}
	return err
}

func (f *Folder) beginIntake(o Order) error {
	intake, err := f.Store.State.BeginIntake(o.Parcel)
	switch {
	case err != nil:
		return fmt.Errorf("this node lacks the beginning of r%d, as after a restart", o.Range)
	case intake.Meta.Range.ID != o.Range || !foundedIn(f.filling.lineage, intake.Meta.Range):
		return fmt.Errorf("%v is no range of this restore", intake.Meta.Range)
	case f.Store.State.Range(o.Range) != nil:
		return fmt.Errorf("this node has r%d already", o.Range)
	case len(f.filling.arriving) == maxIntakes:
		return errors.New("too many ranges are arriving at once")
	}
	f.filling.arriving[o.Range] = intake
	return nil
}

func foundedIn(lineage keyspace.Lineage, d *keyspace.Descriptor) bool {
	return lineage != 0 && keyspace.GenerationOf(d.Epoch) == lineage.Generation()
}

// secureFilled makes durable the restored ranges that a plan gives this node. It fails if any is missing.
func (f *Folder) secureFilled(p *Plan) error {
	for _, founding := range p.foundingsOn(f.Store.Identity().Node, nil) {
		if id := founding.Range.ID; founding.From == id && !f.filling.installed[id] {
			return fmt.Errorf("this node lacks r%d of the backup, as after a restart", id)
		}
	}
	if f.filling.lineage == 0 {
		return nil
	}
	return f.Store.State.Flush()
}

// tentativeLineage returns the lineage of the folder's tentative ranges, or zero if it can have none.
func (f *Folder) tentativeLineage() (keyspace.Lineage, error) {
	data, err := f.Store.ReadFile(fillFile)
	if len(data) == 0 {
		return 0, err
	}
	in := wire.Read(data)
	if lineage := keyspace.Lineage(in.Uint()); lineage.Generation() > f.Store.Identity().Lineage.Generation() {
		return lineage, nil
	}
	return 0, in.Err()
}

// eraseTentative erases what a restore has sent a folder that has just been opened, unless it has saved the plan.
func (f *Folder) eraseTentative() error {
	lineage, err := f.tentativeLineage()
	if lineage == 0 {
		return err
	}
	if p, err := f.Prepared(); err != nil || p != nil && p.Lineage == lineage {
		return err
	}
	replicas, err := dormant.Open(f.Store, f.Runtime)
	if err != nil {
		return err
	}
	if err := replicas.Found(nil, func(d *keyspace.Descriptor) bool { return !foundedIn(lineage, d) }); err != nil {
		return err
	}
	return f.Store.WriteFile(fillFile, nil)
}

// occupied reports whether any of the surveyed holdings has a row, or will once the rest of its log is applied.
func (f *Folder) occupied() (found bool, err error) {
	for _, h := range f.holdings {
		if h.Range.IsDirectory() || found || err != nil {
			continue
		}
		if h.TailMayAddRows {
			return true, nil
		}
		bounds := statedb.Rows.Bounds(h.Range.Span)
		err = f.Store.State.Range(h.Range.ID).Scan(statedb.Rows, bounds, func(_, _ []byte) bool {
			found = true
			return false
		})
		if statedb.Corrupt(err) { // a page that cannot be read may have rows
			return true, nil
		}
	}
	return found, err
}
