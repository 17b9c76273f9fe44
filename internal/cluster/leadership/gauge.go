package leadership

import (
	"time"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/network/liveness"
)

const (
	// A node's level moves by steps, between leastLevel and 1.
	step, leastLevel = 0.8, 1.0 / 16
	// withdrawnStep is the fall after a withdrawal that has not shown the node to be slow whatever it leads.
	withdrawnStep = 0.5

	// pressureLasts is how long a node counts as pressed after the last sign of it. Refusals come in bursts.
	pressureLasts = 2 * time.Second
	// A late node lowers its level after firstCutAfter of unbroken pressure. That outlasts a cold start, a compaction,
	// and the spells of about 30 s in which hosts take a virtual machine's processors. A further step takes
	// nextCutAfter, in which the last one's transfers are made and the probes see their effect. So does one that takes
	// back a rise.
	firstCutAfter, nextCutAfter = 35 * time.Second, 5 * time.Second
	// Refusals cost callers their commands, where lateness costs them only time. So they are borne for no longer than
	// refusalsBorne while most neighbours cope, in which time the node also sees how much it can serve.
	refusalsBorne = 2 * time.Second
	// mostExcess is how much more a node may carry for its capacity than a neighbour at ease, and still blame itself
	// for its pressure. Beyond that the load is to blame, as with one hot key, and would press any node that took it.
	mostExcess = 1.5

	// A lowered level is held for firstHold, and for twice as long after each relapse. It then rises a step each
	// riseEvery.
	firstHold, longestHold = 5 * time.Minute, time.Hour
	riseEvery              = 15 * time.Second

	// evidenceTime is how long the probes take to forget a node's past. One that is still impaired so long after it has
	// withdrawn is impaired whatever it leads, and one that has been prompt for so long leads again.
	evidenceTime = 3 * time.Second
)

// Usage is the commands a second that a node serves for each unit of its capacity.
type Usage float64

// UsageOf is zero for a node that does not say what its capacity is.
func UsageOf(l placement.Load) Usage {
	if l.Capacity == 0 {
		return 0
	}
	return Usage(l.Led[placement.Rate] / l.Capacity)
}

// Neighbourhood sums up the live nodes that could take a node's leaderships.
type Neighbourhood struct {
	Own Usage // the node's

	all, withdrawn, pressed, atEase int
	mostAtEase, sumAtEase           Usage
}

// Add counts a neighbour.
func (n *Neighbourhood) Add(used Usage, strain placement.Strain, hasWithdrawn bool) {
	n.all++
	switch {
	case hasWithdrawn:
		n.withdrawn++
	case strain == placement.Pressed:
		n.pressed++
	case strain == placement.AtEase:
		n.atEase, n.mostAtEase, n.sumAtEase = n.atEase+1, max(n.mostAtEase, used), n.sumAtEase+used
	}
}

// doesBetter reports whether some neighbour carries about as much for its capacity as the node does, and has room for
// more. One that has lowered its own level has none. So nodes cannot pass an overload round, each lowering its level in
// turn.
func (n Neighbourhood) doesBetter(own Usage) bool {
	return n.atEase > 0 && own <= mostExcess*n.mostAtEase
}

func (n Neighbourhood) mostlyCopes() bool { return 2*(n.pressed+n.withdrawn) < n.all }

// stepFor returns by what factor a node that refuses commands should lower its capacity, given how many it serves for
// each unit of that. Its share is then a step below what it serves. So a node that is still passing on what its last
// fall has cost it does not fall again.
//
// No neighbour that copes gets more by one fall than a step gives each of two, and no fall is beyond withdrawnStep.
func (n Neighbourhood) stepFor(served Usage) float64 {
	coping := max(n.all-n.pressed-n.withdrawn, 2)
	bearable := max(withdrawnStep, 1-(1-step)*float64(coping)/2)
	if usual := n.sumAtEase / Usage(n.atEase); usual > 0 {
		return max(bearable, step*float64(served/usual))
	}
	return bearable
}

func (n Neighbourhood) isMostlyPressed() bool { return 2*n.pressed > n.all-n.withdrawn }

