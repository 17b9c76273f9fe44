package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file is the operator's side of larch restore, which begins a lineage whose ranges come from a backup.
//
// The nodes of an empty cluster freeze, and are then sent the new ranges. A node saves the plan only once it durably
// has all of its own, and none enters the lineage until all have saved the plan. So either every key is restored, or
// the cluster is as empty as it was.

// restoredIDGap puts the ids of restored ranges beyond any that the cluster will give out if the restore is
// cancelled. The ranges that it had been sent leave tombstones, which would bar later ranges with their ids.
const restoredIDGap = 100_000_000

// ErrOccupied refuses to restore over data.
var ErrOccupied = errors.New("the cluster is not empty: " +
	"restore into one that has just been founded with larch init, before any client writes to it")

// A Backup is what a restore fills a cluster with.
type Backup struct {
	Cluster uint64          // that it was made of
	Spans   []keyspace.Span // of the ranges, in order; they have every key between them
	Ticks   ticks.Reading   // the latest that those ranges have heard
	// Format is that of the changes which the images have taken in. It is later than their own after an upgrade.
	Format formats.Version
	// Rules are those of the cluster that it was made of.
	Rules keyrules.Set
	// Fill passes the image of each span to install, which may be called for several spans at once.
	Fill func(install func(span int, image *statedb.Image) error) error
}

// Restore fills an empty cluster, all of whose nodes must answer. If it is interrupted, it can be run again.
func (r *Run) Restore(b Backup) error {
	s, err := r.survey()
	if err != nil {
		return err
	}
	before, err := s.vacancy(b.Cluster)
	if err != nil {
		return err
	}
	lineage := before.nextLineage(keyspace.NewLineage(generationAt(r.Cluster.Now()), r.Cluster.Random()))
	frozen, err := r.freezeAndFill(before, lineage, b)
	if err != nil {
		if !r.resumeEmpty(before, lineage) {
			return fmt.Errorf("%w. Nothing was restored, and nodes may stay frozen: "+
				"run larch restore again, or larch recover --cancel to have the empty cluster back", err)
		}
		return fmt.Errorf("%w. Nothing was restored", err)
	}
	if err := r.sendInTurn(frozen, Order{Step: Commit, Lineage: lineage}); err != nil {
		return fmt.Errorf("%w; every node has its data, so run larch restore again to learn how to finish", err)
	}
	if err := r.awaitRunning(nodesOf(frozen), lineage); err != nil {
		return err
	}
	if own := before.ticks().Window; own < b.Ticks.Window {
		r.Say(fmt.Sprintf("So that no repeat counts twice, the id window grows from %v to the backup's %v.",
			own, b.Ticks.Window))
	}
	// This waits for the elections, so that the cluster serves when the command ends.
	if p, err := r.Propose(); err != nil || !p.Idle() || p.Obstacle != nil {
		r.Say("Some ranges have no leader yet; see larch status.")
	}
	return nil
}

// resumeEmpty thaws the nodes that a failed restore has frozen, and reports whether all of the cluster's then run.
func (r *Run) resumeEmpty(before *census, abandoned keyspace.Lineage) bool {
	if thawed, err := r.thaw(before, abandoned); err != nil || thawed < len(before.reports) {
		return false
	}
	return r.awaitRunning(nodesOf(before.reports), before.reports[0].Lineage) == nil
}

// vacancy returns the census of a cluster that a backup of the source may fill, or says why it may not.
func (s Survey) vacancy(source uint64) (*census, error) {
	current, unfinished, _, err := s.latestLineage()
	if err != nil {
		return nil, err
	}
	c := takeCensus(current, Options{})
	switch absent := c.absent(); {
	case current[0].Cluster == source:
		return nil, errors.New("this is the cluster that the backup was made of: restore into a new one, from larch init")
	case len(unfinished) > 0:
		return nil, fmt.Errorf("an earlier restore or recovery has taken effect, but not yet on %s: "+
			"run larch recover to finish it", Names(unfinished))
	case slices.ContainsFunc(current, func(r *Report) bool { return r.Occupied }):
		return nil, ErrOccupied
	case len(absent) > 0:
		return nil, fmt.Errorf("a restore needs every node, and there is no answer from %s", Names(idsOf(absent)))
	case c.directory.Fleet().Replicas == 0:
		return nil, errors.New("the cluster is still being founded: wait for larch init to end")
	}
	return c, nil
}

// freezeAndFill takes every step but the commit, and returns the reports of the frozen nodes.
func (r *Run) freezeAndFill(before *census, lineage keyspace.Lineage, b Backup) ([]*Report, error) {
	s, err := r.freeze(before, nil)
	if err != nil {
		return nil, err
	}
	c, err := s.vacancy(b.Cluster) // a write may have come just before the freeze
	if err != nil {
		return nil, err
	}
	rules, notes := c.directory.Fleet().InheritRules(b.Rules)
	for _, note := range notes {
		r.Say(note)
	}
	plan := c.draftRestore(lineage, b, rules)
	err = b.Fill(func(span int, image *statedb.Image) error {
		if err := cmp.Or(c.checkFormat(image.Meta.Format), c.checkFormat(max(image.Meta.Format, b.Format))); err != nil {
			return err
		}
		d := plan.Founded[1+span].Range
		var members []*Report
		for _, m := range d.Members {
			members = append(members, c.report(m.Node))
		}
		d.Automatic = image.Meta.Range.Automatic
		image.Meta.Range, image.Meta.Applied = d, statedb.InitialApplied
		return image.Deliver(func(parcel []byte) error {
			return r.Cluster.Send(members, func(to *Report) Order {
				return Order{Step: Fill, Lineage: lineage, Nonce: to.Freeze.Nonce, Range: d.ID, Parcel: parcel}
			})
		})
	})
	if err != nil {
		return nil, err
	}
	return c.reports, r.sendInTurn(c.reports, Order{Step: Prepare, Plan: plan})
}

// checkFormat says why the cluster cannot take a range of a version. An older range is switched by its leader.
func (c *census) checkFormat(v formats.Version) error {
	if active := c.directory.Formats().Active; v > active {
		return fmt.Errorf("the backup is of format %v, and the cluster of format %v: "+
			"upgrade the cluster, and run larch upgrade finalize", v, active)
	}
	return nil
}

// draftRestore returns a plan that keeps no range. The cluster keeps its id, nodes, tokens and settings. It has the
// rules from its first moment on, since it would otherwise begin to split the groups that the backup has whole.
func (c *census) draftRestore(lineage keyspace.Lineage, b Backup, rules keyrules.Set) *Plan {
	c.layout = c.layoutOfSurvivors(rules)
	p := &Plan{Head: c.head(c.reports[0].Cluster, lineage), Founded: []Founded{c.foundDirectory(lineage)}}
	for _, span := range b.Spans {
		p.Founded = append(p.Founded, Founded{Range: newRange(0, span, lineage, c.hosts(0, span, len(p.Founded)))})
	}
	records, first := c.directory.Refound(c.nodesAfter(p, Options{}), restoredIDGap+len(p.Founded), uint64(lineage))
	records = append(records, directory.AllStraysKnown(c.reports[0].Lineage)...)
	// Any backup that the cluster has had was of its empty ranges.
	records = slices.DeleteFunc(records, func(r command.Record) bool { return r.Name == directory.BackupRecord })
	p.Records = c.withNextTicks(c.directory.WithRules(records, rules), b.Ticks)
	for i := range b.Spans {
		f := &p.Founded[1+i]
		f.Range.ID = first + restoredIDGap + keyspace.RangeID(i)
		f.From = f.Range.ID
	}
	return p
}
