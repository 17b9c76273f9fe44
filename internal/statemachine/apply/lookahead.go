package apply

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Lookahead makes the look-ups of many writes together, before any is executed. No answer depends on it:
// a write that needs anything else looks that up by itself. The zero Lookahead is ready for use.
type Lookahead struct {
	trees   statedb.Lookahead
	name    []byte // scratch
	lastRow []byte // the key of the last that was added for the present machine

	scratch   scratch
	borrowers []*Machine // of that, until the Reset
}

// Add notes what a write will look up. It keeps nothing of the call.
func (a *Lookahead) Add(m *Machine, call *command.Call) {
	if n := len(a.borrowers); n == 0 || a.borrowers[n-1] != m {
		a.borrowers = append(a.borrowers, m)
		m.borrow(&a.scratch)
		a.lastRow = a.lastRow[:0]
	}
	key := call.Key
	switch first := &call.Commands[0]; {
	case OfOneRow(call), first.Op == command.StockSettle:
		if key == string(a.lastRow) { // as it is for most writes to a hot key
			break
		}
		a.lastRow = append(a.lastRow[:0], key...)
		a.trees.Add(m.trees, statedb.Rows, wire.ViewBytes(key))
		if mayRelist := first.Op == command.Reserve || first.Op.OnHold(); mayRelist {
			a.name = statedb.ShortName(a.name, key)
			m.trees.PrefetchPut(statedb.Carts, a.name)
			a.name = a.name[:0]
		}
	case first.Op == command.CartLine:
		a.trees.Add(m.trees, statedb.Rows, wire.ViewBytes(key))
		a.addName(m, statedb.Carts, statedb.LineName(a.name, key, first.ID))
		if hold := command.HoldOf(first.ID); hold != "" {
			a.addName(m, statedb.IDs, statedb.Name(a.name, key, hold))
		}
	case first.Op.Cart(), first.Op == command.CartTend:
		a.addName(m, statedb.Carts, statedb.CartName(a.name, key))
		if first.Op.Grows() { // a new name is looked for among the finished carts
			a.addName(m, statedb.IDs, statedb.CartName(a.name, key))
		}
	}
	for i := range call.Commands {
		if c := &call.Commands[i]; c.Op.Stock() && c.Op.Writes() {
			a.addName(m, statedb.IDs, statedb.Name(a.name, key, c.ID))
		}
	}
	if mayHaveToken := call.Stamp <= m.meta.LastToken; mayHaveToken && call.Token != (command.Token{}) {
		a.addName(m, statedb.IDs, statedb.TokenName(a.name, key, call.Token.Sender, call.Token.Serial))
	}
}

// addName takes a name that has been appended to the scratch.
func (a *Lookahead) addName(m *Machine, t statedb.Tree, name []byte) {
	a.trees.Add(m.trees, t, name)
	a.name = name[:0]
}

// Run makes the look-ups. It never waits for the disk.
func (a *Lookahead) Run() { a.trees.Run() }

// NeedsDisk reports whether a machine's writes would wait for the disk, which has begun to read what they lack.
func (a *Lookahead) NeedsDisk(m *Machine) bool { return a.trees.NeedsDisk(m.trees) }

// Reset forgets what has been found. The caller must still own the machines.
func (a *Lookahead) Reset() {
	a.trees.Reset()
	for _, m := range a.borrowers {
		m.giveBack()
	}
	clear(a.borrowers)
	a.borrowers = a.borrowers[:0]
}