// canSpareOne reports whether half of the neighbourhood would still lead without the node, and could bear its load.
func (n Neighbourhood) canSpareOne() bool {
	return n.all-n.withdrawn > n.withdrawn && !n.isMostlyPressed()
}

// Signs are what a Gauge is told of its node.
type Signs struct {
	liveness.Processors
	liveness.Finding
	Shedding bool   // it is refusing commands for its load, and not only for a burst or a pause
	Commands uint64 // that it has served so far
	// Importing says that an import has the whole node. That goes as fast as the node can, so the pressure that it
	// causes says nothing of how many callers the node could serve.
	Importing bool
	Neighbourhood
}

// Outcome is how much a node should lead.
type Outcome struct {
	placement.Ability
	Level float64         // the share of its cores that its capacity is
	Slow  health.Slowness // why it has withdrawn from leading, if it has
}

// Gauge finds a node's capacity by feedback. It is pure, and the zero Gauge is that of a healthy node.
//
// A node that has been relieved always looks well, so looking well is no reason to give it the same load again. Its
// level therefore rises only after a hold of minutes, by steps, and each relapse doubles the hold. But it does not
// keep idle processors from a neighbour that needs them. Otherwise spells of stolen time that strike every node in
// turn would lower most levels, and leave the rest to carry the cluster.
type Gauge struct {
	cores int
	level float64

	// The node is pressed until pressedUntil. If the pressure lasts without a break until cutAt, the level falls.
	pressedUntil, cutAt time.Duration
	settlesAt           time.Duration // firstCutAfter from the last step down
	refusing            refusing
	// The level rises at riseAt, after a hold that is zero unless the node has had one lately.
	hold, riseAt time.Duration
	isRising     bool // the hold is over, so a step down is a relapse
	// isWanted says that a neighbour has been pressed since the level settled, and that not all are at ease again.
	// Nodes that have fallen together do not want each other, or they would keep rising and falling in turn.
	isWanted bool

	room       room
	withdrawal withdrawal
	// The node does not withdraw before staysUntil, since its last withdrawal turned out to be a mistake.
	staysUntil time.Duration
	isNeeded   bool // the mistake was that its neighbours could not cope, so until then it bears being impaired
}

// refusing is a stretch of a node's refusals. It begins when the node was last seen to refuse nothing, or was last judged.
type refusing struct {
	since    time.Duration
	commands uint64 // that it had served by then
}

// withdrawal is a spell in which a node leads nothing, because it is impaired.
type withdrawal struct {
	cause             health.Slowness // empty if there is none
	began, impairedAt time.Duration   // the first and the latest sign
	sparedAt          time.Duration   // when the neighbours last coped without the node
	hadLoad           bool            // it was leading enough to be late for that, unlike one that has just started
}

// Observe takes in the node's present signs.
func (g *Gauge) Observe(now time.Duration, s Signs) Outcome {
	if cores := max(s.Cores, 1); cores != g.cores { // what was learned of the old cores says nothing of the new
		*g = Gauge{cores: cores, level: 1, withdrawal: g.withdrawal, refusing: refusing{now, s.Commands}}
	}
	if !s.Shedding {
		g.refusing = refusing{now, s.Commands}
	}
	if s.Shedding || s.Overworked || s.Impaired != "" {
		if now >= g.pressedUntil {
			g.cutAt = now + g.patience(now)
		}
		g.pressedUntil = now + pressureLasts
		g.room.notePressed(now, s.Occupied)
	}
	switch {
	case g.withdrawal.cause != "":
		g.reviewWithdrawal(now, s)
	case s.Impaired != "" && now >= g.staysUntil && s.canSpareOne():
		hadLoad := s.Own > s.mostAtEase/2 && !s.Importing
		g.withdrawal = withdrawal{cause: s.Impaired, began: now, impairedAt: now, sparedAt: now, hadLoad: hadLoad}
	case now < g.pressedUntil:
		g.bearPressure(now, s)
	default:
		g.recover(now, s)
	}
	return g.outcome(now, s)
}

