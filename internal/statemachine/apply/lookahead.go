package apply

import (
	"iter"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Lookahead makes the look-ups of many writes together, before any is executed. No answer depends on it:
// a write that needs anything else looks that up by itself. The zero Lookahead is ready for use.
type Lookahead struct {
	trees   statedb.Lookahead
	name    []byte // scratch
	lastRow []byte // the key of the last that was added for the present machine

	stockWrites []stockWrite  // until the Run
	endings     []ending      // until the end of a Scout
	record      carts.Scanner // scratch

	scratch   scratch
	borrowers []*Machine // of that, until the Reset

	// scouted is the machine that Scout has searched, and scoutedAs its descriptor at that time.
	scouted   *Shared
	scoutedAs *keyspace.Descriptor
}

// Add notes what a write will look up. The call's strings must last until the Run.
func (a *Lookahead) Add(m *Machine, call *command.Call) {
	if n := len(a.borrowers); n == 0 || a.borrowers[n-1] != m {
		a.lendScratch(m)
		a.lastRow = a.lastRow[:0]
	}
	op := call.Commands[0].Op
	if mayRelist := op == command.Reserve || op.OnHold(); mayRelist && call.Key != string(a.lastRow) {
		a.name = statedb.ShortName(a.name, call.Key)
		m.trees.PrefetchPut(statedb.Carts, a.name)
		a.name = a.name[:0]
	}
	a.add(m.shared, call)
	a.noteStockWrite(m, call)
}

func (a *Lookahead) lendScratch(m *Machine) {
	a.borrowers = append(a.borrowers, m)
	m.borrow(&a.scratch)
}

// Scout takes the place of Add and Run, for the calls of some entries of one machine. Any goroutine may call it,
// while the machine applies earlier entries. The machine's worker must then call Adopt.
func (a *Lookahead) Scout(s *Shared, entries iter.Seq[[]*command.Call]) {
	a.scouted, a.scoutedAs, a.lastRow = s, s.current.Load(), a.lastRow[:0]
	for calls := range entries {
		for i, call := range calls {
			prefetchLaterCalls(calls[i:])
			if endsCart(call.Commands[0].Op) {
				a.endings = append(a.endings, ending{call.Key, a.trees.Added()}) // add begins with the cart's record
			}
			a.add(s, call)
		}
	}
	a.trees.Scout()
	a.scoutLines(s)
}

// Adopt has a machine use what Scout has found, and reports whether it can. It cannot if it has replaced the machine
// that was searched, or if its keys may have changed since.
func (a *Lookahead) Adopt(m *Machine) bool {
	if a.scouted != m.shared || a.scoutedAs != m.meta.Range {
		return false
	}
	a.lendScratch(m)
	a.trees.Adopt(m.trees)
	return true
}

func (a *Lookahead) add(s *Shared, call *command.Call) {
	trees, key := s.trees, call.Key
	switch first := &call.Commands[0]; {
	case OfOneRow(call), first.Op == command.StockSettle:
		if key == string(a.lastRow) { // as it is for most writes to a hot key
			break
		}
		a.lastRow = append(a.lastRow[:0], key...)
		a.trees.Add(trees, statedb.Rows, wire.ViewBytes(key))
	case first.Op == command.CartLine:
		carts.EachWrite(key, first, func(key, write string) bool {
			a.addLine(trees, key, first.ID, write)
			return true
		})
	case first.Op.Cart(), first.Op == command.CartTend:
		a.addName(trees, statedb.Carts, statedb.CartName(a.name, key))
		if first.Op.Grows() { // a new name is looked for among the finished carts
			a.addName(trees, statedb.IDs, statedb.CartName(a.name, key))
			a.addLocalRows(s, first)
		}
	}
	for i := range call.Commands {
		if c := &call.Commands[i]; c.Op.Stock() && c.Op.Writes() {
			a.addName(trees, statedb.IDs, statedb.Name(a.name, key, c.ID))
		}
	}
	if call.Nonce != (command.Nonce{}) && s.mayHaveNonce(call) {
		a.addName(trees, statedb.IDs, statedb.NonceName(a.name, key, call.Nonce.Sender, call.Nonce.Serial))
	}
}

// addLocalRows is for the keys of a cart's command that lie in the range of its record. The others are left to the driver.
func (a *Lookahead) addLocalRows(s *Shared, c *command.Command) {
	d := s.current.Load()
	for _, key := range c.FirstKeys() {
		if d != nil && d.Contains(key) {
			a.trees.Add(s.trees, statedb.Rows, wire.ViewBytes(key))
		}
	}
}

// addLine is for a record's write to one of its lines.
func (a *Lookahead) addLine(trees *statedb.Range, key, cart, encoded string) {
	a.trees.Add(trees, statedb.Rows, wire.ViewBytes(key))
	a.addName(trees, statedb.Carts, statedb.LineName(a.name, key, cart))
	if write, _ := carts.DecodeWrite(encoded); write.NeedsSales() && !write.IsFirstSale {
		a.addName(trees, statedb.IDs, statedb.LineName(a.name, key, cart))
	}
	if hold := command.HoldOf(cart); hold != "" {
		a.addName(trees, statedb.IDs, statedb.Name(a.name, key, hold))
	}
}

// addName takes a name that has been appended to the scratch.
func (a *Lookahead) addName(trees *statedb.Range, t statedb.Tree, name []byte) {
	a.trees.Add(trees, t, name)
	a.name = name[:0]
}

// Run makes the look-ups. It never waits for the disk.
func (a *Lookahead) Run() {
	a.trees.Run()
	a.followUp()
}

// NeedsDisk reports whether a machine's writes would wait for the disk, which has begun to read what they lack.
func (a *Lookahead) NeedsDisk(m *Machine) bool { return a.trees.NeedsDisk(m.trees) }

// Reset forgets what has been found. The caller must still own the machines.
func (a *Lookahead) Reset() {
	a.trees.Reset()
	for _, m := range a.borrowers {
		m.giveBack()
	}
	clear(a.borrowers)
	a.borrowers, a.scouted, a.scoutedAs = a.borrowers[:0], nil, nil
}
