package keyspace

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// This file is a model of one range that changes its voters while leaders change and disks go back. It uses the real
// descriptors and quorums. Around them it has Raft as package replica runs it: a change counts once it is applied, and a
// replica that has lost its log first asks the members what it may have forgotten.
//
// Each exchange between nodes is one step, and any may fail to happen. The model has no messages in flight, splits,
// incarnations or excuses, nor the shortcut by which five voters do without some answers. The simulator has those.

var thorough = flag.Bool("thorough", false, "search far more of the model of joint consensus")

// A move is the voters and learners with which a range begins, and the changes that it is to make.
type move struct {
	name             string
	voters, learners int
	changes          []Change
}

func jointTo(voters ...NodeID) []Change {
	return []Change{{Step: EnterJoint, Voters: voters}, {Step: LeaveJoint}}
}

var moves = []move{
	{"one of three", 3, 1, jointTo(1, 2, 4)},
	{"the leader's", 3, 1, jointTo(2, 3, 4)},
	{"two of three", 3, 2, jointTo(1, 4, 5)},
	{"all three", 3, 3, jointTo(4, 5, 6)},
	{"three to five", 3, 2, jointTo(1, 2, 3, 4, 5)},
	{"five to three", 5, 0, jointTo(3, 4, 5)},
	{"three to two and back", 3, 0, slices.Concat(jointTo(1, 2), jointTo(1, 2, 3))},
	{"one of one", 1, 1, jointTo(2)},
	{"one to three", 1, 2, jointTo(1, 2, 3)},
	{"a whole move", 3, 0, slices.Concat(
		[]Change{{Step: AddLearner, Node: 4}}, jointTo(2, 3, 4), []Change{{Step: RemoveLearner, Node: 1}})},
	{"an old log", 3, 0, slices.Concat(
		[]Change{{Step: format8Demote, Node: 3}, {Step: format8Promote, Node: 3}}, jointTo(2, 3))},
}

// A flaw is a rule that is broken on purpose, to show that the model needs it.
type flaw string

const (
	sound                  flaw = ""
	oldVotersDecide        flaw = "the old voters decide alone"
	newVotersDecide        flaw = "the new voters decide alone"
	mostVotersDecide       flaw = "a majority of all the voters decides"
	changesOverlap         flaw = "a change is proposed before the last is applied"
	standsBeforeApplying   flaw = "a candidate has yet to apply a committed change"
	ignoresJoiningVoters   flaw = "a recovery ignores the joining voters"
	ignoresLeavingVoters   flaw = "a recovery ignores the leaving voters"
	ignoresLeavingLeader   flaw = "a recovery ignores a leader that has yet to apply its demotion"
	ignoresLaterMembers    flaw = "a recovery goes by its own descriptor"
	soleVoterRecovers      flaw = "the only old or new voter recovers"
	pairIgnoresItsLearners flaw = "two voters ignore their learner, in an old log"
)

const modelNodes, modelEntries = 6, 10

type modelEntry struct {
	term     uint8
	isChange bool
}

type modelLog struct {
	entries [modelEntries]modelEntry // zero beyond its length
	length  uint8
}

func (l modelLog) prefix(length uint8) (p modelLog) {
	p.length = uint8(copy(p.entries[:], l.entries[:min(length, l.length)]))
	return p
}

func (l modelLog) extends(p modelLog) bool { return l.prefix(p.length) == p }

func (l *modelLog) add(e modelEntry) { l.entries[l.length], l.length = e, l.length+1 }

// rank orders logs as an election does.
func (l modelLog) rank() uint8 { return l.entries[max(l.length, 1)-1].term*(modelEntries+1) + l.length }

// changes counts those among the first entries.
func (l modelLog) changes(entries uint8) (n int) {
	for _, e := range l.entries[:entries] {
		if e.isChange {
			n++
		}
	}
	return n
}

type modelNode struct {
	log          modelLog
	term, commit uint8
	surveying    bool
	bound        uint8 // the least rank of a log that it may vote for

	// Only a leader acts while it has committed changes to apply, so only a leader has these.
	leads            bool
	applied, barrier uint8
	match            [modelNodes + 1]uint8
}

