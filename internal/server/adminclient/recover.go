package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
)

// recoverParallelism bounds the ranges being acted on at once.
const recoverParallelism = 64

// A condition is why a range has no leader.
type condition int

const (
	electing     condition = iota // it should get one by itself
	waiting                       // a majority is there, but too few of them may vote yet
	majorityLost                  // too few voters are left
)

func conditionOf(v *view) condition {
	voters, heard, free := v.voters(), 0, 0
	for _, node := range voters {
		if r := v.on(node); r != nil {
			heard++
			free += count(len(r.Waiting) == 0)
		}
	}
	switch majority := len(voters)/2 + 1; {
	case heard < majority:
		return majorityLost
	case free < majority:
		return waiting
	default:
		return electing
	}
}

// Action is what a Remedy does.
type Action string

const (
	// Reform makes the replica with the best log the range's only member. Others are then added as usual.
	Reform Action = "reform"
	// Carve makes ranges of the keys of lost children, which only a replica of their parent has that would otherwise be discarded.
	Carve Action = "carve"
	// Recreate begins a range again with no rows.
	Recreate Action = "recreate"
	// Nothing can be done, or safely done; Risk says why.
	Nothing Action = "nothing"
)

// Remedy is how to bring back one range that will not come back by itself, and at what price.
type Remedy struct {
	Label                    // with the keys that the range will then have
	Why    string            `json:"why"`
	Action Action            `json:"action"`
	On     []keyspace.NodeID `json:"on"` // the node that will be its only member
	// Waiting is the nodes whose replicas wait for the answer to a recovery request, and would do so no longer.
	Waiting []keyspace.NodeID `json:"waiting,omitempty"`
	// Pieces are keys that the same replica has beyond a child that lives on. Each becomes a range.
	Pieces []Label `json:"pieces,omitempty"`
	// KeptIndex is the end of the best log that is left. Any later entry is lost.
	KeptIndex uint64 `json:"kept_index"`
	Risk      string `json:"risk"`

	view  *view
	heard []uint32 // the nodes that answered when it was planned
}

// PlanRecovery lists every range that has no leader, with what can be done for it. It changes nothing.
// While some may be about to have a leader, it first gives them time to, and so it does nodes that have yet to be heard of.
// earlier is the remedies of the round before, if this follows one.
func (c *Client) PlanRecovery(ctx context.Context, earlier ...Remedy) ([]Remedy, error) {
	const patience, period = 7 * time.Second, 250 * time.Millisecond // it takes a replica five seconds to call itself stranded
	r, err := c.fetchEveryone(ctx)
	if err != nil {
		return nil, err
	}
	stale := r.awaitNewcomers(ctx)
	for deadline := time.Now().Add(patience); ; time.Sleep(period) {
		if stale { // a range that has moved to a node which has just joined would seem lost
			if r, err = c.fetchEveryone(ctx); err != nil {
				return nil, err
			}
		}
		stale = true
		views, err := r.everything(ctx)
		if err != nil {
			return nil, err
		}
		if time.Now().After(deadline) || !slices.ContainsFunc(views, r.mayComeBack) && len(gaps(views)) == 0 {
			return append(r.following(earlier, r.plan(views)), r.withoutRemedy(views)...), nil
		}
	}
}

// following withholds a whole plan if a node that the round before heard has fallen silent.
// The operator has not given that node up, and it may be the only member of what has just been recovered.
func (r *roster) following(earlier, plan []Remedy) []Remedy {
	var gone []uint32
	if len(earlier) > 0 {
		gone = slices.DeleteFunc(slices.Clone(earlier[0].heard), func(node uint32) bool { return r.present[node] != nil })
	}
	heard := slices.Sorted(maps.Keys(r.present))
	for i := range plan {
		if len(gone) > 0 {
			plan[i] = plan[i].withheld(fmt.Sprintf("%s fell silent during this run: wait for that to end, and run larch recover again", names(gone)))
		}
		plan[i].heard = heard
	}
	return plan
}

