package main

import (
	"context"
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/ops/adminclient"
)

func init() {
	register(operating, "merge", "Merge ranges, so that none starts at these keys.", &mergeCmd{})
}

type mergeCmd struct {
	clusterFlags
	Timeout time.Duration `help:"How long to go on without progress." default:"1m"`
	Keys    []string      `arg:"" name:"key" help:"Boundaries to remove; - reads them from standard input, one a line."`
}

func (c *mergeCmd) Run(ctx context.Context) error {
	var merged int
	keys, took, err := c.atKeys(c.Keys, c.Timeout, func(cluster *adminclient.Client, keys []string) (err error) {
		merged, err = cluster.Merge(ctx, keys)
		return err
	})
	if err != nil {
		return err
	}
	return c.print(map[string]any{"keys": len(keys), "merged": merged, "seconds": took.Seconds()}, func() {
		fmt.Fprintf(stdout, "Merged at %s in %v.\n", plural(merged, "key"), took)
		if merged < len(keys) {
			fmt.Fprintf(stdout, "%s started no range; see larch ranges.\n", plural(len(keys)-merged, "key"))
		}
	})
}
