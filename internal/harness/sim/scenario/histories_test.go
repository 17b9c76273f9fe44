package scenario

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

var (
	stories    = flag.Uint64("stories", 12, "how many random stories TestRandomHistories tells")
	firstStory = flag.Uint64("first-story", 0, "the seed of the first of those")
)

const storySteps = 25

// Each story has copies, clones, rollbacks, reboots, moves, splits, excuses and recoveries in a random order. Unlike
// the simulator's seeds, it harms any number of disks, so majorities are often lost for good.
//
// The operator keeps to what docs/recovery.md assumes. No read may then lack an acknowledged write, unless larch
// recover has warned of that. In the end the manual's remedies must bring every key back.
func TestRandomHistories(t *testing.T) {
	for seed := *firstStory; seed < *firstStory+*stories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRandomStory(t, seed)
			for range storySteps {
				r.step()
				r.do("run %s", world.Pick(r.World, "20ms", "300ms", "1s", "3s", "8s"))
				r.observe()
			}
			r.mendEverything()
			r.Close()
		})
	}
}

// A randomStory draws its own lines.
type randomStory struct {
	*story
	t       *testing.T
	told    []string
	tallies tallies

	// rolledBack is the machine, if any, that has started on an old volume since the cluster was last whole.
	rolledBack *cluster.Machine
	// restoredCopy says that some machines have gone back to old copies of their files since then.
	restoredCopy bool
	// No volume is rolled back to before a recovery, though files from then may be copied.
	recovered             bool
	snapshotSinceRecovery map[*cluster.Machine]bool
	// boxes has the hardware that a machine may fall back to.
	boxes map[*cluster.Machine]string
	// cloned has the machines whose staged clones may come home.
	cloned []*cluster.Machine
	// homeBox has the original of the rolledBack machine, if that runs on such a clone.
	homeBox string
	// readdresses says that addresses change. No folder is then emptied, since it might join under another id.
	readdresses bool
}

func newRandomStory(t *testing.T, seed uint64) *randomStory {
	shapes := []string{"nodes=3", "nodes=3", "nodes=4", "nodes=5", "nodes=5 replicas=5", "nodes=6 replicas=5"}
	r := &randomStory{t: t, boxes: map[*cluster.Machine]string{}, snapshotSinceRecovery: map[*cluster.Machine]bool{}}
	r.story = newStory(r.tell("cluster seed=%d replace-after=10s %s", seed, shapes[seed%uint64(len(shapes))]))
	r.readdresses = r.Chance(0.3)
	r.tallies = newTallies("b", "k", "p", "x")
	r.observe()
	r.do("copy-disk %s", namesOf(r.Machines))
	if r.Chance(0.3) {
		r.do("run 2s")
		r.stageClones(nil)
	}
	return r
}

// tell adds a line to the story.
func (r *randomStory) tell(format string, args ...any) line {
	text := fmt.Sprintf(format, args...)
	r.told = append(r.told, text)
	verb, words, err := datadriven.ParseLine(text)
	if err != nil {
		r.t.Fatal(err)
	}
	return line{r.t, &datadriven.TestData{Cmd: verb, CmdArgs: words}}
}

// do tells a line, and acts it out.
func (r *randomStory) do(format string, args ...any) {
	l := r.tell(format, args...)
	r.Logf("STORY: "+format, args...)
	verbs[l.Cmd](r.story, l)
	r.stopOnFailure()
}

func (r *randomStory) stopOnFailure() {
	if err := r.Failure(); err != nil {
		r.t.Fatalf("%v\nThe story so far: %s", err, strings.Join(r.told, "; "))
	}
}

// observe writes to each key, and reads them all through every node.
func (r *randomStory) observe() {
	r.tallies.add(r.Cluster)
	r.Run(50 * time.Millisecond)
	r.tallies.read(r.Cluster)
	r.Run(50 * time.Millisecond)
	r.stopOnFailure()
	if r.isWhole() {
		r.rolledBack, r.restoredCopy, r.homeBox = nil, false, ""
		r.tallies.noteReplicated()
	}
}

func (r *randomStory) isWhole() bool {
	troubled := func(m *cluster.Machine) bool { return !m.Ready() || len(m.Member().Silent()) > 0 }
	return !slices.ContainsFunc(r.Machines, troubled) && r.NeedsRepair() == nil
}

