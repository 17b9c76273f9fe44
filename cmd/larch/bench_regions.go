package main

import (
	"cmp"
	"context"
	"errors"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/target"
	"github.com/larchkv/larch/internal/harness/devcluster"
)

// benchRegionFlags go with --regions, under which the larchmont profile's stores take the regions in turn as homes.
type benchRegionFlags struct {
	Survive string `group:"Regions" help:"What each store must survive the loss of: a region, or only a zone of its home." enum:",region,zone" default:"" env:"-"`
}

func (c *benchCmd) validateRegions() error {
	tooFewClients := c.Clients != 0 && int64(c.Clients) < c.config().Catalogue.Stores
	switch {
	case len(c.Regions)+len(c.RoundTrip) > 0 && !c.Local:
		return errors.New("--regions and --round-trip need --local")
	case c.faults().NeedsRegions() && len(c.Regions) < 3:
		return errors.New("a --fault that strikes a region needs three --regions or more")
	case c.Survive != "" && (len(c.Regions) == 0 || !c.larchmont()):
		return errors.New("--survive needs --regions and --profile larchmont")
	case c.callsFromHomes() && tooFewClients:
		return errors.New("with --regions each store has callers in its home, so give at least as many --clients as stores")
	}
	return nil
}

// callsFromHomes reports whether each caller is in its store's home region. Any other caller is near every node.
func (c *benchCmd) callsFromHomes() bool {
	return len(c.Regions) > 0 && c.larchmont() && c.Via == "client"
}

// dialFromHomes opens clients that are to be bound to the stores, each in the region of the store that it will serve.
func (c *benchCmd) dialFromHomes(
	ctx context.Context, local *devcluster.Cluster, as clusterFlags,
) (closableTarget, error) {
	geography, stores := local.Geography(), int(c.config().Catalogue.Stores)
	dialers := map[string]target.Dialer{}
	for _, region := range geography.Regions {
		reach, err := local.ReachFrom(region)
		if err != nil {
			return nil, err
		}
		dialers[region] = func(ctx context.Context, options ...client.Option) (*client.Client, error) {
			return as.dial(ctx, append(options, client.WithAddressMap(reach))...)
		}
	}
	atHome := func(client int) target.Dialer { return dialers[geography.Region(client%stores)] }
	return target.DialEachCaller(ctx, atHome, max(c.Clients, stores), cmp.Or(c.Deadline, bench.Deadline))
}
