package target

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/geography"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// Layout says how a catalogue is to lie in a cluster's ranges. By default a shop's stores are kept together by a rule,
// and any other catalogue is cut into as many equal ranges as suit it.
type Layout struct {
	NoRule bool // cut a shop into equal ranges too
	Ranges int  // how many of those; it implies NoRule

	// Geography, if it has regions, gives the stores homes in those, in turn.
	Geography geography.Geography
	Survive   keyrules.Survival // goes with those homes
}

// Arrange sets the rule that a catalogue is to have, if any, and returns where to split before it is loaded.
// It tells notes if the cluster will not be as the Layout asks.
func (l Layout) Arrange(
	ctx context.Context, operator *adminclient.Client, catalogue bench.Catalogue, notes io.Writer,
) (splitKeys []string, _ error) {
	equal := catalogue.SplitKeys(cmp.Or(l.Ranges, catalogue.Ranges()))
	if catalogue.Stores == 0 {
		return equal, nil
	}
	rules, err := operator.Rules(ctx)
	if err != nil {
		return nil, err
	}
	if err := l.giveHomes(ctx, operator, catalogue); err != nil {
		return nil, err
	}
	if l.NoRule || l.Ranges != 0 {
		if rules.At(catalogue.StorePrefix(0)).Group != "" {
			fmt.Fprintln(notes, "the cluster has a rule that will bring the stores together again; see larch rule list")
		}
		return equal, nil
	}
	rule, _ := rules.Find(catalogue.StorePattern()) // an operator may have given it a home
	if !rule.Together {
		_, err = operator.SetRule(ctx, keyrules.Rule{Prefix: catalogue.StorePattern(), Together: true, Placement: rule.Placement})
	}
	if errors.Is(err, directory.ErrRulesNeedUpgrade) {
		fmt.Fprintln(notes, "the cluster's format has no rules, so the stores are not kept together")
		return equal, nil
	}
	return catalogue.StorePrefixes(), err
}

func (l Layout) giveHomes(ctx context.Context, operator *adminclient.Client, catalogue bench.Catalogue) error {
	if len(l.Geography.Regions) == 0 {
		return nil
	}
	for store := range catalogue.Stores {
		home := keyrules.Placement{Home: []string{l.Geography.Region(int(store))}, Survive: l.Survive}
		if _, err := operator.SetRule(ctx, keyrules.Rule{Prefix: catalogue.StorePrefix(store), Placement: home}); err != nil {
			return fmt.Errorf("giving a store its home: %w", err)
		}
	}
	return nil
}
