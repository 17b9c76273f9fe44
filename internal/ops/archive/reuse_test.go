package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/harness/knownissue"
	logentry "github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A name gets a receipt, before the base or after it. It is tried again, while it is remembered or once it is not.
func TestARestoreGivesNoCartTheReceiptsOfAnEarlierOne(t *testing.T) {
	lines := string(command.AppendLines(nil, command.Line{Key: "a", Quantity: 1}))
	reserve := command.Command{Op: command.CartReserve, N: 1, M: time.Hour.Milliseconds(), Value: lines}
	earlySale, release := command.Command{Op: command.CartCommit, N: 2}, command.Command{Op: command.CartRelease}
	histories := [][]command.Command{
		{earlySale, release, reserve}, {earlySale, release, release}, {earlySale, reserve},
		{earlySale, {Op: command.CartCommit, N: 3}},
	}
	for i, uses := range histories {
		for _, c := range []struct{ inBase, forgets bool }{{true, true}, {false, true}, {true, false}, {false, false}} {
			s := newSourceOf(t, 0, formats.V10)
			send := func(commands []command.Command) {
				for _, c := range commands {
					s.pass()
					call := &command.Call{Request: command.Request{Key: "cart", Commands: []command.Command{c}}}
					s.commit(s.owner("cart"), logentry.AppendWrites(nil, s.header(), []*command.Call{call}))
				}
			}
			if s.pass(); !c.inBase {
				s.takeBase(s.pass)
			}
			if send(uses[:len(uses)-1]); c.inBase {
				s.takeBase(s.pass)
			}
			if s.pass(); c.forgets {
				meta := s.owner("cart").Meta()
				meta.Forgotten = meta.Clock
			}
			send(uses[len(uses)-1:])
			s.seal()

			restored, receipts := s.restore(time.Time{}), 0
			meta := restored.owner("cart").Meta()
			must(t, restored.env.Store.Range(meta.Range.ID).Scan(statedb.IDs, statedb.ReceiptBounds("cart"), func(name, value []byte) bool {
				if meta.Remembers(name, value) {
					receipts++
				}
				return true
			}))
			if i == len(histories)-1 {
				if receipts--; c.forgets { // one is the second use's own
					var shown error
					if receipts != 0 {
						shown = errors.New("a refusal that had been forgotten is restored")
					}
					t.Run("known issue", func(t *testing.T) { knownissue.Expect(t, "restore-revives-sale-receipts", shown) })
					continue
				}
			}
			// Other keys must forget nothing, since their clock may have parted from the cart's unnoticed.
			if (receipts == 0) != c.forgets || meta.Forgotten != 0 {
				t.Errorf("case %d, %+v: %d receipts are restored, and ids are forgotten up to %v", i, c, receipts, meta.Forgotten)
			}
		}
	}
}