// mayComeBack reports whether a range has no leader, though it is not for want of a node.
func (r *roster) mayComeBack(v *view) bool {
	return v.leader == nil && (conditionOf(v) == electing || len(r.unheard(v)) == 0)
}

// unheard returns a range's members whose nodes have not answered.
func (r *roster) unheard(v *view) []uint32 {
	return silent(v.Range, func(node uint32) bool { return r.present[node] != nil })
}

func gaps(views []*view) (troubles []Trouble) {
	bounds := make([]*adminpb.Range, len(views))
	for i, v := range views {
		bounds[i] = v.Range
	}
	return slices.DeleteFunc(checkTiling(bounds), func(t Trouble) bool { return t.Range != 0 })
}

// withoutRemedy lists the ranges that are not served, although no majority is known to be missing or waiting.
func (r *roster) withoutRemedy(views []*view) (plan []Remedy) {
	for _, v := range views {
		if v.leader == nil && conditionOf(v) == electing {
			risk := fmt.Sprintf("a majority is there and may vote: check that %s can reach each other, and that their disks work", someNames(v.voters()))
			plan = append(plan, Remedy{Label: labelOf(v.Range), Why: r.diagnose(v).Why, Action: Nothing, Risk: risk})
		}
	}
	return plan
}

// holds reports whether any replica that was heard has a key, even one that has yet to apply a split.
func (v *view) holds(key string) bool {
	return !isDirectory(v.Range) && slices.ContainsFunc(slices.Concat(v.replicas, v.removed), func(r *adminpb.Replica) bool { return spanOf(r.Range).Contains(key) })
}

// plan has a remedy for each range that lacks a majority that may vote.
func (r *roster) plan(views []*view) []Remedy {
	plan := []Remedy{}
	var reclaimed []*view
	for i, v := range views {
		if slices.Contains(reclaimed, v) {
			continue
		}
		kept, discarded := v.usable(), v.removed
		if v.stuck() {
			remedy := Remedy{Label: labelOf(v.Range), Why: r.diagnose(v).Why, Action: Nothing, view: kept}
			if len(kept.replicas) == 0 {
				remedy.End = v.endBefore(views[i+1:])
				r.planRecreation(&remedy, views[:i])
			} else {
				reclaimed = append(reclaimed, r.planReform(&remedy, views[i+1:])...)
			}
			if plan = append(plan, remedy); remedy.Action != Reform {
				continue
			}
			discarded = slices.Concat(v.replicas, v.removed)
		}
		carvings, children := r.planCarvings(kept, discarded, views[i+1:])
		plan, reclaimed = append(plan, carvings...), append(reclaimed, children...)
	}
	if len(views) > 0 && isDirectory(views[0].Range) && views[0].leader == nil && (!views[0].stuck() || plan[0].Action == Nothing) {
		awaitDirectory(plan)
	}
	return r.awaitHidden(append(plan, r.planGaps(views)...))
}

// awaitDirectory withholds the remedies that need an id, which no directory will give, and any reform that would have their replicas erased.
func awaitDirectory(plan []Remedy) {
	needy := slices.DeleteFunc(slices.Clone(plan), func(r Remedy) bool { return !r.needsID() })
	for i, remedy := range plan {
		j := slices.IndexFunc(needy, func(n Remedy) bool { return n.Range == remedy.Range })
		if remedy.needsID() || j >= 0 && remedy.Action == Reform {
			plan[i] = remedy.withheld(fmt.Sprintf("the directory comes first, since keys that only n%d has need a new range", needy[j].On[0]))
		}
	}
}

func (r Remedy) needsID() bool {
	return slices.ContainsFunc(r.Pieces, func(piece Label) bool { return piece.Range == 0 })
}

func (r Remedy) withheld(why string) Remedy {
	return Remedy{Label: r.Label, Why: r.Why, Action: Nothing, Risk: why, view: r.view}
}

func (v *view) stuck() bool { return v.leader == nil && conditionOf(v) != electing }

