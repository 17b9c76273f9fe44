package relay

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/network/peer"
)

// trio is three nodes, of which only the second reaches both others. Messages arrive at once.
type trio struct {
	sched.Runtime
	now     time.Duration
	muxes   [4]peer.Mux
	address string // of the first, as the others have it
	refusal error  // of its past
	cutOff  bool   // nothing reaches the third
	removed keyspace.NodeID
	// sharesNoRange says that the third is no neighbour of the first, which only forwards calls to it.
	sharesNoRange bool
}

func (w *trio) Now() time.Duration                    { return w.now }
func (*trio) Random() uint64                          { return rand.Uint64() }
func (w *trio) Address(keyspace.NodeID) string        { return w.address }
func (*trio) Past(keyspace.NodeID) []byte             { return nil }
func (w *trio) VetPast(keyspace.NodeID, []byte) error { return w.refusal }
func (*trio) Boot() uint64                            { return 1 }
func (*trio) OnChange(func(keyspace.NodeID))          {}
func (w *trio) All() map[keyspace.NodeID]liveness.Neighbour {
	if w.sharesNoRange {
		return map[keyspace.NodeID]liveness.Neighbour{2: {Live: true}}
	}
	return map[keyspace.NodeID]liveness.Neighbour{2: {Live: true}, 3: {}}
}

type port struct {
	*trio
	node keyspace.NodeID
}

func (p port) Send(to keyspace.NodeID, topic peer.Topic, message []byte) bool {
	if p.cutOff && to == 3 {
		return false
	}
	return (p.node == 2 || to == 2) && p.muxes[to].Deliver(p.node, topic, message) == nil
}

func (w *trio) start(node keyspace.NodeID) *Network {
	n := New(Config{
		Self: node, Runtime: w, Network: port{w, node}, Mux: &w.muxes[node], Addr: "here", Registry: w,
		Removed: func(id keyspace.NodeID) bool { return id == w.removed },
	})
	n.Follow(w)
	return n
}

func TestRaftsMessagesTakeNoDetourRoundAHandshake(t *testing.T) {
	for name, refuse := range map[string]func(*trio){
		"its past is refused":           func(w *trio) { w.refusal = errors.New("it is a copy") },
		"it is on record as elsewhere":  func(w *trio) { w.address = "there" },
		"the listener restarts with it": func(w *trio) { w.address = "there"; w.start(3) },
	} {
		w, heard := &trio{address: "here"}, 0
		first := w.start(1)
		w.start(2)
		w.start(3)
		w.muxes[3].Handle(peer.Replica, func(keyspace.NodeID, []byte) error { heard++; return nil })
		talk := func(d time.Duration) int {
			heard = 0
			for range d / pingPeriod {
				w.now += pingPeriod
				first.Send(3, peer.Request, nil)
				first.Send(3, peer.Replica, nil)
			}
			return heard
		}
		if early, later := talk(severedAfter), talk(time.Second); early > 0 || later == 0 {
			t.Fatalf("%d messages were heard early, and %d later", early, later)
		}
		if refuse(w); talk(time.Minute) > 0 {
			t.Errorf("it is heard though %s", name)
		}
	}
}

// A node with a dead link gives up all its leaderships, so the end of a partition must not look like one.
func TestANodeThatReturnsHasTimeToReconnect(t *testing.T) {
	for _, away := range []time.Duration{0, time.Minute} {
		w := &trio{address: "here", cutOff: true}
		first := w.start(1)
		w.start(2)
		w.start(3)
		deadWithin := func(d time.Duration) (dead bool) {
			for range d / pingPeriod {
				w.now += pingPeriod
				first.Send(3, peer.Request, nil)
				dead = dead || first.HasDeadLink() || len(first.DeadLinks()) > 0 // which larch status shows
			}
			return dead
		}
		deadWithin(away)
		w.cutOff = false
		if dead, want := deadWithin(time.Second), away == 0; dead != want {
			t.Errorf("after %v away, the link was dead within a second: %v, want %v", away, dead, want)
		}
		if !deadWithin(reconnectTime) {
			t.Errorf("after %v away, a link that stayed dead was not found", away)
		}
	}
}

// An operator may remove a node because of its bad link, and be unable to stop it. The link's other end must lead again.
func TestALinkToARemovedNodeIsNotDead(t *testing.T) {
	w := &trio{address: "here"}
	first := w.start(1)
	w.start(2)
	w.start(3)
	for range 5 {
		w.now += pingPeriod
		first.Send(3, peer.Request, nil)
	}
	if !first.HasDeadLink() {
		t.Fatal("the link to a member was not found dead")
	}
	w.removed = 3
	if first.HasDeadLink() || len(first.DeadLinks()) > 0 {
		t.Errorf("the links to %v still count as dead", first.DeadLinks())
	}
}

// In a large cluster a cart's driver calls dozens of nodes that send it no heartbeats. If one of those is slow to read
// its link, the caller must not take that for dead, and give up all its leaderships.
func TestALinkToANodeThatIsNoNeighbourIsDeadOnlyOnceSevered(t *testing.T) {
	w := &trio{address: "here", sharesNoRange: true}
	first := w.start(1)
	w.start(2)
	w.start(3)
	for w.now < severedAfter+time.Second {
		w.now += pingPeriod
		if first.Send(3, peer.Request, nil); first.HasDeadLink() && w.now < severedAfter {
			t.Fatalf("the link is dead after %v", w.now)
		}
	}
	if !first.HasDeadLink() {
		t.Error("a link that stayed silent was not found")
	}
}

func TestANeighbourThatWakesIsNotTakenForADeadLink(t *testing.T) {
	w := &trio{address: "here", cutOff: true}
	first := w.start(1)
	w.start(2)
	w.start(3)
	for _, isAwake := range []bool{false, false, true} {
		w.now, w.cutOff = w.now+pingPeriod, !isAwake
		first.Send(3, peer.Request, nil)
	}
	if !first.route(3).detoured(w.now) || first.HasDeadLink() {
		t.Errorf("just after the detour's first answer, the dead links are %v", first.DeadLinks())
	}
}
