package resp

import (
	"strconv"

	"github.com/larchkv/larch/internal/base/command"
)

const behindRefusedReserve = "this cart's reserve did not get through on this connection; send that again first"

// maxRefusedCarts bounds each half of a connection's refusedCarts, which no budget counts. Together they take about as
// much as the connection's parser.
const maxRefusedCarts = 512

// refusedCarts has the versions of the latest carts whose reserves a connection has answered TRYAGAIN, by the hashes of
// their names.
//
// A sale that overtakes its reserve stays refused, and the client may have sent it before it read the reserve's reply.
// The port cannot tell, so the next sale of that version or a later one gets TRYAGAIN too. That costs a client which
// has repeated the reserve on another connection one retry.
type refusedCarts struct{ newer, older map[uint64]int64 }

func (r *refusedCarts) add(name string, version int64) {
	if version < 1 {
		return
	}
	if r.newer == nil || len(r.newer) == maxRefusedCarts {
		r.older, r.newer = r.newer, map[uint64]int64{}
	}
	r.newer[hashKey(name)] = version
}

// noteRefusal takes any command that was not applied.
func (r *refusedCarts) noteRefusal(key string, c *command.Command) {
	if c.Op.Reserves() {
		r.add(key, c.N)
	}
}

// noteWords is noteRefusal for a command that has not been parsed.
func (r *refusedCarts) noteWords(v *verb, args []string) {
	if v.reservesCart && len(args) > 1 {
		version, _ := strconv.ParseInt(args[1], 10, 64) // one that is no number is zero, and holds nothing back
		r.add(args[0], version)
	}
}

// holdsBack takes any command that is about to be submitted, and reports whether it is a sale that must be refused
// instead. Such a sale ends the note of its cart, and so does a repeat of the reserve.
func (r *refusedCarts) holdsBack(key string, c *command.Command) bool {
	sells := c.Op == command.CartCommit || c.Op == command.CartSell
	if r.newer == nil || !sells && !c.Op.Reserves() {
		return false
	}
	hash := hashKey(key)
	refused, found := r.newer[hash]
	if !found {
		refused, found = r.older[hash]
	}
	if !found || c.N < refused {
		return false
	}
	delete(r.newer, hash)
	delete(r.older, hash)
	return sells
}