// reach returns the keys that a range with a replica left goes on with, or is carved for. Its replicas have them as they were later than any of an ancestor does.
func (v *view) reach() keyspace.Span {
	widest, carved := spanOf(v.usable().best().Range), v.removed
	if v.stuck() {
		carved = slices.Concat(v.replicas, v.removed)
	}
	for _, replica := range carved {
		if s := spanOf(replica.Range); widest.End != "" && s.Contains(widest.End) {
			widest = s
		}
	}
	return widest
}

// usable returns a view of the replicas that a range can go on from. One that was removed is better than none.
func (v *view) usable() *view {
	if len(v.replicas) == 0 {
		return &view{Range: v.Range, replicas: v.removed}
	}
	return &view{Range: v.Range, replicas: v.replicas}
}

// endBefore returns where a range that has no replica ends. The directory may have missed its splits, and the children keep their keys.
func (v *view) endBefore(later []*view) string {
	if !isDirectory(v.Range) && len(later) > 0 && spanOf(v.Range).Contains(string(later[0].Start)) {
		return string(later[0].Start)
	}
	return string(v.End)
}

// planGaps deals with keys whose range was lost before the directory had heard of it. They get a new one, whose id the directory must give.
func (r *roster) planGaps(views []*view) (plan []Remedy) {
	for _, gap := range gaps(views) {
		if slices.ContainsFunc(views, func(v *view) bool { return v.holds(gap.Start) }) {
			continue
		}
		unknown := &view{Range: &adminpb.Range{Start: []byte(gap.Start), End: []byte(gap.End)}}
		remedy := Remedy{Label: gap.Label, Why: "no range is known to hold them", Action: Nothing, Risk: "the directory comes first", view: unknown}
		if len(views) > 0 && isDirectory(views[0].Range) && views[0].leader != nil {
			r.planRecreation(&remedy, nil)
		}
		plan = append(plan, remedy)
	}
	return plan
}

// awaitHidden withholds a whole plan if a node does not answer us, though one that does is in touch with it.
// It may have any range, under descriptors that no survivor has heard of.
func (r *roster) awaitHidden(plan []Remedy) []Remedy {
	for _, witness := range slices.Sorted(maps.Keys(r.present)) {
		for _, hidden := range slices.Sorted(slices.Values(r.present[witness].InTouch)) {
			if r.nodes[hidden] == nil || r.present[hidden] != nil {
				continue
			}
			for i, remedy := range plan {
				remedy.Label = labelOf(remedy.view.Range) // it takes back no keys
				plan[i] = remedy.withheld(fmt.Sprintf("n%d is running, since n%d is in touch with it: run larch recover from where it can be reached, or stop it", hidden, witness))
			}
			return plan
		}
	}
	return plan
}

func byLog(a, b *adminpb.Replica) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.Last, b.Last))
}

func (v *view) best() *adminpb.Replica {
	return slices.MaxFunc(v.replicas, func(a, b *adminpb.Replica) int { return cmp.Or(byLog(a, b), cmp.Compare(b.Node, a.Node)) })
}

// planReform goes on from the best log. If that has missed splits, it takes back all keys but those of the
// children that have a replica left. It returns the other children.
func (r *roster) planReform(remedy *Remedy, later []*view) (reclaimed []*view) {
	v := remedy.view
	best := v.best()
	remedy.Action, remedy.On, remedy.KeptIndex = Reform, []keyspace.NodeID{keyspace.NodeID(best.Node)}, best.Last
	gone := silent(v.Range, func(node uint32) bool { return v.on(node) != nil })
	remedy.Risk = fmt.Sprintf("keeps n%d's log up to index %d; later writes, if %s acknowledged any, are lost", best.Node, best.Last, cmp.Or(names(gone), "a replica"))
	for _, node := range v.voters() {
		if len(v.on(node).GetWaiting()) > 0 {
			remedy.Waiting = append(remedy.Waiting, keyspace.NodeID(node))
		}
	}
	if isDirectory(v.Range) {
		return nil
	}
	return r.takeBack(remedy, best, []Label{labelOf(best.Range)}, later)
}

