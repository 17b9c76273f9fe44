package node

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/server/core"
)

const (
	renewalPeriod = 250 * time.Millisecond
	// catchUpAfter is how old the latest assurance may be before the directory is asked. An echo is seldom half as old.
	catchUpAfter = time.Second
)

// tokens mirrors the directory's records of them, so that a check takes no lock.
//
// A node may have missed a revocation while it was down, frozen or cut off. So it becomes sure of its tokens only by catching
// up with the directory. It stays sure for auth.Trust from any moment after which some member has shown that it knows
// nothing more, and so a running cluster does not depend on the directory's majority. adminclient.RevokeToken rests on this.
//
// Those members, with the node itself, must be a majority of some range. Fewer can serve nothing, and may all have been removed unawares.
type tokens struct {
	clock   func() moment // is set before the node is first assured
	host    *host.Host    // likewise
	saved   func() bool   // likewise
	cutOff  func() bool   // likewise
	records sync.Map
	assured atomic.Pointer[moment] // the latest such moment; nil before the first

	mu         sync.Mutex
	version    uint64                            // of the directory, that records has
	echoes     map[keyspace.NodeID]liveness.Echo // that wait for that to reach theirs
	level      map[keyspace.NodeID]moment        // after which each member has shown that it knows nothing more
	heard      map[uint32]uint64                 // see adminpb.TokenList
	listened   moment                            // the latest time
	woke       time.Duration                     // when the machine was last found to have been suspended; earlier echoes are older than they look
	catchingUp bool
}

// moment is a reading of two clocks. The node's own stands still while its machine is suspended, and the wall's may
// too, or be set back. For a suspension that neither shows, see command.Credential.
type moment struct{ own, wall time.Duration }

func (m moment) since(earlier moment) time.Duration {
	return max(m.own-earlier.own, m.wall-earlier.wall)
}

func newTokens() *tokens {
	return &tokens{echoes: map[keyspace.NodeID]liveness.Echo{}, level: map[keyspace.NodeID]moment{}, heard: map[uint32]uint64{}}
}

func (t *tokens) record(name string) command.Record {
	stored, _ := t.records.Load(name)
	rec, _ := stored.(command.Record)
	return rec
}

// sure is always so for a node without certificates, which has no tokens to be unsure of.
func (t *tokens) sure() bool { return t == nil || t.assuredWithin(auth.Trust) }

func (t *tokens) assuredWithin(d time.Duration) bool {
	assured := t.assured.Load()
	return assured != nil && t.clock().since(*assured) < d
}

func (t *tokens) mayLag() bool { return t.cutOff() }

func (t *tokens) vouch(token command.Credential, done func(bool)) { t.host.Vouch(token, done) }

// report is for admin.Node. Its version confirms revocations, so there is none while a restart would forget one.
func (t *tokens) report(cache *directory.Cache) (version uint64, heard map[uint32]uint64, _ error) {
	if t == nil {
		return cache.Version(), nil, nil
	}
	if !t.sure() {
		return 0, nil, auth.ErrUnsure
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.mirrorAll(cache)
	if !t.saved() {
		return 0, maps.Clone(t.heard), nil
	}
	return t.version, maps.Clone(t.heard), nil
}

// follow runs for as long as the node does.
func (t *tokens) follow(rt sched.Runtime, m *core.Member) {
	cache := m.Directory.Cache
	t.clock = func() moment { return moment{rt.Now(), time.Duration(time.Now().UnixNano())} }
	t.host, t.saved = m.Host, func() bool { return m.Directory.Saved(auth.RecordPrefix) }
	t.cutOff = m.CutOffFromDirectory
	m.Directory.OnChange(func(records []command.Record) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.mirror(cache, records)
	})
	renew := func() {
		if isMember(cache, m.Node) {
			t.listen(cache, m.Node, m.Liveness.Echoes())
		}
		t.catchUp(cache, m.Directory.Inform)
	}
	renew()
	sched.Every(rt, renewalPeriod, renew)
}

func (t *tokens) mirror(cache *directory.Cache, records []command.Record) {
	for _, rec := range records {
		if strings.HasPrefix(rec.Name, auth.RecordPrefix) {
			t.records.Store(rec.Name, cache.Record(rec.Name)) // news may come out of order
		}
	}
}

// mirrorAll reaches the cache's version, which its listeners may be behind.
func (t *tokens) mirrorAll(cache *directory.Cache) {
	if version := cache.Version(); version != t.version {
		t.mirror(cache, cache.Records(auth.RecordPrefix))
		t.version = version
	}
}

// listen keeps a node sure, if it is. It reads the clock first, so that a pause within it extends nothing.
func (t *tokens) listen(cache *directory.Cache, self keyspace.NodeID, echoes []liveness.Echo) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.clock()
	if now.since(t.listened) > now.own-t.listened.own+renewalPeriod {
		t.woke = now.own
	}
	t.listened = now
	t.mirrorAll(cache)
	take := func(e liveness.Echo) {
		if isMember(cache, e.Node) && e.Sent >= t.woke {
			t.level[e.Node] = moment{e.Sent, now.wall - (now.own - e.Sent)}
		}
	}
	for node, e := range t.echoes {
		if e.Directory <= t.version {
			take(e)
			delete(t.echoes, node)
		}
	}
	for _, e := range echoes {
		t.heard[uint32(e.Node)] = max(t.heard[uint32(e.Node)], e.Directory)
		if _, waiting := t.echoes[e.Node]; e.Directory <= t.version {
			take(e)
		} else if !waiting { // while the directory is busy, the latest echo may always be ahead
			t.echoes[e.Node] = e
		}
	}
	if t.sure() {
		t.assureByLevel(cache, self)
	}
}

// assureByLevel goes by the members that have been level with the node since it was last assured, if they are enough.
func (t *tokens) assureByLevel(cache *directory.Cache, self keyspace.NodeID) {
	maps.DeleteFunc(t.level, func(_ keyspace.NodeID, at moment) bool { return at.own <= t.assured.Load().own })
	enough := func(d *keyspace.Descriptor) bool {
		return d.HasQuorum(func(m keyspace.Member) bool {
			_, level := t.level[m.Node]
			return level || m.Node == self
		})
	}
	if len(t.level) > 0 && cache.AnyRange(enough) {
		t.assure(slices.MinFunc(slices.Collect(maps.Values(t.level)), func(a, b moment) int { return cmp.Compare(a.own, b.own) }))
	}
}

func isMember(cache *directory.Cache, id keyspace.NodeID) bool {
	n, known := cache.Fleet().Node(id)
	return known && n.State != directory.Removed
}

func (t *tokens) assure(at moment) {
	if old := t.assured.Load(); old == nil || at.own > old.own {
		t.assured.Store(&at)
	}
}

// catchUp asks the directory, unless the neighbours will do.
func (t *tokens) catchUp(cache *directory.Cache, ask func(done func(error))) {
	t.mu.Lock()
	needless := t.catchingUp || t.assuredWithin(catchUpAfter)
	t.catchingUp = t.catchingUp || !needless
	t.mu.Unlock()
	if needless {
		return
	}
	began := t.clock()
	ask(func(err error) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.catchingUp = false
		if err == nil {
			t.mirrorAll(cache)
			t.assure(began)
		}
	})
}
