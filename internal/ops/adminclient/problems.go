package adminclient

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

const (
	adviceOnMajority  = "bring the missing nodes back; if they are gone for good, `larch recover` shows what would be lost"
	adviceOnSpace     = "free some space there, or bring the missing nodes back"
	adviceOnRecovery  = "bring the awaited nodes back with their disks, or end the wait with `larch recover --excuse`"
	adviceOnDispute   = "stop the node that runs on an old folder, and then end the wait with `larch recover --excuse`"
	adviceOnLoneVoter = "if that lasts, see that it runs on its latest folder, and go on from that with `larch recover --restored`"
	adviceOnOldDisk   = "if that lasts, end the wait with `larch recover --excuse`, " +
		"or if that cannot and a disk has been rolled back, with `larch recover --restored`"
)

// adviseOnWait says how to end a wait for some nodes. One that runs, and yet is waited for, has lost a part of its log.
func (r *roster) adviseOnWait(o *outage) string {
	if o.hasLoneVoter {
		return adviceOnLoneVoter // no excuse helps that one
	}
	if r.anyNodeHas("other-history") {
		return adviceOnDispute // larch recover refuses while both sides answer
	}
	for node := range o.needed {
		if r.present[node] == nil {
			return adviceOnRecovery
		}
	}
	return adviceOnOldDisk
}

// anyNodeHas reports whether some node says that it has a problem of that kind.
func (r *roster) anyNodeHas(kind string) bool {
	for _, summary := range r.present {
		if slices.ContainsFunc(summary.Problems, func(p *adminpb.Problem) bool { return p.Kind == kind }) {
			return true
		}
	}
	return false
}

// maxNamed bounds the nodes that one sentence names. The rest are counted.
const maxNamed = 8

// problems returns a sentence for each reason why commands are being refused or slowed, the gravest first.
func (r *roster) problems(views []*view) []string {
	all := slices.Concat(
		r.upgrade().problems(), r.outages(views), r.lostRegions(views), r.spaceOutages(views), r.corruptions(),
		damages(views), r.nodeProblems())
	return append([]string{}, all...) // [] in JSON, not null
}

// outage is the ranges that are unavailable for one reason, and the nodes that they need.
type outage struct {
	ranges       []*adminpb.Range
	needed       map[uint32]bool
	hasLoneVoter bool // some of the ranges have only one
}

func (r *roster) outages(views []*view) (sentences []string) {
	byCondition := map[condition]*outage{}
	for _, v := range views {
		if v.leader != nil {
			continue
		}
		p := conditionOf(v)
		if byCondition[p] == nil {
			byCondition[p] = &outage{needed: map[uint32]bool{}}
		}
		byCondition[p].add(v, p)
	}
	for _, p := range []condition{majorityLost, waiting, electing} {
		if o := byCondition[p]; o != nil {
			sentences = append(sentences, r.describeOutage(o, p))
		}
	}
	return sentences
}

func (o *outage) add(v *view, p condition) {
	o.ranges, o.hasLoneVoter = append(o.ranges, v.Range), o.hasLoneVoter || len(v.voters()) == 1
	for _, node := range v.voters() {
		replica := v.on(node)
		if p == electing || p == majorityLost && (replica == nil || replica.Damaged) {
			o.needed[node] = true
		}
		if p == waiting {
			maps.Copy(o.needed, setOf(replica.GetWaiting()))
		}
	}
}

// spaceOutages describes the ranges that have a leader, and yet can commit nothing.
func (r *roster) spaceOutages(views []*view) []string {
	o := outage{needed: map[uint32]bool{}}
	for _, v := range views {
		if nodes := r.outOfSpace(v); len(nodes) > 0 {
			o.ranges = append(o.ranges, v.Range)
			maps.Copy(o.needed, setOf(nodes))
		}
	}
	if len(o.ranges) == 0 {
		return nil
	}
	where, nodes := o.names()
	return []string{fmt.Sprintf("%s is unavailable for writes, since its majority needs %s, which has no disk space to catch up in: %s.", where, nodes, adviceOnSpace)}
}

// names returns the ranges, as the subject of a sentence, and the nodes.
func (o *outage) names() (ranges, nodes string) {
	nodes = someNames(slices.Sorted(maps.Keys(o.needed)))
	if len(o.ranges) == 1 {
		return "Range " + labelOf(o.ranges[0]).Name(), nodes
	}
	return fmt.Sprintf("Each of %d ranges, such as %s,", len(o.ranges), labelOf(o.ranges[len(o.ranges)-1]).Name()), nodes
}

func (r *roster) describeOutage(o *outage, p condition) string {
	where, nodes := o.names()
	switch p {
	case majorityLost:
		return fmt.Sprintf("%s is unavailable, since it has no majority without %s: %s.", where, nodes, adviceOnMajority)
	case waiting:
		return fmt.Sprintf("%s is unavailable, since a replica that has rebooted waits for %s "+
			"to answer its recovery request: %s.",
			where, nodes, r.adviseOnWait(o))
	default:
		return fmt.Sprintf("%s is unavailable, since it has yet to elect a leader: if that lasts, check that %s can reach each other.", where, nodes)
	}
}

func (r *roster) corruptions() []string {
	corrupt := slices.DeleteFunc(slices.Sorted(maps.Keys(r.absent)), func(node uint32) bool { return !errors.Is(r.absent[node], adminpb.ErrCorrupt) })
	if len(corrupt) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("On %s, %v: bring the other nodes back, and it will be rebuilt from them.", someNames(corrupt), adminpb.ErrCorrupt)}
}

// nodeProblems returns what the nodes say of themselves.
func (r *roster) nodeProblems() (sentences []string) {
	var order []string
	where := map[string][]uint32{}
	for _, node := range slices.Sorted(maps.Keys(r.present)) {
		for _, p := range r.present[node].Problems {
			words := p.Why + ": " + p.Advice
			if where[words] == nil {
				order = append(order, words)
			}
			where[words] = append(where[words], node)
		}
	}
	for _, words := range order {
		sentences = append(sentences, fmt.Sprintf("On %s, %s.", someNames(where[words]), words))
	}
	return sentences
}

// someNames writes nodes as "n1, n2 and n4".
func someNames(nodes []uint32) string {
	if len(nodes) > maxNamed {
		return fmt.Sprintf("%s and %d more", names(nodes[:maxNamed]), len(nodes)-maxNamed)
	}
	list := names(nodes)
	if i := strings.LastIndex(list, ","); i >= 0 {
		return list[:i] + " and" + list[i+1:]
	}
	return list
}

// damages describes the replicas that have stopped for a bad page.
func damages(views []*view) []string {
	o := outage{needed: map[uint32]bool{}}
	for _, v := range views {
		if nodes := slices.DeleteFunc(v.voters(), func(node uint32) bool { return !v.on(node).GetDamaged() }); len(nodes) > 0 {
			o.ranges = append(o.ranges, v.Range)
			maps.Copy(o.needed, setOf(nodes))
		}
	}
	if len(o.ranges) == 0 {
		return nil
	}
	where, nodes := o.names()
	return []string{fmt.Sprintf("%s has a damaged replica on %s, which is rebuilt once the range is served without it: "+
		"if it cannot be, `larch recover` goes on from a sound one.", where, nodes)}
}
