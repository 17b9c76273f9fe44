package cartdriver

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// This file decides whether a change that has yielded its units is to begin again; see carts.Record.IsYielding.
//
// It is, if the keys that were short now have enough. Its rival then sees the same, and both would collide again. So
// each first waits for a random part of the time that its attempt took, and reads once more. The later one finds the
// units gone.

// maxRetries bounds the attempts of one change under one leader. Two rivals collide so often about once in a billion
// races. It ends the change of a cart whose line holds less than its record says, for which the reads always seem
// enough.
const maxRetries = 12

// rereadPause keeps a read that fails at once from being repeated without a rest.
const rereadPause = 100 * time.Millisecond

// attempts is what the driver knows of a cart's change.
type attempts struct {
	beganAt time.Duration // the present one
	retries int
}

// recheck is one reading of the keys that a change lacks.
type recheck struct {
	driver    *Driver
	cart      *cart
	step      command.LogicalTime
	short     []command.SourceLine
	hasWaited bool

	silent    int
	available map[string]int64
}

// recheck follows the last reply to a yielding step, and ends with that step's note.
func (d *Driver) recheck(c *cart, hasWaited bool) {
	r := &recheck{
		driver: d, cart: c, step: c.record.Step, short: c.record.Lacks(), hasWaited: hasWaited, available: map[string]int64{},
	}
	for _, line := range r.short {
		for _, key := range line.Keys {
			r.silent++
			r.read(key)
		}
	}
	if r.silent == 0 { // only a damaged record lacks nothing, and it must not wait for ever
		r.decide()
	}
}

func (r *recheck) read(key string) {
	read := &command.Call{Caller: r, Timeout: attemptTimeout, WaitOnOverload: true}
	read.Key, read.Commands = key, []command.Command{{Op: command.StockGet}}
	r.driver.sender.batch = append(r.driver.sender.batch, read)
}

// Answer implements command.Caller. A key that does not answer is asked again, since it may well have the units.
func (r *recheck) Answer(read *command.Call) {
	if read.Status != command.Done {
		r.after(rereadPause, func() { r.read(read.Key) })
		return
	}
	r.driver.do(func() {
		if counts := &read.Results[0]; counts.Code == command.OK {
			r.available[read.Key] = counts.N - counts.Held
		}
		if r.silent--; r.silent == 0 && r.cart.record.Step == r.step {
			r.decide()
		}
	})
}

// after has the driver's worker run a task after a pause, unless the cart has left its step.
func (r *recheck) after(pause time.Duration, task func()) {
	r.driver.cfg.Runtime.After(pause, func() {
		r.driver.do(func() {
			if r.cart.record.Step == r.step {
				task()
			}
		})
	})
}

func (r *recheck) decide() {
	d, c := r.driver, r.cart
	mayFit := c.attempts.retries < maxRetries && c.record.WouldFill(r.short, r.available)
	if !mayFit || r.hasWaited {
		if c.note.MayFit = mayFit; mayFit {
			c.attempts = attempts{beganAt: d.now, retries: c.attempts.retries + 1}
		}
		d.sender.add(errand{cart: c, step: r.step, place: theNote})
		return
	}
	longest := min(d.now-c.attempts.beganAt, d.longestWait) * time.Duration(c.attempts.retries+1)
	r.after(time.Duration(d.cfg.Runtime.Random()%uint64(longest+1)), func() { d.recheck(c, true) })
}