// A budget is how many more of each event a history may have.
type budget struct{ writes, elections, rollbacks uint8 }

type modelState struct {
	budget
	nodes     [modelNodes + 1]modelNode // by id
	committed modelLog
	forked    bool // two entries have been committed at one index
}

// A visitor is shown a state that may come next, and the step that leads there.
type visitor func(next modelState, step string, node, other NodeID)

type model struct {
	flaw        flaw
	descriptors []*Descriptor // after each number of changes
	ids         []NodeID
}

func newModel(mv move, f flaw) *model {
	d := &Descriptor{NextReplica: 1}
	for i := range mv.voters + mv.learners {
		d, _ = d.With(Change{Step: AddLearner, Node: NodeID(i + 1)})
		d.Members[i].Learner = i >= mv.voters
	}
	m := &model{flaw: f, descriptors: []*Descriptor{d}}
	for _, c := range mv.changes {
		d, _ = d.With(c)
		m.descriptors = append(m.descriptors, d)
	}
	for id := NodeID(1); id < NodeID(d.NextReplica); id++ {
		m.ids = append(m.ids, id)
	}
	return m
}

func firstState(b budget) modelState {
	s := modelState{budget: b}
	for i := range s.nodes {
		s.nodes[i].term, s.nodes[i].leads = 1, i == 1
	}
	return s
}

func (m *model) decides(d *Descriptor, counts func(Member) bool) bool {
	q := d.Tally(counts)
	switch m.flaw {
	case oldVotersDecide:
		q.new = 0
	case newVotersDecide:
		q.old = 0
	case mostVotersDecide:
		q = MajorityOf(d.Voters())
		for _, member := range d.Members {
			if !member.Learner && counts(member) {
				q = q.With(FullVote)
			}
		}
	}
	return q.Reached()
}

func (m *model) known(n *modelNode) *Descriptor { return m.descriptors[n.log.changes(n.commit)] }

func (m *model) successors(s *modelState, visit visitor) {
	for _, id := range m.ids {
		switch n := &s.nodes[id]; {
		case n.surveying:
			m.survey(*s, id, visit)
		case n.leads:
			m.lead(s, id, visit)
		case s.elections > 0:
			m.elect(s, id, visit)
		}
		m.rollBack(*s, id, visit)
	}
}

func (n *modelNode) follow(term uint8) {
	n.term, n.leads, n.applied, n.barrier, n.match = term, false, 0, 0, [modelNodes + 1]uint8{}
}

func (m *model) lead(s *modelState, id NodeID, visit visitor) {
	n := &s.nodes[id]
	d := m.descriptors[n.log.changes(n.applied)]
	if next := *s; s.writes > 0 {
		next.writes--
		next.nodes[id].log.add(modelEntry{term: n.term})
		visit(next, "writes", id, 0)
	}
	mayChange := n.applied >= n.barrier || m.flaw == changesOverlap
	if next := *s; mayChange && n.log.changes(n.log.length)+1 < len(m.descriptors) {
		next.nodes[id].log.add(modelEntry{n.term, true})
		next.nodes[id].barrier = n.log.length + 1
		visit(next, "proposes a change", id, 0)
	}
	if next := *s; n.applied < n.commit {
		next.nodes[id].applied = n.commit
		if self, _ := m.known(n).On(id); self.Learner {
			next.nodes[id].follow(n.term)
		}
		visit(next, "applies", id, 0)
	}
	for _, member := range d.Members {
		m.replicate(*s, id, member.Node, visit)
	}
	m.commit(*s, id, d, visit)
}

func (m *model) replicate(s modelState, from, to NodeID, visit visitor) {
	leader, f := &s.nodes[from], &s.nodes[to]
	hasNews := leader.match[to] < leader.log.length || f.commit < leader.commit
	if from != to && hasNews && !f.surveying && f.term <= leader.term {
		f.follow(leader.term)
		f.log, f.commit, leader.match[to] = leader.log, max(f.commit, leader.commit), leader.log.length
		visit(s, "sends its log to", from, to)
	}
}

