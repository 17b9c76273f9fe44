package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// furtherLooks, a retryDelay apart, outlast an election on a busy node.
const furtherLooks = 4

// Status is the health of a cluster. Its counts leave out the directory range.
type Status struct {
	Cluster         string        `json:"cluster"`
	IDWindow        time.Duration `json:"id_window_ns"`
	History         *History      `json:"history"` // nil if no node reports it
	Format          int           `json:"format"`  // which larch upgrade finalize raises
	Nodes           []NodeStatus  `json:"nodes"`
	Ranges          int           `json:"ranges"`
	Replicas        int           `json:"replicas"`    // that each range should have
	Resizing        int           `json:"resizing"`    // the ranges that have more voters than that, or fewer
	Rearranging     int           `json:"rearranging"` // the ranges that may yet be split or merged for a rule
	Unavailable     int           `json:"unavailable"`
	UnderReplicated int           `json:"under_replicated"` // unavailable ones may be among them
	Troubled        []Trouble     `json:"troubled"`         // the directory range too
	// Problems has a sentence for each reason why commands are now being refused or slowed.
	Problems []string `json:"problems"`
	// Warnings has a sentence for each thing that does no harm yet, and will if nobody acts.
	Warnings []string `json:"warnings"`
	// RuleObstacle is why one of the rearranging ranges could not be split or merged at the last attempt.
	RuleObstacle string `json:"rule_obstacle,omitempty"`

	rearranging []keyspace.Span // has every key of the ranges that Rearranging counts
	switching   error           // names the nodes whose ranges have yet to take the cluster's format, if any
}

// NodeStatus is a node in a Status. Of one that is not live, only the directory's entry is known.
type NodeStatus struct {
	ID     keyspace.NodeID `json:"id"`
	Addr   string          `json:"addr"`
	Region string          `json:"region"`
	Zone   string          `json:"zone"`
	State  string          `json:"state"`
	Live   bool            `json:"live"`
	Note   string          `json:"note,omitempty"` // what is wrong with it

	Build         string  `json:"build"`  // as larch version prints it
	Format        int     `json:"format"` // the newest that the build speaks
	Resp          string  `json:"resp"`
	HTTP          string  `json:"http"`
	Replicas      int     `json:"replicas"`
	Leaders       int     `json:"leaders"`
	LogBytes      int64   `json:"log_bytes"`
	StateBytes    int64   `json:"state_bytes"`
	IDBytes       int64   `json:"id_bytes"`      // of StateBytes
	HistoryBytes  int64   `json:"history_bytes"` // likewise
	DiskFreeBytes int64   `json:"disk_free_bytes"`
	CPUSeconds    float64 `json:"cpu_seconds"`  // since the process started
	MemoryBytes   int64   `json:"memory_bytes"` // resident
}

// Trouble is what is wrong with one range.
type Trouble struct {
	Label
	Unavailable     bool   `json:"unavailable"`
	UnderReplicated bool   `json:"under_replicated"`
	Why             string `json:"why"`
	Advice          string `json:"advice,omitempty"`
}

// String shows t on one line.
func (t Trouble) String() string { return t.Name() + ": " + t.Why }

// Live counts the nodes that answered.
func (s *Status) Live() (n int) {
	for _, node := range s.Nodes {
		if node.Live {
			n++
		}
	}
	return n
}

// Status asks every node for a summary, and then for details of only those
// ranges that some node calls troubled, that nobody leads, or that an absent node holds.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return nil, err
	}
	leaders, suspects := map[uint64]uint32{}, []*adminpb.Range(nil)
	for node, summary := range r.present {
		for _, id := range summary.Led {
			leaders[id] = node
		}
		suspects = append(suspects, summary.Troubled...)
	}
	sound := maps.Clone(leaders)
	for _, d := range suspects {
		delete(sound, d.Id)
	}
	unsound, err := r.directoryWithRanges(ctx, slices.Collect(maps.Keys(sound)))
	if err != nil {
		return nil, err
	}
	suspects = append(suspects, unsound.Ranges...)
	views := r.examine(ctx, suspects, leaders, slices.Collect(maps.Keys(r.absent)))
	views, err = r.withoutMerged(ctx, r.lookAgain(ctx, views, furtherLooks))
	if err != nil {
		return nil, err
	}
	s := r.status(leaders, views)
	if unsound.HasGaps {
		s.addGaps(r.gaps(ctx))
	}
	return s, ctx.Err()
}

