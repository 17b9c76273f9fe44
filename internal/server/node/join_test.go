package node

import (
	"context"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/routing/seeds"
)

func TestANameForAllTheNodesStandsForEachOfTheOthers(t *testing.T) {
	defer func(real func(context.Context, string) ([]string, error)) { seeds.LookupHost = real }(seeds.LookupHost)
	seeds.LookupHost = func(context.Context, string) ([]string, error) {
		return []string{"10.0.0.1", "10.0.0.2", "10.0.0.3"}, nil
	}
	cfg := Config{Advertise: "10.0.0.2:7400"}
	if got := cfg.otherHosts(t.Context(), []string{"all:7400"}); !slices.Equal(got, []string{"all:7400@10.0.0.1", "all:7400@10.0.0.3"}) {
		t.Errorf("its seeds are %v", got)
	}
}
