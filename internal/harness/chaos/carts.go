package chaos

import (
	"context"
	"time"

	"github.com/larchkv/larch/internal/harness/shoppers"
)

// judgeShops judges the carts and transfers of the rounds since it last ran, whose customers have all left.
// From when the cluster was found healthy, it gets the longest ttl and the promised delay to finish them by itself.
func (r *run) judgeShops(ctx context.Context, healthyAt time.Time) error {
	sleep(ctx, time.Until(healthyAt.Add(shoppers.LongestTTL+expiryLimit)))
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	for _, shop := range r.shops {
		verdicts, history, err := shop.Judge(ctx, time.Duration(r.doubtFrom.Load()))
		if err != nil {
			return err
		}
		r.ledger.with(func(report *Report) {
			if report.Add(verdicts); verdicts.Err() != nil {
				r.ledger.lastHistory = append(r.ledger.lastHistory, history...)
			}
		})
	}
	r.shops = nil
	return nil
}
