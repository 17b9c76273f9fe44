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
	Addr string          // of that member
	Past                 // likewise

	// Refusal, unless empty, says why the seed does not hear a member. There are then no Records, unless Replace is set.
	Refusal string
	// Replace says that the member's ranges are all served without it, so that it may begin again on an empty store.
	Replace bool
	// Outrun says that the member is on a folder which its node has left behind.
	Outrun bool
}

// Save keeps a welcome's records where Open will find them.
func (w Welcome) Save(files Files) error {
	return files.WriteFile(essentialsFile, encodeFile(w.Cluster, 0, w.Records))
}

// Fleet returns the cluster as the node that handled the join knew it. The node in it has the store that it had before, if any.
func (w Welcome) Fleet() *Fleet { return Merge(w.Records).Fleet() }

// Formats returns the cluster's, likewise.
func (w Welcome) Formats() Formats { return Merge(w.Records).Formats() }

// Predecessor returns the store that an admitted node's incarnation must come after.
func (w Welcome) Predecessor() keyspace.StoreID {
	n, _ := w.Fleet().Node(w.Node)
	n.Store.Incarnation = max(n.Store.Incarnation, w.Met[w.Node])
	return n.Store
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
			"mend --join, or use a new folder to join this one", ErrOtherCluster, p.Addr, p.Cluster, d.cfg.Self.Addr, d.cfg.Cluster))
	case p.Addr != "" && p.Lineage <= d.cfg.Lineage && p.Build.Newest() < d.Formats().Active:
		done(Welcome{}, p.Build.Check("the cluster", d.Formats().Active))
	case p.Cluster != 0:
		d.readmit(p, done)
	case d.checkNewcomer(p) != nil:
		done(Welcome{}, d.checkNewcomer(p))
	case ok:
		d.replace(known, p, done)
	default:
		d.joins.enqueue(applicant{p, done})
	}
}

func (d *Directory) readmit(p Profile, done func(Welcome, error)) {
	switch n, _ := d.Fleet().Node(p.Node); {
	case p.Addr == "": // it only listens, and judges our past for itself
		done(d.welcome(p.Node), nil)
	case p.Lineage > d.cfg.Lineage:
		d.answerLaterLineage(p, done)
	case p.Lineage < d.cfg.Lineage:
		done(d.refusal(p, d.otherLineage(p.Node, p.Lineage)), nil)
	case n.State == Removed:
		done(Welcome{}, fmt.Errorf("%w; empty its data folder to add it as a new node", ErrRemoved))
	default:
		d.vet(p, p.Node, func(err error) { d.answerMember(p, err, done) })
	}
}

// answerMember answers a member of our lineage, given what vet has against it.
func (d *Directory) answerMember(p Profile, objection error, done func(Welcome, error)) {
	switch {
	case errors.Is(objection, ErrOtherHistory):
		d.offerReplacement(p, objection, done)
	case objection != nil:
		done(Welcome{}, objection)
	default:
		if _, known := d.Fleet().Node(p.Node); !known {
			// It joined while we were away, and may be the only node left from which we can hear of that.
			d.applyUnversioned(p.as(p.Node).in(d.Formats().Active).record(1))
		}
		d.addresses.hearFrom(p, func() { done(d.welcome(p.Node), nil) })
	}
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
	self := d.cfg.Self
	return Welcome{
		Cluster: d.cfg.Cluster, Node: id, Records: d.Records(""), Seed: self.ID, Addr: self.Addr, Past: d.Past(),
	}
}

// refusal is the answer to a member that we do not hear. It shows our past, from which the member draws its own
// conclusions.
func (d *Directory) refusal(p Profile, why error) Welcome {
	w := d.welcome(p.Node)
	w.Records, w.Refusal = nil, why.Error()
	return w
}

// Greet takes what is news in a welcome to a node that was a member already, if the seed shares our history.
func (d *Directory) Greet(w Welcome) {
	seed := Profile{Node: w.Seed, Addr: w.Addr, Addresses: Merge(w.Records).Addresses(), Past: w.Past}
	switch {
	case w.Lineage > d.cfg.Lineage:
		d.hearOfLaterLineage(seed, func() {})
	case w.Lineage < d.cfg.Lineage:
		// A node that was given up cannot stop a cluster that serves. It can keep a clone from beginning to, in its
		// original's place.
		if w.Outrun && !d.Abreast(true) {
			d.disputes.note(w.Seed)
		}
	case w.Refusal != "":
		d.disputes.note(w.Seed)
		if w.Replace {
			d.acceptReplacement(w, seed)
		}
	default:
		d.vet(seed, d.cfg.Self.ID, func(err error) {
			if err == nil {
				d.believe(w)
			} else if errors.Is(err, ErrOtherHistory) {
				d.disputes.note(w.Seed)
			}
		})
	}
}

// MayConfideIn reports whether a welcome is from a member that should be shown our whole profile, though it is no seed.
// One that has us on record where we are learns no address from that, and may replace our folder if it refuses that.
// One that has yet to hear of us may do so if it has each node where we have it, for then we are in no cluster of
// clones.
func (d *Directory) MayConfideIn(w Welcome) bool {
	ours, theirs := d.Fleet(), w.Fleet()
	if w.Lineage != d.cfg.Lineage || w.Refusal != "" {
		return false
	}
	if self, listed := theirs.Node(d.cfg.Self.ID); listed {
		return self.Addr == d.cfg.Self.Addr && d.checkContinuity(w.Seed, w.Past) != nil
	}
	return !slices.ContainsFunc(theirs.Nodes, func(n Node) bool {
		known, ok := ours.Node(n.ID)
		return ok && known.Addr != n.Addr
	})
}

func (d *Directory) believe(w Welcome) {
	for _, rec := range w.Records {
		// The cache may prefer our own address, by its epoch, where the others go by its incarnation.
		if a, ok := parseAddress(rec); ok && a.node == d.cfg.Self.ID {
			d.cfg.Fence.Learn(a.node, a.incarnation)
		}
	}
	d.applyUnversioned(w.Records...)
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
		s.d.replace(n, p, s.finish)
		return
	}
	id := keyspace.NodeID(1)
	for _, n := range fleet.Nodes {
		if n.ID == id {
			id++
		}
	}
	guard, err := s.d.admissionGuard(p.Build)
	if err != nil {
		s.finish(Welcome{}, err)
		return
	}
	lookAgain := func(err error) {
		if err == nil || errors.Is(err, ErrConflict) {
			s.serve(p)
			return
		}
		s.finish(Welcome{}, err)
	}
	// Won or lost, the claim leaves that id's entry in the cache.
	s.d.writer.publishIf(guard, p.as(id).in(s.d.Formats().Active).record(1), func(err error) {
		if errors.Is(err, ErrGuard) {
			s.d.CatchUpOnFormats(lookAgain)
			return
		}
		lookAgain(err)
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
