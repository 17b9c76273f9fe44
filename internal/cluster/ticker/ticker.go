// Package ticker keeps the directory's count of ticks, and the id window that goes with it; see package ticks.
//
// The count is one record. Each write of it is guarded by the value that it follows, and a node adds a period only to
// a reading that it has known for that long. So ticks never come too fast, even if several nodes think that they lead.
// While the directory is down the count stands still: writes go on, and no id is forgotten. So it does while a range
// may need a recovery, and until that has been mended.
package ticker

import (
	"errors"
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
)

const (
	// RecordName is that of the count's record in the directory. Until the first tick there is none.
	RecordName = "tick"
	// pollPeriod is the longest that a node takes to notice that it leads the directory, or a change of window.
	pollPeriod = 250 * time.Millisecond
)

var (
	// ErrUnavailable means that the directory did not answer. A change may yet happen, until the next tick.
	ErrUnavailable = errors.New("the directory does not answer just now")
	errConflict    = errors.New("the count of ticks has changed meanwhile")
)

// Config is what a Ticker needs.
type Config struct {
	Runtime sched.Runtime
	Ticks   *ticks.Heard           // the node's, which has at least the founding reading
	Router  command.Submitter      // finds the directory's leader
	Leads   func() bool            // reports whether this node is to advance the count, as the directory's leader
	Format  func() formats.Version // the cluster's active one
}

// Ticker reads and writes the count. Its methods never block. Callbacks run once, on any worker, and must not block.
type Ticker struct {
	cfg Config

	// These belong to poll.
	known   ticks.Reading
	knownAt time.Duration // a local time by which the directory had committed that reading
}

// New returns a Ticker that adds nothing until Start.
func New(cfg Config) *Ticker { return &Ticker{cfg: cfg} }

// Start has the node advance the count whenever it leads the directory.
func (t *Ticker) Start() { t.poll() }

func (t *Ticker) poll() {
	rt, heard := t.cfg.Runtime, t.cfg.Ticks.Reading()
	if heard != t.known {
		t.known, t.knownAt = heard, rt.Now()
	}
	switch wait := t.knownAt + heard.Period() - rt.Now(); {
	case !t.cfg.Leads():
		sched.NextChore(rt, pollPeriod, t.poll)
	case wait > 0:
		rt.After(min(wait, pollPeriod), t.poll)
	default:
		t.advance(heard)
	}
}

// advance adds a period to a reading that has stood for that long, unless it has been replaced. It then polls again.
func (t *Ticker) advance(from ticks.Reading) {
	t.update(func(latest ticks.Reading) ticks.Reading {
		if latest != from {
			return latest
		}
		return from.Next()
	}, func(err error) {
		if err != nil {
			t.cfg.Runtime.After(pollPeriod, t.poll)
			return
		}
		t.poll()
	})
}

// Read passes done a reading that is no earlier than any that the directory had committed before the call.
func (t *Ticker) Read(done func(ticks.Reading, error)) {
	t.lookUp(func(_ string, err error) { done(t.cfg.Ticks.Reading(), err) })
}

// lookUp reads the record linearizably, has the node hear it, and passes on its value.
func (t *Ticker) lookUp(done func(value string, err error)) {
	t.submit(RecordName, command.Command{Op: command.Lookup}, func(found command.Result, err error) {
		t.Learn(command.Record{Name: RecordName, Value: found.Value})
		done(found.Value, err)
	})
}

// update replaces the latest reading by what change makes of it, if that differs.
func (t *Ticker) update(change func(ticks.Reading) ticks.Reading, done func(error)) {
	t.lookUp(func(stored string, err error) {
		latest := t.cfg.Ticks.Reading()
		next := change(latest)
		if err != nil || next == latest {
			done(err)
			return
		}
		t.replaceReading(stored, next, done)
	})
}

func (t *Ticker) replaceReading(stored string, next ticks.Reading, done func(error)) {
	t.replace(stored, Record(next), func(err error) {
		if err == nil {
			t.cfg.Ticks.Hear(next)
		}
		done(err)
	})
}

// replace publishes a record, or ends with errConflict if that no longer has the value stored.
func (t *Ticker) replace(stored string, rec command.Record, done func(error)) {
	publish := command.Command{Op: command.Publish, N: rec.Epoch, Value: rec.Value, ID: rec.Name, Expect: stored}
	t.submit(rec.Name, publish, func(result command.Result, err error) {
		if err == nil && result.Code != command.OK {
			err = errConflict
		}
		done(err)
	})
}

func (t *Ticker) submit(name string, c command.Command, done func(command.Result, error)) {
	call := &command.Call{Request: command.Request{Key: name, Commands: []command.Command{c}}}
	call.Caller = command.CallerFunc(func(*command.Call) {
		if call.Status != command.Done {
			done(command.Result{}, fmt.Errorf("%w (%v)", ErrUnavailable, call.Status))
			return
		}
		done(call.Results[0], nil)
	})
	t.cfg.Router.Submit([]*command.Call{call})
}

// Learn has the node hear a record of the directory, if it is the count's.
func (t *Ticker) Learn(rec command.Record) {
	if reading, ok := Parse(rec); ok {
		t.cfg.Ticks.Hear(reading)
	}
}

// Record returns the directory's record of a reading. Its epoch is the tick, so a later one always replaces it.
func Record(r ticks.Reading) command.Record {
	return command.Record{Name: RecordName, Epoch: int64(r.Now), Value: string(r.Append(nil))}
}

// Parse returns the reading that rec holds, if it holds one.
func Parse(rec command.Record) (ticks.Reading, bool) {
	in := wire.ReadString(rec.Value)
	reading := ticks.ReadReading(&in)
	return reading, rec.Name == RecordName && in.Err() == nil
}

// NextGeneration returns the record with which a directory must begin when it is founded anew.
// latest must be of the last generation that any of its nodes has heard.
func NextGeneration(latest ticks.Reading) command.Record { return Record(latest.NextGeneration()) }
