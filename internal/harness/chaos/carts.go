package chaos

import (
	"context"
	"time"

	"github.com/larchkv/larch/internal/harness/check"
	"github.com/larchkv/larch/internal/harness/shoppers"
)

// judgeShops judges the carts and transfers of the rounds since it last ran, whose customers have all left.
// From when the cluster was found healthy, it gets the longest ttl and the promised delay to finish them by itself.
func (r *run) judgeShops(ctx context.Context, healthyAt time.Time) error {
	sleep(ctx, time.Until(healthyAt.Add(shoppers.LongestTTL+expiryLimit)))
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	doubt := r.takeDoubt()
	for _, shop := range r.shops {
		verdicts, history, err := shop.Judge(ctx, doubt)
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

// noteLossyRecovery follows the confirmation of a recovery that admits to a possible loss.
func (r *run) noteLossyRecovery() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.doubt.NoteRecovery(time.Since(r.ledger.began))
}

// noteRecovered follows a larch recover that has succeeded.
func (r *run) noteRecovered() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.doubt.NoteRecovered(time.Since(r.ledger.began))
}

// takeDoubt returns the doubt of the shops so far. The cluster is healthy, so no cart of a later shop was open at any
// recovery so far.
func (r *run) takeDoubt() check.Doubt {
	r.mu.Lock()
	defer r.mu.Unlock()
	doubt := r.doubt
	doubt.MayBeOfFormat11 = r.lab != nil && r.lab.NextBinary != "" // the run may have begun on the last release
	r.doubt.LossFrom, r.doubt.LossUntil = 0, 0
	return doubt
}
