package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/ticker"
	"github.com/larchkv/larch/internal/multiraft/dormant"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// This file is a node's own part in beginning a lineage.

// planFile holds the plan for which a frozen node is prepared. Its name is part of the disk format.
const planFile = "recovery-plan"

// Folder is a member's open store, on which no replica is running. Its methods wait for the disk, and calls must not
// overlap.
type Folder struct {
	Store   *datadir.Store
	Runtime sched.Runtime

	filling filling

	surveyed bool // the rest is known, and stays so until the store is opened again
	holdings []Holding
	cache    *directory.Cache
}

// Describe adds to a report what the folder holds, and what it knows of its cluster.
func (f *Folder) Describe(r *Report) error {
	if err := f.survey(); err != nil {
		return err
	}
	own, _ := f.cache.Fleet().Node(r.ID)
	r.Past = directory.Past{
		Lineage: f.Store.Identity().Lineage, History: f.Store.History(),
		Recorded: own.Store.Incarnation, Met: f.cache.Met(f.Store.Incarnations()),
		Build: f.Store.Build(), Active: f.cache.Formats().Active,
	}
	r.Records, r.Holdings = f.cache.Records(""), f.holdings
	p, err := f.Prepared()
	if p != nil {
		r.Prepared = p.Head
	}
	if err == nil {
		r.Occupied, err = f.occupied()
	}
	return err
}

func (f *Folder) survey() error {
	if f.surveyed {
		return nil
	}
	saved, err := directory.Load(f.Store, f.Store.Identity().Cluster)
	if err != nil {
		return err
	}
	replicas, err := dormant.Open(f.Store, f.Runtime)
	if err != nil {
		return err
	}
	holdings, records, err := replicas.Survey()
	if err != nil {
		f.Store.Fail(err) // the state is no longer what the store lists, and any damage must be noted
		return err
	}
	tentative, err := f.tentativeLineage()
	if err != nil {
		return err
	}
	for _, h := range holdings {
		if !foundedIn(tentative, h.Range) {
			f.holdings = append(f.holdings, Holding{Holding: h})
		}
	}
	f.cache, f.surveyed = directory.Merge(records, saved.Records("")), true
	return nil
}

// Prepared returns the plan that the folder has saved in its present freeze, or nil.
func (f *Folder) Prepared() (*Plan, error) {
	data, err := f.Store.ReadFile(planFile)
	if len(data) == 0 {
		return nil, err
	}
	in := wire.Read(data)
	p := ReadPlan(&in)
	if in.Err() != nil || !f.fits(p) {
		return nil, in.Err()
	}
	return p, nil
}

// fits reports whether a plan was made from the report that this folder gave in its present freeze.
func (f *Folder) fits(p *Plan) bool {
	freeze, frozen := f.Store.Frozen()
	return frozen && slices.Contains(p.Survivors, Survivor{f.Store.Identity().Node, freeze.Nonce})
}

// Prepare takes that step.
func (f *Folder) Prepare(p *Plan) error {
	if !f.fits(p) || p.Lineage.Generation() <= f.Store.Identity().Lineage.Generation() {
		return errors.New("this node has changed since the plan was made")
	}
	if err := f.checkSources(p); err != nil {
		return err
	}
	if err := f.secureFilled(p); err != nil {
		return err
	}
	return f.Store.WriteFile(planFile, p.Append(nil))
}

// checkSources reads through each replica here from which the plan founds a range, since all its fellows will be erased.
// Later reports show those that are damaged.
func (f *Folder) checkSources(p *Plan) error {
	sources := map[keyspace.RangeID]bool{}
	for _, founded := range p.Founded {
		if _, here := founded.Range.On(f.Store.Identity().Node); here {
			sources[founded.From] = true
		}
	}
	if err := f.survey(); err != nil {
		return err
	}
	metas, err := f.Store.State.Metas() // the survey may have applied splits and merges
	if err != nil {
		return err
	}
	var refusal error
	for i := range metas {
		id := metas[i].Range.ID
		if !sources[id] {
			continue
		}
		if damaged, err := f.Store.ReadThrough(&metas[i]); err != nil {
			return err
		} else if damaged {
			f.noteDamaged(id)
			refusal = fmt.Errorf("this node's replica of r%d is damaged", id)
		}
	}
	return refusal
}