// planCarvings looks among replicas that are about to be discarded for keys that the one which stays no longer has, and whose children
// have no replica left. The latest comes first. Those that are carved leave v.
func (r *roster) planCarvings(v *view, discarded []*adminpb.Replica, later []*view) (plan []Remedy, reclaimed []*view) {
	parent := labelOf(v.best().Range)
	for _, stale := range slices.Backward(slices.SortedStableFunc(slices.Values(discarded), byLog)) {
		beyond := labelOf(stale.Range).without(parent.span())
		if len(beyond) == 0 {
			continue
		}
		remedy := Remedy{
			Label: parent, Why: fmt.Sprintf("n%d has missed a split, and still has keys that have no other replica left", stale.Node),
			Action: Carve, On: []keyspace.NodeID{keyspace.NodeID(stale.Node)}, KeptIndex: stale.Last,
			Risk: fmt.Sprintf("writes that n%d missed are lost", stale.Node), view: &view{Range: v.Range, replicas: []*adminpb.Replica{stale}},
		}
		if children := r.takeBack(&remedy, stale, append([]Label{parent}, beyond...), later); len(remedy.Pieces) > 0 {
			plan, reclaimed = append(plan, remedy), append(reclaimed, children...)
			v.replicas = slices.DeleteFunc(slices.Clone(v.replicas), func(other *adminpb.Replica) bool { return other == stale })
		}
		parent.End = string(stale.Range.End)
	}
	return plan, reclaimed
}

// takeBack divides what a replica has among ranges. kept is that, with the part that stays with the parent first. It returns the children that are given up.
func (r *roster) takeBack(remedy *Remedy, best *adminpb.Replica, kept []Label, later []*view) (reclaimed []*view) {
	for _, child := range later {
		rest, start := &kept[len(kept)-1], string(child.Start)
		if !spanOf(best.Range).Contains(start) {
			break
		}
		if len(child.usable().replicas) > 0 {
			kept = append(kept[:len(kept)-1], rest.without(child.reach())...)
			continue
		}
		if !rest.span().Contains(start) { // a replica of an earlier child has its keys
			continue
		}
		if start == rest.Start {
			rest.Range = keyspace.RangeID(child.Id)
		}
		remedy.Risk += fmt.Sprintf("; so are those to %s, which has no replica left, and whose keys go back to what that log says", labelOf(child.Range).Name())
		reclaimed = append(reclaimed, child)
	}
	remedy.End, remedy.Pieces = kept[0].End, kept[1:]
	for _, piece := range remedy.Pieces {
		remedy.Risk += fmt.Sprintf("; %s will be a range of its own", piece.Name())
	}
	return reclaimed
}

func (l Label) span() keyspace.Span { return keyspace.Span{Start: l.Start, End: l.End} }

// without returns what is left of l's keys before a span, and after it. The part after it is of no range yet.
func (l Label) without(s keyspace.Span) (left []Label) {
	if !l.span().Overlaps(s) {
		return []Label{l}
	}
	if s.Start > l.Start {
		left = append(left, Label{l.Range, l.Start, s.Start})
	}
	if s.End != "" && l.span().Contains(s.End) {
		left = append(left, Label{Start: s.End, End: l.End})
	}
	return left
}

