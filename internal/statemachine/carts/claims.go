package carts

import (
	"slices"

	"github.com/larchkv/larch/internal/base/command"
)

// Only format 10 has claims, and this file must not change. They served a Go API that had no versions.
//
// A claim lets a caller give up a reserve whose outcome it does not know, though others may repeat that reserve.
// Its release may arrive at any time, so only the record can tell whether anybody relies on the cart by then.
//
// Invariant: while a record has Claims, no caller has been answered OK but those who made them. So the cart is released
// when the last of them is abandoned. A record without Claims never gains any, and lasts until it is ended or expires.

// Claims is a set of Request.Claim, followed by zeros. One too many empties it.
type Claims [8]Digest

func (c *Claims) count() int {
	if n := slices.Index(c[:], 0); n >= 0 {
		return n
	}
	return len(c)
}

// note takes in a request that may be answered OK, and says whether that has made the cart.
func (c *Claims) note(q *Request, madeCart bool) {
	switch n := c.count(); {
	case q.Claim != 0 && slices.Contains(c[:], q.Claim):
	case q.Claim == 0, n == len(c):
		*c = Claims{}
	case n > 0, madeCart:
		c[n] = q.Claim
	}
}

// abandon drops a claim. Like a release, it cuts in.
func (r *Record) abandon(q *Request, at Moment) (command.Result, Verdict) {
	if r.State.Ended() && !r.Settled() { // its caller is to hear only once the lines are free
		return command.Result{}, Blocked
	}
	place := slices.Index(r.Claims[:], q.Claim)
	if place < 0 || r.State != command.CartOpen {
		return answer(command.OK)
	}
	if _ = slices.Delete(r.Claims[:], place, place+1); r.Claims.count() > 0 {
		return answer(command.OK)
	}
	r.end(command.CartReleased, at)
	return command.Result{}, Accepted
}
