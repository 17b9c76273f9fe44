package directory

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// maxApplicants bounds the nodes waiting for an id from this one. More are refused with ErrUnavailable.
const maxApplicants = 2048

// Welcome is a member's answer to a node that asks to join.
type Welcome struct {
	Cluster uint64
	Node    keyspace.NodeID
	Records []command.Record // enough to reach the other nodes

	Seed keyspace.NodeID // the member that answers
	Past                 // of that member
}

// Save keeps a welcome's records where Open will find them.
func (w Welcome) Save(files Files) error {
	return files.WriteFile(essentialsFile, encodeFile(w.Cluster, 0, w.Records))
}

// Fleet returns the cluster as the node that handled the join knew it. The node in it has the store that it had before, if any.
func (w Welcome) Fleet() *Fleet { return w.cache().Fleet() }

func (w Welcome) cache() *Cache {
	c := NewCache()
	c.applyUnversioned(w.Records...)
	return c
}

// Predecessor returns the store that an admitted node's incarnation must come after. A directory that has been
// reformed may not know who had the id before, or how far that node came, so it counts from its generation.
func (w Welcome) Predecessor() keyspace.StoreID {
	n, _ := w.Fleet().Node(w.Node)
	n.Store.Incarnation = max(n.Store.Incarnation, keyspace.GenerationOf(w.version()).FirstIncarnation())
	return n.Store
}

// version is that of the latest record, which shows the generation of the seed's directory.
func (w Welcome) version() (version uint64) {
	for _, rec := range w.Records {
		version = max(version, rec.Version)
	}
	return version
}

// joinHandler gives ids to the nodes that ask this one, in turn.
//
// A node's id is claimed by publishing its entry at epoch 1. Every handler claims only the lowest id that it knows to
// be free, having seen that no entry below has the applicant's address. So an address never gets two ids, however many
// members it asks and whichever answers are lost.
type joinHandler struct {
	d *Directory

	mu    sync.Mutex
	queue []applicant // the first is being served
}

type applicant struct {
	Profile
	done func(Welcome, error)
}

// Admit answers a node that asks to join. An emptied folder takes the id of the node
// that had its address, if that has gone and can be done without. A member may
// ask too, to learn whether it is welcome, and to exchange addresses.
func (d *Directory) Admit(p Profile, done func(Welcome, error)) {
	switch known, ok := d.predecessor(p); {
	case p.Cluster != 0 && p.Cluster != d.cfg.Cluster:
		done(Welcome{}, fmt.Errorf("%w: the data folder of %s is of cluster %x, but %s is of cluster %x; "+
			"mend --join, or empty the folder to join this one", ErrOtherCluster, p.Addr, p.Cluster, d.cfg.Self.Addr, d.cfg.Cluster))
	case p.Cluster != 0:
		d.readmit(p, done)
	case ok:
		d.succeed(known, p, done)
	default:
		d.joins.enqueue(applicant{p, done})
	}
}

func (d *Directory) readmit(p Profile, done func(Welcome, error)) {
	n, known := d.Fleet().Node(p.Node)
	// It is we who have been given up, if larch recover has gone on from a node that never heard of its removal.
	survivor := n.Addr == p.Addr && (d.laterThanOurs(p.Version) || d.isNews(p.Reformed))
	switch {
	case n.State == Removed && !survivor && !d.givenUp(p.Version): // one that has been given up must first hear that, or it would go on with others that were
		done(Welcome{}, fmt.Errorf("%w; empty its data folder to add it as a new node", ErrRemoved))
		return
	case p.Addr == "":
		done(d.welcome(p.Node), nil)
		return
	case known && d.givenUp(p.Version) && n.Addr != p.Addr && n.Store.Disk != p.Store.Disk:
		done(Welcome{}, fmt.Errorf("%w by larch recover, and another now has its id; empty its data folder to add it as a new node", ErrRemoved))
		return
	}
	if known && n.Addr == p.Addr { // a copy may never dial us, if it has us at another address
		_ = d.vetStay(n, p.Past) // for the proof, which a later answer will show it
	}
	d.vet(p, p.Node, func(err error) {
		if errors.Is(err, ErrForked) && (d.overruled(p) || d.disowns(p.Node, p.Addr, p.Stay)) { // it teaches us nothing, but must hear that: see believe
			done(d.welcome(p.Node), nil)
			return
		} else if err != nil {
			done(Welcome{}, err)
			return
		}
		if _, known := d.Fleet().Node(p.Node); !known {
			// It joined while we were away, and may be the only node left from which we can hear of that.
			d.applyUnversioned(Node{ID: p.Node, Addr: p.Addr, Zone: p.Zone, Store: p.Store}.record(1))
		}
		d.addresses.hearFrom(p, moveWait, func() { done(d.welcome(p.Node), nil) })
	})
}

