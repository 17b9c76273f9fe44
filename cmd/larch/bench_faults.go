package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/fault"
)

// benchFaultFlags measure what faults cost. They are off since they harm the cluster. See journal/faults-at-peak.md.
type benchFaultFlags struct {
	Fault     []string      `group:"Faults" help:"Run a trial with each of these, on a --local cluster: start, kill, power-cut, freeze, cut-off, zone-cut, slow-cpu, half-cpu, slow-disk, roll, grow, sale, overload, crowd, import, export, scan, verify, backup, rebuild; and with --regions, region-kill, region-freeze, region-cut, region-deaf, region-mute. Callers then retry for 2s, or --retry-for. A sale alone works on any cluster." placeholder:"NAME"`
	FaultFor  time.Duration `group:"Faults" help:"How long each lasts, from the end of the warm-up. The default is half of --duration."`
	Cold      bool          `group:"Faults" help:"Take a node's files out of the page cache whenever a fault starts it."`
	FaultSize int           `group:"Faults" help:"Carts in a crowd, or rows in an import. By default 100,000 and 2,000,000." placeholder:"N"`
	Timeline  string        `group:"Faults" help:"Write each second of each trial to this CSV file, for plotting." type:"path" placeholder:"FILE"`
}

func (c *benchCmd) faults() fault.Config {
	return fault.Config{
		Names: c.Fault, For: cmp.Or(c.FaultFor, c.Duration/2).Truncate(time.Second), Cold: c.Cold,
		OverloadRate: c.Surge, Size: c.FaultSize, Catalogue: c.config().Catalogue,
	}
}

func (c *benchCmd) validateFaults() error {
	harmsNodes := !slices.Equal(c.Fault, []string{"sale"})
	switch faults := c.faults(); {
	case len(c.Fault) == 0 && (c.Cold || c.FaultFor != 0 || c.FaultSize != 0):
		return errors.New("--cold, --fault-for and --fault-size need a --fault")
	case len(c.Fault) == 0:
		return nil
	case harmsNodes && (!c.Local || c.Nodes < 3):
		return errors.New("--fault harms only a cluster of its own, of three nodes or more: add --local")
	case len(c.Rate) != 1 || harmsNodes && c.Shards > 1:
		return errors.New("--fault needs one --rate, and only a sale can have --shards")
	case c.Surge != 0 && !slices.Contains(c.Fault, "overload"):
		return errors.New("with --fault, --surge is only for the rate of an overload")
	case c.FaultSize < 0:
		return errors.New("--fault-size must be at least 1")
	case faults.For < time.Second || faults.For >= c.Duration:
		return errors.New("a fault must last at least a second, and less than --duration")
	default:
		return faults.Validate()
	}
}

func (c *benchCmd) offerWithFaults(ctx context.Context, injector *fault.Injector, b *bench.Bench) error {
	for _, name := range c.Fault {
		plan := bench.Plan{Rate: c.Rate[0], Warmup: c.Warmup, Duration: c.Duration, Patience: c.RetryFor}
		if c.StartAt != 0 {
			plan.Start = time.Unix(c.StartAt, 0)
		}
		if err := injector.Prepare(ctx, name, &plan); err != nil {
			return err
		}
		if _, err := b.Run(ctx, plan); err != nil {
			return err
		}
	}
	return nil
}

func (c *benchCmd) writeTimeline(r *bench.Report) error {
	if c.Timeline == "" {
		return nil
	}
	file, err := os.Create(c.Timeline)
	if err != nil {
		return err
	}
	return errors.Join(r.WriteTimeline(file), file.Close())
}