func (f *Folder) noteDamaged(id keyspace.RangeID) {
	f.holdings = slices.Clone(f.holdings) // an earlier report may still be in use
	for i := range f.holdings {
		if h := &f.holdings[i]; h.Range.ID == id {
			h.Damaged = true
		}
	}
}

// Commit takes that step. The plan is applied when the store is next opened: see Resume.
func (f *Folder) Commit(lineage keyspace.Lineage) error {
	p, err := f.Prepared()
	if p == nil || p.Lineage != lineage {
		return cmp.Or(err, errors.New("this node is not prepared for that plan"))
	}
	return f.Store.EnterLineage(p.Cluster, p.Lineage)
}

// Thaw takes that step. If the folder is prepared, the caller must name the lineage, knowing that nobody can enter it.
func (f *Folder) Thaw(abandoned keyspace.Lineage) error {
	p, err := f.Prepared()
	if err != nil {
		return err
	}
	if p != nil && (p.Lineage != abandoned || p.Lineage == f.Store.Identity().Lineage) {
		return errors.New("this node has saved a plan that others may have carried out")
	}
	return f.Store.Thaw()
}

// Resume applies the plan of a folder that has just been opened, if it has entered that plan's lineage, and then thaws
// it. A crash at any point leaves all this to be done again.
func (f *Folder) Resume() error {
	if err := f.eraseTentative(); err != nil {
		return err
	}
	self := f.Store.Identity()
	if _, frozen := f.Store.Frozen(); !frozen {
		return nil
	}
	p, err := f.Prepared()
	if p == nil || p.Lineage != self.Lineage {
		return err
	}
	content := directory.FirstContent(p.Lineage.Generation(), p.Records, p.ranges())
	replicas, err := dormant.Open(f.Store, f.Runtime)
	if err != nil {
		return err
	}
	if err := replicas.Found(p.foundingsOn(self.Node, content), p.keeper()); err != nil {
		return err
	}

	here := map[keyspace.RangeID]keyspace.ReplicaID{}
	for _, meta := range f.Store.Metas {
		ours, _ := meta.Range.On(self.Node)
		here[meta.Range.ID] = ours.Replica
	}
	taker := func(e keyspace.Excuse) keyspace.ReplicaID {
		if e.Node == self.Node {
			return 0
		}
		return here[e.Range]
	}
	if err := directory.Reset(f.Store, p.Cluster, content); err != nil {
		return err
	}
	if err := f.Store.SaveExcuses(p.Excuses, taker); err != nil {
		return err
	}
	return f.Store.Thaw()
}

func (p *Plan) foundingsOn(node keyspace.NodeID, content []command.Record) (mine []dormant.Founding) {
	founded := directory.Merge(p.Records)
	active := founded.Formats().Active
	first, _ := ticker.Parse(founded.Record(ticker.RecordName))
	for _, f := range p.Founded {
		if _, member := f.Range.On(node); !member {
			continue
		}
		founding := dormant.Founding{Range: f.Range, From: f.From, Committed: f.Committed, Format: active}
		if f.Range.IsDirectory() {
			founding.Records = content
		} else if f.Loss != NoLoss {
			founding.LostIn = first.Now.Generation()
		}
		mine = append(mine, founding)
	}
	return mine
}

// keeper returns a function that reports whether a replica with some descriptor goes on.
func (p *Plan) keeper() func(*keyspace.Descriptor) bool {
	kept := map[keyspace.RangeID]bool{}
	for _, d := range p.Kept {
		kept[d.ID] = true
	}
	var founded keyspace.Map[bool]
	for _, f := range p.Founded[1:] {
		founded.Put(f.Range.Span, true)
	}
	// A frozen replica of a range that has ended stays too, for its left neighbour here to absorb.
	return func(d *keyspace.Descriptor) bool {
		return (kept[d.ID] || kept[d.Freeze.Left]) && !overlaps(&founded, d.Span)
	}
}
