package host

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// flusher makes the state store durable, and tells those who were waiting for that.
type flusher struct {
	host   *Host
	serial *sched.Serial

	mu      sync.Mutex
	waiting []func()

	flushes atomic.Uint64
	thrifty atomic.Bool // the node is serving traffic
	owed    atomic.Bool // a flush has been put off
}

func (f *flusher) start(h *Host) {
	f.host, f.serial = h, sched.NewSerial(h.cfg.Runtime.Pool("flush", 1), f.flush)
}

// eventually calls done, which must not block, once all that has been committed to the store so far is durable.
func (f *flusher) eventually(done func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting = append(f.waiting, done)
}

// soon is like eventually, and asks for a flush now.
func (f *flusher) soon(done func()) {
	f.eventually(done)
	f.serial.Wake()
}

// shortly is like soon, except that under traffic it waits to share a flush.
// Each flush leaves a layer of tables, and when those are many the whole journal is rewritten.
func (f *flusher) shortly(done func()) {
	if f.eventually(done); f.thrifty.Load() {
		f.owed.Store(true)
	} else {
		f.serial.Wake()
	}
}

func (f *flusher) flush() {
	f.owed.Store(false)
	f.mu.Lock()
	waiting := f.waiting
	f.waiting = nil
	f.mu.Unlock()
	cfg := &f.host.cfg
	started := cfg.Runtime.Now()
	if len(waiting) == 0 || f.host.failed(cfg.Store.State.Flush()) {
		return
	}
	cfg.Observer.Took(observe.Flush, cfg.Runtime.Now()-started)
	for _, done := range waiting {
		done()
	}
	f.flushes.Add(1)
}

const (
	keeperPeriod = 500 * time.Millisecond
	watchPeriod  = 5 * time.Second
	// coldReads from the disk in one round show that the page cache lacks much of the store.
	coldReads = 50
)

// keeper is the node's housekeeping: it watches the disk, and keeps the log within its budget.
type keeper struct {
	host *Host

	cold      atomic.Bool // rows are worth asking the disk for before they are needed
	overgrown atomic.Bool // the log is far beyond its budget

	// These belong to the round.
	flushedAt   time.Duration
	flushedHead uint32
	vacatedAt   uint64 // the count of flushes
	watchedAt   time.Duration
	diskReads   uint64
	commands    uint64
}

func (k *keeper) start(h *Host) {
	rt := h.cfg.Runtime
	k.host, k.flushedAt, k.flushedHead, k.watchedAt = h, rt.Now(), h.cfg.Store.Log.Head(), rt.Now()
	round := sched.NewSerial(rt.Pool("keeper", 1), k.round)
	round.Wake()
	sched.Every(rt, healthPeriod, (&healthWatch{host: h}).look)
	sched.Every(rt, keeperPeriod, func() {
		// These must not wait behind a round that is itself waiting for the disk.
		k.watchNeighbours()
		h.early.age()
		round.Wake()
	})
}

func (k *keeper) watchNeighbours() {
	h := k.host
	if now := h.cfg.Runtime.Now(); now >= k.watchedAt+watchPeriod {
		k.watchedAt = now
		nodes := map[keyspace.NodeID]bool{}
		h.mu.RLock()
		for _, g := range h.groups {
			for _, m := range g.desc.Load().Members {
				nodes[m.Node] = true
			}
		}
		h.mu.RUnlock()
		delete(nodes, h.self.Node)
		for _, node := range slices.Sorted(maps.Keys(nodes)) {
			h.cfg.Liveness.Watch(node)
		}
	}
}

func (k *keeper) round() {
	budget := k.host.space.check()
	k.shareFlush()
	k.host.shareMemory()
	k.host.learnAgain()
	k.host.compactor.round()
	k.watchCache()
	h, log := k.host, k.host.cfg.Store.Log
	now, head := h.cfg.Runtime.Now(), log.Head()
	pressed := log.Bytes() > budget
	k.overgrown.Store(log.Bytes() > 2*h.cfg.LogBytes)

	// Segments are freed some at a time: every idle range that is in the way must be rewritten.
	stride := max(2, log.Segments(budget/16))
	if now >= k.flushedAt+h.cfg.FlushPeriod || head >= k.flushedHead+stride || pressed && now >= k.flushedAt+h.cfg.SavePeriod/2 {
		k.flushedAt, k.flushedHead = now, head
		h.flusher.serial.Wake()
	}
	if head > log.Tail() {
		k.release(head)
	}
	if flushes := h.flusher.flushes.Load(); pressed && head > log.Tail() {
		k.vacate(head-min(head, log.Segments(budget*3/4)), true)
	} else if flushes != k.vacatedAt && head >= log.Tail()+stride {
		k.vacatedAt = flushes
		k.vacate(head, false)
	}
}

func (k *keeper) watchCache() {
	reads, _ := k.host.cfg.Store.State.DiskReads()
	k.cold.Store(reads >= k.diskReads+coldReads)
	k.diskReads = reads
}

func (k *keeper) shareFlush() {
	h, f := k.host, &k.host.flusher
	commands := h.served.Load() + h.written.Load()
	f.thrifty.Store(commands >= k.commands+h.cfg.DeferFlushCommands)
	k.commands = commands
	if f.owed.Load() {
		f.serial.Wake()
	}
}

// release frees the segments that nothing pins. A range made after head was read pins a later one.
func (k *keeper) release(head uint32) {
	h, log := k.host, k.host.cfg.Store.Log
	oldest, tail := head, log.Tail()
	h.mu.RLock()
	for _, g := range h.groups {
		if oldest = min(oldest, g.log.Pin()); oldest <= tail {
			break // as it nearly always is, and there may be a great many more
		}
	}
	for _, orphan := range h.orphans {
		oldest = min(oldest, orphan.Pin())
	}
	h.mu.RUnlock()
	if oldest > tail {
		log.Release(oldest)
	}
}

// vacate asks every range to leave the segments before a number. Each trims
// for itself, so neither an idle range nor an absent leader can pin the log.
func (k *keeper) vacate(before uint32, pressed bool) {
	h := k.host
	for _, g := range h.allGroups() {
		if g.log.Pin() < before {
			g.do(func(r *replica.Replica) { h.failed(r.Vacate(before, pressed)) })
		}
	}
	h.failed(k.carryOrphans(before))
}

// carryOrphans does the same for the logs that no group owns.
func (k *keeper) carryOrphans(before uint32) error {
	h := k.host
	h.mu.RLock()
	ids := slices.Sorted(maps.Keys(h.orphans))
	h.mu.RUnlock()
	for _, id := range ids {
		var fetch *raftlog.Fetch
		h.withOrphan(id, func(log *raftlog.Range) {
			if log.Pin() < before {
				fetch = log.FetchAll()
			}
		})
		if fetch == nil {
			continue
		}
		whole, err := fetch.Load() // unlocked: every call and message needs the host's lock
		if err != nil {
			return err
		}
		h.withOrphan(id, func(log *raftlog.Range) { log.Carry(whole) })
	}
	return nil
}

// withOrphan runs f, with the host locked, if a range's log is still an orphan.
func (h *Host) withOrphan(id keyspace.RangeID, f func(*raftlog.Range)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if log := h.orphans[id]; log != nil {
		f(log)
	}
}
