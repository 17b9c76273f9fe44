package resp

import "github.com/larchkv/larch/internal/base/command"

// An overloaded node may refuse several commands for each that it serves. So it decides by the verb alone, and most
// such refusals get no task: they are counted with the pipeline's last, and follow its reply.

// maxTrailingRefusals take no more memory than their task has claimed.
const maxTrailingRefusals = 15

// maxRefusedCarts bounds a connection's refusedCarts, which no budget counts, to about what its parser takes.
const maxRefusedCarts = 1024

// refusedCarts has the hashed names of the carts whose reserves have been refused since the connection last ran out of
// input. The client may have sent their commits without knowing that. A commit outranks a reserve, and one that
// overtakes its reserve stays refused, so it must share the reserve's fate.
type refusedCarts map[uint64]struct{}

func (r *refusedCarts) add(name string) {
	if *r == nil || len(*r) == maxRefusedCarts {
		*r = refusedCarts{}
	}
	(*r)[hashKey(name)] = struct{}{}
}

func (r refusedCarts) has(name string) bool {
	if len(r) == 0 {
		return false
	}
	_, found := r[hashKey(name)]
	return found
}

func (r refusedCarts) remove(name string) {
	if len(r) > 0 {
		delete(r, hashKey(name))
	}
}

// admits reports whether a command goes on to be executed. If not, the node has no time for it.
func (c *conn) admits(v *verb, args []string) bool {
	if v == nil || v.local != nil || c.inMulti || c.denied != nil || !c.arrival.joined {
		return true // the port answers it
	}
	changesCart := v.changesCart && len(args) > 0
	if changesCart && v.rank == command.Ending && c.refusedCarts.has(args[0]) {
		return false
	}
	p := &c.pipeline
	c.loader.sent[v.rank] = true
	prefersToWait := c.loader.waits || v.values && (p.readsLarge || !p.sized)
	admitted := prefersToWait || c.Admit(v.rank, c.arrival.cameBy)
	switch {
	case !changesCart || v.rank != command.Reserving:
	case admitted:
		c.refusedCarts.remove(args[0])
	default:
		c.refusedCarts.add(args[0])
	}
	return admitted
}

// refuseForLoad ends the command that has been read. It returns its task, or nil if it needs none.
func (c *conn) refuseForLoad() *task {
	p := &c.pipeline
	if p.tail == nil || p.tail.trailingRefusals == maxTrailingRefusals || p.owed.any() || c.parser.trusted {
		return c.refuseCommand(overloaded)
	}
	p.tail.trailingRefusals++
	p.trailingRefusals++
	c.args = nil
	return nil
}
