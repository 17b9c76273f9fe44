package main

import (
	"fmt"

	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/geography"
)

// regionFlags spread a local cluster over regions. They are off since every command then waits for another region, and
// the relay takes CPU: turn them on to see what distance, and the loss of a region, would cost. See journal/distance.md.
type regionFlags struct {
	Regions   []string `group:"Regions" help:"The nodes take these regions in turn, and traffic between regions is delayed." placeholder:"NAME"`
	RoundTrip []string `group:"Regions" help:"The round trip between any two regions, which is 60ms by default, or between one pair, as in east:west=70ms." placeholder:"TIME"`
}

func (f regionFlags) geography() (geography.Geography, error) {
	for _, name := range f.Regions {
		if err := directory.CheckRegion(name); err != nil {
			return geography.Geography{}, fmt.Errorf("--regions: %w", err)
		}
	}
	return geography.Parse(f.Regions, f.RoundTrip)
}