func (g *Gauge) outcome(now time.Duration, s Signs) Outcome {
	o := Outcome{Ability: placement.Ability{Capacity: float64(g.cores) * g.level}, Level: g.level, Slow: g.withdrawal.cause}
	// An impaired node that has not withdrawn is needed, and must not look as if it could take nothing.
	if isOnlyImpaired := s.Impaired != "" && !s.Shedding; now < g.pressedUntil && !isOnlyImpaired {
		o.Strain = placement.Pressed
	} else if g.level < 1 || isOnlyImpaired {
		o.Strain = placement.AtLimit
	}
	return o
}

func (g *Gauge) reviewWithdrawal(now time.Duration, s Signs) {
	w := &g.withdrawal
	if s.Impaired != "" {
		w.impairedAt = now
	}
	if !s.isMostlyPressed() {
		w.sparedAt = now
	}
	isPrompt, isNeeded := now >= w.impairedAt+evidenceTime, now >= w.sparedAt+nextCutAfter
	if !isPrompt && !isNeeded {
		return
	}
	if endedWithItsLoad := w.hadLoad && w.impairedAt < w.began+evidenceTime; endedWithItsLoad || !isPrompt {
		isFirstTrouble := g.hold == 0
		g.lower(now, withdrawnStep)
		g.staysUntil, g.isNeeded = now+longestHold, !isPrompt
		if isFirstTrouble && isPrompt { // it may as well have been a passing fault, which deserves no hold
			g.riseAt = now + riseEvery
		}
	}
	*w = withdrawal{}
}

// patience is for how long a new pressure is borne. One that follows a step, up or down, shows that step to be wrong.
func (g *Gauge) patience(now time.Duration) time.Duration {
	if g.isRising || now < g.settlesAt {
		return nextCutAfter
	}
	return firstCutAfter
}

func (g *Gauge) bearPressure(now time.Duration, s Signs) {
	own := s.Own
	if now >= g.settlesAt { // what its last step has not moved by now is too large a range for that step, and no hot key
		own *= Usage(g.level)
	}
	if mustBear := g.isNeeded && now < g.staysUntil && !s.Shedding; mustBear || s.Importing || !s.doesBetter(own) {
		g.cutAt = now + g.patience(now)
	} else if s.mostlyCopes() && now >= g.refusing.since+refusalsBorne {
		g.relieve(now, s)
	} else if lastSign := g.pressedUntil - pressureLasts; lastSign >= g.cutAt {
		g.lower(now, step)
	}
}

// relieve ends a stretch of refusals, and lowers the level by what the node has served in it.
func (g *Gauge) relieve(now time.Duration, s Signs) {
	servedRate := float64(s.Commands-g.refusing.commands) / (now - g.refusing.since).Seconds()
	g.refusing = refusing{now, s.Commands}
	const leastFall = 0.9 // a smaller one would be lost in the balancer's friction
	if by := s.stepFor(Usage(servedRate / (float64(g.cores) * g.level))); by <= leastFall {
		g.lower(now, by)
	}
}

func (g *Gauge) lower(now time.Duration, by float64) {
	if g.isRising {
		g.hold = min(2*g.hold, longestHold)
	}
	g.level, g.hold, g.isRising = max(g.level*by, leastLevel), max(g.hold, firstHold), false
	g.settlesAt, g.cutAt, g.riseAt = now+firstCutAfter, now+nextCutAfter, now+g.hold
	g.isWanted = false
	g.room.noteLowered(now)
}

func (g *Gauge) recover(now time.Duration, s Signs) {
	// If the others are pressed in its stead, a node tries again at once, unless a second try has failed already.
	mayRetry := s.isMostlyPressed() && g.hold == firstHold && !g.isRising && now >= g.pressedUntil+nextCutAfter
	g.isWanted = s.atEase < s.all && (g.isWanted || s.pressed > 0 && now >= g.settlesAt)
	switch rise := g.room.rise(now, s.Occupied); {
	case g.level < 1 && rise > 1 && (s.pressed > 0 || g.isWanted):
		g.level = min(g.level*rise, 1)
	case g.level < 1 && (now >= g.riseAt || mayRetry):
		g.level, g.riseAt, g.isRising = min(g.level/step, 1), now+riseEvery, true
	case g.level == 1 && now >= g.riseAt+g.hold:
		g.hold, g.isRising, g.staysUntil = 0, false, 0
	}
}
