package node

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/server/auth"
	"github.com/larchkv/larch/internal/server/core"
)

const renewalPeriod = 250 * time.Millisecond

// tokens mirrors the directory's records of them, so that a check takes no lock.
//
// A node may have missed a revocation while it was down, frozen or cut off. So it becomes sure of
// its tokens only by catching up with the directory. It stays sure while it hears a neighbour, whose
// gossip would bring the news, and so a running cluster does not depend on the directory's majority.
type tokens struct {
	runtime   sched.Runtime
	records   sync.Map
	mirroring sync.Mutex
	sureUntil atomic.Int64
}

func (t *tokens) record(name string) string {
	stored, _ := t.records.Load(name)
	value, _ := stored.(string)
	return value
}

// sure is always so for a node without certificates, which has no tokens to be unsure of.
func (t *tokens) sure() bool { return t == nil || int64(t.runtime.Now()) < t.sureUntil.Load() }

func (t *tokens) follow(m *core.Member) {
	m.Directory.OnChange(func(records []command.Record) { t.mirror(m.Directory.Cache, records) })
	t.renew(m)
}

func (t *tokens) mirror(cache *directory.Cache, records []command.Record) {
	t.mirroring.Lock()
	defer t.mirroring.Unlock()
	for _, rec := range records {
		if strings.HasPrefix(rec.Name, auth.RecordPrefix) {
			t.records.Store(rec.Name, cache.Record(rec.Name).Value) // news may come out of order
		}
	}
}

// renew runs for as long as the node does. It reads the clock first, so that a pause within it extends nothing.
func (t *tokens) renew(m *core.Member) {
	until := int64(t.runtime.Now() + auth.Trust)
	again := func() { t.runtime.After(renewalPeriod, func() { t.renew(m) }) }
	if t.sure() && hearsANeighbour(m) {
		t.sureUntil.Store(until)
		again()
		return
	}
	m.Directory.CatchUp(func(err error) {
		if err == nil {
			t.mirror(m.Directory.Cache, m.Directory.Records(auth.RecordPrefix)) // the cache's listeners may be behind it
			t.sureUntil.Store(until)
		}
		again()
	})
}

func hearsANeighbour(m *core.Member) bool {
	for _, n := range m.Liveness.All() {
		if n.Live && n.Boot != 0 {
			return true
		}
	}
	return false
}
