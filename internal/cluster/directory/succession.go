package directory

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	// successionSilence is how long a node must have been silent before an empty folder at its address is taken for it.
	successionSilence = 2 * time.Second
	// successionReadTimeout is how long its ranges have to answer. The applicant waits a little longer, and so hears why it is refused.
	successionReadTimeout = 3 * time.Second
	// replaceableFor is how long their answers count. Many ranges, or far ones, answer only in time for the applicant's next asking.
	replaceableFor = 10 * time.Second
	// readsAtOnce bounds the reads under way for one applicant.
	readsAtOnce = 256
)

// succeed gives an applicant a node's id, once that node is silent and its ranges are served without it.
//
// The successor begins a later incarnation, which turns the node's own folder into an old copy. That folder may only be
// waiting to be mounted, and an old copy can answer nobody's recovery request, so no range may still have need of it.
func (d *Directory) succeed(n Node, p Profile, done func(Welcome, error)) {
	if n.Store.Disk == p.Store.Disk && n.Addr == p.Addr {
		done(d.welcome(n.ID), nil) // it was admitted before, and the answer was lost
		return
	}
	if !d.silent(n.ID, successionSilence) {
		done(Welcome{}, fmt.Errorf("%s has the address or the disk of n%d, which may be running elsewhere; "+
			"it takes that node's place only once that has been silent for %v", p.Addr, n.ID, successionSilence))
		return
	}
	if until, ok := d.replaceable.Load(p.Store.Disk); ok && d.cfg.Runtime.Now() < until.(time.Duration) {
		done(d.welcome(n.ID), nil)
		return
	}
	var answer sync.Once
	d.cfg.Runtime.After(successionReadTimeout, func() {
		answer.Do(func() {
			done(Welcome{}, fmt.Errorf("%s has the address of n%d and an empty folder, but some ranges are not served without n%[2]d's data; "+
				"if its disk is not mounted, mount it and start the node again, and otherwise see larch status", p.Addr, n.ID))
		})
	})
	d.readAll(d.readsOf(n.ID), func() {
		if d.silent(n.ID, successionSilence) {
			d.replaceable.Store(p.Store.Disk, d.cfg.Runtime.Now()+replaceableFor)
			answer.Do(func() { done(d.welcome(n.ID), nil) })
		}
	})
}

// silent reports whether a node has not been live for that long. If we were not watching it, it is live at first.
func (d *Directory) silent(id keyspace.NodeID, lasting time.Duration) bool {
	if id == d.cfg.Self.ID {
		return false
	}
	d.cfg.Liveness.Watch(id)
	n := d.cfg.Liveness.Get(id)
	return !n.Live && d.cfg.Runtime.Now()-n.Since >= lasting
}

// readsOf returns a read of the directory, and one of each range that a node is a member of. Only a leader with a majority answers one.
func (d *Directory) readsOf(id keyspace.NodeID) []command.Request {
	reads := []command.Request{{Key: nodeName(id), Commands: []command.Command{{Op: command.Lookup}}}}
	for _, r := range d.Ranges() {
		if _, member := r.On(id); member && !r.IsDirectory() {
			reads = append(reads, readOf(r))
		}
	}
	return reads
}

// readAll calls answered if every read is answered.
func (d *Directory) readAll(reads []command.Request, answered func()) {
	if len(reads) == 0 {
		answered()
		return
	}
	calls := make([]*command.Call, min(len(reads), readsAtOnce))
	var done atomic.Int64
	count := command.CallerFunc(func(c *command.Call) {
		if c.Status == command.Done && done.Add(1) == int64(len(calls)) {
			d.readAll(reads[len(calls):], answered)
		}
	})
	for i := range calls {
		calls[i] = &command.Call{Request: reads[i], Caller: count, WaitOnOverload: true}
	}
	d.writer.router.Submit(calls)
}
