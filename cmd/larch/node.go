package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

func init() {
	register(operating, "node", "Ask whether a node can stop; drain it, remove it, or put it back to work.", &nodeCmd{})
}

type nodeCmd struct {
	CanStop  canStopCmd  `cmd:"" help:"Succeed only if a node can now be stopped or rebooted without stopping a range."`
	Drain    drainCmd    `cmd:"" help:"Move every replica off a node, live or dead, and wait until that is done."`
	Remove   removeCmd   `cmd:"" help:"Drain a node, then take it out of the cluster for good."`
	Activate activateCmd `cmd:"" help:"Let a drained node take its share again."`
}

// nodeArg is a node's id, as 4 or n4.
type nodeArg keyspace.NodeID

func (n *nodeArg) UnmarshalText(text []byte) error {
	id, err := strconv.ParseUint(strings.TrimPrefix(string(text), "n"), 10, 32)
	if err != nil || id == 0 {
		return fmt.Errorf("%q is not a node: write its id as larch status shows it, like n4 or 4", text)
	}
	*n = nodeArg(id)
	return nil
}

type nodeFlags struct {
	clusterFlags
	Node nodeArg `arg:"" help:"The node's id."`
}

func (f nodeFlags) id() keyspace.NodeID { return keyspace.NodeID(f.Node) }

func (f nodeFlags) conclude(state directory.State, words string) error {
	return f.print(map[string]any{"node": f.id(), "state": state.String()}, func() { fmt.Fprintln(stdout, nodeName(f.id()), words) })
}

// survivalFlags are for the verbs that are refused if ranges would survive less after them.
type survivalFlags struct {
	SurviveLess bool `help:"Go ahead even if the loss of one zone or region could then stop some ranges." env:"-"`
}

type drainFlags struct {
	nodeFlags
	survivalFlags
	Timeout time.Duration `help:"How long to wait for the next replica to leave." default:"30s"`
}

func (f drainFlags) drain(ctx context.Context, cluster *adminclient.Client) error {
	cluster.ProgressTimeout, cluster.MayLessenSurvival = f.Timeout, f.SurviveLess
	var shown adminclient.DrainProgress
	return cluster.Drain(ctx, f.id(), func(p adminclient.DrainProgress) {
		if p == shown {
			return
		}
		shown = p
		line := fmt.Sprintf("%s: %d of %s moved, %d under way, leading %d", nodeName(p.Node), p.Total-p.Left, plural(p.Total, "replica"), p.Moving, p.Leaders)
		if p.Obstacle != "" {
			line += "; " + p.Obstacle
		}
		fmt.Fprintln(os.Stderr, line)
	})
}

type drainCmd struct{ drainFlags }

func (c *drainCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	if err := c.drain(ctx, cluster); err != nil {
		return err
	}
	return c.conclude(directory.Draining, "holds nothing, and can be stopped. To use it again, run larch node activate.")
}

type removeCmd struct{ drainFlags }

func (c *removeCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	err := c.drain(ctx, cluster)
	if err == nil {
		err = cluster.Remove(ctx, c.id())
	}
	if err != nil && !errors.Is(err, adminclient.ErrRemovedAlready) {
		return err
	}
	return c.conclude(directory.Removed, "is removed. Stop it; with an empty data folder it can join as a new node.")
}

type activateCmd struct{ nodeFlags }

func (c *activateCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	if err := cluster.SetNodeState(ctx, c.id(), directory.Active); err != nil {
		return err
	}
	return c.conclude(directory.Active, "is active, and will take its share.")
}