// predecessor finds the node that has an applicant's disk, or else the last to have come to its address.
func (d *Directory) predecessor(p Profile) (last Node, found bool) {
	arrival := func(n Node) uint64 {
		rec := d.Record(addressName(n.ID))
		if rec.Epoch == 0 {
			rec = d.Record(nodeName(n.ID))
		}
		return rec.Version - 1 // what is yet to be published is the latest of all
	}
	for _, n := range d.Fleet().Nodes {
		switch {
		case n.State == Removed:
		case n.Store.Disk == p.Store.Disk && p.Store.Disk != 0:
			return n, true
		case n.Addr != p.Addr:
		case !found || arrival(n) > arrival(last):
			last, found = n, true
		}
	}
	return last, found
}

func (d *Directory) welcome(id keyspace.NodeID) Welcome {
	return Welcome{Cluster: d.cfg.Cluster, Node: id, Records: d.Records(""), Seed: d.cfg.Self.ID, Past: d.cfg.Past()}
}

// Greet takes what is news in a welcome to a node that was a member already, unless it comes from a cluster of copies.
func (d *Directory) Greet(w Welcome) {
	seed, _ := w.Fleet().Node(w.Seed)
	told := Profile{Node: w.Seed, Addr: seed.Addr, Store: seed.Store, Version: w.version(), Past: w.Past}
	for _, rec := range w.Records {
		if _, ok := parseAddress(rec); ok {
			told.Addresses = append(told.Addresses, rec)
		}
	}
	if _, listed := d.Fleet().Node(d.cfg.Self.ID); !listed { // it has lost its list of nodes, and has nothing to compare with
		d.believe(w)
		return
	}
	d.vet(told, d.cfg.Self.ID, func(err error) {
		if err == nil {
			d.believe(w)
		}
	})
}

// Overlooks reports whether a welcome is from a member that has yet to hear of this node, and may be told
// of it though it is no seed: it has each node where we have it, so we are not in a cluster of copies.
func (d *Directory) Overlooks(w Welcome) bool {
	ours, theirs := d.Fleet(), w.Fleet()
	_, listed := theirs.Node(d.cfg.Self.ID)
	return !listed && !slices.ContainsFunc(theirs.Nodes, func(n Node) bool {
		known, ok := ours.Node(n.ID)
		return ok && known.Addr != n.Addr
	})
}

// shunnedBy reports whether a welcome is from a later directory, which does not have this node where it is, and lacks a move that ours has decided.
func (d *Directory) shunnedBy(w Welcome) bool {
	theirs := w.cache()
	addr, _ := theirs.Address(d.cfg.Self.ID)
	return d.laterThanOurs(w.version()) && addr != d.cfg.Self.Addr && theirs.lackedMove(d.Addresses()) != ""
}

func (d *Directory) believe(w Welcome) {
	if d.shunnedBy(w) {
		d.cfg.StandBy(errors.New("larch recover has gone on without this folder, which has seen nodes move since and cannot be told from a stray copy, " +
			"so this node waits and takes no part; empty its folder, or if it has a range's last replica, start it at the address that larch status gives it"))
		return
	}
	if w.cache().disowns(d.cfg.Self.ID, d.cfg.Self.Addr, d.Stay()) { // clients look for the true node here, and other such copies could give us a majority
		d.cfg.StandBy(errors.New("this data folder has run in a cluster of copies, and is now at its original's address, " +
			"so this node waits and takes no part; start it on its own folder, or on an empty one"))
		return
	}
	var news []command.Record
	givenUp := d.givenUp(w.version())
	for _, rec := range w.Records {
		switch {
		case lapses(rec) && d.givenUp(rec.Version):
		case ofOneGeneration(rec.Name) && givenUp && d.Record(rec.Name).Epoch != 0:
		default:
			news = append(news, rec)
		}
		// The cache may prefer our own address, by its epoch, where the others go by its incarnation.
		if a, ok := parseAddress(rec); ok && a.node == d.cfg.Self.ID {
			d.cfg.Fence.Learn(a.node, a.incarnation)
		}
	}
	d.applyUnversioned(news...)
	if d.laterThanOurs(w.version()) && w.Seed != d.cfg.Self.ID { // a copy may ask its original
		d.cfg.Liveness.Watch(w.Seed) // from which gossip then pulls the rest
	}
	d.addresses.claim()
}

func (s *joinHandler) enqueue(a applicant) {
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

func (s *joinHandler) serve(p Profile) {
	fleet := s.d.Fleet()
	if n, ok := s.d.predecessor(p); ok {
		s.d.succeed(n, p, s.finish)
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

// finish answers the first applicant. The directory's failure is the answer to all: they would only wait for the same.
func (s *joinHandler) finish(w Welcome, err error) {
	s.mu.Lock()
	n := 1
	if errors.Is(err, ErrUnavailable) {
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
