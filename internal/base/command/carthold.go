package command

import (
	"encoding/hex"
	"strings"

	"github.com/zeebo/xxh3"
)

// This file reads what a former API of the Go client left in logs and stores. It had holds in the place of versions.
// From format 11 no new name may end in a hold, but the carts that have such names can still be ended.

// HoldMark, in the name of a cart, comes before a hold that the cart uses on the key of each of its lines. No other
// cart or command can then use that hold on those keys, and a StockStatus of it finds the cart from any of them.
const HoldMark = "#hold="

// HoldOf returns the hold with which a cart's name ends, or "" if it has none.
func HoldOf(cart string) string {
	if strings.IndexByte(cart, HoldMark[0]) < 0 { // this is asked of every cart, and is much the quicker search
		return ""
	}
	if i := strings.LastIndex(cart, HoldMark); i >= 0 {
		return cart[i+len(HoldMark):]
	}
	return ""
}

// HoldInName returns what follows HoldMark in the name of a cart that uses a hold. That is the hold itself, or its
// digest if the hold is too long or has a HoldMark in it.
func HoldInName(hold string) string {
	const longestHold = 40 // which leaves 66 bytes of a long key, for a token's prefix
	if len(hold) <= longestHold && !strings.Contains(hold, HoldMark) {
		return hold
	}
	digest := xxh3.HashString128(hold).Bytes()
	return hex.EncodeToString(digest[:])
}

// madeUpMark comes before the random end of a name that that API made up, for a caller who gave no hold.
const madeUpMark = "#cart="

// ShownName returns the name by which a reader of the keys under a prefix knows a cart. That API named a cart after
// any one of its keys. So one that lies outside the prefix goes by the hold, or the random part, that ends its name.
func ShownName(cart, prefix string) string {
	if strings.HasPrefix(cart, prefix) {
		return cart
	}
	if hold := HoldOf(cart); hold != "" {
		return hold
	}
	return cart[max(strings.LastIndex(cart, madeUpMark), 0):]
}

// ShowsCarts reports whether the op is a read of keys whose answer can name carts. It has its caller's prefix in Expect.
func (o Op) ShowsCarts() bool {
	return o == Holds || o == StockStatus || o == StockHistory || o == FeedSweep
}

// IsInquiry reports whether c is a commit of that API. In format 10, its NoHold does not bind its repeats.
func (c *Command) IsInquiry() bool { return c.Op == CartCommit && c.End == "?" }
