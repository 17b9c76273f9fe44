package command

import (
	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/wire"
)

// Each page of a key's holds is of one moment. A listing of several pages is true only if, at the moment of its last
// page, the holds on the pages before were still exactly those that it listed. So a later page says where its listing
// began, and the range answers with a HoldsDigest of the holds from there up to the page's own beginning.

// A HoldsDigest stands for how much each of some names holds. The order of the names does not matter, and nor does
// whether a name's quantity is added in parts.
type HoldsDigest int64

// NoHolds is the digest of no holds. It is not zero, which is the answer of a node that computes none.
const NoHolds HoldsDigest = 1

// Add includes a hold.
func (d *HoldsDigest) Add(name string, quantity int64) {
	*d += HoldsDigest(xxh3.HashString(name)|1) * HoldsDigest(quantity)
}

// ContinueListing marks a Holds as a later page of a listing that began after a name.
func (c *Command) ContinueListing(after string) { c.Value = string(wire.Bytes(nil, after)) }

// ListingBegan returns the name after which a Holds' listing began, and reports whether c is a later page of it.
func (c *Command) ListingBegan() (after string, isLaterPage bool) {
	if c.Value == "" {
		return c.ID, false
	}
	r := wire.ReadString(c.Value)
	return r.Text(), true
}
