package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// ErrMaybeRestored is part of an obstacle. Replicas may be holding out for a log that a rollback has taken away.
var ErrMaybeRestored = errors.New("if a disk has been rolled back, run larch recover --restored")

// Options are what an operator can say beyond what the nodes know.
type Options struct {
	// OnlyExcuse rules out a new lineage, and so any loss.
	OnlyExcuse bool
	// Restored says that the folders are this cluster's own, but may have been moved or put back to backups. The cluster
	// then keeps its id, folders from different times are accepted, and no log that is in doubt counts towards a majority.
	Restored bool
	// NewCluster makes a separate cluster of folders that are all copies.
	NewCluster bool
	// Clones lets NewCluster take folders that look like originals, as clones of volumes do once they have run together.
	Clones bool
	// EmptyLostKeys allows keys that no survivor has to begin again empty.
	EmptyLostKeys bool
	// Revoke returns the value that a record of the directory has once it is revoked, if it is that of a valid token.
	// If it is nil, tokens are kept, on the operator's word that the directory has lost no revocation.
	Revoke func(command.Record) (value string, isToken bool)
	// Silence is for how long no survivor may have heard a node that is given up: see directory.GiveUpAfter.
	Silence time.Duration
}

// A Survey is what came of asking every node that any node knows of.
type Survey struct {
	Reports []*Report
	// Unready says why each node of the cluster that answers gives no report, as when it is about to restart.
	Unready []error
	// Unanswered is the addresses that the operator has named, and at which no member answers. One may be that of a
	// node which joined after the folders that answer were copied.
	Unanswered []string
	// Unreached says why no node that the operator has named gives a report, if that keeps the cluster from being found.
	Unreached error

	watched time.Duration // see watch
}

// A Proposal is what one round of larch recover would do. At most one of Excuses, Plan, Unfinished, Strays and
// Thawed is set.
type Proposal struct {
	// Cluster is the id that the cluster has afterwards.
	Cluster uint64
	// Excuses end the waits of ranges that have a majority.
	Excuses []keyspace.Excuse
	// MustBeOff is the machines on whose being off the remedy rests. The operator must be asked about them.
	MustBeOff []Machine
	// Plan foresees a new lineage. The one that counts is made when the nodes have frozen, and never risks more.
	Plan *Plan
	// GivenUp is the nodes that Plan leaves out, and Separate says that Plan gives the cluster a new id.
	GivenUp  []directory.Node
	Separate bool
	// RevokesTokens says that Plan revokes every token, since the directory may have lost a revocation.
	RevokesTokens bool
	// Damaged is the replicas that Plan passes over, though new ranges need their keys.
	Damaged []DamagedReplica
	// BeyondMend is the new ranges whose lost sales may have been forgotten everywhere, so that no list can name them.
	BeyondMend []keyspace.Span
	// Unfinished is the nodes that have yet to enter a lineage which others have entered.
	Unfinished []keyspace.NodeID
	// Strays is the nodes that an earlier run has gone on without, and that are running all the same. They are frozen.
	Strays []*Report
	// Thawed is the nodes that Cancel would let run again, though they have heard that a recovery went on without them.
	Thawed []keyspace.NodeID
	// Obstacle says why some keys are not served, and will not be after this round either. It is nil if there are none.
	Obstacle error
	// MayRemain is what would be the Obstacle, were it not that the Excuses may remove it too.
	MayRemain error

	census *census
	// patience is for how long what is wrong should be given to pass by itself.
	patience time.Duration
	// wait is for how much longer the nodes that are given up must stay silent.
	wait       time.Duration
	waitReason string
	silent     []keyspace.NodeID // the nodes whose folders are given up, unless those answer
}

// A DamagedReplica is one whose state cannot be read through.
type DamagedReplica struct {
	Node  keyspace.NodeID
	Range *keyspace.Descriptor
}

// AdmitsLoss reports whether the Plan says of some range that it may lose writes.
func (p *Proposal) AdmitsLoss() bool {
	return p.Plan != nil && slices.ContainsFunc(p.Plan.Founded, func(f Founded) bool { return f.Loss != NoLoss })
}

