package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/larchkv/larch/internal/ops/cartmend"
)

func init() {
	register(operating, "verify", "Compare replicas' checksums and carts' lines, and check that ranges tile the keys.", &verifyCmd{})
}

const verifyProgressPeriod = 2 * time.Second

type verifyCmd struct {
	clusterFlags
	troublesFlags
	Timeout time.Duration `help:"How long to go on without progress, through elections and catching up." default:"15s"`

	// MendCarts is off so that verify only reads, and no forgotten variable may turn it on. A cluster mends
	// by itself, so turn it on when keys that lacked stock then have some. It has no gain to measure. See
	// journal/carts-in-the-server.md.
	MendCarts bool `help:"First release the stray lines of carts, and reserve again what carts lack." env:"-"`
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
	if c.MendCarts {
		if err := cartmend.Run(ctx, cluster, os.Stderr); err != nil {
			return err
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
		if v.OK && v.CartLines > 0 {
			fmt.Fprintf(stdout, "Carts hold what their records say, with %s stored apart.\n", plural(int(v.CartLines), "line"))
		}
		if len(v.LostCarts) > 0 {
			fmt.Fprintf(stdout, "A recent recovery has lost writes of %s, which may be sold only in part: "+
				"larch verify --json lists them.\n", plural(len(v.LostCarts), "cart"))
		}
		printTroubles(v.Problems, c.limit())
	})
	if err == nil && !v.OK {
		err = fmt.Errorf("verification failed, with %s", plural(len(v.Problems), "problem"))
	}
	return err
}
