package directory

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

const (
	catchUpPoll    = 10 * time.Millisecond
	catchUpTimeout = 5 * time.Second
)

// CatchUp succeeds once the cache has every change that was made before the call. It needs the directory range's majority.
func (d *Directory) CatchUp(done func(error)) { d.catchUp(settingsName, done) }

// catchUp also takes one record from the directory itself. Gossip leaves out those that its source has unversioned, or that have changed again.
func (d *Directory) catchUp(name string, done func(error)) {
	d.lookUp(name, func(version uint64, err error) {
		if err != nil {
			done(err)
			return
		}
		d.awaitVersion(version, d.cfg.Runtime.Now()+catchUpTimeout, done)
	})
}

// lookUp reads one record from the directory range into the cache, and passes done the directory's version.
func (d *Directory) lookUp(name string, done func(version uint64, err error)) {
	call := &command.Call{Request: command.Request{Key: name, Commands: []command.Command{{Op: command.Lookup}}}}
	call.Caller = command.CallerFunc(func(c *command.Call) {
		if c.Status != command.Done {
			done(0, fmt.Errorf("%w (%v)", ErrUnavailable, c.Status))
			return
		}
		d.learnLookedUp(c)
		done(uint64(c.Results[0].Held), nil)
	})
	d.writer.router.Submit([]*command.Call{call})
}

// learnLookedUp takes the record with which a Lookup was answered.
func (c *Cache) learnLookedUp(lookup *command.Call) {
	found := lookup.Results[0]
	c.applyUnversioned(command.Record{Name: lookup.Key, Epoch: found.N, Value: strings.Clone(found.Value)})
}

// Inform is a CatchUp that, if it succeeds, makes the node Informed.
func (d *Directory) Inform(done func(error)) {
	d.informing.Store(true)
	d.CatchUp(func(err error) {
		if err == nil && !d.informed.Swap(true) {
			d.saver.schedule(new(atomic.Bool), 0, d.saver.saveInformed)
		}
		done(err)
	})
}

// Informed reports whether the node has caught up in its present incarnation. Until then its folder
// may be an old copy, and the cache may lack what the node has once confirmed, such as a revocation.
func (d *Directory) Informed() bool { return d.informed.Load() }

// Uninformed reports whether the node needs to be Informed, as one with tokens does, and is not.
func (d *Directory) Uninformed() bool { return d.informing.Load() && !d.Informed() }

func (d *Directory) awaitVersion(version uint64, deadline time.Duration, done func(error)) {
	switch {
	case d.Version() >= version:
		done(nil)
	case d.cfg.Runtime.Now() > deadline:
		done(ErrUnavailable)
	default:
		d.cfg.Runtime.After(catchUpPoll, func() { d.awaitVersion(version, deadline, done) })
	}
}
