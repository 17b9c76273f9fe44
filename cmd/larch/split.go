package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"time"
)

func init() { register(operating, "split", "Split ranges, so that each key starts one.", &splitCmd{}) }

type splitCmd struct {
	clusterFlags
	Timeout time.Duration `help:"How long to go on without progress." default:"15s"`
	Keys    []string      `arg:"" name:"key" help:"Keys to split at; - reads them from standard input, one a line."`
}

func (c *splitCmd) Run(ctx context.Context) error {
	keys, err := expandKeys(c.Keys)
	if err != nil {
		return err
	}
	cluster := c.admin()
	defer cluster.Close()
	cluster.ProgressTimeout = c.Timeout
	began := time.Now()
	if err := cluster.Split(ctx, keys); err != nil {
		return err
	}
	took := time.Since(began).Round(time.Millisecond)
	return c.print(map[string]any{"keys": len(keys), "seconds": took.Seconds()}, func() {
		fmt.Fprintf(stdout, "Split at %s in %v.\n", plural(len(keys), "key"), took)
	})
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
