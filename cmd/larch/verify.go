package main

import (
	"context"
	"fmt"
	"time"
)

func init() {
	register(operating, "verify", "Compare all replicas' checksums, and check that ranges tile the key space.", &verifyCmd{})
}

type verifyCmd struct {
	clusterFlags
	troublesFlags
	Timeout time.Duration `help:"How long to go on without progress, through elections and catching up." default:"15s"`
}

func (c *verifyCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	cluster.Patience = c.Timeout
	v, err := cluster.Verify(ctx)
	if err != nil {
		return err
	}
	err = c.print(v, func() {
		if v.OK {
			fmt.Printf("Verified %s and %s: all checksums are equal, and the ranges tile the key space.\n",
				plural(v.Ranges, "range"), plural(v.Replicas, "replica"))
		}
		printTroubles(v.Problems, c.limit())
	})
	if err == nil && !v.OK {
		err = fmt.Errorf("verification failed, with %s", plural(len(v.Problems), "problem"))
	}
	return err
}
