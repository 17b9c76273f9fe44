package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

const (
	pollPeriod = 250 * time.Millisecond
	// electionPatience outlasts an election, and the five seconds that it takes a replica to call itself stranded.
	electionPatience = 7 * time.Second
	// snapshotPatience allows a member that has missed a split to be sent the child.
	snapshotPatience = 30 * time.Second
	// reportPatience outlasts the stop of a node that is about to open its folder again.
	reportPatience = 30 * time.Second
	// startPatience outlasts the time for which a node that is restarting answers nobody, unless its store is large.
	startPatience = 5 * time.Second
	// restartLimit is how long the nodes have to stop and open their folders again, or to apply a plan.
	restartLimit = 5 * time.Minute
	// maxRounds is far more than a chain of splits needs. Each round brings back at least one link of it.
	maxRounds = 1000
)

// ErrNotConfirmed reports that the operator has declined a proposal.
var ErrNotConfirmed = errors.New("not confirmed")

var errReturned = errors.New("a node has returned meanwhile")

// Cluster is the way to the nodes. The larch command gives a Run a real one, and the simulator its own. Its methods
// block.
type Cluster interface {
	// Survey asks every node that it can find for its report.
	Survey() (Survey, error)
	// Send gives each of some nodes an order, all at once, and waits for their answers.
	Send(to []*Report, order func(*Report) Order) error
	// Sleep fails if the run has been interrupted.
	Sleep(time.Duration) error
	// Now is the operator's wall clock.
	Now() time.Time
	Random() uint64
}

// A Run is one use of larch recover.
type Run struct {
	Cluster Cluster
	Options
	// Confirm shows the operator a proposal, and reports whether to carry it out.
	Confirm func(*Proposal) bool
	// Say tells the operator of progress.
	Say func(string)
	// Outcome has the cluster and the lineage that serve, once Recover has returned nil or a LeftOutError.
	Outcome Head

	watch watch
	drawn Head // the ids for a new cluster and a new lineage, so that the ones that are shown are the ones that count
}

// Recover proposes and carries out remedies until none is left. A range that comes back may bring others to light.
// It fails unless every key is then served, and every node that answers runs or has been given up.
func (r *Run) Recover() error {
	var heard []*Report // by the last round that did anything
	for range maxRounds {
		p, err := r.Propose()
		if err != nil {
			return err
		}
		if p.Idle() {
			r.Outcome = Head{Cluster: p.Cluster, Lineage: p.census.reports[0].Lineage}
			return p.Obstacle
		}
		for _, earlier := range heard {
			// The operator has not given that node up, and it may be the only member of what has just been recovered.
			if p.census.report(earlier.ID) == nil && !allRemoved(p.census.reports, earlier.ID) {
				return fmt.Errorf("n%d fell silent during this run: wait for that to end, and run larch recover again", earlier.ID)
			}
		}
		if !r.Confirm(p) {
			return ErrNotConfirmed
		}
		if err := r.carryOut(p); err != nil {
			return err
		}
		heard = p.census.reports
	}
	return errors.New("ranges keep needing remedies; see larch status")
}

// Propose says what the next round would do, and changes nothing. It first waits for trouble that may pass by itself,
// and until the nodes that would be given up have been silent for long enough.
func (r *Run) Propose() (*Proposal, error) {
	began, said := r.Cluster.Now(), false
	for {
		p, err := r.look()
		switch {
		case err != nil:
			return nil, err
		case p.wait <= 0 && r.Cluster.Now().Sub(began) >= p.patience:
			return p, nil
		case p.wait > 0 && !said:
			said = true
			r.Say(fmt.Sprintf("Waiting %v more, %s.", p.wait.Round(time.Second), p.waitReason))
		}
		if err := r.Cluster.Sleep(max(pollPeriod, min(p.wait, time.Second))); err != nil {
			return nil, err
		}
	}
}

func (r *Run) look() (*Proposal, error) {
	if r.drawn.Cluster == 0 {
		r.drawn = Head{
			Cluster: r.Cluster.Random() | 1,
			Lineage: keyspace.NewLineage(generationAt(r.Cluster.Now()), r.Cluster.Random()),
		}
	}
	s, err := r.survey()
	if err != nil {
		return nil, err
	}
	return propose(s, r.Options, r.drawn)
}