func (m *model) commit(s modelState, id NodeID, d *Descriptor, visit visitor) {
	n := &s.nodes[id]
	for index := n.log.length; index > n.commit && n.log.entries[index-1].term == n.term; index-- {
		if !m.decides(d, func(v Member) bool { return v.Node == id || n.match[v.Node] >= index }) {
			continue
		}
		if n.commit = index; n.log.prefix(index).extends(s.committed) {
			s.committed = n.log.prefix(index)
		}
		s.forked = !s.committed.extends(n.log.prefix(index))
		visit(s, "commits", id, 0)
		return
	}
}

// wins reports whether a candidate is elected, if it reaches the nodes whose bits are set.
func (m *model) wins(s *modelState, id NodeID, reached uint) bool {
	candidate := &s.nodes[id]
	d := m.known(candidate)
	if m.flaw == standsBeforeApplying {
		d = m.descriptors[0]
	}
	grants := func(v Member) bool { return reached>>v.Node&1 == 1 && s.nodes[v.Node].wouldVoteFor(candidate) }
	self, member := d.On(id)
	return member && !self.Learner && grants(self) && m.decides(d, grants)
}

func (n *modelNode) wouldVoteFor(candidate *modelNode) bool {
	return !n.surveying && candidate.log.rank() >= max(n.log.rank(), n.bound)
}

// elect tries each quorum that has no voter to spare.
func (m *model) elect(s *modelState, id NodeID, visit visitor) {
	if !m.wins(s, id, ^uint(0)) {
		return
	}
	for reached := uint(2); reached < 2<<len(m.ids); reached += 2 {
		isSpare := func(v NodeID) bool { return reached>>v&1 == 1 && m.wins(s, id, reached&^(1<<v)) }
		if !m.wins(s, id, reached) || slices.ContainsFunc(m.ids, isSpare) {
			continue
		}
		next, term := *s, uint8(0)
		voters := slices.DeleteFunc(slices.Clone(m.ids), func(v NodeID) bool { return reached>>v&1 == 0 })
		for _, v := range voters {
			term = max(term, s.nodes[v].term+1)
		}
		for _, v := range voters {
			next.nodes[v].follow(term)
		}
		n := &next.nodes[id]
		n.log.add(modelEntry{term: term})
		n.leads, n.applied, n.barrier, next.elections = true, n.commit, n.log.length, s.elections-1
		visit(next, "is elected", id, 0)
	}
}

// rollBack has a node forget everything. Only one at a time may lack what it once had.
func (m *model) rollBack(s modelState, id NodeID, visit visitor) {
	recovering := func(n modelNode) bool { return n.surveying || n.bound > n.log.prefix(n.commit).rank() }
	if s.rollbacks > 0 && s.nodes[id].log.length > 0 && !slices.ContainsFunc(s.nodes[:], recovering) {
		s.nodes[id], s.rollbacks = modelNode{term: 1, surveying: true}, s.rollbacks-1
		visit(s, "is rolled back", id, 0)
	}
}

// survey asks all the members of the newest descriptor that any of them shows.
func (m *model) survey(s modelState, id NodeID, visit visitor) {
	n, d := &s.nodes[id], m.descriptors[0]
	for asked := (*Descriptor)(nil); asked != d && m.flaw != ignoresLaterMembers; {
		asked = d
		for _, member := range asked.Members {
			if shown := m.known(&s.nodes[member.Node]); shown.Epoch > d.Epoch {
				d = shown
			}
		}
	}
	if d.IsSoleVoter(ReplicaID(id)) && (m.flaw != soleVoterRecovers || !d.IsJoint()) {
		return
	}
	for _, member := range d.Members {
		other := &s.nodes[member.Node]
		answersAsVoter := other.leads && m.flaw != ignoresLeavingLeader
		counts := !member.Learner || answersAsVoter || d.Voters() == 2 && m.flaw != pairIgnoresItsLearners
		ignored := member.Joining && m.flaw == ignoresJoiningVoters || member.Leaving && m.flaw == ignoresLeavingVoters
		if n.term = max(n.term, other.term); counts && !ignored {
			n.bound = max(n.bound, other.log.rank(), other.bound)
		}
	}
	n.surveying, n.term = false, n.term+1
	visit(s, "has asked the members", id, 0)
}