func (r *randomStory) step() {
	m := r.Any()
	if m.Scrapped {
		r.rebuildGivenUp()
		return
	}
	world.Pick(r.World,
		r.stop, r.stop, r.reboot, r.reboot, r.cutOff, r.startAll, r.startAll, r.healAll,
		r.snapshot, r.snapshot, r.rollBack, r.rollBack, r.restoreCopy, r.replaceDiskOrAddress, r.changeBox, r.fallBack,
		r.crashBesideDead, r.stageClones, r.bringCloneHome, r.splitRange, r.moveRange,
		r.recoverAtRandom, r.recoverAtRandom, r.cancelRecovery, r.forgetWrite, r.forgetWrite, r.rest, r.rest,
	)(m)
}

func (r *randomStory) stop(m *cluster.Machine) {
	if m.Member() != nil && r.Chance(0.4) {
		r.tell("power-down %v", m)
		m.ShutDownLending(func() {})
		r.Await(10*time.Millisecond, 15*time.Second, func() bool { return m.Process() == nil }) // it may freeze instead
		m.LoseUnsynced()
		return
	}
	r.do("%s %v", world.Pick(r.World, "kill", "power-off"), m)
}

func (r *randomStory) reboot(m *cluster.Machine) {
	r.stop(m)
	if r.Chance(0.5) {
		r.snapshot(m)
	}
	r.do("start %v", m)
}

func (r *randomStory) cutOff(m *cluster.Machine) { r.do("partition %v %v", m, r.Any()) }

func (r *randomStory) startAll(*cluster.Machine) {
	for _, m := range r.Machines {
		if m.Process() == nil && !m.Scrapped {
			r.do("start %v", m)
		}
	}
}

func (r *randomStory) healAll(*cluster.Machine) { r.do("heal") }

// rest gives the cluster a chance to become whole, after which another volume may go back.
func (r *randomStory) rest(*cluster.Machine) {
	r.healAll(nil)
	r.rebuildGivenUp()
	r.startAll(nil)
	r.do("run 10s")
}

// forgetWrite has a bare majority take a write. One of those then goes back in time, as the rest go away.
func (r *randomStory) forgetWrite(*cluster.Machine) {
	var members []*cluster.Machine
	for _, member := range r.RangeOf(world.Pick(r.World, r.tallies...).key).Members {
		members = slices.Insert(members, r.IntN(len(members)+1), r.Machine(member.Node))
	}
	if len(members) < 3 || r.rolledBack != nil {
		return
	}
	minority := (len(members) - 1) / 2
	forgetful, unaware, witnesses := members[0], members[1:1+minority], members[1+minority:]
	goBack := world.Pick(r.World, r.rollBack, r.restoreCopy)
	if r.snapshot(forgetful); r.Chance(0.3) {
		r.changeBox(forgetful)
		r.do("run 3s")
		goBack = r.fallBack
	}
	r.do("partition %s", namesOf(unaware))
	r.do("run 2s")
	r.observe()
	for _, m := range witnesses {
		r.stop(m)
	}
	goBack(forgetful)
	r.healAll(nil)
	r.do("run 5s")
}

func (r *randomStory) snapshot(m *cluster.Machine) {
	if m != r.rolledBack {
		r.do("copy-disk %v", m)
		r.snapshotSinceRecovery[m] = true
	}
}

// mayGoBack reports whether a machine may now start on an old volume, and if so notes that it does.
func (r *randomStory) mayGoBack(m *cluster.Machine) bool {
	if r.rolledBack == nil && !r.restoredCopy {
		r.rolledBack = m
	}
	return r.rolledBack == m
}

func (r *randomStory) rollBack(m *cluster.Machine) {
	if (!r.recovered || r.snapshotSinceRecovery[m]) && r.mayGoBack(m) {
		r.restartAfter("restore-disk", m)
	}
}

func (r *randomStory) restoreCopy(m *cluster.Machine) {
	if r.rolledBack == nil {
		r.restoredCopy = true
		r.restartAfter("restore-files", m)
	}
}

// replaceDiskOrAddress never empties the last member's folder, since larch recover needs one.
func (r *randomStory) replaceDiskOrAddress(m *cluster.Machine) {
	isOtherMember := func(other *cluster.Machine) bool { return other != m && other.Ready() }
	if r.readdresses {
		r.restartAfter("readdress", m)
	} else if slices.ContainsFunc(r.Machines, isOtherMember) && !r.isListedElsewhere(m) {
		r.restartAfter("empty-disk", m)
	}
}

