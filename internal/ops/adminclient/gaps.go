package adminclient

import (
	"context"
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

// gaps returns the keys that lie in no range of which the directory or any node knows. A split that is half done looks
// the same for a moment, so a gap counts only if several looks show it.
func (r *roster) gaps(ctx context.Context) (lasting []Trouble) {
	for look := range listAttempts {
		views, err := r.everything(ctx)
		if err != nil {
			return nil
		}
		bounds := make([]*adminpb.Range, len(views))
		for i, v := range views {
			bounds[i] = v.Range
		}
		lasting = slices.DeleteFunc(checkTiling(bounds), func(t Trouble) bool {
			isOverlap := t.Range != 0
			return isOverlap || look > 0 && !slices.Contains(lasting, t)
		})
		if len(lasting) == 0 || pause(ctx) != nil {
			break
		}
	}
	return lasting
}

// addGaps counts each gap as a range that is unavailable.
func (s *Status) addGaps(gaps []Trouble) {
	for _, gap := range gaps {
		gap.Unavailable, gap.Advice = true, adviceOnMajority
		s.Troubled, s.Ranges, s.Unavailable = append(s.Troubled, gap), s.Ranges+1, s.Unavailable+1
	}
	if len(gaps) > 0 {
		problem := fmt.Sprintf("The %s are unavailable, since no node that answers knows of a range that holds them: %s.",
			gaps[0].Name(), adviceOnMajority)
		s.Problems = append(s.Problems, problem)
	}
}
