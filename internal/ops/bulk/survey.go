package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
)

// surveyors each check one block at a time.
const surveyors = 16

// A survey is what the cluster has said of some rows' keys, and of the ranges that have them.
type survey struct {
	rows, missing int64
	firstMissing  []row // the first maxListed, by line
	// format is the number of the oldest format among the ranges, or zero if a node of an earlier release leads one.
	format int
	// lostIn is the latest recovery that may have lost writes of the ranges, or zero.
	lostIn int64
}

// surveyBlocks asks the cluster about every row of some blocks, and changes nothing.
func surveyBlocks(ctx context.Context, cluster *client.Client, source *Source, blocks []block) (survey, error) {
	all := survey{format: formats.Latest.Number()}
	var mu sync.Mutex
	group, going := errgroup.WithContext(ctx)
	group.SetLimit(surveyors)
	for _, b := range blocks {
		if going.Err() != nil {
			break
		}
		group.Go(func() error {
			rest, err := source.spool.readPacked(b)
			for err == nil && rest.rows > 0 {
				var part survey
				part, err = surveyRange(going, cluster, rest)
				rest = rest.after(int(part.rows))
				mu.Lock()
				all.extend(part)
				mu.Unlock()
			}
			return err
		})
	}
	err := cmp.Or(group.Wait(), ctx.Err())
	return all, err
}

// keepsLosses reports whether the ranges could say what they may have lost. If not, lostIn assumes the worst.
func (s *survey) keepsLosses() bool { return s.format >= formats.V10.Number() }

func (s *survey) extend(more survey) {
	s.rows, s.missing = s.rows+more.rows, s.missing+more.missing
	s.format, s.lostIn = min(s.format, more.format), max(s.lostIn, more.lostIn)
	both := append(s.firstMissing, more.firstMissing...)
	s.firstMissing = firstByLine(both, maxListed, func(r row) int { return r.line })
}

// surveyKey asks about the range that has a key.
func surveyKey(ctx context.Context, cluster *client.Client, key string) (survey, error) {
	one := packedRows{rows: 1, counts: string(command.AppendLoadRow(nil, key, 0)), last: key, lineSteps: wire.Int(nil, 0)}
	return surveyRange(ctx, cluster, one)
}

// surveyRange asks about some ascending rows, at least as far as the end of the first one's range.
func surveyRange(ctx context.Context, cluster *client.Client, p packedRows) (s survey, _ error) {
	res, err := sendRows(ctx, cluster, client.LoadCheck(nil).WithPackedCounts(p.counts, p.last), p.rows)
	if errors.Is(err, client.ErrInvalid) { // the upgrade has yet to reach this node
		s.rows = int64(p.rows)
		s.firstMissing, err = lookUpMissing(ctx, cluster, p.unpack())
	} else if err == nil {
		s.rows, s.firstMissing = res.N, missingRows(res, p)
		s.format, s.lostIn = res.Range()
	}
	if err != nil {
		return survey{}, fmt.Errorf("looking up the file's keys: %w", err)
	}
	if !s.keepsLosses() {
		s.lostIn = latestRecovery(cluster)
	}
	s.missing = int64(len(s.firstMissing))
	return s, nil
}

// missingRows returns the rows that the answer to a LoadCheck says the cluster lacks.
func missingRows(res client.Result, p packedRows) (missing []row) {
	var rows []row
	for i := range int(res.N) {
		if res.Missing(i) {
			if rows == nil {
				rows = p.unpack()
			}
			missing = append(missing, rows[i])
		}
	}
	return missing
}

// lookUpMissing is the slow way to find the rows that the cluster lacks, which a node of any release answers.
func lookUpMissing(ctx context.Context, cluster *client.Client, rows []row) (missing []row, _ error) {
	for i, found := range lookUp(ctx, cluster, rows) {
		if found.unknown() {
			return nil, found.err
		} else if found.err == nil && !found.exists {
			missing = append(missing, rows[i])
		}
	}
	return missing, nil
}

// latestRecovery returns the number of the latest recovery or restore that the client has heard of, or zero.
// Each begins a generation of ticks, and is known by that.
func latestRecovery(cluster *client.Client) int64 { return generationOf(cluster.DeadlineIn(0)) }

func generationOf(d client.Deadline) int64 { return int64(ticks.Tick(d).Generation()) }
