package directory

import (
	"errors"
	"fmt"
	"sync"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/keyspace"
)

// maxApplicants bounds the nodes waiting for an id from one sponsor. More are refused with ErrUnavailable.
const maxApplicants = 2048

// Welcome is a member's answer to a node that asks to join.
type Welcome struct {
	Cluster uint64
	Node    keyspace.NodeID
	Records []command.Record // enough to reach the other nodes
}

// Save keeps a welcome's records where Open will find them.
func (w Welcome) Save(files Files) error {
	return files.WriteFile(essentialsFile, encodeFile(w.Cluster, 0, w.Records))
}

// Store returns the store that the cluster last knew the node by.
func (w Welcome) Store() keyspace.StoreID {
	c := NewCache()
	c.hear(w.Records...)
	n, _ := c.Fleet().Node(w.Node)
	return n.Store
}

// sponsor gives ids to the nodes that ask this one, in turn.
//
// A node's id is claimed by publishing its entry at epoch 1. Every sponsor
// claims only the lowest id that it knows to be free, having seen that no entry
// below has the applicant's address. So an address never gets two ids, however
// many sponsors it asks and whichever answers are lost.
type sponsor struct {
	d *Directory

	mu    sync.Mutex
	queue []applicant // the first is being served
}

type applicant struct {
	Profile
	done func(Welcome, error)
}

// Admit answers a node that asks to join. One whose address the cluster knows
// keeps its id, even with an emptied folder and with the directory down. A
// member may ask too, to learn whether it is welcome and to tell of a new address.
func (d *Directory) Admit(p Profile, done func(Welcome, error)) {
	switch known, ok := d.Fleet().At(p.Addr); {
	case p.Cluster != 0 && p.Cluster != d.cfg.Cluster:
		done(Welcome{}, fmt.Errorf("%w: the data folder of %s is of cluster %x, but %s is of cluster %x; "+
			"mend --join, or empty the folder to join this one", ErrOtherCluster, p.Addr, p.Cluster, d.cfg.Self.Addr, d.cfg.Cluster))
	case p.Cluster != 0:
		d.readmit(p, done)
	case ok:
		done(d.welcome(known.ID), nil)
	default:
		d.sponsor.enqueue(applicant{p, done})
	}
}

func (d *Directory) readmit(p Profile, done func(Welcome, error)) {
	if n, _ := d.Fleet().Node(p.Node); n.State == Removed {
		done(Welcome{}, fmt.Errorf("%w; empty its data folder to add it as a new node", ErrRemoved))
		return
	}
	d.UpdateNode(p.Node, func(n *Node) { n.Addr = p.Addr }, func(err error) { done(d.welcome(p.Node), err) })
}

func (d *Directory) welcome(id keyspace.NodeID) Welcome {
	return Welcome{Cluster: d.cfg.Cluster, Node: id, Records: d.Records("")}
}

// Greet takes what is news in a welcome to a node that was a member already.
func (d *Directory) Greet(w Welcome) { d.hear(w.Records...) }

func (s *sponsor) enqueue(a applicant) {
	s.mu.Lock()
	ahead := len(s.queue)
	if ahead < maxApplicants {
		s.queue = append(s.queue, a)
	}
	s.mu.Unlock()
	switch ahead {
	case 0:
		s.serve(a.Profile)
	case maxApplicants:
		a.done(Welcome{}, ErrUnavailable)
	}
}

func (s *sponsor) serve(p Profile) {
	fleet := s.d.Fleet()
	if n, ok := fleet.At(p.Addr); ok {
		s.finish(s.d.welcome(n.ID), nil)
		return
	}
	id := keyspace.NodeID(1)
	for _, n := range fleet.Nodes {
		if n.ID == id {
			id++
		}
	}
	// Won or lost, the claim leaves that id's entry in the cache.
	s.d.writer.publish(Node{ID: id, Addr: p.Addr, Zone: p.Zone, Store: p.Store}.record(1), func(err error) {
		if err == nil || errors.Is(err, ErrConflict) {
			s.serve(p)
			return
		}
		s.finish(Welcome{}, err)
	})
}

// finish answers the first applicant. A failure is the answer to all: they would only wait for the same.
func (s *sponsor) finish(w Welcome, err error) {
	s.mu.Lock()
	n := 1
	if err != nil {
		n = len(s.queue)
	}
	answered, rest := s.queue[:n], s.queue[n:]
	s.queue = rest
	s.mu.Unlock()
	for _, a := range answered {
		a.done(w, err)
	}
	if len(rest) > 0 {
		s.serve(rest[0].Profile)
	}
}