// Idle reports whether there is nothing to do, or nothing that can be done.
func (p *Proposal) Idle() bool {
	return len(p.Excuses) == 0 && p.Plan == nil && len(p.Unfinished) == 0 && len(p.Strays) == 0
}

// propose decides what a survey calls for. It is a pure function. drawn has the ids for a new cluster and a new
// lineage.
func propose(s Survey, o Options, drawn Head) (*Proposal, error) {
	current, unfinished, withoutPlan, err := s.latestLineage()
	if err != nil {
		return nil, err
	}
	c := takeCensus(current, o)
	p := &Proposal{Cluster: c.reports[0].Cluster, census: c}
	if p.Strays, err = s.strays(current, o); err != nil {
		return nil, err
	} else if len(p.Strays) > 0 {
		return p, nil
	}
	if p.Unfinished = unfinished; len(unfinished) > 0 {
		return p, nil
	}
	if o.NewCluster && !o.Clones && !c.onlyCopies() {
		if c.directory.WasSeparatedAt(c.addrs()) { // by a run that was interrupted, and that this one repeats
			if p.Obstacle = c.assess().obstacle(); p.Obstacle != nil {
				p.patience = electionPatience
			}
			return p, nil
		}
		return nil, errors.New("some of these folders are not copies, as far as they know; " +
			"if all are clones of whole volumes, add --clones")
	}

	hasEntered := func(r *Report) bool { return c.report(r.ID) != nil } // then only a copy of it is left out
	leftOut := slices.DeleteFunc(withoutPlan, hasEntered)
	n := c.assess()
	dispute := c.dispute()
	switch {
	case n.served() && !o.NewCluster:
		if len(leftOut) > 0 {
			p.Obstacle = &LeftOutError{Nodes: nodesOf(leftOut)}
		}
		return p, nil
	case dispute != nil && !o.Restored && !o.NewCluster:
		return nil, dispute
	}
	if p.Obstacle = c.hiddenNode(); p.Obstacle != nil {
		p.patience = electionPatience
		return p, nil
	}
	p.Obstacle = n.obstacle()
	onlyBehind := len(n.behind) > 0 && len(n.excuses) == 0
	allRunning := len(c.absent()) == 0 && !n.stopped
	switch {
	case o.NewCluster:
	case onlyBehind && len(n.lost) == 0 && !n.stopped:
		p.patience = snapshotPatience
	case len(n.electing) > 0 || allRunning || n.gaps:
		p.patience = electionPatience
	}

	// Clones must not go on under their originals' name by an excuse, nor can one reconcile folders from different times.
	p.Separate = o.NewCluster || c.onlyCopies() && !o.Restored
	mayExcuse := !p.Separate && dispute == nil && !n.stopped
	beyondExcuse := len(n.lost) > 0 || onlyBehind || n.stopped
	needed := beyondExcuse || o.NewCluster || dispute != nil || len(n.excuses) > 0 && !mayExcuse
	if needed && !o.OnlyExcuse {
		if err := p.takeBack(leftOut, o); err != nil {
			return nil, err
		}
		p.planLineage(s, o, drawn)
	} else if needed && p.Obstacle == nil {
		p.Obstacle = errors.New("every node that answers is on a copy of its folder, or at a new address: " +
			"see larch recover --dry-run")
	}
	if p.Plan == nil && mayExcuse {
		p.Excuses = n.excuses
	}
	if len(p.Excuses) > 0 {
		p.MustBeOff = c.origins(false)
		p.awaitTickets()
		// The other ranges may be waiting only for their parents, or for the directory, even those that now seem lost.
		// The next round will tell.
		if len(n.lost) > 0 {
			p.MayRemain = p.Obstacle
		}
		p.Obstacle = nil
	}
	return p, nil
}

