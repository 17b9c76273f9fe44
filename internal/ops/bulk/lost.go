package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file keeps an import from going on across a recovery that may have lost writes.
//
// The record lies in one range and the rows in others, and the recovery may have set back any of them. A block that the
// record does not claim may yet have been set, and sold from. A block that it has passed may be lost. So such an import
// is never continued. A new file looks the same as one whose record is lost, and only the operator can tell them apart.

// These say why an import does not begin. The same command would fare no better.
var (
	ErrRecordMayBeLost = errors.New("larch recover may have lost the record of an earlier import of this file")
	ErrBeganBeforeLoss = errors.New("an import of this file began before a recovery that may have lost some of its rows " +
		"or of its record. Nothing was set, since a second run could undo the sales since the first. " +
		"Count those keys again or, if the file's counts are still current, run it with --again and no --id")
	ErrBadSettledKey = errors.New("the key " + keyspace.ImportsSettledKey + " must hold the number of a recovery")
)

// losses is what the cluster says of the recoveries that may have lost the records of imports.
type losses struct {
	latest  int64 // the number of the latest such recovery, or zero
	settled bool  // the operator has said that no import from before it will be run again
}

// readLosses must follow the read of the record, so that it knows of every recovery before that.
func readLosses(ctx context.Context, cluster *client.Client, recordKey string) (losses, error) {
	s, err := surveyKey(ctx, cluster, recordKey)
	if err != nil {
		return losses{}, err
	}
	word, err := readSettled(ctx, cluster)
	latest := max(s.lostIn, -word)
	return losses{latest, latest == 0 || word == latest}, err
}

// readSettled returns the number under keyspace.ImportsSettledKey, or zero.
func readSettled(ctx context.Context, cluster *client.Client) (int64, error) {
	res, err := persist(ctx, cluster, client.Get(keyspace.ImportsSettledKey))
	if err != nil {
		return 0, fmt.Errorf("looking for a recovery since an earlier import: %w", err)
	}
	if !res.Found {
		return 0, nil
	}
	// It may have replaced the only note of a loss, so what cannot be read must not pass for none.
	word, err := strconv.ParseInt(strings.TrimSpace(string(res.Value)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%w: it holds %.40q. Put back the number that larch import showed, or delete the key "+
			"if no import from before a recovery will be run again", ErrBadSettledKey, res.Value)
	}
	return word, nil
}

// checkNothingLost fails if a recovery may have lost a part of the stored record, or of the rows that it claims.
// No run goes on across such a recovery, so it is enough to look for one since the latest run's deadline was set.
func (r *record) checkNothingLost(ctx context.Context, source *Source, lost losses) error {
	if lost.latest > r.TrueSince {
		return ErrBeganBeforeLoss
	}
	since := generationOf(r.Until)
	if since >= latestRecovery(r.cluster) {
		return nil
	}
	s, err := surveyBlocks(ctx, r.cluster, source, r.blocks[:r.Claimed])
	if err == nil && s.lostIn > since {
		return ErrBeganBeforeLoss
	}
	return err
}

// checkNeverRun fails if a file that has no record may have had one, and any of its keys may have been sold from.
func checkNeverRun(ctx context.Context, cluster *client.Client, source *Source, lost losses) error {
	if lost.settled {
		return nil
	}
	s, err := surveyBlocks(ctx, cluster, source, source.blocks)
	if err != nil || s.missing == s.rows {
		return err
	}
	return fmt.Errorf("%w, and the cluster has %d of its keys. Nothing was set, since a second run would undo the "+
		"sales since the first. If the file's counts are current, run it with --again and no --id. "+
		"Once no import from before the recovery will be run again, end this check with: larch put '%s' %d",
		ErrRecordMayBeLost, s.rows-s.missing, keyspace.ImportsSettledKey, lost.latest)
}

// AtRisk lists, the newest first, the imports that a person must look at after a recovery. It may have lost some of
// their rows, of their undo, or of their records. starts has the first key of every range, in order.
// An undo that a recovery has stopped is listed even if nothing was lost, since it cannot go on.
// An import whose whole record is lost cannot be listed; recordsLost says whether there may be any.
//
// Ranges of format 9 keep no note of a loss. AtRisk leaves one for them, which outlasts the upgrade.
func AtRisk(ctx context.Context, cluster *client.Client, starts []string) (_ []PastImport, recordsLost bool, _ error) {
	all, err := retry(ctx, func() ([]PastImport, error) { return PastImports(ctx, cluster) })
	if err != nil {
		return nil, false, err
	}
	word, err := readSettled(ctx, cluster)
	if err != nil {
		return nil, false, err
	}
	records := keyspace.Span{Start: keyspace.ImportPrefix, End: keyspace.ImportPrefix + "\xff"}
	atRisk := map[string]bool{}
	for i, start := range starts {
		span := keyspace.Span{Start: start}
		if i+1 < len(starts) {
			span.End = starts[i+1]
		}
		hasKeys := func(past PastImport) bool { return span.Overlaps(past.record.Origin.span()) }
		if !span.Overlaps(records) && !slices.ContainsFunc(all, hasKeys) {
			continue
		}
		s, err := surveyKey(ctx, cluster, max(start, "\x00"))
		if err != nil {
			return nil, false, err
		}
		for _, past := range all {
			r := past.record
			mayLackRows := hasKeys(past) && s.lostIn > generationOf(r.Until)
			if mayLackRows || span.Contains(r.key) && s.lostIn > r.TrueSince {
				atRisk[r.key] = true
			}
		}
		if !span.Overlaps(records) || s.lostIn == 0 || s.lostIn == word {
			continue
		}
		if recordsLost = true; !s.keepsLosses() {
			note := client.Set(keyspace.ImportsSettledKey, strconv.AppendInt(nil, -s.lostIn, 10))
			if _, err := persist(ctx, cluster, note); err != nil {
				return nil, false, fmt.Errorf("noting that the records of imports may be lost: %w", err)
			}
		}
	}
	all = slices.DeleteFunc(all, func(past PastImport) bool {
		isStranded := past.Undoing && generationOf(past.record.Until) < latestRecovery(cluster)
		return !atRisk[past.record.key] && !isStranded
	})
	slices.Reverse(all)
	return all, recordsLost, nil
}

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
