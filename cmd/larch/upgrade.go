package main

import (
	"context"
	"fmt"
	"time"
)

func init() {
	register(operating, "upgrade", "Finish a rolling upgrade.", &upgradeCmd{})
}

type upgradeCmd struct {
	Finalize finalizeCmd `cmd:"" help:"Turn on the new formats for good, once every node runs the new build."`
}

type finalizeCmd struct {
	clusterFlags
	Wait time.Duration `help:"How long to wait for every range to switch." default:"5m" placeholder:"DURATION"`
}

func (c *finalizeCmd) Run(ctx context.Context) error {
	if c.Wait <= 0 {
		return fmt.Errorf("--wait must be positive, not %v", c.Wait)
	}
	cluster := c.admin()
	defer cluster.Close()
	unfinished := fmt.Errorf("the upgrade is not finished after %v, and goes on by itself if it has begun", c.Wait)
	ctx, cancel := context.WithTimeoutCause(ctx, c.Wait, unfinished)
	defer cancel()
	from, to, err := cluster.FinalizeUpgrade(ctx)
	if err != nil {
		return err
	}
	return c.print(fields{"format": to.Number(), "previous_format": from.Number()}, func() {
		if from == to {
			fmt.Fprintf(stdout, "The cluster is of format %v already, and its nodes speak nothing newer.\n", to)
			return
		}
		fmt.Fprintf(stdout, "The cluster is now of format %v. Older builds are refused.\n", to)
	})
}
