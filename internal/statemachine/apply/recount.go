package apply

import (
	"cmp"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// addUnlessRecounted carries out a StockAdd with IfNotRecounted, given what is remembered under its id.
//
// Its refusal needs no record, since mayBeRecounted never turns from true to false: a delayed copy is refused too.
// The caller may therefore try again with a later time under the same id, and all its attempts apply at most once.
//
// The caller's time may be older than the id window. From format 10, an add whose id has been forgotten is therefore
// also answered from its own event, if that is later than the time. If the event may be trimmed, the add is refused.
// The answer to a repeat then also has Found, so that of two callers who share an id only one takes the add for its own.
func (m *Machine) addUnlessRecounted(
	key string, add command.Command, row *rules.Row, remembered rules.Outcome,
) (command.Result, error) {
	after := command.LogicalTime(add.M)
	add.If, add.M = command.Always, 0
	if remembered.Op != 0 {
		result, err := m.writeStock(key, &add, row)
		if result.Code == command.OK && m.meta.Format >= formats.V10 {
			result.Found = true
		}
		return result, err
	}
	since, err := m.changesSince(key, after, add.ID)
	switch {
	case err != nil:
		return command.Result{}, err
	case since.sameID != nil:
		m.event(observe.RepeatAnswered)
		return repeatOfAdd(add, since.sameID), nil
	case since.mayBeRecounted:
		return command.Result{Code: command.Mismatch}, nil
	}
	return m.writeStock(key, &add, row)
}

// isGuardFromBeforeLoss reports whether c is a guarded add that was sent before a recovery which may have lost writes of
// the range. The count that it corrects may be among those, and the history cannot show that. The horizon does not keep
// such an add out, since it stands still for ten periods after a recovery.
func (m *Machine) isGuardFromBeforeLoss(c *command.Command, stamp ticks.Tick) bool {
	return c.If == command.IfNotRecounted && m.meta.Format >= formats.V11 && stamp.Generation() < m.meta.LostIn
}

// withVoidGuard returns a guarded add with a time before any that the history covers. It is therefore refused, unless
// its id shows that it has been applied.
func withVoidGuard(add command.Command) *command.Command {
	add.M = -1
	return &add
}

// repeatOfAdd answers an add as the record of its id would have.
func repeatOfAdd(add command.Command, first *command.Event) command.Result {
	if first.OnHandDelta-first.ShortfallDelta != add.N {
		return command.Result{Code: command.Conflict}
	}
	return command.Result{N: first.OnHand, Found: true}
}

// laterChanges is what a key's history has after some time, as far as a guarded add depends on it.
type laterChanges struct {
	mayBeRecounted bool           // by a stock-take, an import or a delete
	sameID         *command.Event // of an add with the guarded add's id; only its counts may be used
}

// changesSince reads a key's history. All replicas agree on the outcome, since each has every change after Meta.Trimmed.
func (m *Machine) changesSince(key string, after command.LogicalTime, id string) (laterChanges, error) {
	if m.meta.At(key).Trimmed > after {
		return laterChanges{mayBeRecounted: true}, nil
	}
	since := laterChanges{mayBeRecounted: m.meta.Confirmed > after}
	var malformed error
	err := m.trees.Changes(keyspace.Span{Start: key, End: key + "\x00"}, after, after).Read(func(item command.Item) bool {
		var change statedb.Change
		switch change, malformed = statedb.DecodeChange(item); {
		case malformed != nil || change.Time <= after:
		case change.Kind.Recounts():
			since.mayBeRecounted = true
		case change.Kind == command.EventAdd && change.ID == id && m.meta.Format >= formats.V10:
			since.sameID = new(command.Event)
			*since.sameID, malformed = EventOf(&change)
		}
		return since.sameID == nil && malformed == nil
	})
	return since, cmp.Or(err, malformed)
}

// isRecountedSinceRecovery reports whether a key's history shows a stock-take, an import or a delete after its latest gap.
// Where the history cannot tell, a lost sale is made: that may hide units, but never sells any that are not there.
func (m *Machine) isRecountedSinceRecovery(key string) (recounted bool, _ error) {
	gap := m.meta.LatestGap(key)
	if gap == 0 {
		return false, nil
	}
	after := max(gap, m.meta.At(key).Trimmed) // all replicas have the changes since then
	var malformed error
	err := m.trees.Changes(keyspace.Span{Start: key, End: key + "\x00"}, after, after).Read(func(item command.Item) bool {
		var change statedb.Change
		change, malformed = statedb.DecodeChange(item)
		recounted = malformed == nil && change.Time > after && change.Kind.Recounts()
		return malformed == nil && !recounted
	})
	return recounted, cmp.Or(err, malformed)
}
