package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
)

// This file keeps an archive that has lost its newest objects from passing for an older one. Each object names only
// earlier ones, so one more is rewritten to say how far a restore should get.
//
// It follows what it speaks of, and is read before any listing. So it never says too much, whatever runs meanwhile.
// A backup that was paused or killed may leave it saying too little, as does the last release, which never writes it.

// endName sorts before every other name. A copy that goes in order thus has it even if it is cut short, and has all
// that it speaks of even if a backup is running.
const endName = "archive-end"

// noteEnd records that a restore can reach the end of a stretch.
func (a *Archive) noteEnd(ctx context.Context, stretch entry) error {
	return a.putRecord(ctx, endName, wire.Int(wire.Int(wire.Uint(nil, stretch.lineage), stretch.to), stretch.wallMs))
}

// notedEnd returns the end and the date of the stretch that was last noted, or zeros if none was.
func (a *Archive) notedEnd(ctx context.Context) (end entry, _ error) {
	data, err := a.store.Get(ctx, endName)
	if errors.Is(err, fs.ErrNotExist) {
		return end, nil
	} else if err != nil {
		return end, err
	}
	in, err := a.openRecord(endName, data)
	if err != nil {
		return end, fmt.Errorf("%w. It says only where the backup ends: delete it, or name a time with --to", err)
	}
	end.lineage, end.to, end.wallMs = in.Uint(), command.LogicalTime(in.Int()), in.Int()
	return end, in.Err()
}

// checkReaches fails if a base's history stops short of a noted end.
func checkReaches(base entry, chain []entry, end entry) error {
	if !last(chain).ends().before(end.ends()) {
		return nil
	}
	return fmt.Errorf("%w: it went on until %s, but its newest objects are missing. If it is a copy, copy it again; "+
		"--to %s can restore what is here", ErrDamaged, end.wall().Format(TimeLayout), reach(base, chain).Format(TimeLayout))
}