// withoutMerged drops the ranges that have no leader because another has their keys by now. A node that is cut off
// still speaks of them, and that other is not among the views unless it has troubles of its own.
func (r *roster) withoutMerged(ctx context.Context, views []*view) ([]*view, error) {
	if !slices.ContainsFunc(views, func(v *view) bool { return v.leader == nil }) {
		return views, nil
	}
	all, err := r.published(ctx, nil)
	for _, v := range views {
		all = append(all, v.Range)
	}
	standing := map[uint64]bool{}
	for _, v := range assemble(all, nil) {
		standing[v.Id] = true
	}
	return slices.DeleteFunc(views, func(v *view) bool { return v.leader == nil && !standing[v.Id] }), err
}

// examine gathers the replicas of some ranges, and of those with a member on some nodes.
func (r *roster) examine(ctx context.Context, ranges []*adminpb.Range, leaders map[uint64]uint32, sharedWith []uint32) []*view {
	questions := map[uint32][]uint64{}
	for _, d := range ranges {
		questions[leaders[d.Id]] = append(questions[leaders[d.Id]], d.Id)
		for _, m := range d.Members {
			questions[m.Node] = append(questions[m.Node], d.Id)
		}
	}
	return r.gather(ctx, ranges, func(node uint32) *adminpb.ReplicaFilter {
		return &adminpb.ReplicaFilter{Ranges: questions[node], SharedWith: sharedWith}
	})
}

// lookAgain asks again, a few times, about ranges that have no leader and might be about to. Nodes answer at
// different moments, so a leadership in transit can be seen at neither end, and a split's child nowhere.
func (r *roster) lookAgain(ctx context.Context, views []*view, times int) []*view {
	var leaderless []*adminpb.Range
	place := map[uint64]int{}
	for i, v := range views {
		if v.leader == nil && (conditionOf(v) == electing || conditionOf(v) == majorityLost && len(r.absent) == 0) {
			leaderless, place[v.Id] = append(leaderless, v.Range), i
		}
	}
	if times == 0 || len(leaderless) == 0 || pause(ctx) != nil {
		return views
	}
	for _, v := range r.examine(ctx, leaderless, nil, nil) {
		if i, asked := place[v.Id]; asked {
			views[i] = v
		}
	}
	return r.lookAgain(ctx, views, times-1)
}