// isListedElsewhere reports whether a clone that came home has given some member another address for a machine. An empty
// folder there would rightly join as a new node, which a simulated machine cannot become.
func (r *randomStory) isListedElsewhere(m *cluster.Machine) bool {
	return slices.ContainsFunc(r.Machines, func(other *cluster.Machine) bool {
		if !other.Ready() {
			return false
		}
		n, isListed := other.Member().Directory.Fleet().Node(m.ID)
		return isListed && n.Addr != m.Addr
	})
}

// rebuildGivenUp empties the folders of the nodes that were given up, and starts them.
func (r *randomStory) rebuildGivenUp() {
	for _, m := range r.Machines {
		if m.Scrapped && !r.readdresses && !r.isListedElsewhere(m) {
			m.Scrapped = false
			r.do("rebuild %v", m)
		}
	}
}

func (r *randomStory) restartAfter(verb string, m *cluster.Machine) {
	r.stop(m)
	r.do("%s %v", verb, m)
	r.do("start %v", m)
}

func (r *randomStory) changeBox(m *cluster.Machine) {
	as := world.Pick(r.World, cluster.FileCopy, cluster.VolumeClone)
	r.boxes[m] = r.leaveBox(m, fmt.Sprintf("move %v to=box%d as=%s", m, len(r.told), as))
	r.do("start %v", m)
}

// leaveBox acts out a line that takes a machine to other hardware, and returns the name of what it has left.
func (r *randomStory) leaveBox(m *cluster.Machine, line string) string {
	before := m.Left()
	r.do("%s", line)
	return slices.DeleteFunc(m.Left(), func(box string) bool { return slices.Contains(before, box) })[0]
}

func (r *randomStory) fallBack(m *cluster.Machine) {
	if box, left := r.boxes[m]; left && r.mayGoBack(m) {
		delete(r.boxes, m)
		r.do("fall-back %v to=%s", m, box)
		r.do("start %v", m)
	}
}

// stageClones starts a staging cluster, which runs apart under the same id until the next heal.
func (r *randomStory) stageClones(*cluster.Machine) {
	if r.Staged == nil && r.isWhole() {
		r.cloned = slices.Clone(r.Machines[:world.Pick(r.World, r.Config.Replicas, len(r.Machines))])
		r.do("stage %s", namesOf(r.cloned))
		r.do("run 8s")
	}
}

func (r *randomStory) bringCloneHome(m *cluster.Machine) {
	if i := slices.Index(r.cloned, m); i >= 0 && r.mayGoBack(m) {
		r.cloned = slices.Delete(r.cloned, i, i+1)
		r.homeBox = r.leaveBox(m, fmt.Sprint("come-home ", m))
		r.do("heal") // or the clone would be a door to the others
		if r.Chance(0.5) {
			r.restartSome()
		}
		r.do("start %v", m)
		r.do("run 8s")
	}
}

// restartSome ends every process, and starts about half. None then remembers how far the others had come.
func (r *randomStory) restartSome() {
	r.do("kill %s", namesOf(r.Machines))
	for _, m := range r.Machines {
		if r.Chance(0.5) {
			r.do("start %v", m)
		}
	}
}

func (r *randomStory) splitRange(*cluster.Machine) {
	key := world.Pick(r.World, "g", "m", "t")
	if leader, _ := r.Leader(r.RangeOf(key).ID); leader != nil {
		r.do("split %s background", key)
	}
}

// moveRange gives a range one more member. The rebalancer then finishes the move, or takes it back.
func (r *randomStory) moveRange(m *cluster.Machine) {
	key := world.Pick(r.World, r.tallies...).key
	if leader, _ := r.Leader(r.RangeOf(key).ID); leader != nil && m.Member() != nil {
		r.do("change %v step=add key=%s background", m, key)
		r.do("run 200ms")
	}
	if leader, s := r.Leader(r.RangeOf(key).ID); leader != nil && m.Member() != nil {
		voters, old := m.String(), s.Range.StayingVoters()
		for _, id := range old[max(0, len(old)-r.Config.Replicas+int(m.ID%2)):] { // half of the nodes take another's place
			voters += fmt.Sprint(" n", id)
		}
		r.do("enter-joint %s key=%s background", voters, key)
	}
}

