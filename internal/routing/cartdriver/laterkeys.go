package cartdriver

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// This file reads the keys to which a CartSource may yet turn, so that it can pass over the empty ones in one step.
//
// Nothing waits for such a read, and none is repeated. A key of which no answer has come is asked in its turn.

// maxKeyReads is how many the router may have at once.
const maxKeyReads = 1 << 13

// laterKeys is what has been found out for one change of a cart.
type laterKeys struct {
	change      carts.Version
	read, empty carts.KeySet
}

// keyRead is a read that the router has.
type keyRead struct {
	command.Call
	driver *Driver
	key    carts.LaterKey
	found  *laterKeys
}

// readLaterKeys follows the beginning of a step of a cart that has a Plan.
func (d *Driver) readLaterKeys(c *cart) {
	for key := range c.record.LaterKeys() {
		if c.later == nil {
			c.later = &laterKeys{change: c.record.Change}
		}
		if c.later.read.Has(key.Index) || d.keyReads >= maxKeyReads {
			continue
		}
		c.later.read.Add(key.Index)
		r := &keyRead{driver: d, key: key, found: c.later}
		r.Key, r.Commands, r.Caller, r.Timeout = key.Key, []command.Command{{Op: command.StockGet}}, r, attemptTimeout
		d.keyReads, d.sender.batch = d.keyReads+1, append(d.sender.batch, &r.Call)
	}
}

// Answer implements command.Caller.
func (r *keyRead) Answer(*command.Call) {
	r.driver.do(func() {
		if r.driver.keyReads--; r.Status == command.Done && r.key.IsEmpty(&r.Results[0]) {
			r.found.empty.Add(r.key.Index)
		}
	})
}
