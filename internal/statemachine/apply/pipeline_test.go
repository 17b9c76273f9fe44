package apply

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// Each write is scouted some writes before its turn, and other goroutines write the saves meanwhile.
func TestScoutsAndBackgroundSavesChangeNoAnswer(t *testing.T) {
	for seed := range uint64(6) {
		var writes [][]*command.Call
		plain, n, r := newNode(t, 1<<20), newNode(t, 1<<20), rand.New(rand.NewPCG(seed, 1))
		plain.history, n.history = time.Hour, time.Hour
		plain.scouted = func(calls []*command.Call) *Lookahead {
			writes = append(writes, calls)
			return new(Lookahead)
		}
		want := work(plain, seed, func() {})

		var scouts []*Lookahead
		n.scouted = func([]*command.Call) (next *Lookahead) {
			for lead := 1 + r.IntN(40); len(scouts) < lead && len(writes) > 0; writes = writes[1:] {
				scouts = append(scouts, new(Lookahead))
				scouts[len(scouts)-1].Scout(n.owner(writes[0][0].Key).Shared(), slices.Values(writes[:1]))
			}
			next, scouts = scouts[0], scouts[1:]
			return next
		}
		got := work(n, seed, func() {
			disturbPipeline(n, r)
			key := keys[r.IntN(len(keys))]
			shown, outcome := n.readShared(n.owner(key).Shared(), key)
			if own := n.send(n.request(key, counts)).Results[0].N; outcome == Found && shown != own {
				t.Fatalf("seed %d: other goroutines see %q = %d, and not %d", seed, key, shown, own)
			}
		})
		n.expectUndisturbed(seed, got, want)
	}
}

func TestAScoutFindsTheRowsOfACartThatEnds(t *testing.T) {
	n := oneStore(t)
	n.expect(n.request("cart", withLines(command.CartReserve, 1, "k", 5, "z", 3)), "0")
	must(t, n.machines[0].Save())
	commit, scout := []*command.Call{{Request: n.request("cart", withLines(command.CartCommit, 1))}}, new(Lookahead)
	scout.Scout(n.machines[0].Shared(), slices.Values([][]*command.Call{commit}))
	n.run("z", add("meanwhile", 10))
	lookupsByScout := n.env.Store.Lookups()
	n.scouted = func([]*command.Call) *Lookahead { return scout }
	n.expect(commit[0].Request, "0")
	if later := n.env.Store.Lookups() - lookupsByScout; later > 0 {
		t.Errorf("the apply worker made %d look-ups of its own", later)
	}
	n.expect(n.request("k", counts), "95")
	n.expect(n.request("z", counts), "107")
}

func disturbPipeline(n *node, r *rand.Rand) {
	switch m, luck := n.machines[r.IntN(len(n.machines))], r.IntN(200); {
	case luck < 20:
		save, err := m.BeginSave()
		if must(n.t, err); luck < 10 { // the others are left for the machine to write
			go save.Write()
			n.t.Cleanup(save.Write) // which waits for that, before the store is closed
		}
	case luck < 30:
		must(n.t, m.EndWrittenSave())
	case luck < 35:
		m.Release()
	case luck < 40:
		must(n.t, m.Save())
		m.Release()
		n.compact()
	case luck == 40:
		n.split(keys[r.IntN(len(keys))])
	}
}

func TestEveryReaderSeesWhatIsSealedAndNotYetStored(t *testing.T) {
	n := newNode(t, 1<<20)
	m := n.machines[0]
	n.history = time.Hour
	n.expect(n.request("k", add("restock", 5)), "5")
	n.expect(n.request("k", reserve), "3")
	sealedAt := m.Meta().Applied.Index
	save, err := m.BeginSave()
	must(t, err)
	for i := range 100 { // so that the published rows outgrow their table
		n.expect(n.request(fmt.Sprint("other", i), add("restock", 1)), "1")
	}
	for _, when := range []string{"before the save is written", "after that"} {
		if onHand, outcome := n.readShared(m.Shared(), "k"); onHand != 5 || outcome != Found {
			t.Errorf("%s, another goroutine reads %d, %v", when, onHand, outcome)
		}
		if holds := n.send(n.request("k", command.Command{Op: command.Holds, N: 9})).Results[0].Items; len(holds) != 1 {
			t.Errorf("%s, the holds are %+v", when, holds)
		}
		changes := 0
		must(t, m.trees.Changes(keyspace.Span{Start: "k", End: "l"}, 0, 0).Read(func(command.Item) bool {
			changes++
			return true
		}))
		if changes != 2 {
			t.Errorf("%s, the history has %d changes", when, changes)
		}
		save.Write()
	}
	if must(t, m.EndWrittenSave()); m.Saved() != sealedAt {
		t.Errorf("the save of entry %d counts as that of entry %d", sealedAt, m.Saved())
	}
}