// generationAt counts seconds. An earlier run may have gone on with nodes that are now absent, and if those return, it
// is they who should freeze. Only the operator's clock can know that this run is the later. If it is wrong, the other
// side freezes instead, and nothing is erased.
func generationAt(now time.Time) keyspace.Generation {
	const latest = 1 << 30 // however wrong that clock is, epochs still have room
	seconds := now.Unix() - time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	return keyspace.Generation(min(max(seconds, 1), latest))
}

// carryOut looks again first, since a node may have returned while the operator was thinking.
// If anything has changed it does nothing, and the next round makes a new proposal.
func (r *Run) carryOut(confirmed *Proposal) error {
	p, err := r.look()
	switch {
	case err != nil:
		return err
	case !p.needsNoMoreOff(confirmed):
		return nil
	case len(p.Strays) > 0:
		return r.freezeStrays(p, confirmed)
	case len(p.Unfinished) > 0:
		return r.finish(p.census.reports[0].Lineage)
	case p.Plan != nil && confirmed.Plan != nil && p.wait <= 0 && p.Plan.risksNoMoreThan(confirmed.Plan):
		return r.beginLineage(p)
	}
	agreed := map[keyspace.Excuse]bool{}
	for _, e := range confirmed.Excuses {
		agreed[e] = true
	}
	still := slices.DeleteFunc(p.Excuses, func(e keyspace.Excuse) bool { return !agreed[e] })
	if len(still) == 0 {
		return nil
	}
	if err := r.Cluster.Send(p.census.reports, all(Order{Step: Excuse, Excuses: still})); err != nil {
		return fmt.Errorf("%w; run larch recover again", err)
	}
	return nil
}

// freezeStrays freezes a proposal's Strays, unless they differ from those that the operator was asked about.
func (r *Run) freezeStrays(p, confirmed *Proposal) error {
	strays, lineage := nodesOf(p.Strays), p.census.reports[0].Lineage
	if !slices.Equal(strays, nodesOf(confirmed.Strays)) {
		return nil
	}
	if err := r.Cluster.Send(p.Strays, all(Order{Step: Freeze, Lineage: lineage})); err != nil {
		return fmt.Errorf("%w; run larch recover again", err)
	}
	return nil
}

func all(o Order) func(*Report) Order { return func(*Report) Order { return o } }

func (r *Run) beginLineage(p *Proposal) error {
	r.Say("Freezing " + Names(nodesOf(p.census.reports)) + ".")
	prepared, offered, err := r.prepare(p)
	if err == nil {
		err = r.checkStillSilent(prepared)
	}
	if err != nil {
		return r.abandon(p, err, offered)
	}
	plan, frozen := prepared.Plan, prepared.census.reports
	r.drawn, r.NewCluster, r.Restored = Head{}, false, false // those words were about the folders as they were
	if err := r.sendInTurn(frozen, Order{Step: Commit, Lineage: plan.Lineage}); err != nil {
		return fmt.Errorf("%w; the plan may yet take effect, so run larch recover again to finish", err)
	}
	return r.awaitRunning(nodesOf(frozen), plan.Lineage, prepared.toKeepFrozen()...)
}

// toKeepFrozen returns the nodes that must serve nothing once the Plan has taken effect. It is empty if any survivor is
// a copy, since only the operator can choose between copies and originals.
func (p *Proposal) toKeepFrozen() []keyspace.NodeID {
	if p.Separate || len(p.census.copies()) > 0 {
		return nil
	}
	return idsOf(p.GivenUp)
}

// sendInTurn gives the first node an order, and only then the rest.
func (r *Run) sendInTurn(to []*Report, o Order) error {
	if err := r.Cluster.Send(to[:1], all(o)); err != nil {
		return err
	}
	return r.Cluster.Send(to[1:], all(o))
}