// takeBack has the next lineage count on the nodes that the latest has left out, since they may have the best replica of
// some keys, or the only one. Their logs are of the same history as the others', unless the folders dispute that.
func (p *Proposal) takeBack(leftOut []*Report, o Options) error {
	leftOut = slices.DeleteFunc(leftOut, func(r *Report) bool { return r.Cluster != p.Cluster })
	if len(leftOut) == 0 {
		return nil
	}
	reports := slices.SortedStableFunc(slices.Values(slices.Concat(p.census.reports, leftOut)), byNode)
	for i := 1; i < len(reports); i++ {
		if reports[i].ID == reports[i-1].ID {
			return answersTwice(reports[i-1], reports[i])
		}
	}
	p.census = takeCensus(reports, o)
	if dispute := p.census.dispute(); dispute != nil && !o.Restored && !o.NewCluster {
		return dispute
	}
	return nil
}

func answersTwice(first, second *Report) error {
	return fmt.Errorf("n%d answers both at %s and at %s: stop the one that runs on a copy of its folder",
		first.ID, first.AnsweredAt, second.AnsweredAt)
}

// awaitTickets puts off the excuses until every node will take them.
func (p *Proposal) awaitTickets() {
	for _, r := range p.census.reports {
		if r.TicketLasts > max(p.wait, 0) {
			p.wait = r.TicketLasts
			p.waitReason = fmt.Sprintf("until the mark that n%d lent and did not get back has lapsed", r.ID)
		}
	}
}

// latestLineage returns the reports of the latest lineage, and the nodes that are prepared for it and have yet to enter
// it. withoutPlan is the nodes on which it counts, but which can no longer enter it.
func (s Survey) latestLineage() (current []*Report, unfinished []keyspace.NodeID, withoutPlan []*Report, _ error) {
	reports := slices.SortedStableFunc(slices.Values(s.Reports), byNode)
	if len(reports) == 0 {
		return nil, nil, nil, errors.New("no node of the cluster answers")
	}
	latest := slices.MaxFunc(reports, func(a, b *Report) int { return cmp.Compare(a.Lineage, b.Lineage) })
	fleet := directory.Merge(latest.Records).Fleet()
	for _, r := range reports {
		listed, isListed := fleet.Node(r.ID)
		switch {
		case r.Lineage == latest.Lineage && len(current) > 0 && current[len(current)-1].ID == r.ID:
			return nil, nil, nil, answersTwice(current[len(current)-1], r)
		case r.Lineage == latest.Lineage:
			current = append(current, r)
		case r.Prepared.Lineage == latest.Lineage:
			unfinished = append(unfinished, r.ID)
		case r.Running: // see strays
		case isListed && !listed.Gone && listed.Store.Disk == r.Store.Disk:
			withoutPlan = append(withoutPlan, r)
		}
	}
	if len(withoutPlan) > len(current)+len(unfinished) && takeCensus(withoutPlan, Options{}).hasEveryKey() {
		return nil, nil, nil, &AbandonedPlanError{Entered: nodesOf(current), Others: nodesOf(withoutPlan)}
	}
	return current, unfinished, withoutPlan, nil
}

// strays returns the nodes that run in an earlier lineage than the current reports, in order. Whatever they confirm
// will be lost, so they must be frozen. It fails if only the operator can know which side is wanted.
func (s Survey) strays(current []*Report, o Options) ([]*Report, error) {
	latest := current[0]
	running := slices.DeleteFunc(slices.SortedStableFunc(slices.Values(s.Reports), byNode), func(r *Report) bool {
		return !r.Running || r.Lineage == latest.Lineage
	})
	if len(running) == 0 {
		return nil, nil
	}
	bothAnswer := fmt.Sprintf("an earlier larch recover went on with n%d at %s and without n%d at %s, and both answer",
		latest.ID, latest.Addr, running[0].ID, running[0].Addr)
	isOfOtherCluster := func(r *Report) bool { return r.Cluster != latest.Cluster }
	switch {
	case o.NewCluster || slices.ContainsFunc(running, isOfOtherCluster) || areCopiesBeside(current, running):
		return nil, fmt.Errorf("%s: stop the nodes of the side that is not wanted", bothAnswer)
	case o.OnlyExcuse:
		return nil, fmt.Errorf("%s: run larch recover without --excuse, to freeze the nodes that were given up", bothAnswer)
	}
	return running, nil
}

