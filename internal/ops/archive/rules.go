package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/wire"
)

// rulesName is that of the record of the cluster's rules. There is none if the cluster has never had a rule.
// It has the latest that a backup has seen, whichever time is restored, since rules change no answer.
const rulesName = "rules"

// copyRules brings the archive's rules up to date. A backup is good without them, so a failure is only a warning.
func (r *recorder) copyRules(ctx context.Context) {
	rules, version, err := r.Cluster.CachedRules(ctx)
	if err == nil && version > r.rulesVersion {
		if err = r.Archive.putRecord(ctx, rulesName, wire.Bytes(nil, rules.Encode())); err == nil {
			r.rulesVersion = version
		}
	}
	if err != nil && ctx.Err() == nil {
		r.Warn(fmt.Errorf("the backup may lack the cluster's latest rules: %w", err))
	}
}

// Rules returns the rules that the cluster had when it was last backed up.
func (a *Archive) Rules(ctx context.Context) (keyrules.Set, error) {
	data, err := a.store.Get(ctx, rulesName)
	if errors.Is(err, fs.ErrNotExist) {
		return keyrules.Set{}, nil
	} else if err != nil {
		return keyrules.Set{}, err
	}
	in, err := a.openRecord(rulesName, data)
	if err != nil {
		return keyrules.Set{}, err
	}
	return keyrules.Decode(in.Text())
}
