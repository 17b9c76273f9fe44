package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/ops/adminclient"
)

func init() { register(operating, "split", "Split ranges, so that each key starts one.", &splitCmd{}) }

type splitCmd struct {
	clusterFlags
	Timeout time.Duration `help:"How long to go on without progress." default:"15s"`
	Keys    []string      `arg:"" name:"key" help:"Keys to split at; - reads them from standard input, one a line."`
}

func (c *splitCmd) Run(ctx context.Context) error {
	keys, took, err := c.atKeys(c.Keys, c.Timeout, func(cluster *adminclient.Client, keys []string) error {
		if err := cluster.Split(ctx, keys); err != nil {
			return err
		}
		rules, _, _ := cluster.CachedRules(ctx) // they are only for the note
		if i := slices.IndexFunc(keys, rules.PartsGroup); i >= 0 {
			fmt.Fprintf(os.Stderr, "a rule keeps %s together, so its ranges will merge again; see larch rule list\n",
				legible(rules.At(keys[i]).Group))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.print(map[string]any{"keys": len(keys), "seconds": took.Seconds()}, func() {
		fmt.Fprintf(stdout, "Split at %s in %v.\n", plural(len(keys), "key"), took)
	})
}

// atKeys splits or merges at the keys that some arguments name, and returns those and the time that it took.
func (c *clusterFlags) atKeys(
	args []string, patience time.Duration, act func(*adminclient.Client, []string) error,
) (keys []string, took time.Duration, err error) {
	if keys, err = expandKeys(args); err != nil {
		return nil, 0, err
	}
	cluster := c.admin()
	defer cluster.Close()
	cluster.ProgressTimeout = patience
	began := time.Now()
	err = act(cluster, keys)
	return keys, time.Since(began).Round(time.Millisecond), err
}

// expandKeys replaces "-" by the lines of standard input that are not empty.
func expandKeys(args []string) (keys []string, err error) {
	for _, arg := range args {
		if arg != "-" {
			keys = append(keys, arg)
			continue
		}
		lines := bufio.NewScanner(os.Stdin)
		for lines.Scan() {
			if lines.Text() != "" {
				keys = append(keys, lines.Text())
			}
		}
		if err := lines.Err(); err != nil {
			return nil, fmt.Errorf("reading keys, one a line: %w", err)
		}
	}
	return keys, nil
}
