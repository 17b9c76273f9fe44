package main

import (
	"context"
	"fmt"
	"os"
	"time"
)

func init() {
	register(operating, "verify", "Compare all replicas' checksums, and check that ranges tile the key space.", &verifyCmd{})
}

const verifyProgressPeriod = 2 * time.Second

type verifyCmd struct {
	clusterFlags
	troublesFlags
	Timeout time.Duration `help:"How long to go on without progress, through elections and catching up." default:"15s"`
}

func (c *verifyCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	cluster.ProgressTimeout = c.Timeout
	shown := time.Now()
	cluster.Verified = func(compared, ranges int) {
		if time.Since(shown) >= verifyProgressPeriod {
			shown = time.Now()
			fmt.Fprintf(os.Stderr, "compared %d of %s\n", compared, plural(ranges, "range"))
		}
	}
	v, err := cluster.Verify(ctx)
	if err != nil {
		return err
	}
	err = c.print(v, func() {
		if v.OK {
			fmt.Fprintf(stdout, "Verified %s and %s: all checksums are equal, and the ranges tile the key space.\n",
				plural(v.Ranges, "range"), plural(v.Replicas, "replica"))
		}
		printTroubles(v.Problems, c.limit())
	})
	if err == nil && !v.OK {
		err = fmt.Errorf("verification failed, with %s", plural(len(v.Problems), "problem"))
	}
	return err
}
