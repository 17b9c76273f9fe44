package apply

import (
	"cmp"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// writeAll applies an entry's requests. If the entry was proposed here, calls has them already. Otherwise they are
// decoded one at a time.
func (m *Machine) writeAll(encoded *wire.Reader, calls []*command.Call) error {
	m.forgetLastStored()
	defer m.forgetLastStored()
	for i, call := range calls {
		prefetchLaterCalls(calls[i:])
		if err := m.write(call); err != nil {
			return err
		}
	}
	requests := len(calls)
	if calls == nil {
		defer m.forgetReplayed()
	}
	for ; calls == nil && encoded.More(); requests++ {
		m.replayed.Request.Read(encoded)
		if encoded.Err() != nil {
			return m.unreadable(encoded.Err())
		}
		if err := m.write(&m.replayed); err != nil {
			return err
		}
	}
	m.load.Writes += int64(requests)
	m.env.Requests.Add(uint64(requests))
	return nil
}

// LookAhead makes the look-ups of about so many writes at the start of some entries, all together. It returns how many
// entries that covers, at least one, after which the caller must Reset the Lookahead. An admin command goes alone.
func (m *Machine) LookAhead(lookahead *Lookahead, entries []*pb.Entry, writes int) (covered int) {
	defer m.forgetReplayed()
	for ; covered < len(entries) && writes > 0 && !entry.IsAdmin(entries[covered]); covered++ {
		e, _ := entry.Decode(entries[covered]) // Apply will say what is wrong
		for q := &m.replayed; e.Requests.More(); writes-- {
			if q.Request.Read(&e.Requests); e.Requests.Err() == nil {
				lookahead.Add(m, q)
			}
		}
	}
	lookahead.Run()
	return max(covered, 1)
}

// forgetReplayed lets go of the entry that the scratch call's strings lie in. It may be megabytes, in every range.
func (m *Machine) forgetReplayed() {
	c := &m.replayed
	c.Key = ""
	clear(c.Commands[:cap(c.Commands)])
	clear(c.Results[:cap(c.Results)])
}

// write applies one request, unless it has come to the wrong range, or too late.
func (m *Machine) write(call *command.Call) (err error) {
	call.Status, call.Results = command.Done, call.Results[:0]
	m.meta.Logical++
	switch {
	case !m.owns(call):
		call.Status = command.Redirect
		m.event(observe.OutOfBounds)
	case call.System():
		err = m.publish(call)
	case call.Commands[0].Op.Internal(): // logical time orders these, so they may be of any age
		err = m.writeInternal(call)
	case call.Stamp < m.meta.Horizon:
		err = m.refuseStale(call)
	case call.Commands[0].Op.Cart():
		err = m.writeCart(call)
	default:
		err = m.writeOnce(call)
	}
	m.record(call.Key)
	return err
}

// refuseStale refuses a call that is too old to be told from its own copies.
//
// Stale says that the write never takes effect afterwards. An earlier copy of a cart's command may have been accepted,
// and its driver then goes on with it. So from format 12 that answer waits until the record owes nothing.
func (m *Machine) refuseStale(call *command.Call) error {
	if call.Commands[0].Op.Cart() && m.meta.Format >= formats.V12 {
		if r, err := m.loadCart(call.Key); err != nil || !r.Settled() {
			call.Status, call.Cause = command.Overloaded, command.Unsettled
			return err
		}
	}
	call.Status = command.Stale
	m.event(observe.StaleRefused)
	return nil
}

func (m *Machine) owns(call *command.Call) bool {
	d := m.meta.Range
	return call.System() == d.IsDirectory() && d.Contains(call.Key)
}

// writeOnce runs a request's writes, unless another copy of it has, and then its reads.
//
// Two kinds of record in the dedup table keep a write from applying twice. The request's nonce catches the copies that
// a router sends, and is looked up here. A stock command's id catches its caller's own repeats, which come under new
// nonces, and is looked up in writeStock. Both are saved in one batch with the row.
func (m *Machine) writeOnce(call *command.Call) error {
	row, err := m.rowToWrite(call.Key)
	if err != nil {
		return err
	}
	repeated, err := m.repeatIfAnswered(call)
	if !repeated && err == nil {
		err = m.writeFirst(call, &row)
	}
	if err != nil || call.Status != command.Done {
		return err
	}
	call.Results = readRow(call.Results, call.Commands[len(call.Results):], row)
	return nil
}

// writeFirst runs the writes of a request whose nonce is new, unless it must be refused.
func (m *Machine) writeFirst(call *command.Call, row *rules.Row) error {
	did, err := m.runWrites(call, row)
	switch {
	case err != nil:
	case did == wastes:
		call.Status, call.Results = command.DiskFull, nil
		m.barIfInDoubt(call)
	// A nonce takes space too. Without one, a first copy that freed nothing may as well be run again.
	case !m.diskFull, did&frees != 0, call.Resent && did != repeats:
		m.putNonce(call)
	}
	return err
}

// effect is a set of the things that writes would do to a full disk.
type effect uint8

const (
	frees   effect = 1 << iota // it deletes a row, or ends a live hold
	extends                    // a live hold
	repeats                    // it is answered from a record that is there already
	wastes                     // it would take some of the reserve and give nothing back, so it is refused
)

func (m *Machine) effectOnFullDisk(key string, c *command.Command, row *rules.Row) (effect, error) {
	if c.Op.Plain() {
		if c.Op == command.Del && row.Kind == rules.Plain {
			return frees, nil
		}
		return wastes, nil
	}
	m.name = statedb.Name(m.name[:0], key, c.ID)
	h, err := m.findOutcome()
	switch live := h.Outcome.Fate == rules.Live; {
	case live && c.Op == command.Extend:
		return extends, err
	case live && c.Op.OnHold():
		return frees, err
	case h.Outcome.Op != 0:
		return repeats, err
	case c.Op == command.StockDel && row.Kind == rules.Stock && row.Held == 0:
		return frees, err
	}
	return wastes, err
}

func (m *Machine) nameNonce(call *command.Call) []byte {
	m.name = statedb.NonceName(m.name[:0], call.Key, call.Nonce.Sender, call.Nonce.Serial)
	return m.name
}

// repeatAnswers gives a call the answers that putNonce stored for its first copy.
func repeatAnswers(call *command.Call, answers []byte) {
	for r := wire.ReadString(string(answers)); r.More() && len(call.Results) < len(call.Commands); {
		var result command.Result
		result.Read(&r)
		call.Results = append(call.Results, result)
	}
}

// runWrites runs a request's commands up to its last write. On a full disk it judges each, and returns their effects.
func (m *Machine) runWrites(call *command.Call, row *rules.Row) (did effect, err error) {
	last := len(call.Commands) - 1
	for last > 0 && !call.Commands[last].Op.Writes() {
		last--
	}
	for i := range last + 1 {
		c := &call.Commands[i]
		var does effect
		if m.diskFull && c.Op.Writes() {
			does, err = m.effectOnFullDisk(call.Key, c, row)
		}
		var result command.Result
		switch {
		case err != nil:
		case does == wastes:
			result.Code = command.NoSpace
		case !c.Op.Writes():
			result = rules.Read(c, *row)
		case c.Op == command.StockLoad:
			result, err = m.writeLoad(call.Key, c)
		case m.isGuardFromBeforeLoss(c, call.Stamp):
			result, err = m.writeRow(call.Key, withVoidGuard(*c), row)
		default:
			result, err = m.writeRow(call.Key, c, row)
		}
		if err != nil {
			return did, err
		}
		call.Results, did = append(call.Results, result), did|does
	}
	return did, nil
}

// writeRow runs a write of one row, as a change of its own, and stores the row.
func (m *Machine) writeRow(key string, c *command.Command, row *rules.Row) (result command.Result, err error) {
	m.recordPart(key)
	old := *row
	if c.Op.Plain() {
		result = m.writePlain(c, row)
	} else if result, err = m.writeStock(key, c, row); err != nil {
		return result, err
	}
	// A stock-take that finds the count right is news too. A repeat of it has touched nothing.
	isStockTake := c.Op == command.StockSet && result.Code == command.OK && m.trees.Touched()
	if *row != old || isStockTake {
		*row = m.changeRow(key, old, *row)
	}
	if !row.ShowsSameCounts(old) || isStockTake {
		m.noteEvent(eventOfOp[c.Op], c.ID, &old, row)
	}
	return result, nil
}

// putNonce stores the answers of a request's writes under its nonce, if another copy of it would need them.
func (m *Machine) putNonce(call *command.Call) {
	// The first copy of a lone stock command needs no nonce. If the command did anything, the record of its id says so,
	// and if it did nothing, a later copy may as well try again. An extension leaves no record of its own, but may run
	// again too, since its ttl counts from whenever it applies.
	lone := len(call.Results) == 1 && !call.AnswerBinds()
	if !lone && call.Nonce != (command.Nonce{}) {
		m.payload = m.payload[:0]
		for i := range call.Results {
			m.payload = call.Results[i].Append(m.payload)
		}
		m.dedup.PutUntil(m.nameNonce(call), m.payload, call.Stamp)
		m.noteNonce(call.Nonce, call.Stamp)
	}
}

// writeStock runs a stock command, and brings the dedup table and the index of holds into line with what it did.
func (m *Machine) writeStock(key string, c *command.Command, row *rules.Row) (command.Result, error) {
	m.name = statedb.Name(m.name[:0], key, c.ID)
	before, err := m.findOutcome()
	if err := cmp.Or(err, m.checkHold(key, *row, before)); err != nil {
		return command.Result{}, err
	}
	if before.Outcome.Op == 0 {
		if isLine, err := m.namesLine(key, c, *row); isLine || err != nil {
			return command.Result{Code: command.Conflict, Found: true}, err
		}
	}
	if c.If == command.IfNotRecounted {
		return m.addUnlessRecounted(key, *c, row, before.Outcome)
	}
	after := before
	result := rules.WriteStock(c, row, &after.Outcome, m.meta.Format)
	switch {
	case c.Op == command.Extend && result.Code == command.OK:
		after.LastUntil(m.holdDeadline(c))
		m.putHold(after)
		err = m.holds.Move(key, row, before, after)
	case after.Outcome.Op == 0: // the id is unused, and stays so
	case after == before:
		m.event(observe.RepeatAnswered)
	case after.Outcome.Fate == rules.Live:
		after.LastUntil(m.holdDeadline(c))
		m.putHold(after)
		err = m.holds.Add(key, row, after)
	default:
		m.payload = after.Outcome.Append(m.payload[:0])
		m.dedup.Put(m.name, m.payload)
		if before.Outcome.Fate == rules.Live {
			err = m.holds.Remove(key, row, before)
		}
	}
	if before.Outcome.Op == 0 && after.Outcome.Op != 0 {
		m.dedup.NoteNew(m.name)
	}
	return result, err
}

// findOutcome returns what the dedup table has under m.name, which is the zero Hold for an unused id.
func (m *Machine) findOutcome() (holds.Hold, error) {
	r, err := m.dedup.Find(m.name)
	if r.Payload == nil || err != nil {
		return holds.Hold{}, err
	}
	return holds.Decode(r.Timestamp, r.Payload, m.meta.Clock)
}

func (m *Machine) putHold(h holds.Hold) {
	m.payload = h.Append(m.payload[:0])
	m.dedup.PutAt(m.name, m.payload, h.Expiry)
}
