package rollforward

import (
	"bytes"
	"maps"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// reuses finds the carts' names that have been used again, in a backup of format 9 or 10.
//
// Those formats do not record what a range forgets, so their restore remembers all that its base did. A new cart would
// thus inherit the receipts of the last one under its name. Only those are dropped: other keys may have had another
// clock. Where the records show nothing, no cart rests on the forgetting, and the receipts are just remembered longer.
type reuses map[string]nameUse

type nameUse struct {
	first, last sighting      // among the changes
	forgotten   time.Duration // receipts from before this are of an earlier use
}

// sighting is what shows in a stored record of which use of its name it is.
type sighting struct {
	void, ended, hasReceipts bool
	timestamp                time.Duration
}

func sight(cart string, value []byte) (sighting, error) {
	var r carts.Record
	timestamp, encoded := statedb.SplitTimestamp(value)
	err := r.Decode(cart, wire.View(encoded))
	return sighting{r.State == command.NoCart, r.State.Ended(), r.HasReceipts, timestamp}, err
}

// compare takes two records in a row. An ending is final, and so is having receipts, until the record is forgotten.
func (u *nameUse) compare(earlier, later sighting) {
	isAnother := earlier.ended && !later.ended || earlier.hasReceipts && !later.hasReceipts
	if isAnother && earlier.timestamp != statedb.Forever {
		u.forgotten = max(u.forgotten, earlier.timestamp+1)
	}
	// A cart that takes a name dates afresh all the receipts that the name still has. So any older one was forgotten.
	if takesName := earlier.void && earlier.hasReceipts && later.timestamp == statedb.Forever; takesName {
		u.forgotten = max(u.forgotten, earlier.timestamp)
	}
}

// note takes a pair that a change of a key has put.
func (r reuses) note(key string, t statedb.Tree, name, value []byte) error {
	if r == nil || t == statedb.Rows || len(value) == 0 || !statedb.IsCartName(name) {
		return nil
	}
	next, err := sight(key, value)
	use, seen := r[key]
	if !seen {
		use.first = next
	}
	use.compare(use.last, next)
	use.last = next
	r[strings.Clone(key)] = use
	return err
}

// dropOldReceipts has an overlay with all the changes to a base delete the receipts of earlier uses.
func (r reuses) dropOldReceipts(base *statedb.Image, overlay *statedb.Overlay) error {
	if len(r) == 0 {
		return nil
	}
	err := base.Each(statedb.IDs, 0, func(name, value []byte) error {
		cart, _ := statedb.SplitName(name)
		use, changed := r[cart]
		if !changed || !statedb.IsCartName(name) {
			return nil
		}
		inBase, err := sight(cart, value)
		use.compare(inBase, use.first)
		r[strings.Clone(cart)] = use
		return err
	})
	maps.DeleteFunc(r, func(_ string, use nameUse) bool { return use.forgotten == 0 })
	if err != nil || len(r) == 0 {
		return err
	}
	return base.With(base.Meta.Range.Span, overlay).Each(statedb.IDs, 0, func(name, value []byte) error {
		cart, _ := statedb.SplitName(name)
		timestamp, _ := statedb.SplitTimestamp(value)
		if timestamp < r[cart].forgotten && bytes.HasPrefix(name, statedb.ReceiptBounds(cart).Lower) {
			overlay.Put(statedb.IDs, name, nil)
		}
		return nil
	})
}
