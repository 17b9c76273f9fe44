package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/ops/adminclient"
)

// canStopPeriod lies between two questions under --wait.
const canStopPeriod = 250 * time.Millisecond

type canStopCmd struct {
	clusterFlags
	troublesFlags
	Nodes []string `arg:"" name:"node" help:"Ids, addresses or hosts of the nodes that would stop together."`
	// Wait makes this the gate before each machine of a roll: set it in scripts. It is off so that a person
	// gets an answer at once. There is no gain to measure. See journal/can-stop.md.
	Wait time.Duration `help:"Wait up to this long for the answer to be yes." placeholder:"DURATION"`
}

func (c *canStopCmd) Run(ctx context.Context) error {
	verdict, err := c.await(ctx)
	if err != nil {
		return err
	}
	var names []string
	for _, node := range verdict.Nodes {
		names = append(names, nodeName(node))
	}
	nodes := strings.Join(names, ", ")
	if verdict.CanStop {
		return c.print(verdict, func() {
			fmt.Fprintf(stdout, "Yes: every range keeps a majority without %s.\n", nodes)
		})
	}
	var troubles []adminclient.Trouble
	for _, r := range verdict.Ranges {
		troubles = append(troubles, adminclient.Trouble{Label: r.Label, Why: r.Why})
	}
	if err := c.print(verdict, func() { printTroubles(troubles, c.limit()) }); err != nil {
		return err
	}
	return fmt.Errorf("no: %s would stop without %s", plural(len(troubles), "range"), nodes)
}

// await asks until the answer is yes, or --wait has passed, and returns the last answer.
func (c *canStopCmd) await(ctx context.Context) (*adminclient.StopVerdict, error) {
	cluster := c.admin()
	defer cluster.Close()
	for deadline := time.Now().Add(c.Wait); ; {
		verdict, err := cluster.CanStop(ctx, c.Nodes...)
		hopeless := errors.Is(err, adminclient.ErrNoSuchNode) || errors.Is(err, adminclient.ErrRefused) ||
			errors.Is(err, adminclient.ErrOtherCluster)
		if yes := err == nil && verdict.CanStop; yes || hopeless || time.Now().After(deadline) {
			return verdict, err
		}
		select {
		case <-time.After(canStopPeriod):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
