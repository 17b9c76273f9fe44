package apply

import (
	"cmp"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// addUnlessRecounted carries out a StockAdd with IfNotRecounted, given what is remembered under its id.
//
// Its refusal needs no record, since mayBeRecounted never turns from true to false: a delayed copy is refused too.
// The caller may therefore try again with a later time under the same id, and all its attempts apply at most once.
func (m *Machine) addUnlessRecounted(
	key string, add command.Command, row *rules.Row, remembered rules.Outcome,
) (command.Result, error) {
	if isFirst := remembered.Op == 0; isFirst {
		if recounted, err := m.mayBeRecounted(key, command.LogicalTime(add.M)); recounted || err != nil {
			return command.Result{Code: command.Mismatch}, err
		}
	}
	add.If, add.M = command.Always, 0
	return m.writeStock(key, &add, row)
}

// mayBeRecounted reports whether a key may have had a stock-take, an import or a delete after a time.
// All replicas agree on that, since each has every change after Meta.Trimmed.
func (m *Machine) mayBeRecounted(key string, after command.LogicalTime) (recounted bool, _ error) {
	if max(m.meta.At(key).Trimmed, m.meta.Confirmed) > after {
		return true, nil
	}
	var malformed error
	err := m.trees.Changes(keyspace.Span{Start: key, End: key + "\x00"}, after, after).Read(func(item command.Item) bool {
		var change statedb.Change
		change, malformed = statedb.DecodeChange(item)
		recounted = change.Time > after && change.Kind.Recounts()
		return !recounted && malformed == nil
	})
	return recounted, cmp.Or(err, malformed)
}