func (r *roster) status(leaders map[uint64]uint32, views []*view) *Status {
	s := &Status{Cluster: fmt.Sprintf("%x", r.cluster), IDWindow: r.window, Troubled: []Trouble{}, Problems: r.problems(views)}
	upgrade := r.upgrade()
	s.Format, s.Warnings = upgrade.active.Number(), append(r.warnings(), upgrade.warnings()...)
	s.switching = upgrade.switching(upgrade.active)
	s.History, s.Warnings = r.history(), append(s.Warnings, r.historyWarnings()...)
	s.Warnings = append(s.Warnings, r.zoneWarnings()...)
	for _, id := range slices.Sorted(maps.Keys(r.nodes)) {
		s.Nodes = append(s.Nodes, r.nodeStatus(id))
	}
	delete(leaders, uint64(keyspace.DirectoryRange))
	s.Ranges, s.Replicas = len(leaders), r.wanted
	for _, v := range views {
		t := r.diagnose(v)
		if t.Why != "" {
			s.Troubled = append(s.Troubled, t)
		}
		if !isDirectory(v.Range) {
			s.Ranges += count(leaders[v.Id] == 0)
			s.Resizing += count(v.stayingVoters() != r.wanted)
			s.Unavailable += count(t.Unavailable)
			s.UnderReplicated += count(t.UnderReplicated)
		}
	}
	r.addRuleProgress(s, s.Ranges-len(leaders))
	return s
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (r *roster) nodeStatus(id uint32) NodeStatus {
	entry, summary := r.nodes[id], r.present[id]
	n := NodeStatus{ID: keyspace.NodeID(id), Addr: entry.Addr, Region: entry.Region, Zone: entry.Zone, State: entry.State}
	if summary == nil {
		n.Note = r.absent[id].Error()
		return n
	}
	n.Live, n.Resp, n.HTTP, n.Replicas = true, summary.Resp, summary.Http, int(summary.Replicas)
	n.Build, n.Format = summary.GetBuild().GetName(), formatOf(summary.GetBuild())
	n.Leaders = len(summary.Led) - count(slices.Contains(summary.Led, uint64(keyspace.DirectoryRange)))
	n.LogBytes, n.StateBytes, n.DiskFreeBytes = summary.LogBytes, summary.StateBytes, summary.DiskFreeBytes
	n.CPUSeconds, n.MemoryBytes, n.IDBytes = summary.CpuSeconds, summary.MemoryBytes, summary.IdBytes
	n.HistoryBytes = summary.GetHistory().GetBytes()
	switch {
	case summary.Stalled:
		n.Note = "its disk has stalled"
	case summary.Full:
		n.Note = "its disk is nearly full"
	case summary.Leaving:
		n.Note = "it is shutting down"
	}
	return n
}

// A condition is why a range has no leader.
type condition int

const (
	electing     condition = iota // it should get one by itself
	waiting                       // a majority is there, but too few of them may vote yet
	majorityLost                  // too few voters are left
)

func conditionOf(v *view) condition {
	isHeard := func(node uint32) bool { return v.on(node) != nil && !v.on(node).Damaged }
	switch {
	case !v.hasQuorum(isHeard):
		return majorityLost
	case !v.hasQuorum(func(node uint32) bool { return isHeard(node) && len(v.on(node).Waiting) == 0 }):
		return waiting
	default:
		return electing
	}
}

// diagnose says what is wrong with a range. Why is empty if nothing is.
func (r *roster) diagnose(v *view) Trouble {
	var whys []string
	voters, well := v.stayingVoters(), 0
	for _, m := range v.Members {
		if why := r.memberTrouble(v, m); why != "" {
			whys = append(whys, fmt.Sprintf("n%d %s", m.Node, why))
		} else {
			well++
		}
	}
	switch {
	case adminpb.DecodeMembers(v.Range).IsJoint():
		whys = append(whys, "it is changing its voters, and needs a majority of both the old and the new")
	case voters < r.wanted:
		whys = append(whys, fmt.Sprintf("it has %d of the %d voters that it should", voters, r.wanted))
	case voters > r.wanted:
		whys = append(whys, fmt.Sprintf("it still has %d voters, and is to have %d", voters, r.wanted))
	case v.leader.GetFallsShort() != "":
		whys = append(whys, v.leader.FallsShort)
	}
	t := Trouble{Label: labelOf(v.Range), Unavailable: v.leader == nil, UnderReplicated: well < r.wanted}
	if len(r.outOfSpace(v)) > 0 {
		t.Unavailable, t.Advice = true, adviceOnSpace
		whys = slices.Insert(whys, 0, "no majority can take a write, for want of disk space")
	} else if v.leader.GetStaysFrozen() {
		t.Unavailable = true
		whys = slices.Insert(whys, 0, "it is frozen until the range before it has decided their merge")
	} else if t.Unavailable {
		why := "no leader"
		switch conditionOf(v) {
		case majorityLost:
			why = "no majority"
			t.Advice = adviceOnMajority
		case waiting:
			o := outage{needed: map[uint32]bool{}}
			o.add(v, waiting)
			t.Advice = r.adviseOnWait(&o)
		}
		whys = slices.Insert(whys, 0, why)
	}
	t.Why = strings.Join(whys, "; ")
	return t
}

// outOfSpace returns the voters whose full disks keep them from catching up, if a range's leader has no majority without them.
func (r *roster) outOfSpace(v *view) (nodes []uint32) {
	for _, node := range v.voters() {
		if r.present[node].GetFull() && slices.Contains(v.leader.GetLagging(), node) {
			nodes = append(nodes, node)
		}
	}
	if v.hasQuorum(func(node uint32) bool { return r.present[node] != nil && !slices.Contains(nodes, node) }) {
		return nil
	}
	return nodes
}

// memberTrouble says why a member is not a voter in good standing, if it is not.
func (r *roster) memberTrouble(v *view, m *adminpb.Member) string {
	replica := v.on(m.Node)
	switch {
	case r.nodes[m.Node] == nil:
		return "is not in the cluster"
	case r.present[m.Node] == nil:
		return "is down"
	case replica.GetDamaged():
		return "has a damaged replica, which is rebuilt once the range is served without it"
	case slices.Contains(v.leader.GetLost(), m.Node):
		return "has lost its replica, which is to be rebuilt"
	case m.Learner:
		return "is a learner, on its way in or out"
	case replica == nil:
		return "has no replica"
	case slices.Contains(replica.Waiting, m.Node):
		return "has lost writes that no other member can have, or is the only voter and has rebooted, " +
			"so nobody can vouch for its disk"
	case len(replica.Waiting) > 0:
		return "cannot prove that its disk is current, and waits for " + names(replica.Waiting) + " to answer its recovery request"
	case replica.Recovering:
		return "is catching up after a reboot"
	case slices.Contains(v.leader.GetLagging(), m.Node):
		return "is behind"
	}
	return ""
}

// AwaitAvailable waits until at least that many nodes are live and every range has a leader.
func (c *Client) AwaitAvailable(ctx context.Context, nodes int) error {
	return c.await(ctx, func(s *Status) error {
		if s.Live() < nodes || s.Ranges == 0 {
			return fmt.Errorf("%d of %d nodes are live, with %d ranges", s.Live(), nodes, s.Ranges)
		}
		if i := slices.IndexFunc(s.Troubled, func(t Trouble) bool { return t.Unavailable }); i >= 0 {
			return fmt.Errorf("%d ranges are unavailable; %v", s.Unavailable, s.Troubled[i])
		}
		return nil
	})
}

// AwaitHealthy waits until no range is troubled.
func (c *Client) AwaitHealthy(ctx context.Context) error { return c.await(ctx, untroubled) }

// AwaitWhole waits until, besides, every node is live and has nothing wrong with it, and the ranges follow the rules.
// It goes by the number of replicas and the rules that were set when it was called, or by later ones.
//
// Each key must have been seen to follow the rules since the call, but not all at one moment. There may never be such a
// moment while new groups keep coming, or an operator keeps splitting them.
func (c *Client) AwaitWhole(ctx context.Context) error {
	spread, unseen := false, []keyspace.Span{{}}
	return c.await(ctx, func(s *Status) error {
		for _, n := range s.Nodes {
			if n.Note != "" {
				return fmt.Errorf("n%d: %s", n.ID, n.Note)
			}
		}
		if err := cmp.Or(untroubled(s), s.switching); err != nil {
			return err
		}
		if spread {
			if unseen = intersect(unseen, s.rearranging); len(unseen) == 0 {
				return nil
			}
			return followsRules(s)
		}
		// Each leader has judged its ranges by its own copy of the setting and of the rules.
		err := c.spreadSetting(ctx, "replicas")
		if err == nil {
			err = c.recheckRules(ctx)
		}
		spread = err == nil
		return cmp.Or(err, followsRules(s), errors.New("the nodes have yet to be asked again"))
	})
}

// AwaitFormat waits until every range applies the cluster's format. One that has been restored begins in its backup's.
func (c *Client) AwaitFormat(ctx context.Context) error {
	return c.await(ctx, func(s *Status) error { return s.switching })
}

func untroubled(s *Status) error {
	if len(s.Troubled) > 0 {
		return fmt.Errorf("%d ranges are troubled; %v", len(s.Troubled), s.Troubled[0])
	}
	return nil
}

// await polls until a status draws no objection. If ctx ends first, it returns the last one.
func (c *Client) await(ctx context.Context, object func(*Status) error) error {
	// A try that has ctx's deadline can time out just before ctx says so, and would pass for a silent node.
	untimed, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	var objection error
	for try := ctx; ; try = untimed {
		s, err := c.Status(try)
		if errors.Is(err, ErrOtherCluster) {
			return err
		}
		if err == nil {
			objection = object(s)
			if objection == nil {
				return nil
			}
		} else if objection == nil || ctx.Err() == nil {
			objection = err
		}
		if err := pause(ctx); err != nil {
			return fmt.Errorf("%w: %w", context.Cause(ctx), objection)
		}
	}
}
