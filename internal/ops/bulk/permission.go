package bulk

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/formats"
)

// UnknownKeys is the error of an import that would create keys without having been asked to. A wrong template, or a
// code that a spreadsheet has damaged, would otherwise put stock under a new key and leave the real one uncounted.
type UnknownKeys struct{ survey }

func (e *UnknownKeys) Error() string {
	var listed strings.Builder
	for _, r := range e.firstMissing {
		fmt.Fprintf(&listed, "\n  line %d: %.100q", r.line, r.Key)
	}
	if more := e.missing - int64(len(e.firstMissing)); more > 0 {
		fmt.Fprintf(&listed, "\n  and %d more", more)
	}
	return fmt.Sprintf("the cluster does not have %d of these %d keys:%s\n"+
		"If they are new products, add --create. Otherwise check --key, and whether a spreadsheet has changed the codes",
		e.missing, e.rows, &listed)
}

// ErrNotFinalized refuses a file that needs the latest format.
var ErrNotFinalized = errors.New("a negative count needs format 11: run larch upgrade finalize, or change it to 0")

// permit fails if the rows that no run has claimed must not be sent. It notes in the record whether the stock-take may
// create keys, so that a first load which is resumed is not refused for the stock that it has itself brought.
func (r *record) permit(ctx context.Context, source *Source, create bool) error {
	unclaimed := r.blocks[r.Claimed:]
	if r.Done < r.Blocks && source.Negative.Rows > 0 {
		s, err := surveyKey(ctx, r.cluster, source.blocks[0].first)
		if err != nil {
			return err
		} else if s.format < formats.V11.Number() {
			return fmt.Errorf("line %d: %w", source.Negative.FirstLine, ErrNotFinalized)
		}
	}
	if r.KnownOnly = r.KnownOnly && !create && !r.First; !r.KnownOnly {
		return nil
	}
	s, err := surveyBlocks(ctx, r.cluster, source, unclaimed)
	if err != nil {
		return err
	} else if s.missing == 0 {
		return r.guardLoads(ctx)
	}
	if r.unsent {
		if r.KnownOnly, err = mayHaveStock(ctx, r.cluster); err != nil || !r.KnownOnly {
			return err
		}
	}
	return &UnknownKeys{s}
}

// guardLoads has the loads refuse any key that is deleted after the survey, if the cluster's format can.
func (r *record) guardLoads(ctx context.Context) error {
	if r.Done == r.Blocks {
		return nil
	}
	s, err := surveyKey(ctx, r.cluster, r.blocks[0].first)
	r.refusesNewKeys = s.format >= formats.V12.Number()
	return err
}

// mayHaveStock reports false only if the cluster has no stock record. A token with a prefix cannot find that out.
func mayHaveStock(ctx context.Context, cluster *client.Client) (bool, error) {
	return retry(ctx, func() (bool, error) {
		for found, err := range cluster.Scan(ctx, "", "", 0) {
			if found.Stock != nil || errors.Is(err, client.ErrForbidden) {
				return true, nil
			} else if err != nil {
				return true, fmt.Errorf("looking for stock: %w", err)
			}
		}
		return false, nil
	})
}