// An AbandonedPlanError says that a few nodes have carried out a plan which most of its nodes no longer have. A later run
// has given up the few and was interrupted, or else the others are back on old folders. Only the operator knows which.
// It is returned only if the others have every key, and so could go on alone.
type AbandonedPlanError struct{ Entered, Others []keyspace.NodeID }

func (e *AbandonedPlanError) Error() string {
	return fmt.Sprintf("an earlier larch recover took effect on %s, and can no longer do so on %s: stop the side that is "+
		"not wanted, and run larch recover again; if a later run was to give up %[1]s, that is the side to stop",
		Names(e.Entered), Names(e.Others))
}

// A LeftOutError says that every key is served, but that some nodes will never take part again, though no plan has given
// them up. An interrupted run had them drop the plan that the others have carried out, or they are back on old folders.
type LeftOutError struct{ Nodes []keyspace.NodeID }

func (e *LeftOutError) Error() string {
	return fmt.Sprintf("every key is served, but %s will stay frozen, having missed an earlier recovery: "+
		"stop each, move its data away and start it with --join", Names(e.Nodes))
}

// needs sorts the keys that are not served by what would bring them back.
type needs struct {
	electing []string          // a majority may vote, or has had all the excuses that there are
	excuses  []keyspace.Excuse // a majority remembers
	behind   []string          // a majority will remember, once some members have caught up with a split
	lost     []string          // only a new lineage helps
	gaps     bool              // some keys seem to have no range, as when one splits or moves between two reports
	stopped  bool              // some node's replicas are not running
}

func (n *needs) served() bool {
	return len(n.electing)+len(n.excuses)+len(n.behind)+len(n.lost) == 0 && !n.stopped
}

func (n *needs) obstacle() error {
	switch without := slices.Concat(n.lost, n.behind); {
	case n.stopped:
		return errors.New("some nodes are frozen, or wait as copies: see larch recover --dry-run, and larch recover --cancel")
	case len(without) > 0:
		return fmt.Errorf("no majority is left of %s, so an excuse is not enough: see larch recover --dry-run", some(without))
	case len(n.electing) > 0:
		return fmt.Errorf("nobody leads %s, though a majority is there: check that the nodes can reach each other, "+
			"and that their disks work; %w", some(n.electing), ErrMaybeRestored)
	}
	return nil
}

func (c *census) assess() *needs {
	n := &needs{stopped: slices.ContainsFunc(c.reports, func(r *Report) bool { return !r.Running })}
	var views []*rangeView
	if v := c.ranges[keyspace.DirectoryRange]; v != nil {
		views = append(views, v)
	} else {
		n.lost = append(n.lost, "the directory")
	}
	for _, t := range c.tiles() {
		switch {
		case !t.staysWith(c.ranges):
			n.lost, n.gaps = append(n.lost, "keys "+t.Span.String()), !n.stopped
		case t.Start == t.Range.Start:
			views = append(views, c.ranges[t.Range.ID])
		}
	}
	for _, v := range views {
		c.assessRange(v, n)
	}
	return n
}

func (c *census) assessRange(v *rangeView, n *needs) {
	name := Name(v.desc)
	willRemember := func(m keyspace.Member) bool { return v.remembers(m) || c.awaitsSplit(v, m) }
	switch excuses := v.excuses(); {
	case v.desc.HasQuorum(v.mayVote):
		// Until a majority has caught up, a split in the log may yet bring to light a child that needs a remedy of its own.
		if !slices.ContainsFunc(v.holdings, func(h held) bool { return h.Leading }) || !v.desc.HasQuorum(v.current) {
			n.electing = append(n.electing, name)
		}
	case v.loneVoterInDoubt() && (c.directory.Fleet().Replicas != 1 || !v.whole()):
		n.lost = append(n.lost, name)
	case v.loneVoterInDoubt() && len(excuses) == 0 && len(c.absent()) > 0: // it waits to be heard by those that are away
		n.lost = append(n.lost, name)
	case v.whole() && slices.ContainsFunc(excuses, func(e keyspace.Excuse) bool { return !v.inForce(e) }):
		n.excuses = append(n.excuses, excuses...)
	case v.whole():
		n.electing = append(n.electing, name)
	case v.desc.HasQuorum(willRemember):
		n.behind = append(n.behind, name)
	default:
		n.lost = append(n.lost, name)
	}
}