// freeze begins a new freeze on each of a census's nodes, and returns the first survey in which all have stopped.
func (r *Run) freeze(before *census, silent []keyspace.NodeID) (Survey, error) {
	err := r.Cluster.Send(before.reports, func(to *Report) Order {
		outlived, _ := before.outlived(to)
		return Order{Step: Freeze, Absent: silent, Silence: r.Silence, Outlived: outlived}
	})
	if err != nil {
		return Survey{}, err
	}
	// A node that has taken the order gives no report until it has stopped, so one without a freeze has been thawed.
	isThawed := func(now *Report) bool {
		was := before.report(now.ID)
		return was != nil && was.Addr == now.Addr && !now.Frozen()
	}
	s, err := r.await(nodesOf(before.reports), func(now *Report) bool {
		return isThawed(now) || now.Frozen() && !now.Running && now.Freeze != before.report(now.ID).Freeze
	}, func(Survey) {})
	if i := slices.IndexFunc(s.Reports, isThawed); i >= 0 {
		return s, fmt.Errorf("n%d has been thawed meanwhile, as by larch recover --cancel", s.Reports[i].ID)
	}
	return s, err
}

// prepare freezes the nodes of a confirmed proposal, and has each save the plan that counts. It returns the proposal
// with that plan. Even if it fails, it returns the lineages of all the plans that some node may have saved.
//
// A node refuses a plan if it finds that a replica which the plan needs is damaged. The next plan passes that one over.
func (r *Run) prepare(confirmed *Proposal) (_ *Proposal, offered []keyspace.Lineage, _ error) {
	// A new freeze drops any plan that an interrupted run has left, though an absent node may have entered its lineage.
	// The confirmed plan's is later than that one, and so must be that of the plan that counts.
	r.drawn.Lineage = confirmed.Plan.Lineage
	s, err := r.freeze(confirmed.census, confirmed.silent)
	for err == nil {
		if confirmed, err = r.planFrozen(s, confirmed); err != nil {
			break
		}
		offered = append(offered, confirmed.Plan.Lineage)
		refusal := r.sendInTurn(confirmed.census.reports, Order{Step: Prepare, Plan: confirmed.Plan})
		if refusal == nil {
			return confirmed, offered, nil
		}
		known := s.damagedReplicas()
		if s, err = r.survey(); err != nil || s.damagedReplicas() <= known {
			err = refusal
		} else { // two plans must never share a lineage, since that is all that the order to commit names
			r.drawn.Lineage = keyspace.NewLineage(r.drawn.Lineage.Generation(), r.Cluster.Random())
		}
	}
	return nil, offered, err
}

func (s Survey) damagedReplicas() (count int) {
	for _, r := range s.Reports {
		for _, h := range r.Holdings {
			if h.Damaged {
				count++
			}
		}
	}
	return count
}

// planFrozen makes a plan from a survey of frozen nodes. It asks the operator again if that is worse than one which
// was confirmed.
func (r *Run) planFrozen(s Survey, confirmed *Proposal) (*Proposal, error) {
	final, err := propose(s, r.Options, r.drawn)
	if err != nil {
		return nil, err
	}
	if final.Plan == nil || !slices.Equal(nodesOf(final.census.reports), nodesOf(confirmed.census.reports)) {
		return nil, cmp.Or(final.Obstacle, errReturned)
	}
	losesMore := !final.Plan.risksNoMoreThan(confirmed.Plan) || len(final.Damaged) > len(confirmed.Damaged)
	if isWorse := losesMore || !final.needsNoMoreOff(confirmed); isWorse && !r.Confirm(final) {
		return nil, ErrNotConfirmed
	}
	return final, nil
}

// checkStillSilent looks once more for the nodes that a prepared plan gives up. Preparing takes as long as the slowest
// survivor does, and a majority that has returned meanwhile may have confirmed writes.
func (r *Run) checkStillSilent(p *Proposal) error {
	// A look that took long may have been cut short by a pause of this process. But so do all, if the reports are large.
	const maxLooks, longLook = 3, 3 * time.Second
	for looks := 0; looks < maxLooks && len(p.silent) > 0; looks++ {
		began := r.Cluster.Now()
		s, err := r.survey()
		hasReturned := func(n *Report) bool {
			survivor := p.census.report(n.ID) // it is a copy, if its node is among the silent
			return slices.Contains(p.silent, n.ID) && (survivor == nil || survivor.Addr != n.Addr)
		}
		if slices.ContainsFunc(s.Reports, hasReturned) {
			return errReturned
		}
		if err != nil || r.Cluster.Now().Sub(began) < longLook {
			return err
		}
	}
	return nil
}

