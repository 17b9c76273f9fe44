package statedb

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/larchkv/larch/internal/base/buffers"
	"github.com/larchkv/larch/internal/harness/sim/disk"
)

// churn is a range whose saves keep replacing its runs in memory, in a store that has the memory to recycle them.
type churn struct {
	*Range
	t      *testing.T
	meta   *Meta
	random *rand.Rand
}

func newChurn(t *testing.T) churn {
	cfg, meta := config(disk.New().Mount(nil)), &Meta{Range: describe(2, "", "")}
	cfg.MemoryBytes = 512 << 20
	return churn{treesOf(t, openWith(t, cfg), meta.Range), t, meta, rand.New(rand.NewPCG(1, 2))}
}

func (c churn) save(times int) {
	for range times {
		saveWrites(c.t, c.Range, c.meta, c.random, 200)
		compactAll(c.t, c.store, Policy{QuotaBytes: math.MaxInt64, TreeBytes: 100 << 10})
	}
}

func TestNewRunsTakeTheMemoryOfReplacedOnes(t *testing.T) {
	const saves = 200
	c, buffers := newChurn(t), map[*byte]bool{}
	for range saves {
		c.save(1)
		if newest := c.trees[IDs].current()[0]; !newest.InFile() {
			buffers[&newest.Data()[0]] = true
		}
	}
	if len(buffers) > saves/4 {
		t.Errorf("%d saves have had %d different buffers", saves, len(buffers))
	}
}

func TestAViewKeepsItsRunsFromBeingRecycled(t *testing.T) {
	c := newChurn(t)
	c.save(3)
	var want, got bytes.Buffer
	early, late := c.View(c.meta), c.View(c.meta)
	must(t, early.Dump(&want))
	early.Close()
	c.save(40)
	if err := late.Dump(&got); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Errorf("the view has changed while it waited: %v", err)
	}
}

func TestARowThatWasFoundStaysUntilTheFinderIsReset(t *testing.T) {
	const value = "a value that is too long to be copied out of its page"
	c := newChurn(t)
	c.Put(Rows, []byte("sku/5"), []byte(value))
	c.SkipRecord()
	c.save(1)
	var finder RowFinder
	finder.Add(c.Range, []byte("sku/5"))
	finder.Find(true)
	defer finder.Reset()
	runBytes := int(c.trees[Rows].current()[0].Bytes)
	c.save(40)
	for range 1000 { // as later saves of that size would
		clear(buffers.Get(runBytes)[:runBytes])
	}
	if row, err := finder.Row(0); err != nil || string(row) != value {
		t.Errorf("the row has become %q, %v", row, err)
	}
}