// awaitsSplit reports whether a member's node is there on the right disk, and has yet to hear that the range exists.
// Its replica will come by the parent's log or by a snapshot, and has acknowledged nothing that it could forget.
func (c *census) awaitsSplit(v *rangeView, m keyspace.Member) bool {
	r := c.report(m.Node)
	if r == nil || r.Store.Disk != m.Store.Disk || r.Provenance == datadir.Copied {
		return false
	}
	if slices.Contains(v.refused, m.Replica) {
		return false
	}
	isItsOwn := func(h held) bool { return h.on == r && h.Range.ID == v.desc.ID }
	return !slices.ContainsFunc(v.holdings, isItsOwn) && !slices.ContainsFunc(c.damaged, isItsOwn)
}

// hiddenNode reports a node that does not answer us, though one that does hears it.
// It may have any range, under descriptors that no survivor has heard of.
//
// A copy that waits sends no heartbeats. If its node is heard all the same, then the original is running.
func (c *census) hiddenNode() error {
	waitingCopies := slices.DeleteFunc(c.copies(), func(r *Report) bool { return r.Running })
	for _, id := range slices.Concat(idsOf(c.absent()), nodesOf(waitingCopies)) {
		for _, r := range c.reports {
			if slices.Contains(r.Heard, Hearing{Node: id}) {
				return fmt.Errorf("n%d is running, since n%d is in touch with it: "+
					"run larch recover from where it can be reached, or stop it", id, r.ID)
			}
		}
	}
	return nil
}

// planLineage sets p.Plan, or else says in p.Obstacle why there can be none.
func (p *Proposal) planLineage(s Survey, o Options, drawn Head) {
	c := p.census
	cluster := p.Cluster
	if p.Separate {
		cluster = drawn.Cluster
	}
	plan := c.draft(cluster, c.nextLineage(drawn.Lineage), o)

	// A node that answers as frozen in another lineage has been given up already. An empty folder that answers in a
	// node's place proves nothing, since that node's disk may only be waiting to be mounted.
	silent := slices.DeleteFunc(c.absent(), func(n directory.Node) bool {
		return slices.ContainsFunc(s.Reports, func(r *Report) bool { return r.ID == n.ID })
	})
	var originals []keyspace.NodeID
	if !p.Separate {
		originals = c.unseenOriginals()
	}
	switch {
	case len(silent)+len(originals) > 0 && !o.NewCluster:
		p.silent = slices.Concat(idsOf(silent), originals)
		p.wait = o.Silence - min(c.silenceOf(p.silent), s.watched)
		p.waitReason = fmt.Sprintf("to see that %s stay silent", Names(p.silent))
		if len(originals) > 0 {
			p.waitReason += " at the addresses that the cluster has on record"
		}
	case len(s.Unanswered) > 0:
		p.wait = o.Silence - s.watched
		p.waitReason = "to see that no member answers at " + some(s.Unanswered)
	}

	var gone []string
	for _, f := range plan.Founded {
		if f.Loss == Everything {
			gone = append(gone, "keys "+f.Range.Span.String())
		}
	}
	lastCopies := c.passedOver(plan, Everything)
	switch {
	case c.directory.Fleet().Replicas == 0:
		p.Obstacle = errors.New("no node that answers has the cluster's settings: " +
			"start one that has been a member for longer")
	case len(lastCopies) > 0 && !o.EmptyLostKeys:
		p.Obstacle = fmt.Errorf("n%d's replica of %s is damaged, and no node that answers has a sound one. Start one that has; "+
			"or else copy n%[1]d's folder, and add --empty-lost-keys", lastCopies[0].Node, Name(lastCopies[0].Range))
	case len(gone) > 0 && !o.EmptyLostKeys:
		// From behind a network partition, or with its disks unmounted, a range that is well looks just so.
		p.Obstacle = fmt.Errorf("no node that answers has %s, and a node that is given up cannot bring any keys back later. "+
			"Start %s with the disks mounted; or if those disks are gone for good, add --empty-lost-keys",
			some(gone), cmp.Or(Names(idsOf(c.absent())), "the nodes that had those keys"))
	default:
		p.Cluster, p.Plan, p.GivenUp, p.Obstacle = cluster, plan, c.absent(), nil
		p.Damaged, p.BeyondMend = c.passedOver(plan, NoLoss), c.beyondMend(plan)
		if !p.Separate { // the first cluster may go on running beside a separate one
			p.MustBeOff = slices.Concat(machinesOf(p.GivenUp), c.origins(true))
		}
		if p.RevokesTokens = o.Revoke != nil && !o.NewCluster && plan.Founded[0].Loss != NoLoss; p.RevokesTokens {
			plan.revokeTokens(o)
		}
	}
}

