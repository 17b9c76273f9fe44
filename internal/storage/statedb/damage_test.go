package statedb

import (
	"errors"
	"testing"

	"github.com/larchkv/larch/internal/harness/sim/disk"
)

func TestTheLossOfAnyOfPebblesFilesIsSurvivedOrCalledCorruption(t *testing.T) {
	platter := disk.New()
	s := open(t, platter)
	fill(t, s, describe(2, "", ""), "value", 1)
	must(t, s.Flush())
	for _, name := range platter.Files() {
		fs := platter.Copy().Mount(nil)
		must(t, fs.Remove(name))
		if metas, _, err := Peek(config(fs)); !Corrupt(err) && len(metas) != 1 {
			t.Errorf("without %s, there are %d ranges: %v", name, len(metas), err)
		}
	}
}

func TestARangeThatHasLostASaveIsFoundDamagedAndCanBeErased(t *testing.T) {
	d := disk.New()
	s := openSegmented(t, d, nil)
	saveMany(t, s, 3)
	must(t, s.Flush())
	name := segmentFiles(d)[0]
	for _, harm := range []func(*disk.Disk){func(d *disk.Disk) { d.FlipBit(name, 1) }, func(d *disk.Disk) { d.Lose(name) }} {
		harmed := d.Copy()
		harm(harmed)
		cfg := config(harmed.Mount(nil))
		cfg.Salvage = true
		salvaged, err := Open(cfg)
		must(t, err)
		metas, err := salvaged.Metas()
		must(t, err)
		for _, meta := range metas {
			r := salvaged.Range(meta.Range.ID)
			damaged, err := r.FindDamage(&meta)
			if must(t, err); damaged {
				_, _ = r.View(&meta).Checksum(func() {}) // whatever it says, it must not panic
				must(t, r.Erase(1))
			}
		}
		must(t, errors.Join(salvaged.Flush(), salvaged.Close()))
		open(t, harmed.Copy()) // which fails if a range that needs the save is left
	}
}
