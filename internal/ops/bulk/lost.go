package bulk

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file keeps an import from trusting a record that larch recover may have lost, or set back.
//
// The record lies in one range, and the rows in others, which may have lost nothing. So a block that the record does not
// claim may yet have been set, and sold from. A new file and one whose record is lost look the same, and only the
// operator can tell them apart. Likewise a block that the record has passed may be lost, though the record is not.

// ErrRecordMayBeLost is why an import does not begin. The same command would fare no better.
var ErrRecordMayBeLost = errors.New("larch recover may have lost the record of an earlier import of this file")

// isOver reports whether Options.Again must begin a new stock-take, because going on with the record's could not leave
// every row set. That is so if it has ended, or began before a recovery. The feed cannot tell a restore from a recovery.
func (r *record) isOver(ctx context.Context, lostIn int64) (bool, error) {
	if r.Done >= r.Blocks || r.Undone || lostIn > r.TrueSince {
		return true, nil
	}
	began, known := r.firstLineage()
	if !known {
		return false, nil
	}
	span := keyspace.Span{Start: r.key, End: r.key + "\x00"}
	if r.Origin != nil { // a token with a prefix may follow only its own keys
		span = r.Origin.span()
	}
	started, err := startFeed(ctx, r.cluster, span)
	if err != nil {
		return false, fmt.Errorf("looking for a recovery since an earlier import: %w", err)
	}
	now, err := command.ParseCursor(started)
	return now.Lineage != began, err
}

// firstLineage returns the earliest of the feed's lineages that the record names. Each run overwrites that of Active.
func (p *progress) firstLineage() (lineage uint64, known bool) {
	if p.Origin != nil {
		if began, err := command.ParseCursor(p.Origin.Cursor); err == nil {
			return began.Lineage, true
		}
	}
	return p.Active.Lineage, p.Active.Time != 0
}

// checkUnclaimed fails if an earlier run may have set some of the blocks that the record does not claim.
// lostIn is the latest recovery that may have lost writes of the record's key, or zero.
func (r *record) checkUnclaimed(ctx context.Context, source *Source, lostIn int64) error {
	if lostIn <= r.TrueSince || r.Claimed == r.Blocks {
		return nil
	}
	word, _, err := r.cluster.Get(ctx, keyspace.ImportsSettledKey)
	if err != nil {
		return fmt.Errorf("looking for an earlier import: %w", err)
	}
	if settled, _ := strconv.ParseInt(string(word), 10, 64); settled == lostIn {
		return nil
	}
	for _, b := range source.blocks[r.Claimed:] {
		rows, err := source.spool.read(b)
		if err != nil {
			return err
		}
		for i, found := range lookUp(ctx, r.cluster, rows) {
			if found.unknown() {
				return fmt.Errorf("line %d: %w", rows[i].line, found.err)
			}
			if found.exists {
				return fmt.Errorf("%w, and %.100q has a count. Nothing was set, since a second run would undo the "+
					"sales since the first. If the file's counts are current, run it with --again and no --id. "+
					"Once no import from before the recovery will be run again, end this check with: larch put '%s' %d",
					ErrRecordMayBeLost, rows[i].Key, keyspace.ImportsSettledKey, lostIn)
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}