// crashBesideDead sets up what an excuse is for, which the other steps seldom do.
func (r *randomStory) crashBesideDead(m *cluster.Machine) {
	world.Pick(r.World, r.stop, r.cutOff, r.replaceDiskOrAddress)(r.Any())
	r.do("power-off %v", m)
	r.do("start %v", m)
	r.do("run 1s")
	r.recoverAtRandom(m)
}

func (r *randomStory) recoverAtRandom(from *cluster.Machine) {
	excuse := r.rolledBack == nil && r.Chance(0.4)
	_ = r.recoverFrom(from, recovery.Options{OnlyExcuse: excuse}, 0.05) // it may rightly refuse
}

func (r *randomStory) cancelRecovery(*cluster.Machine) {
	r.do("recover %s cancel", namesOf(r.Machines))
}

// recoverFrom runs larch recover on one side of any partition. It is interrupted with that chance at each order.
func (r *randomStory) recoverFrom(from *cluster.Machine, options recovery.Options, interruptions float64) error {
	if r.homeBox != "" { // --restored is the operator's word that the folders are the cluster's own
		r.do("fall-back %v to=%s", r.rolledBack, r.homeBox)
		r.do("start %v", r.rolledBack)
		r.homeBox = ""
	}
	parted := func(m *cluster.Machine) bool { return m != from && r.Net.Parted(from.ID, m.ID) }
	reached := slices.DeleteFunc(slices.Clone(r.Machines), parted)
	options.Silence, options.Restored = directory.GiveUpAfter, options.Restored || r.rolledBack != nil
	r.tell("recover %s excuse=%v restored=%v", namesOf(reached), options.OnlyExcuse, options.Restored)
	var outcome *error
	r.Recover(&cluster.Operator{
		Options: options, Reaches: func() []*cluster.Machine { return reached }, Confirm: r.confirm,
		Interrupted: func(recovery.Step, *cluster.Machine) bool { return r.Chance(interruptions) },
	}, func(err error) { outcome = &err })
	r.Require("larch recover ends", 10*limit, func() bool { return outcome != nil })
	r.stopOnFailure()
	r.told = append(r.told, fmt.Sprintf("(ends with %v)", *outcome))
	return *outcome
}

// confirm keeps the operator's word, and takes note of the losses that a proposal warns of.
func (r *randomStory) confirm(p *recovery.Proposal) bool {
	r.told = append(r.told, "("+summarize(p)+")")
	if p.Separate {
		return false
	}
	r.recovered = true
	clear(r.snapshotSinceRecovery)
	clear(r.boxes)
	r.cloned = nil
	if p.Plan == nil {
		return true
	}
	for _, m := range r.Machines {
		if !p.Plan.Includes(m.ID) {
			m.Scrapped = true // until its folder is emptied
			r.After(0, m.LoseUnsynced)
		}
	}
	someFolderIsOld := r.rolledBack != nil || r.restoredCopy
	for _, f := range p.Plan.Founded[1:] {
		if f.Loss != recovery.NoLoss {
			r.tallies.risk(f.Range.Span, f.Loss == recovery.Everything || someFolderIsOld)
		}
	}
	return true
}

// mendEverything ends the faults, and follows the manual until every key is served.
func (r *randomStory) mendEverything() {
	const attempts = 4
	for range attempts {
		r.rest(nil)
		r.tallies.read(r.Cluster)
		r.do("run 3s")
		if r.tallies.allServed() {
			return
		}
		r.stopEarlierLineages()
		options := recovery.Options{EmptyLostKeys: true}
		err := r.recoverFrom(r.Any(), options, 0)
		if errors.Is(err, recovery.ErrNotConfirmed) || errors.As(err, new(*recovery.DisputeError)) {
			options.Restored = true
			_ = r.recoverFrom(r.Any(), options, 0) // the next reads show whether it has worked
		}
	}
	r.Failf("some key is not served after %d uses of larch recover\n%s", attempts, r.Describe())
	r.stopOnFailure()
}

// stopEarlierLineages does as larch recover says about nodes whose files are from before an earlier recovery.
func (r *randomStory) stopEarlierLineages() {
	var latest keyspace.Lineage
	for _, m := range r.Machines {
		if m.Member() != nil || m.Waiting() != nil {
			latest = max(latest, m.Lineage())
		}
	}
	for _, m := range r.Machines {
		if m.Member() != nil && m.Lineage() < latest {
			r.do("power-off %v", m)
			m.Scrapped = true
		}
	}
}

func namesOf(machines []*cluster.Machine) string { return strings.Trim(fmt.Sprint(machines), "[]") }