// passedOver returns the damaged replicas with keys that a plan founds anew, at some loss or a worse one.
func (c *census) passedOver(p *Plan, atLeast Loss) (replicas []DamagedReplica) {
	var founded keyspace.Map[bool]
	for _, f := range p.Founded[1:] {
		if len(c.damaged) > 0 && f.Loss >= atLeast {
			founded.Put(f.Range.Span, true)
		}
	}
	for _, h := range c.damaged {
		if !h.Range.IsDirectory() && overlaps(&founded, h.Range.Span) {
			replicas = append(replicas, DamagedReplica{h.on.ID, h.Range})
		}
	}
	return replicas
}

// nextLineage returns drawn, or else one like it whose generation is later than any that the nodes have heard of.
func (c *census) nextLineage(drawn keyspace.Lineage) keyspace.Lineage {
	generation := drawn.Generation()
	for _, r := range c.reports {
		generation = max(generation, max(r.Lineage, r.Prepared.Lineage, r.Freeze.By).Generation()+1)
	}
	for _, v := range c.ranges {
		generation = max(generation, keyspace.GenerationOf(v.desc.Epoch)+1)
	}
	return keyspace.NewLineage(generation, uint64(drawn))
}

// silenceOf returns for how long no running survivor has heard any of some nodes. One that has just started cannot
// vouch for longer. Nor has it heard yet from the nodes that joined while it was away, and those may have all the
// writes.
//
// Nodes that are not running hear nobody, and so have nothing to add to the run's own watch.
func (c *census) silenceOf(nodes []keyspace.NodeID) time.Duration {
	silence := time.Duration(math.MaxInt64)
	for _, r := range c.reports {
		if r.Running {
			silence = min(silence, r.SilenceOf(nodes))
		}
	}
	return silence
}

// SilenceOf returns for how long a node is sure not to have heard any of some others.
func (r *Report) SilenceOf(nodes []keyspace.NodeID) time.Duration {
	silence := r.Uptime
	for _, h := range r.Heard {
		if slices.Contains(nodes, h.Node) {
			silence = min(silence, h.Ago)
		}
	}
	return silence
}

func idsOf(nodes []directory.Node) (ids []keyspace.NodeID) {
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	return ids
}

// Name names a range for a person.
func Name(d *keyspace.Descriptor) string {
	if d.IsDirectory() {
		return "the directory"
	}
	return fmt.Sprintf("r%d %v", d.ID, d.Span)
}

// Names writes nodes as "n1, n4".
func Names(ids []keyspace.NodeID) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = fmt.Sprint("n", id)
	}
	return strings.Join(names, ", ")
}

func some(names []string) string {
	if len(names) == 1 {
		return names[0]
	}
	return fmt.Sprintf("%s and %d more", names[0], len(names)-1)
}
