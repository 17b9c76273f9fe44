package format8

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// The rest of this package is format 8's rules, with their faults. They must never be improved: other replicas have
// applied the same entries with the older build. A recorded log checks that they do exactly what that build did.

// Range is what Replay needs of a replica's state.
type Range struct {
	Meta      *statedb.Meta // whose Applied is already that of the entry
	Trees     *statedb.Range
	ShowClock func()                              // is called when Meta.Clock has advanced, before the entry's writes
	Row       func(key string) (rules.Row, error) // settled by the range's clock
	PutRow    func(key string, old, row rules.Row)
	Publish   func(*command.Call) error // for the directory
}

// replay is one entry that is being applied.
type replay struct {
	Range
	state
	stamp Stamp
	holds holds.Index
	err   error // the first failure of the store, after which nothing is written
}

// Replay applies an entry's stamp and its requests, if it has any. Nobody waits for their answers, since
// the process that proposed them has ended.
func Replay(to Range, stamp Stamp, requests wire.Reader) error {
	r := replay{Range: to, stamp: stamp, holds: holds.NewIndex(to.Trees, to.Meta)}
	r.state, r.err = stateOf(to.Meta)
	r.advanceTime()
	for call := new(command.Call); requests.More() && r.err == nil; {
		call.Request.Read(&requests)
		if r.ok(requests.Err()) {
			r.write(call)
		}
	}
	r.storeIn(to.Meta)
	return r.err
}

// ok notes a failure, and reports whether there has been none.
func (r *replay) ok(err error) bool {
	if r.err == nil {
		r.err = err
	}
	return r.err == nil
}

func (r *replay) row(key string) rules.Row {
	row, err := r.Row(key)
	r.ok(err)
	return row
}

func (r *replay) putRow(key string, old, row rules.Row) {
	if r.err == nil {
		r.PutRow(key, old, row)
	}
}

func (r *replay) advanceTime() {
	meta, s := r.Meta, &r.stamp
	from := meta.Clock
	stalled := r.reviewPending()
	meta.Clock += s.elapsed
	r.window = max(r.window, s.window)
	r.now = max(s.now, r.now+s.elapsed)
	r.horizon = max(r.horizon, r.now-r.window)
	meta.Expiries.Pass(meta.Clock)
	if s.unseen || s.regained > 0 {
		r.noteStall(stalled)
	}
	r.forget()
	r.notePending(from)
	r.ShowClock()
}

// write applies a request, unless it came to the wrong range or at the wrong time, or another copy of it has applied.
func (r *replay) write(call *command.Call) {
	// Where a request now has a tick, it had a signed number: the cluster time at which it was first sent.
	issued := time.Duration(call.Stamp>>1) ^ -time.Duration(call.Stamp&1)
	sent := r.Meta.Clock - (r.now - issued) // the same by the range's clock
	nonce := statedb.NonceName(nil, call.Key, call.Nonce.Sender, call.Nonce.Serial)
	call.Results = nil
	switch d := r.Meta.Range; {
	case call.System() != d.IsDirectory() || !d.Contains(call.Key):
	case call.System():
		r.ok(r.Publish(call))
	case issued < r.horizon || issued > r.now+r.tolerance():
	case len(r.find(nonce, sent).payload) > 0:
		row := r.row(call.Key)
		r.saveRow(call, row, row)
	case !r.anyRevoked(call, sent):
		r.writeFirst(call, nonce, sent)
	}
}

func (r *replay) writeFirst(call *command.Call, nonce []byte, sent time.Duration) {
	old := r.row(call.Key)
	row := old
	did := r.runWrites(call, &row, sent)
	if did == wastes {
		return
	}
	worthRoom := !r.stamp.full || did&frees != 0 || call.Resent && did != repeats
	isStock := func(c command.Command) bool { return c.Op.Stock() }
	hasOwnID := len(call.Results) == 1 && !call.Resent && slices.ContainsFunc(call.Commands, isStock)
	if worthRoom && !hasOwnID && call.Nonce != (command.Nonce{}) {
		var answers []byte
		for i := range call.Results {
			answers = call.Results[i].Append(answers)
		}
		r.put(nonce, answers, r.settledAt())
	}
	r.saveRow(call, old, row)
}

// saveRow stores a row that has changed, or whose index of holds may have.
func (r *replay) saveRow(call *command.Call, old, row rules.Row) {
	isOnHold := func(c command.Command) bool { return c.Op.OnHold() }
	if row != old || row.Indexed && slices.ContainsFunc(call.Commands, isOnHold) {
		r.putRow(call.Key, old, row)
	}
}

// runWrites runs a request's commands up to its last write. On a full disk it judges each, and returns their effects.
func (r *replay) runWrites(call *command.Call, row *rules.Row, sent time.Duration) (did effect) {
	commands := call.Commands
	for len(commands) > 1 && !commands[len(commands)-1].Op.Writes() {
		commands = commands[:len(commands)-1]
	}
	for i := range commands {
		c := &commands[i]
		does := r.effectOnFullDisk(call.Key, c, *row, sent)
		result := command.Result{Code: command.NoSpace}
		if does != wastes {
			result = r.run(call.Key, c, row, sent)
		}
		call.Results, did = append(call.Results, result), did|does
	}
	return did
}

func (r *replay) run(key string, c *command.Command, row *rules.Row, sent time.Duration) command.Result {
	switch {
	case !c.Op.Writes():
		return rules.Read(c, *row)
	case c.Op.Plain():
		return rules.WritePlain(c, row)
	case c.Op == command.StockLoad:
		return r.writeLoad(key, c, sent)
	}
	return r.writeStock(key, c, row, sent)
}

// effect is a set of the things that writes would do to a full disk.
type effect uint8

const (
	frees   effect = 1 << iota // it deletes a row, or ends a live hold
	extends                    // a live hold
	repeats                    // it is answered from a record that is there already
	wastes                     // it would give no room back, and is refused
)

// effectOnFullDisk returns none if the disks have room.
func (r *replay) effectOnFullDisk(key string, c *command.Command, row rules.Row, sent time.Duration) effect {
	if !r.stamp.full || !c.Op.Writes() {
		return 0
	}
	var known rules.Outcome
	if !c.Op.Plain() {
		known = r.findHold(holdName{key, c.ID}, sent).Outcome
	}
	deletesValue := c.Op == command.Del && row.Kind == rules.Plain
	deletesStock := c.Op == command.StockDel && row.Kind == rules.Stock && row.Held == 0
	switch live := known.Fate == rules.Live; {
	case live && c.Op == command.Extend:
		return extends
	case live && c.Op.OnHold():
		return frees
	case known.Op != 0:
		return repeats
	case deletesValue || deletesStock:
		return frees
	}
	return wastes
}