// planRecreation deals with a range of which no replica was heard. From behind a cut, a range that is well looks just so.
// It is therefore given up only if every node answers, or an empty folder does in its place.
func (r *roster) planRecreation(remedy *Remedy, earlier []*view) {
	v := remedy.view
	unanswered := slices.DeleteFunc(slices.Sorted(maps.Keys(r.absent)), func(node uint32) bool { return r.emptied[node] })
	switch {
	case slices.ContainsFunc(earlier, func(parent *view) bool { return parent.holds(remedy.Start) }):
		remedy.Risk = "a replica of the range that it was split from still has its keys, and that comes first; if it is not the one that is kept, they are all lost"
	case len(unanswered) > 0 || len(r.present) == 0:
		remedy.Risk = fmt.Sprintf("no replica is left: its keys are lost unless one of its nodes returns; "+
			"if the disks are gone for good, start %s on empty folders and run larch recover again", names(unanswered))
	default:
		nodes := slices.Sorted(maps.Keys(r.present))
		home := nodes[v.Id%uint64(len(nodes))]
		remedy.Risk = "no replica is left on any node, so all of its keys are lost; if a disk is only unmounted, mount it instead"
		if isDirectory(v.Range) {
			home, remedy.Risk = r.latest, fmt.Sprintf("it goes on from n%d's copy; later changes, such as to tokens, are lost", r.latest)
		}
		remedy.Action, remedy.On = Recreate, []keyspace.NodeID{keyspace.NodeID(home)}
	}
}

// Recover carries out the remedies that an operator has confirmed. It looks
// again first, and leaves alone any range whose remedy is no longer the same:
// a node may have returned while the operator was thinking.
func (c *Client) Recover(ctx context.Context, confirmed []Remedy) error {
	r, err := c.fetchEveryone(ctx)
	if err != nil {
		return err
	}
	views, err := r.everything(ctx)
	if err != nil {
		return err
	}
	plan := r.plan(views)
	withDirectory := slices.ContainsFunc(confirmed, func(r Remedy) bool { return r.Range == keyspace.DirectoryRange })
	if withDirectory {
		if err := objectToDirectory(plan, confirmed); err != nil {
			return err
		}
	}
	current := map[remedyKey]Remedy{}
	for _, remedy := range plan {
		current[remedy.key()] = remedy
	}
	generation := nextGeneration(views, time.Now())
	applyAll := func(phase int) error {
		failures := make([]error, len(confirmed))
		var all errgroup.Group
		all.SetLimit(recoverParallelism)
		for i, remedy := range confirmed {
			if remedy.phase() != phase {
				continue
			}
			all.Go(func() error {
				if err := r.apply(ctx, remedy, current[remedy.key()], generation, withDirectory); err != nil {
					failures[i] = fmt.Errorf("%s: %w", remedy.Name(), err)
				}
				return nil
			})
		}
		all.Wait()
		return errors.Join(failures...)
	}
	for phase := range phases {
		if err := applyAll(phase); err != nil {
			return err
		}
	}
	return nil
}

// phases is how many sets of remedies are applied, each when the one before has succeeded.
const phases = 4

// phase puts whatever goes on from a replica before whatever could have it erased. A range that has a leader again
// does that to the replicas that it has left out, and the directory to every replica that it knows to be removed.
func (r Remedy) phase() int {
	switch {
	case r.Range == keyspace.DirectoryRange:
		return 2
	case r.Action == Carve:
		return 0
	case r.Action == Reform:
		return 1
	}
	return 3
}

// objectToDirectory refuses to bring the directory back without the remedies that go on from removed replicas.
func objectToDirectory(plan, confirmed []Remedy) error {
	var left []string
	for _, remedy := range plan {
		chosen := slices.ContainsFunc(confirmed, func(c Remedy) bool { return c.key() == remedy.key() })
		if !chosen && (remedy.Action == Carve || remedy.Action == Reform) && !remedy.view.isMember(remedy.view.best()) {
			left = append(left, fmt.Sprint(remedy.Range))
		}
	}
	if len(left) == 0 {
		return nil
	}
	return fmt.Errorf("nothing changed, since the directory would have the last replicas of some keys erased; run larch recover again, and add %s to any --range",
		strings.Join(slices.Compact(left), ","))
}

// drawRangeID stands in for a directory that must not come back yet. Its own ids never get so high, and these are still exact in JSON.
func drawRangeID() keyspace.RangeID { return 1<<52 + rand.N[keyspace.RangeID](1<<52) }

type remedyKey struct {
	Label
	Action
}