// abandon thaws the nodes that a run has frozen, when it has told none to commit.
func (r *Run) abandon(p *Proposal, cause error, offered []keyspace.Lineage) error {
	_, err := r.thaw(p.census, offered...)
	return errors.Join(fmt.Errorf("%w. No data has changed; if any node stays frozen, run larch recover again, "+
		"or larch recover --cancel", cause), err)
}

// thaw gives up some lineages that no node has entered. It thaws the nodes of a census that have frozen since, and
// returns their number. It then thaws any others that froze because they heard of one of those lineages.
func (r *Run) thaw(c *census, abandoned ...keyspace.Lineage) (thawed int, _ error) {
	thawIf := func(isOurs func(*Report) bool) (int, error) {
		s, err := r.survey()
		ours := slices.DeleteFunc(s.Reports, func(now *Report) bool { return !now.Frozen() || !isOurs(now) })
		if err != nil {
			return len(ours), err
		}
		return len(ours), r.Cluster.Send(ours, func(to *Report) Order {
			if slices.Contains(abandoned, to.Prepared.Lineage) {
				return Order{Step: Thaw, Lineage: to.Prepared.Lineage}
			}
			return Order{Step: Thaw}
		})
	}
	thawed, err := thawIf(func(now *Report) bool { return c.report(now.ID) != nil && !c.report(now.ID).Frozen() })
	if err == nil && len(abandoned) > 0 && len(c.absent()) > 0 {
		_, err = thawIf(func(now *Report) bool { return now.Freeze.By != 0 && slices.Contains(abandoned, now.Freeze.By) })
	}
	return thawed, err
}

// finish has the nodes that are prepared for a lineage enter it.
func (r *Run) finish(lineage keyspace.Lineage) error {
	s, err := r.survey()
	if err != nil {
		return err
	}
	left := slices.DeleteFunc(s.Reports, func(n *Report) bool { return n.Prepared.Lineage != lineage })
	if err := r.Cluster.Send(left, all(Order{Step: Commit, Lineage: lineage})); err != nil {
		return err
	}
	return r.awaitRunning(nodesOf(left), lineage)
}

// awaitRunning waits until some nodes run in a lineage. Until then they can tell nobody of it, so the run itself
// freezes any of the nodes that are given up as soon as it returns: whatever that confirmed would be lost.
func (r *Run) awaitRunning(nodes []keyspace.NodeID, lineage keyspace.Lineage, givenUp ...keyspace.NodeID) error {
	freezeReturned := func(s Survey) {
		returned := slices.DeleteFunc(slices.Clone(s.Reports), func(n *Report) bool {
			return !n.Running || n.Lineage >= lineage || !slices.Contains(givenUp, n.ID)
		})
		if len(returned) > 0 && r.Cluster.Send(returned, all(Order{Step: Freeze, Lineage: lineage})) == nil {
			r.Say(fmt.Sprintf("Froze %s, which had been given up and yet ran.", Names(nodesOf(returned))))
		}
	}
	_, err := r.await(nodes, func(n *Report) bool { return n.Running && n.Lineage == lineage }, freezeReturned)
	if err != nil {
		return fmt.Errorf("%w; it will apply the plan when it next starts", err)
	}
	return nil
}

