package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/client"
)

// Loader is a Target that takes many first counts at once. Larchmont's catalogue needs one.
type Loader interface {
	// LoadBlock sets the counts of some neighbouring keys, given in order. It is called from many goroutines.
	LoadBlock(ctx context.Context, rows []client.Count) error
}

// Blocks go to a few places at once, for the reasons that package bulk gives.
const loadSenders, loadPlaces = 64, 4

// Load gives each of this generator's keys its first count. Without it, the
// ledger learns a key's count from the first answers about it.
func (b *Bench) Load(ctx context.Context) error {
	began := time.Now()
	var err error
	if b.cfg.Profile == Larchmont {
		err = b.loadBlocks(ctx)
	} else {
		err = b.step(ctx, "loading", (*lane).load)
	}
	if err != nil {
		return fmt.Errorf("loading the catalogue: %w", err)
	}
	for _, l := range b.lanes {
		l.ledger.loaded = true
	}
	b.report.LoadSeconds = time.Since(began).Seconds()
	return nil
}

// loadBlocks loads one stretch of the catalogue for each shard. The counts follow from the keys, so all shards know them.
func (b *Bench) loadBlocks(ctx context.Context) error {
	loader, ok := b.cfg.Untimed.(Loader)
	if !ok {
		return errors.New("this profile is loaded through the Go client")
	}
	own := newPartition(b.cfg.Catalogue.Keys, 0, 1).stretch(b.cfg.Shard, b.cfg.Shards)
	var done atomic.Int64
	return b.watch("loading", func() (int64, int64) { return done.Load(), own.slots }, func() error {
		senders, going := errgroup.WithContext(ctx)
		senders.SetLimit(loadSenders)
		for block := range own.blocks() {
			if going.Err() != nil {
				break
			}
			senders.Go(func() error {
				defer done.Add(block.slots)
				return loader.LoadBlock(going, b.cfg.Catalogue.firstCounts(block))
			})
		}
		return errors.Join(senders.Wait(), ctx.Err())
	})
}

// blocks cuts adjacent keys into blocks, and yields them from several places in turn. The places are as far apart as
// they can be, because one core applies all of a range's entries, and a range may be a whole store.
func (p partition) blocks() iter.Seq[partition] {
	const rows, roundRows = client.MaxLoadRows, loadPlaces * client.MaxLoadRows
	placeBlocks := (p.slots + roundRows - 1) / roundRows
	return func(yield func(partition) bool) {
		for i := range placeBlocks * loadPlaces {
			from := (i%loadPlaces*placeBlocks + i/loadPlaces) * rows
			if from < p.slots && !yield(partition{first: p.key(from), stride: 1, slots: min(rows, p.slots-from)}) {
				return
			}
		}
	}
}

func (c Catalogue) firstCounts(block partition) []client.Count {
	var text arena
	rows := make([]client.Count, block.slots)
	for i := range block.slots {
		rows[i] = client.Count{Key: text.keep(c.appendKey(text.next(), block.key(i))), OnHand: firstCount(larchmontSeed, block.key(i))}
	}
	return rows
}
