package directory

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	// maxWrites bounds the writes under way from one node. More are refused with ErrUnavailable.
	maxWrites = 1024
	// maxRangeWrites keeps descriptors, which come in floods, from crowding out the rest.
	maxRangeWrites = maxWrites / 2
	// maxConflicts is how often Update starts again before it gives up.
	maxConflicts = 16
)

var (
	// ErrUnavailable means that a write got no answer. It may yet happen, and is safe to repeat.
	ErrUnavailable = errors.New("the directory cannot be written just now")
	// ErrConflict means that another write came first. The cache now has it.
	ErrConflict = errors.New("the directory's record has changed meanwhile")
	// ErrGuard means that a write was refused, since the record on which it depended has changed.
	ErrGuard = errors.New("the record on which the write depends has changed")
	// ErrNoNode reports a node id that the directory does not know.
	ErrNoNode = errors.New("the cluster has no such node")
	// ErrRemoved reports a node that was removed for good.
	ErrRemoved = errors.New("the node was removed from the cluster")
)

// Guard is a value that some record must have at the moment of a write. The zero Guard asks for nothing.
type Guard struct{ Name, Value string }

// writer sends records to the directory range, and tells the cache what comes of it.
type writer struct {
	cache    *Cache
	router   command.Submitter
	underWay atomic.Int64
}

func (w *writer) publish(rec command.Record, done func(error)) { w.publishIf(Guard{}, rec, done) }

func (w *writer) publishIf(guard Guard, rec command.Record, done func(error)) {
	if w.underWay.Add(1) > maxWrites {
		w.underWay.Add(-1)
		done(ErrUnavailable)
		return
	}
	call := &command.Call{Request: command.Request{
		Key:      rec.Name,
		Commands: []command.Command{{Op: command.Publish, N: rec.Epoch, Value: rec.Value, ID: guard.Name, Expect: guard.Value}},
	}}
	call.Caller = command.CallerFunc(func(c *command.Call) {
		w.underWay.Add(-1)
		done(w.settle(rec, &c.Reply))
	})
	w.router.Submit([]*command.Call{call})
}

func (w *writer) settle(rec command.Record, reply *command.Reply) error {
	if reply.Status != command.Done {
		return fmt.Errorf("%w (%v)", ErrUnavailable, reply.Status)
	}
	if res := reply.Results[0]; res.Code == command.Conflict {
		return ErrGuard
	} else if res.Code != command.OK {
		w.cache.applyUnversioned(command.Record{Name: rec.Name, Epoch: res.N, Value: strings.Clone(res.Value)})
		return ErrConflict
	}
	w.cache.applyUnversioned(rec)
	return nil
}

// publishAll calls done when every record has had its answer, whatever that was.
func (w *writer) publishAll(records []command.Record, done func()) {
	records = records[:min(len(records), maxRangeWrites)]
	var left atomic.Int64
	left.Store(int64(len(records)))
	for _, rec := range records {
		w.publish(rec, func(error) {
			if left.Add(-1) == 0 {
				done()
			}
		})
	}
}

// Update replaces a record's value by what change makes of it, and starts again
// if another write came first. A missing record has an empty value. If change
// returns an error or the value that it was given, nothing is written.
func (d *Directory) Update(name string, change func(value string) (string, error), done func(error)) {
	d.UpdateIf(Guard{}, name, change, done)
}

// UpdateIf is Update under a guard, which the directory range itself checks.
func (d *Directory) UpdateIf(guard Guard, name string, change func(value string) (string, error), done func(error)) {
	d.update(guard, name, change, maxConflicts, done)
}

func (d *Directory) update(guard Guard, name string, change func(string) (string, error), tries int, done func(error)) {
	old := d.Record(name)
	value, err := change(old.Value)
	if err != nil || value == old.Value {
		done(err)
		return
	}
	d.writer.publishIf(guard, command.Record{Name: name, Epoch: old.Epoch + 1, Value: value}, func(err error) {
		if errors.Is(err, ErrConflict) && tries > 1 {
			d.update(guard, name, change, tries-1, done)
			return
		}
		done(err)
	})
}

// UpdateNode changes a node's entry, unless the node was removed.
func (d *Directory) UpdateNode(id keyspace.NodeID, change func(*Node), done func(error)) {
	d.UpdateNodeIf(Guard{}, id, change, done)
}

// UpdateNodeIf is UpdateNode under a guard.
func (d *Directory) UpdateNodeIf(guard Guard, id keyspace.NodeID, change func(*Node), done func(error)) {
	name := nodeName(id)
	d.UpdateIf(guard, name, func(value string) (string, error) {
		old, known := ParseNode(command.Record{Name: name, Value: value})
		if !known {
			return "", ErrNoNode
		}
		n := old
		change(&n)
		if old.State == Removed && n != old {
			return "", ErrRemoved
		}
		return n.record(0).Value, nil
	}, done)
}

// A Turn puts operators' changes of nodes' states in one order. Each change takes the next turn, and writes under that
// turn's guard. So once a turn has been taken, every earlier change has either happened or never will, however late a
// copy of it comes.
type Turn struct {
	Number int64
	Node   keyspace.NodeID
	State  State
}

// Guard holds until a later turn is taken.
func (t Turn) Guard() Guard {
	return Guard{turnName, fmt.Sprintf("%d: n%d is to be %v", t.Number, t.Node, t.State)}
}

// TakeTurn claims a turn, or fails with ErrConflict if another change has had it. Once it succeeds, the cache has all
// earlier changes. It is safe to repeat.
func (d *Directory) TakeTurn(t Turn, done func(error)) {
	d.writer.publish(command.Record{Name: turnName, Epoch: t.Number, Value: t.Guard().Value}, func(err error) {
		if err != nil {
			done(err)
			return
		}
		d.CatchUp(done)
	})
}

// NextTurn returns the number of the first turn that is not known to have been taken.
func (c *Cache) NextTurn() int64 { return c.Record(turnName).Epoch + 1 }

// PublishCopysets replaces the copysets, unless they are no longer those in the cache.
func (d *Directory) PublishCopysets(sets []Copyset, done func(error)) {
	d.writer.publish(copysetsRecord(sets, d.Record(copysetsName).Epoch+1), done)
}

// Behind reports whether the directory is not known to have r, or a later descriptor of its first key.
func (d *Directory) Behind(r *keyspace.Descriptor) bool {
	return d.Record(rangeName(r.ID)).Epoch < int64(r.Epoch) && !d.hasEnded(r)
}

// PublishRanges publishes descriptors, and calls done when each has been tried
// once. Those that failed are still Behind.
func (d *Directory) PublishRanges(ranges []*keyspace.Descriptor, done func()) {
	if len(ranges) == 0 {
		done()
		return
	}
	batch := make([]command.Record, min(len(ranges), maxRangeWrites))
	for i := range batch {
		batch[i] = rangeRecord(ranges[i])
	}
	d.writer.publishAll(batch, func() {
		if d.Behind(ranges[0]) {
			done() // the rest would fare no better
			return
		}
		d.PublishRanges(ranges[len(batch):], done)
	})
}

// singleFlight lets one run of an asynchronous job be under way at a time.
type singleFlight struct{ running atomic.Bool }

// run starts job, unless its last run has yet to call done.
func (t *singleFlight) run(job func(done func())) {
	if t.running.CompareAndSwap(false, true) {
		job(func() { t.running.Store(false) })
	}
}