// await returns the first survey in which each of some nodes is ready. It does without a removed node that has fallen
// silent, since that exits as soon as a seed tells it of its removal. Each survey is first passed to attend.
func (r *Run) await(nodes []keyspace.NodeID, ready func(*Report) bool, attend func(Survey)) (Survey, error) {
	hopefulAt := r.Cluster.Now()
	for deadline := hopefulAt.Add(restartLimit); ; {
		s, _ := r.Cluster.Survey() // all may be restarting at once
		attend(s)
		late := slices.DeleteFunc(slices.Clone(nodes), func(id keyspace.NodeID) bool {
			return slices.ContainsFunc(s.Reports, func(n *Report) bool { return n.ID == id && ready(n) })
		})
		if len(late) == 0 {
			return s, nil
		}
		isLate := func(n *Report) bool { return slices.Contains(late, n.ID) }
		if len(s.Unready) > 0 || slices.ContainsFunc(s.Reports, isLate) || !allRemoved(s.Reports, late...) {
			hopefulAt = r.Cluster.Now()
		} else if r.Cluster.Now().Sub(hopefulAt) > startPatience {
			return s, nil
		}
		if r.Cluster.Now().After(deadline) {
			return s, fmt.Errorf("%s did not come back within %v", Names(late), restartLimit)
		}
		if err := r.Cluster.Sleep(pollPeriod); err != nil {
			return s, err
		}
	}
}

// Cancel thaws the frozen nodes, and returns them. A node that has saved a plan is thawed only if that plan is sure
// never to have been carried out, and can no longer be.
func (r *Run) Cancel() (thawed []keyspace.NodeID, _ error) {
	s, err := r.survey()
	if err != nil {
		return nil, err
	}
	// Those with a plan go first, since they freeze the nodes that it leaves out. Among them the first decides, as in a
	// run.
	frozen := slices.DeleteFunc(slices.Clone(s.Reports), func(n *Report) bool { return !n.Frozen() })
	frozen = slices.DeleteFunc(frozen, func(n *Report) bool {
		givenUp := slices.ContainsFunc(s.Reports, func(other *Report) bool {
			return other.Lineage > n.Lineage && other.Lineage != n.Prepared.Lineage
		})
		if givenUp {
			r.Say(fmt.Sprintf("n%d stays frozen, since nodes that have gone on without it answer.", n.ID))
		}
		return givenUp
	})
	slices.SortFunc(frozen, func(a, b *Report) int {
		return cmp.Or(cmp.Compare(b.Prepared.Lineage, a.Prepared.Lineage), byNode(a, b))
	})
	for _, n := range frozen {
		if n.Prepared.Lineage != 0 && !s.neverBegun(n.Prepared) {
			return nil, fmt.Errorf("n%d has saved a plan that others may have carried out: run larch recover to finish", n.ID)
		}
	}
	if p := s.proposeThaw(frozen); len(p.MustBeOff) > 0 && !r.Confirm(p) {
		return nil, ErrNotConfirmed
	}
	for _, n := range frozen {
		if err := r.Cluster.Send([]*Report{n}, all(Order{Step: Thaw, Lineage: n.Prepared.Lineage})); err != nil {
			return thawed, err
		}
		thawed = append(thawed, n.ID)
	}
	return thawed, nil
}

// proposeThaw returns what the operator must know before some frozen nodes run again. If any of them has heard that a
// recovery went on without it, the nodes that do not answer may be serving that recovery's history.
func (s Survey) proposeThaw(frozen []*Report) *Proposal {
	givenUp := slices.DeleteFunc(slices.Clone(frozen), func(n *Report) bool { return n.Freeze.By == 0 })
	if len(givenUp) == 0 {
		return &Proposal{}
	}
	absent := slices.DeleteFunc(takeCensus(givenUp, Options{}).absent(), func(n directory.Node) bool {
		return slices.Contains(nodesOf(s.Reports), n.ID)
	})
	return &Proposal{Thawed: nodesOf(givenUp), MustBeOff: machinesOf(absent)}
}

// neverBegun reports whether the node that must enter a plan's lineage first is there, and has not.
func (s Survey) neverBegun(plan Head) bool {
	return slices.ContainsFunc(s.Reports, func(n *Report) bool {
		return n.ID == plan.Survivors[0].Node && n.Lineage < plan.Lineage
	})
}

func nodesOf(reports []*Report) (ids []keyspace.NodeID) {
	for _, r := range reports {
		ids = append(ids, r.ID)
	}
	return ids
}