func (r Remedy) key() remedyKey { return remedyKey{r.Label, r.Action} }

// nextGeneration is later than any that was heard of. An earlier recover may have gone on from a node that is now
// away, and that must not win when it returns. Only the operator's clock can know that this one is the later.
func nextGeneration(views []*view, now time.Time) uint32 {
	const latest = 1 << 30 // however wrong that clock is, epochs still have room
	seconds := now.Unix() - time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	next := uint32(min(max(seconds, 1), latest))
	for _, v := range views {
		next = max(next, uint32(keyspace.GenerationOf(v.Epoch))+1)
	}
	return next
}

var errChanged = errors.New("left alone, because its state has changed; run larch recover again")

// apply carries out one remedy. A piece that has no id gets one from its node, which asks the directory, unless drawIDs is set.
func (r *roster) apply(ctx context.Context, confirmed, current Remedy, generation uint32, drawIDs bool) error {
	if current.Action != confirmed.Action || !slices.Equal(current.On, confirmed.On) || !slices.Equal(current.Pieces, confirmed.Pieces) || current.KeptIndex < confirmed.KeptIndex {
		return errChanged
	}
	v := current.view
	request := &adminpb.RecoverRequest{
		Step: adminpb.RecoverRequest_RECREATE, Generation: generation, Heard: slices.Collect(maps.Keys(r.present)),
		Range: &adminpb.Range{Id: v.Id, Epoch: v.Epoch, Start: v.Start, End: []byte(current.End)},
	}
	if current.Action != Recreate {
		if err := r.halt(ctx, v); err != nil {
			return err
		}
		request.Step = map[Action]adminpb.RecoverRequest_Step{Reform: adminpb.RecoverRequest_REFORM, Carve: adminpb.RecoverRequest_CARVE}[current.Action]
		for _, p := range current.Pieces {
			if p.Range == 0 && drawIDs {
				p.Range = drawRangeID()
			}
			request.Pieces = append(request.Pieces, &adminpb.Range{Id: uint64(p.Range), Start: []byte(p.Start), End: []byte(p.End)})
		}
	}
	if _, err := ask(ctx, r, uint32(current.On[0]), callTimeout, adminpb.AdminClient.Recover, request); err != nil {
		return fmt.Errorf("%w; if n%d's disk is full or stalled, the remedy may yet take effect, and the range waits until then; if that node restarts first, run larch recover again", err, current.On[0])
	}
	return nil
}

// halt halts every replica that was heard, and fails unless the log that was the best still is.
func (r *roster) halt(ctx context.Context, v *view) error {
	const patience = 5 * time.Second // in which a leader without a majority steps down, and is forgotten
	request := &adminpb.RecoverRequest{Step: adminpb.RecoverRequest_HALT, Range: v.Range, Heard: slices.Collect(maps.Keys(r.present))}
	halted, deadline := &view{Range: v.Range}, time.Now().Add(patience)
	// One that thinks it leads is the likeliest to refuse for good, so nobody is halted before it is.
	for _, replica := range slices.SortedFunc(slices.Values(v.replicas), func(a, b *adminpb.Replica) int { return count(b.Leading) - count(a.Leading) }) {
		reply, err := ask(ctx, r, replica.Node, callTimeout, adminpb.AdminClient.Recover, request)
		for err != nil && !errors.Is(err, ErrRefused) && time.Now().Before(deadline) && pause(ctx) == nil {
			reply, err = ask(ctx, r, replica.Node, callTimeout, adminpb.AdminClient.Recover, request)
		}
		if err != nil {
			return err
		}
		if reply.Replica.Id != replica.Id || reply.Replica.Range.Epoch != replica.Range.Epoch {
			return errChanged
		}
		halted.replicas = append(halted.replicas, reply.Replica)
	}
	planned := v.best()
	if kept := halted.on(planned.Node); byLog(kept, planned) < 0 || byLog(kept, halted.best()) < 0 {
		return errChanged
	}
	return nil
}
