package directory

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/peer"
)

const (
	addressPrefix = "address/"
	// epochSpread is the most by which an address's epoch rises. Each step is drawn
	// at random, so that two copies of a node, which know nothing of each other, do not tie.
	epochSpread = 1 << 20

	// moveWait is how long a seed waits for a node to fall silent at its old address. That takes it less, even if it has to begin watching.
	moveWait = 2 * time.Second
	movePoll = 50 * time.Millisecond
)

// address is where a node has moved to, and the incarnation in which it said so.
type address struct {
	node        keyspace.NodeID
	addr        string
	incarnation keyspace.Incarnation
}

func addressName(id keyspace.NodeID) string {
	return addressPrefix + strconv.FormatUint(uint64(id), 10)
}

func (a address) record(epoch int64) command.Record {
	b := wire.Uint(wire.Bytes(wire.Uint(nil, a.node), a.addr), a.incarnation)
	return command.Record{Name: addressName(a.node), Epoch: epoch, Value: string(b)}
}

func parseAddress(rec command.Record) (address, bool) {
	if !strings.HasPrefix(rec.Name, addressPrefix) {
		return address{}, false
	}
	r := wire.ReadString(rec.Value)
	a := address{node: keyspace.NodeID(r.Uint()), addr: r.Text(), incarnation: keyspace.Incarnation(r.Uint())}
	return a, r.Err() == nil && rec.Name == addressName(a.node)
}

// addresses lets nodes find each other when they have moved.
//
// The directory range cannot be the way, since its own replicas may be the ones that
// have lost each other. So a node's address is a record that only the node itself writes,
// and that counts as soon as it is heard of. The node tells its seeds, and they pass it on until the directory has it.
//
// That is the only way in: peers ignore a node at any address but the one on record, and a seed
// believes in no move while the node is live where it was. So a copy of a folder is not heard beside its original.
// Nor is one that has run among other copies heard in its stead: see vet.
//
// A node that finds another address on record for itself writes its own again, unless
// that was given in a later incarnation: then it is an old copy, and the fence is told.
// An address is only a hint. Whoever answers there must still prove to be the node.
type addresses struct {
	d *Directory

	mu         sync.Mutex // orders claims
	publishing singleFlight
}

// claim makes the cache's address for this node the true one.
func (a *addresses) claim() {
	a.mu.Lock()
	defer a.mu.Unlock()
	cfg := &a.d.cfg
	known, ok := a.d.Fleet().Node(cfg.Self.ID)
	if !ok || known.Addr == cfg.Self.Addr {
		return
	}
	old := a.d.Record(addressName(cfg.Self.ID))
	rival, _ := parseAddress(old)
	if latest := max(rival.incarnation, known.Store.Incarnation); latest > cfg.Self.Store.Incarnation {
		cfg.Fence.Learn(cfg.Self.ID, latest)
		return
	}
	cfg.Logger.Info("this node's address has changed", "from", known.Addr, "to", cfg.Self.Addr)
	// Others may have heard a claim that we made in an earlier incarnation, and forgot. Each incarnation starts above those.
	epoch := max(old.Epoch, int64(cfg.Self.Store.Incarnation)) + 1 + int64(cfg.Runtime.Random()%epochSpread)
	a.d.applyUnversioned(address{cfg.Self.ID, cfg.Self.Addr, cfg.Self.Store.Incarnation}.record(epoch))
}

func (a *addresses) tick() {
	a.claim()
	own := a.d.Record(addressName(a.d.cfg.Self.ID))
	if own.Epoch != 0 && own.Version == 0 {
		a.publishing.run(func(done func()) { a.d.writer.publish(own, func(error) { done() }) })
	}
	unpublished := slices.DeleteFunc(a.d.Addresses(), func(rec command.Record) bool {
		moved, _ := parseAddress(rec)
		n, _ := a.d.Fleet().Node(moved.node)
		return rec.Version != 0 || n.State == Removed
	})
	if len(unpublished) == 0 {
		return
	}
	if to := a.d.anyHeardNeighbour(); to != 0 {
		a.d.cfg.Network.Send(to, peer.Directory, appendRecords([]byte{addressMessage, 0}, unpublished))
	}
}

// hearFrom takes the word of a member that has asked us as its seed, unless that node stays live at another address.
func (a *addresses) hearFrom(p Profile, done func()) {
	take := func(believed bool) {
		if believed {
			a.hear(p.Addresses)
		}
		done()
	}
	if known, _ := a.d.Fleet().Node(p.Node); known.Addr == p.Addr || len(p.Addresses) == 0 {
		take(true)
		return
	}
	a.d.awaitSilence(p.Node, moveWait, take)
}

// awaitSilence tells done whether a node is silent, as soon as it is or else once wait has passed.
func (d *Directory) awaitSilence(node keyspace.NodeID, wait time.Duration, done func(silent bool)) {
	if silent := d.silent(node, 0); silent || wait <= 0 {
		done(silent)
		return
	}
	d.cfg.Runtime.After(movePoll, func() { d.awaitSilence(node, wait-movePoll, done) })
}

// movesLive returns a node to which the records give a new address, though it is this node or is still heard at its old
// address. It passes over the node except, and returns zero if there is no other.
func (a *addresses) movesLive(records []command.Record, except keyspace.NodeID) keyspace.NodeID {
	for _, rec := range records {
		told, ok := parseAddress(rec)
		if !ok || told.node == except {
			continue
		}
		n := a.d.cfg.Liveness.Get(told.node)
		if addr, epoch := a.d.Address(told.node); told.addr != addr && rec.Epoch > epoch && (told.node == a.d.cfg.Self.ID || n.Live && n.Boot != 0) {
			return told.node
		}
	}
	return 0
}

// hear takes other nodes' word, but not an old copy's over a later one's.
func (a *addresses) hear(records []command.Record) {
	var news []command.Record
	for _, rec := range records {
		told, ok := parseAddress(rec)
		known, _ := parseAddress(a.d.Record(rec.Name))
		if ok && told.incarnation >= known.incarnation {
			news = append(news, rec)
		}
	}
	a.d.applyUnversioned(news...)
}

// Addresses returns the record of each node that has ever moved. It includes removed nodes, since such a record may be
// the only sign that a cluster is made of copies.
func (c *Cache) Addresses() []command.Record { return c.Records(addressPrefix) }

// Address returns where a node is, with an epoch that is greater for each later address.
func (c *Cache) Address(id keyspace.NodeID) (addr string, epoch int64) {
	rec := c.Record(addressName(id))
	if a, moved := parseAddress(rec); moved {
		return a.addr, rec.Epoch
	}
	n, _ := ParseNode(c.Record(nodeName(id)))
	return n.Addr, 0
}
