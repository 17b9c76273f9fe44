package directory

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/peer"
)

const (
	// incarnationPrefix begins the name of a record whose epoch is an incarnation in which some node has met another.
	incarnationPrefix = "incarnation/"
	// reconcilePeriod leaves a node ample time to record its own incarnation.
	reconcilePeriod = 3 * time.Second
)

// incarnations makes all nodes agree, in the end, on each node's latest incarnation.
//
// A node records its own. But a copy of its folder may have met just one neighbour before it stopped. That neighbour
// would then refuse the original for ever, while the others heard it. So a node publishes any incarnation that it has
// met and the directory lacks. Either everybody then hears the folder that is running, or nobody does and it is
// replaced.
//
// The folder that the neighbour refuses may be the directory's leader, so another node may have to publish for it.
type incarnations struct {
	d *Directory

	// These belong to the upkeep.
	lookedAt time.Duration
	earlier  fence.Incarnations // what the fence knew then
}

func incarnationName(node keyspace.NodeID) string {
	return incarnationPrefix + strconv.FormatUint(uint64(node), 10)
}

// recorded returns the latest incarnation that c has of a node.
func (c *Cache) recorded(node keyspace.NodeID) keyspace.Incarnation {
	n, _ := c.Fleet().Node(node)
	return max(n.Store.Incarnation, keyspace.Incarnation(c.Record(incarnationName(node)).Epoch))
}

// Met returns the latest incarnation of each node that c or a fence knows of.
func (c *Cache) Met(fenced fence.Incarnations) fence.Incarnations {
	met := fence.Incarnations{}
	maps.Copy(met, fenced)
	for _, n := range c.Fleet().Nodes {
		met[n.ID] = max(met[n.ID], c.recorded(n.ID))
	}
	return met
}

func (s *incarnations) tick() {
	d, now := s.d, s.d.cfg.Runtime.Now()
	if now < s.lookedAt+reconcilePeriod {
		return
	}
	// The fence is told only of nodes that it knows already. It saves them all, and sends them with each change of
	// members.
	for _, node := range slices.Sorted(maps.Keys(d.cfg.Fence.All())) {
		d.cfg.Fence.Learn(node, d.recorded(node))
		met := s.earlier[node]
		if met > d.recorded(node) && d.cfg.AwaitsAnswerFrom(node) {
			// A replica of ours cannot vote until that node answers. Its range may be serving with the folder that we refuse,
			// and without that it would have no majority until an operator came.
			continue
		}
		s.publish(node, met, func(err error) {
			if errors.Is(err, ErrUnavailable) {
				d.cfg.Runtime.After(0, func() { s.askNeighbourToPublish(node, met) })
			}
		})
	}
	s.lookedAt, s.earlier = now, d.cfg.Fence.All()
}

// publish records that another node has been met in an incarnation. If that is no news, it never calls done.
func (s *incarnations) publish(node keyspace.NodeID, met keyspace.Incarnation, done func(error)) {
	if d := s.d; met > d.recorded(node) && node != d.cfg.Self.ID {
		d.writer.publish(command.Record{Name: incarnationName(node), Epoch: int64(met)}, done)
	}
}

func (s *incarnations) askNeighbourToPublish(node keyspace.NodeID, met keyspace.Incarnation) {
	d := s.d
	if neighbour := d.anyHeardNeighbour(); neighbour != 0 {
		d.cfg.Network.Send(neighbour, peer.Directory, wire.Uint(wire.Uint([]byte{incarnationMessage}, met), node))
	}
}
