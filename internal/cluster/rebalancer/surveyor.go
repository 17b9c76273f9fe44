package rebalancer

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

// This file compares the ranges that are led here with the cluster's rules. The splitter and the merger act on what it
// finds. A range follows the rules if it needs no cut, and its End parts no group that one range could hold.

const (
	// A range that takes writes may gain a group, so it is surveyed again after surveyPeriod, and surveyPeriodPerSeek
	// more for each seek that the last survey took. So a range of very many groups is seldom read through.
	surveyPeriod, surveyPeriodPerSeek = time.Second, 2 * time.Millisecond

	// Every group gets a range of its own while the cluster then has at most roomyRangesPerNode. So a rule with a million
	// tiny groups leaves them in ranges of the usual size. Whole groups merge only in a cluster that has more than
	// crowdedRangesPerNode, and the gap between the two numbers keeps splits and merges from undoing each other.
	roomyRangesPerNode, crowdedRangesPerNode = 64, 128
	// maxRangesPerNode bounds even the cuts that placements need, which a rule with a star can ask for without end.
	maxRangesPerNode = 8192
)

var errTooManyRanges = fmt.Errorf("the rules would need more than %d ranges for each node; "+
	"give --home and --survive to shorter prefixes", maxRangesPerNode)

// surveyor keeps the surveys of the ranges that are led here up to date, one range at a time.
type surveyor struct {
	*Rebalancer
	queue     []*ledRange
	surveying bool
	// isOutdated says that the survey under way began before a Resurvey, and must not be used.
	isOutdated bool
	progress   atomic.Pointer[RuleProgress]
}

// ruleState is what a ledRange has for the rules.
type ruleState struct {
	survey   *survey
	obstacle error // why the last split or merge that the rules asked for has failed
	// apartUntil is not zero while the range's End parts a group that is too large or too busy for one range.
	// That is judged again at this time.
	apartUntil time.Duration
}

// survey is a keyrules.Survey, and what it was made of.
type survey struct {
	keyrules.Survey
	rulesVersion int64
	span         keyspace.Span
	applied      uint64 // an index that the range had applied before the survey
	at           time.Duration
}

// RuleProgress says which of the ranges that a node leads follow its rules. It is immutable.
type RuleProgress struct {
	fleet     *directory.Fleet
	following map[keyspace.RangeID]keyspace.Span
	// Obstacle is why one of the other ranges does not, or nil.
	Obstacle error
}

// RuleProgress returns what the last round found. It is nil if the cluster has neither rules nor regions.
func (s *Rebalancer) RuleProgress() *RuleProgress {
	fleet := s.cfg.Directory.Fleet()
	if !asksForAnything(fleet) {
		return nil
	}
	if p := s.surveyor.progress.Load(); p != nil && p.fleet == fleet {
		return p
	}
	return &RuleProgress{}
}

// Follows reports whether a range that is led here is known to have the bounds and the placement that are asked for.
func (p *RuleProgress) Follows(d *keyspace.Descriptor) bool {
	if p == nil {
		return true
	}
	span, found := p.following[d.ID]
	return found && span == d.Span
}

// Resurvey forgets the surveys that writes may have outdated. Once it has called done, RuleProgress allows for every
// write that had been applied here before the call.
func (s *Rebalancer) Resurvey(done func()) {
	s.post(func() {
		for id, w := range s.ledRanges { // in any order, since each is judged by itself
			if status, _ := s.cfg.Host.Replica(id); w.survey != nil && w.survey.applied != status.Applied {
				w.survey = nil
			}
		}
		s.surveyor.isOutdated = true
		s.surveyor.progress.Store(nil)
		s.hurry()
		done()
	})
}

// rules returns those of the present round.
func (s *Rebalancer) rules() keyrules.Set { return s.view.Fleet.Rules }

func (u *surveyor) round(led []*ledRange) {
	var unknown, outdated []*ledRange
	for _, w := range led {
		switch v := u.surveyOf(w); {
		case u.rules().IsEmpty() || w.IsDirectory():
			w.ruleState = ruleState{}
		case v == nil:
			unknown = append(unknown, w)
		case v.applied != w.applied && u.now() > v.at+surveyPeriod+time.Duration(v.Seeks)*surveyPeriodPerSeek:
			outdated = append(outdated, w)
		}
	}
	u.queue = slices.Concat(unknown, outdated)
	u.surveyNext()
}

// surveyOf returns w's survey, or nil if it has none of its present keys under the present rules.
func (s *Rebalancer) surveyOf(w *ledRange) *survey {
	if v := w.survey; v != nil && v.rulesVersion == s.view.Fleet.RulesVersion && v.span == w.Span {
		return v
	}
	return nil
}