// fault says what is wrong with a state. It looks one election ahead, whatever the budget.
func (m *model) fault(s *modelState) string {
	for _, id := range m.ids {
		if !s.nodes[id].log.extends(s.committed) && m.wins(s, id, ^uint(0)) {
			return fmt.Sprintf("n%d can be elected without a committed entry", id)
		}
	}
	if s.forked {
		return "two entries are committed at one index"
	}
	return ""
}

// search visits every state within a budget.
func (m *model) search(b budget) (states int, fault string) {
	seen, stack := map[modelState]bool{}, []modelState{firstState(b)}
	for len(stack) > 0 && fault == "" {
		s := stack[len(stack)-1]
		stack, fault = stack[:len(stack)-1], m.fault(&s)
		m.successors(&s, func(next modelState, _ string, _, _ NodeID) {
			if !seen[next] {
				seen[next], stack = true, append(stack, next)
			}
		})
	}
	return len(seen), fault
}

// walk tries some histories at random, and tells the first that ends in a fault.
func (m *model) walk(walks int) (story string) {
	type step struct {
		what        string
		node, other NodeID
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range walks {
		// Some nodes and some kinds of step are far slower than others, so that a bare quorum often runs ahead.
		var steps []step
		slowNodes, s := random.Uint()&random.Uint(), firstState(budget{writes: 2, elections: 3, rollbacks: 2})
		delays := map[string]float64{"is elected": 40, "is rolled back": 30, "writes": 8, "applies": 4 * random.Float64()}
		for soonest := 1.0; soonest != 0 && m.fault(&s) == ""; {
			from, chosen := s, step{}
			soonest = 0
			m.successors(&from, func(next modelState, what string, node, other NodeID) {
				delay := random.ExpFloat64() * cmp.Or(delays[what], 1) * float64(1+50*(slowNodes&^1>>other&1))
				if soonest == 0 || delay < soonest {
					s, chosen, soonest = next, step{what, node, other}, delay
				}
			})
			if steps = append(steps, chosen); random.IntN(15) == 0 {
				slowNodes = random.Uint()
			}
		}
		if fault := m.fault(&s); fault != "" {
			for _, step := range steps {
				story += strings.TrimSuffix(fmt.Sprintf("n%d %s n%d", step.node, step.what, step.other), " n0") + "; "
			}
			return story + fault
		}
	}
	return ""
}

func TestNoChangeOfVotersLosesACommittedEntry(t *testing.T) {
	for _, mv := range moves {
		t.Run(mv.name, func(t *testing.T) {
			m, walks := newModel(mv, sound), 500
			var budgets []budget
			if len(m.ids) <= 4 || *thorough {
				budgets = append(budgets, budget{writes: 1, rollbacks: 1})
			}
			if *thorough {
				walks = 50_000
			}
			if *thorough && len(m.ids) <= 4 {
				budgets = append(budgets, budget{elections: 1, rollbacks: 1}, budget{writes: 1, elections: 1})
			}
			for _, b := range budgets {
				states, fault := m.search(b)
				if t.Logf("%+v: %d states", b, states); fault != "" {
					t.Error(fault)
				}
			}
			if story := m.walk(walks); story != "" {
				t.Error(story)
			}
		})
	}
}

func TestTheModelNeedsEachOfItsRules(t *testing.T) {
	for f, name := range map[flaw]string{
		oldVotersDecide: "one of three", newVotersDecide: "one of three", mostVotersDecide: "all three",
		changesOverlap: "one of three", standsBeforeApplying: "all three", ignoresJoiningVoters: "one of three",
		ignoresLeavingVoters: "one of three", ignoresLaterMembers: "one of three", soleVoterRecovers: "one of one",
		pairIgnoresItsLearners: "an old log", ignoresLeavingLeader: "the leader's",
	} {
		mv := moves[slices.IndexFunc(moves, func(mv move) bool { return mv.name == name })]
		m := newModel(mv, f)
		story := m.walk(2000)
		if story == "" {
			_, story = m.search(budget{writes: 1, rollbacks: 1})
		}
		if t.Logf("if %s: %s", f, story); story == "" {
			t.Errorf("nothing is lost if %s", f)
		}
	}
}
