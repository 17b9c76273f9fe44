package outlier

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/liveness"
	"github.com/larchkv/larch/internal/peer"
	"github.com/larchkv/larch/internal/sim/network"
	"github.com/larchkv/larch/internal/sim/world"
)

// What whole nodes do about being slow is tested in package steward.

// trio is three detectors, of which only the first has traffic.
type trio struct {
	*world.World
	net    *network.Network
	nodes  [4]*node
	probes int
}

type node struct {
	*Detector
	commands, reads   uint64
	readTime          time.Duration
	rate              uint64 // commands each time that it is asked
	syncing, eachRead time.Duration
}

func newTrio() *trio {
	c := &trio{World: world.New(1, nil)}
	c.net = network.New(c.World, network.Weather{Delay: time.Millisecond})
	c.net.Lose = func(peer.Topic, []byte) bool { c.probes++; return false }
	for id := keyspace.NodeID(1); id <= 3; id++ {
		n, process, mux := &node{}, c.Spawn(0), &peer.Mux{}
		port, live := c.net.Port(id, process, mux), liveness.Neighbour{Live: true}
		neighbours := map[keyspace.NodeID]liveness.Neighbour{id%3 + 1: live, (id+1)%3 + 1: live}
		n.Detector = New(Config{
			Runtime: process, Network: port, Mux: mux, Tuning: DefaultTuning(), OnChange: func(Cause) {},
			Neighbours: func() map[keyspace.NodeID]liveness.Neighbour { return neighbours },
			Commands:   func() uint64 { n.commands += n.rate; return n.commands },
			CPUTime:    func() time.Duration { return 0 },
			Syncing:    func() time.Duration { return n.syncing },
			DiskReads: func() (uint64, time.Duration) {
				n.reads, n.readTime = n.reads+1, n.readTime+n.eachRead
				return n.reads, n.readTime
			},
		})
		port.Listen()
		n.Start()
		c.nodes[id] = n
	}
	c.nodes[1].rate = 100
	c.Run(5 * time.Second)
	return c
}

func TestADiskThatIsSlowToReadAndToSyncIsFoundWithinThreeSeconds(t *testing.T) {
	c := newTrio()
	c.nodes[1].syncing, c.nodes[1].eachRead = 80*time.Millisecond, 20*time.Millisecond
	if c.Run(2500 * time.Millisecond); c.nodes[1].Slow() != Disk {
		t.Errorf("it is slow for %q", c.nodes[1].Slow())
	}
}

func TestDisksThatAreAllSlowAreNobodysFault(t *testing.T) {
	c := newTrio()
	for _, n := range c.nodes[1:] {
		n.syncing, n.eachRead = 80*time.Millisecond, 20*time.Millisecond
	}
	if c.Run(2 * syncPatience); c.nodes[1].Slow() != "" {
		t.Errorf("it is slow for %q", c.nodes[1].Slow())
	}
}

func TestOneNeighboursWordIsNotEnough(t *testing.T) {
	c := newTrio()
	c.net.Cut(1, 2)
	c.Run(5 * time.Second)
	for i, n := range c.nodes[1:] {
		if n.Slow() != "" {
			t.Errorf("n%d is slow for %q", i+1, n.Slow())
		}
	}
}

func TestProbesStopWithTheTraffic(t *testing.T) {
	c := newTrio()
	c.nodes[1].rate = 0
	c.Run(5 * time.Second)
	before := c.probes
	if c.Run(time.Minute); before == 0 || c.probes != before {
		t.Errorf("%d messages under traffic, and %d since", before, c.probes-before)
	}
}