func (u *surveyor) surveyNext() {
	for !u.surveying && len(u.queue) > 0 {
		w, rules := u.queue[0], u.rules()
		u.queue = u.queue[1:]
		v := &survey{rulesVersion: u.view.Fleet.RulesVersion, span: w.Span, applied: w.applied, at: u.now()}
		// If there is no seek to make, the answer does not depend on the keys, and the range need not be read.
		if v.Survey = rules.Survey(v.span, func(string) string { return "" }); v.Seeks == 0 {
			w.survey = v
			continue
		}
		u.surveying, u.isOutdated = true, false
		read := func(seek func(string) string) { v.Survey = rules.Survey(v.span, seek) }
		u.cfg.Host.SeekKeys(w.ID, v.span, read, func(err error) {
			u.post(func() {
				if u.surveying = false; err == nil && !u.isOutdated {
					u.took(w, v)
				}
				u.surveyNext()
			})
		})
	}
}

func (u *surveyor) took(w *ledRange, v *survey) {
	if u.surveyOf(w) == nil {
		u.hurry() // the range has waited for this, to be split or merged
	}
	w.survey = v
}

// cutFor returns where the rules want w split, or "" if they do not, or if that is not known yet.
func (s *Rebalancer) cutFor(w *ledRange) (key string, _ error) {
	v := s.surveyOf(w)
	if v == nil {
		return "", nil
	}
	switch fixed := s.rules().FixedEdges(w.Span); {
	case len(fixed) > 0:
		return fixed[len(fixed)/2], nil
	case v.Needed.Count > 0 && !s.hasRoomFor(v.Needed.Count, maxRangesPerNode):
		return "", errTooManyRanges
	case v.Needed.Count > 0:
		return v.Needed.Middle(), nil
	case v.Optional.Count > 0 && s.hasRoomFor(v.Optional.Count, roomyRangesPerNode):
		return v.Optional.Middle(), nil
	}
	return "", nil
}

// hasRoomFor reports whether the cluster would have at most perNode ranges for each node, with some more.
func (s *Rebalancer) hasRoomFor(more, perNode int) bool {
	return s.cfg.Directory.RangeCount()+more <= perNode*s.surveyor.activeNodes()
}

func (u *surveyor) activeNodes() (nodes int) {
	for _, n := range u.view.Fleet.Nodes {
		if n.InService() {
			nodes++
		}
	}
	return nodes
}

// needsNoCut reports whether the rules are known to want no split of w.
func (s *Rebalancer) needsNoCut(w *ledRange) bool {
	if s.rules().IsEmpty() {
		return true
	}
	key, err := s.cutFor(w)
	return s.surveyOf(w) != nil && key == "" && err == nil
}

// awaitsCut reports whether w is about to be split for the rules, or has yet to be surveyed for that.
func (s *Rebalancer) awaitsCut(w *ledRange) bool {
	key, _ := s.cutFor(w)
	return key != "" || !s.rules().IsEmpty() && !w.IsDirectory() && s.surveyOf(w) == nil
}

// isOfOneGroup reports whether all of w's keys are known to be of the group at its Start.
func (s *Rebalancer) isOfOneGroup(w *ledRange) bool {
	v := s.surveyOf(w)
	return v != nil && v.IsUniform() && s.rules().At(w.Start).Group != ""
}

// errRuleNeedsEdge refuses a merge that the splitter would undo.
var errRuleNeedsEdge = errors.New("a rule needs that boundary; see larch rule list")

// needsBoundary reports whether the rules want w to stay apart from its right neighbour.
func (s *Rebalancer) needsBoundary(w *ledRange) bool {
	rules := s.rules()
	left, right := rules.RangeAt(w.Start), rules.RangeAt(w.End)
	switch {
	case rules.IsFixedEdge(w.End) || !left.Placement.Equal(right.Placement):
		return true
	case left.Group == right.Group:
		return false
	}
	return rules.PartsGroup(w.Start) || s.hasRoomFor(0, crowdedRangesPerNode)
}

// report publishes which ranges have the bounds, the replicas and the leaders that the rules and the regions ask for.
// It returns whether all do.
func (u *surveyor) report(led []*ledRange) (allFollow bool) {
	if !asksForAnything(u.view.Fleet) {
		return true
	}
	p := &RuleProgress{fleet: u.view.Fleet, following: map[keyspace.RangeID]keyspace.Span{}}
	for _, w := range led {
		isUnruled := w.IsDirectory() || u.rules().IsEmpty()
		if isUnruled || u.needsNoCut(w) && (w.apartUntil != 0 || !u.merger.endsInsideGroup(w)) {
			if w.obstacle = u.view.Misplacement(&w.Range); w.obstacle == nil {
				p.following[w.ID] = w.Span
			}
		}
		if w.obstacle != nil {
			p.Obstacle = fmt.Errorf("r%d: %w", w.ID, w.obstacle)
		}
	}
	u.progress.Store(p)
	return len(p.following) == len(led)
}

// asksForAnything reports whether a fleet has rules, or regions that its ranges must be spread over.
func asksForAnything(f *directory.Fleet) bool {
	hasRegion := func(n directory.Node) bool { return n.Region != "" }
	return !f.Rules.IsEmpty() || f.RulesErr != nil || slices.ContainsFunc(f.Nodes, hasRegion)
}
