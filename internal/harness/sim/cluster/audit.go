package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/multiraft/host"
)

const auditPeriod = 100 * time.Millisecond

// audit looks at every replica now and then, and at one after each event that
// changes its standing. It holds what it sees against all that it has seen before.
type audit struct {
	c              *Cluster
	descriptors    map[numbered]*keyspace.Descriptor // by epoch
	entryTerms     map[numbered]uint64               // by index, of committed entries
	leaders        map[numbered]winner               // by term
	newest         map[keyspace.RangeID]*keyspace.Descriptor
	rules          map[int64]keyrules.Set // by version
	unjudged       map[numbered]bool      // by epoch: the descriptors whose next change need not heed regions
	regionsKnownAt map[*Machine]time.Duration
	hasLackedNodes bool // some node has been drained or given up
	due            map[*Machine]bool
	forgiven       []*Machine // were down at Forgive, and may have replicas of the past that was lost
}

// numbered is an epoch, an index or a term of one range. A reform begins a history of its own.
type numbered struct {
	id         keyspace.RangeID
	generation keyspace.Generation
	n          uint64
}

func numberIn(d *keyspace.Descriptor, n uint64) numbered {
	return numbered{d.ID, keyspace.GenerationOf(d.Epoch), n}
}

// winner is who led in a term. It names a process and not only a node, because one that wins a term twice may write two logs in it.
type winner struct {
	instance *instance
	replica  keyspace.ReplicaID
}

func (a *audit) start(c *Cluster) {
	*a = audit{
		c: c, descriptors: map[numbered]*keyspace.Descriptor{},
		entryTerms: map[numbered]uint64{}, leaders: map[numbered]winner{},
		newest: map[keyspace.RangeID]*keyspace.Descriptor{}, due: map[*Machine]bool{}, rules: map[int64]keyrules.Set{},
		unjudged: map[numbered]bool{}, regionsKnownAt: map[*Machine]time.Duration{},
	}
	var round func()
	round = func() {
		for _, m := range c.Machines {
			a.machine(m)
		}
		c.After(auditPeriod, round)
	}
	round()
}

// Forgive has the audit forget all that it has seen. It is for a story in which an operator's word is false, so that a
// range goes on without some of its past.
func (c *Cluster) Forgive() {
	a := &c.audit
	clear(a.descriptors)
	clear(a.entryTerms)
	clear(a.leaders)
	clear(a.newest)
	a.forgiven = slices.DeleteFunc(slices.Clone(c.Machines), func(m *Machine) bool { return m.Process() != nil })
}

// ForgetPlanOf has the audit forget the ranges of a plan of larch recover that took effect on these machines and on no
// others. Their folders are about to be emptied, so the cluster goes on with the ranges from before the plan.
func (c *Cluster) ForgetPlanOf(entered []keyspace.NodeID) {
	var kept keyspace.Generation
	for _, m := range c.Machines {
		if !slices.Contains(entered, m.ID) {
			kept = max(kept, m.lineage.Generation())
		}
	}
	a := &c.audit
	maps.DeleteFunc(a.descriptors, func(at numbered, _ *keyspace.Descriptor) bool { return at.generation > kept })
	maps.DeleteFunc(a.entryTerms, func(at numbered, _ uint64) bool { return at.generation > kept })
	maps.DeleteFunc(a.leaders, func(at numbered, _ winner) bool { return at.generation > kept })
	clear(a.newest)
	for _, d := range a.descriptors {
		a.noteIfNewest(d)
	}
}

func (a *audit) noteIfNewest(d *keyspace.Descriptor) {
	if newest := a.newest[d.ID]; newest == nil || newest.Epoch < d.Epoch {
		a.newest[d.ID] = d
	}
}

func (a *audit) event(m *Machine, e observe.Event, id keyspace.RangeID) {
	switch e {
	case observe.ChecksumMismatch, observe.SaveDisputed:
		if !a.c.Tampered {
			a.c.Failf("replicas of r%d differ at one applied index, as seen on %v", id, m)
		}
	case observe.Elected, observe.SplitPublished, observe.SnapshotInstalled, observe.MembersChanged,
		observe.RangeFrozen, observe.RangeThawed, observe.MergeCommitted:
		if !a.due[m] {
			a.due[m] = true
			a.c.After(0, func() { a.machine(m) }) // the event may have been raised under a lock
		}
	}
}

func (a *audit) machine(m *Machine) {
	if a.due[m] = false; slices.Contains(a.forgiven, m) || m.hasStagingsFolder() {
		return
	}
	a.auditFormats(m)
	a.noteRules(m)
	for _, s := range m.Replicas() {
		if s.Truncated > s.Durable || s.Durable > s.Applied || s.Applied > s.Committed || s.Committed > s.Last {
			a.c.Failf("log indexes out of order: %s", describe(m, s))
		}
		a.descriptor(m, s.Range)
		if s.Leading && !agrees(a.leaders, numberIn(s.Range, s.Term), winner{m.instance, s.Replica}) {
			a.c.Failf("a term was won twice: %s", describe(m, s))
		}
		if s.Committed == s.Last && !agrees(a.entryTerms, numberIn(s.Range, s.Last), s.LastTerm) {
			a.c.Failf("two entries were committed at one index: %s", describe(m, s))
		}
	}
}

// agrees reports whether value is the first that was seen for key.
func agrees[V comparable](seen map[numbered]V, key numbered, value V) bool {
	first, ok := seen[key]
	if !ok {
		seen[key] = value
	}
	return !ok || first == value
}

// descriptor checks that splits and changes form one history: an epoch means the
// same everywhere, only a merge widens a range, and no key has two owners at one epoch.
func (a *audit) descriptor(m *Machine, d *keyspace.Descriptor) {
	key := numberIn(d, d.Epoch)
	if first := a.descriptors[key]; first != nil {
		if first != d && string(first.Append(nil)) != string(d.Append(nil)) {
			a.c.Failf("%v has %v, where another had %v", m, d, first)
		}
		a.descriptors[key] = d
		return
	}
	a.c.Logf("%v has %v", m, d)
	a.descriptors[key] = d
	for _, other := range a.descriptors {
		older, newer := other, d
		if older.Epoch > newer.Epoch {
			older, newer = newer, older
		}
		if !d.IsDirectory() && !other.IsDirectory() && other != d && !descends(newer, older) {
			a.c.Failf("%v has %v, which cannot share a history with all that was seen before", m, d)
		}
	}
	a.checkSurvival(m, d)
	a.noteIfNewest(d)
	a.checkMerges(m)
}

// descends reports whether newer is either apart from older or came of it. A reform may take back keys.
func descends(newer, older *keyspace.Descriptor) bool {
	if newer.ID == older.ID && newer.Start != older.Start {
		return false
	}
	if keyspace.GenerationOf(newer.Epoch) > keyspace.GenerationOf(older.Epoch) {
		return true
	}
	within := newer.Start >= older.Start && (older.End == "" || newer.End != "" && newer.End <= older.End)
	return !newer.Overlaps(older.Span) || within && newer.Epoch > older.Epoch || newer.MergedAt > older.Epoch
}

// Leader returns the machine that leads a range at the highest term of its latest generation, or nil.
func (c *Cluster) Leader(id keyspace.RangeID) (leader *Machine, status host.Status) {
	for _, m := range c.Machines {
		s, ok := m.Replica(id)
		order := cmp.Or(cmp.Compare(keyspace.GenerationOf(s.Replica), keyspace.GenerationOf(status.Replica)), cmp.Compare(s.Term, status.Term))
		if ok && s.Leading && order > 0 {
			leader, status = m, s
		}
	}
	return leader, status
}
