package directory

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	// disownedPrefix begins the name of a record which says that an incarnation of a node ran outside this cluster.
	disownedPrefix = "disowned/"
	// doubtLasts is how long the directory has to settle a doubt. Its leader may have just started, and waits newsWait.
	doubtLasts = 2 * newsWait
)

var errDoubted = errors.New("its folder has run in an incarnation that this node has not heard of; " +
	"that passes if this node has been away, but not if the folder has run in a cluster of clones")

// doubts keeps out a clone that has run in a separate cluster of clones, when it meets a node that was not cloned.
//
// The clones' directory has recorded their new incarnations, and this cluster's has not. So a peer is doubted if it
// claims to be on record in a later incarnation than this node knows of. This node then reads its own directory. If
// that lacks the incarnation too, there are two directories. The peer is refused, and the proof is recorded for a day
// when the directory cannot be read.
//
// If the directory does not answer, it is most likely this node that has been away, and it must believe the peer in
// order to find the cluster again. Two kinds of folder are not believed even then:
//
//   - one that this node has seen the peer leave behind;
//   - one that has run at another address, unknown to this node, and has restarted since.
type doubts struct {
	d *Directory

	mu   sync.Mutex
	open map[claim]*doubt
}

// A claim is a node's word that the directory has recorded it in an incarnation.
type claim struct {
	node     keyspace.NodeID
	recorded keyspace.Incarnation
}

type doubt struct {
	claim
	since, madeAt time.Duration // when the claim was first made, and when last
	asking        singleFlight
	answered      atomic.Bool // the cache has had the directory's own record of the node since the doubt began
}

// check says why a node must not be heard just now, or returns nil.
func (s *doubts) check(node keyspace.NodeID, p Past) error {
	d := s.d
	if p.Recorded <= d.known(node) {
		return nil
	}
	if _, listed := d.Fleet().Node(d.cfg.Self.ID); !listed {
		return nil // we have lost our list of nodes, and have nothing to compare with
	}
	open := s.about(claim{node, p.Recorded})
	if open.answered.Load() {
		return fmt.Errorf("%w: the folder of n%d has run in a cluster of clones", ErrOtherHistory, node)
	}
	open.asking.run(func(done func()) { d.cfg.Runtime.After(0, func() { s.ask(open, done) }) })
	if d.cfg.Runtime.Now() < open.since+doubtLasts || d.outran(node, p) {
		return fmt.Errorf("n%d is not heard yet: %w", node, errDoubted)
	}
	ranElsewhere := p.MovedIn > max(d.known(node), d.lastMove(node))
	if ranElsewhere {
		return fmt.Errorf("n%d is not heard yet: %w; if it has only changed its address, restart this node with --moved",
			node, errDoubted)
	}
	return nil
}

// lastMove returns the incarnation in which a node last changed its address, or zero.
func (c *Cache) lastMove(node keyspace.NodeID) keyspace.Incarnation {
	move, _ := parseAddress(c.Record(addressName(node)))
	return move.incarnation
}

// about returns the doubt about a claim. One that has not been made lately begins afresh, so the directory has its time
// again.
func (s *doubts) about(c claim) *doubt {
	now := s.d.cfg.Runtime.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.open, func(_ claim, old *doubt) bool { return now > old.madeAt+disputeLasts })
	if s.open[c] == nil {
		s.open[c] = &doubt{claim: c, since: now}
	}
	s.open[c].madeAt = now
	return s.open[c]
}

func (s *doubts) ask(open *doubt, done func()) {
	d, node := s.d, open.node
	d.catchUp(nodeName(node), func(err error) {
		defer done()
		if err != nil {
			return
		}
		open.answered.Store(true)
		if open.recorded > d.known(node) {
			d.disown(node, open.recorded, func() {})
		}
	})
}

func disownedName(node keyspace.NodeID, incarnation keyspace.Incarnation) string {
	return fmt.Sprintf("%s%d/%x", disownedPrefix, node, uint64(incarnation))
}

// disown records that a node had an incarnation outside this cluster. Should that fail, the next doubt tries again.
func (d *Directory) disown(node keyspace.NodeID, incarnation keyspace.Incarnation, done func()) {
	d.cfg.Logger.Error("ignoring a node whose folder has run apart from this cluster; check every node's --join",
		"peer", node)
	d.writer.publish(command.Record{Name: disownedName(node, incarnation), Epoch: 1}, func(error) { done() })
}

// Disowns reports whether c has proof that a folder with that history has run outside the cluster.
func (c *Cache) Disowns(node keyspace.NodeID, history fence.History) bool {
	return slices.ContainsFunc(history, func(p fence.Position) bool {
		return c.Record(disownedName(node, p.Incarnation)).Epoch != 0
	})
}
