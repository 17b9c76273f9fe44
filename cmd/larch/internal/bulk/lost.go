package bulk

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file keeps an import from trusting a record that larch recover may have lost, or set back.
//
// The record lies in one range, and the rows in others, which may have lost nothing. So a block that the record does not
// claim may yet have been set, and sold from. A new file and one whose record is lost look the same, and only the
// operator can tell them apart.

// ErrRecordMayBeLost is why an import does not begin. The same command would fare no better.
var ErrRecordMayBeLost = errors.New("larch recover may have lost the record of an earlier import of this file")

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
