package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

func TestMergeKeepsWhatBothRangesHad(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 4, Flags: []string{"--split-size", "1MiB"}})
	c.verb("split b c d e f g m").prints()
	c.script("STOCK.ADD a 5 first -> 5\nSTOCK.ADD x 5 first -> 5\nSTOCK.RESERVE x h 2 600000 -> 3\n" +
		"CART.RESERVE cart 1 600000 a 1 x 1 -> OK")
	c.feed("b\nc\nd\ne\nf\ng\n", "merge m - nowhere").prints("Merged at 7 keys", "1 key started no range")
	c.verb("merge m").prints("Merged at 0 keys")
	var ranges []adminclient.Range
	if c.verb("ranges --json").decode(&ranges); len(ranges) != 1 {
		t.Errorf("the ranges are %+v", ranges)
	}
	c.script("STOCK.ADD x 5 first -> 5\nSTOCK.COMMIT x h -> OK\nCART.COMMIT cart 1 -> OK\nSTOCK.GET x -> [2 0]")
	c.verify()

	c.verb("split m").prints()
	for _, key := range []string{"large", "other"} {
		c.send("SET", key, strings.Repeat("v", 600<<10))
	}
	c.verb("merge m").fails("cannot be merged", "a range splits at 1024 KiB")
}

// The backup never sees the boundary at f, and yet the keys on its two sides end up with clocks seconds apart.
func TestRestoreAcrossALeap(t *testing.T) {
	t.Parallel()
	const lost = 3 * time.Second
	rebootable := func(_ int, spec *devcluster.Spec) { spec.KeepMarksApart() }
	source, archive := start(t, devcluster.Config{Nodes: 1, Customize: rebootable}), t.TempDir()
	source.verb("split m").prints()
	time.Sleep(lost)
	source.script("STOCK.ADD x 5 first -> 5")
	source.Node(0).CutPower() // so the idle range on the left loses that time
	must(t, source.Node(0).Start(bounded(t)))
	source.await("STOCK.ADD a 5 first", "5")
	backup := source.follow(archive)
	source.script("STOCK.ADD g 5 first -> 5\nSTOCK.RESERVE a h 1 600000 -> 4\nSTOCK.RESERVE g h 1 600000 -> 4")
	source.verb("split f").prints()
	source.verb("merge m").prints()
	awaitArchived(t, archive)
	must(t, backup.Process.Signal(os.Interrupt))
	must(t, backup.Wait())

	restored := start(t, devcluster.Config{Nodes: 1})
	restored.verb("restore " + archive).prints()
	for _, c := range []*cluster{source, restored} {
		var left [2]time.Duration
		for i, key := range []string{"a", "g"} {
			_, err := fmt.Sscanf(c.line("STOCK.HOLDS "+key), "[[h 1 %d]]", &left[i])
			must(t, err)
		}
		// A restored clock goes on from its range's last change, so there the first hold may well end later.
		if sooner := (left[1] - left[0]) * time.Millisecond; sooner > lost/2 || c == source && -sooner > lost/2 {
			t.Errorf("of two holds that were made together, the first ends %v sooner", sooner)
		}
		c.script("STOCK.COMMIT g h -> OK\nSTOCK.GET g -> [4 0]\nSTOCK.ADD x 5 first -> 5")
		c.verify()
	}
}
