package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/ops/adminclient"
)

func init() {
	register(operating, "status", "Show the nodes, why commands are refused or slowed, and each troubled range.", &statusCmd{})
}

// troublesFlags limit a list that one dead node can make thousands of lines long.
type troublesFlags struct {
	// All is off so that a large outage fits a screen: turn it on to look for one range.
	// Nothing was measured. journal/admin-verbs.md is on the verb.
	All bool `help:"List every troubled range, not only the first 50."`
}

func (f troublesFlags) limit() int {
	if f.All {
		return math.MaxInt
	}
	return 50
}

type statusCmd struct {
	clusterFlags
	troublesFlags
	// Wait makes status the gate between two restarts: set it in any roll. It is off so that status answers
	// at once in an outage. There is no gain to measure. See journal/bugs/ready-while-cut-off.md.
	Wait time.Duration `help:"Wait up to this long for every node to be live, no range troubled and the rules followed, and fail otherwise." placeholder:"DURATION"`
}

func (c *statusCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	if c.Wait > 0 {
		waiting, cancel := context.WithTimeoutCause(ctx, c.Wait, fmt.Errorf("the cluster is still not whole after %v", c.Wait))
		defer cancel()
		if err := cluster.AwaitWhole(waiting); err != nil {
			return err
		}
	}
	s, err := cluster.Status(ctx)
	if err != nil {
		return err
	}
	if s.Rearranging == 0 {
		s.RuleObstacle = "" // a node still names the last one of a range that it no longer leads
	}
	return c.print(s, func() {
		fmt.Fprintf(stdout, "Cluster %s, with an id window of %v. Its format is %d.\n\n", s.Cluster, s.IDWindow, s.Format)
		printNodes(s.Nodes)
		fmt.Fprintf(stdout, "\n%d of %s live. %s: %d unavailable, %d under-replicated.\n",
			s.Live(), plural(len(s.Nodes), "node"), plural(s.Ranges, "range"), s.Unavailable, s.UnderReplicated)
		printHistory(s.History)
		if s.Resizing > 0 {
			fmt.Fprintf(stdout, "Each range is to have %s: done for %d, with %d to go.\n",
				plural(s.Replicas, "replica"), s.Ranges-s.Resizing, s.Resizing)
		}
		if s.Rearranging > 0 {
			// The directory's range is among those that are rearranging, and not among the Ranges.
			shown := min(s.Rearranging, s.Ranges)
			fmt.Fprintf(stdout, "The rules are not yet followed by %s.\n", plural(shown, "range"))
		}
		if s.RuleObstacle != "" {
			fmt.Fprintf(stdout, "  %s\n", s.RuleObstacle)
		}
		for _, problem := range s.Problems {
			fmt.Fprintf(stdout, "PROBLEM: %s\n", problem)
		}
		for _, warning := range s.Warnings {
			fmt.Fprintf(stdout, "WARNING: %s\n", warning)
		}
		worstFirst := slices.Concat(
			slices.DeleteFunc(slices.Clone(s.Troubled), func(t adminclient.Trouble) bool { return !t.Unavailable }),
			slices.DeleteFunc(s.Troubled, func(t adminclient.Trouble) bool { return t.Unavailable }))
		printTroubles(worstFirst, c.limit())
	})
}

func printHistory(h *adminclient.History) {
	switch {
	case h == nil:
	case h.Window == 0:
		fmt.Fprintln(stdout, "The history is off.")
	default:
		fmt.Fprintf(stdout, "The history reaches back %v of its window of %v, and takes up to %s on a node.\n",
			h.Kept, h.Window, byteSize(h.MostBytes))
	}
}

func printNodes(nodes []adminclient.NodeStatus) {
	t := newTable("NODE", "ADDRESS", "REGION", "ZONE", "STATE", "REPLICAS", "LEADERS", "LOG", "DATA", "MEMORY", "FORMAT", "BUILD")
	for _, n := range nodes {
		region, zone := cmp.Or(n.Region, "-"), cmp.Or(n.Zone, "-")
		if !n.Live {
			t.row(nodeName(n.ID), n.Addr, region, zone, "DOWN", "-", "-", "-", "-", "-", "-", "-")
			continue
		}
		t.row(nodeName(n.ID), n.Addr, region, zone, n.State, n.Replicas, n.Leaders,
			byteSize(n.LogBytes), byteSize(n.StateBytes), byteSize(n.MemoryBytes), n.Format, n.Build)
	}
	t.flush()
	for _, n := range nodes {
		if n.Note != "" {
			fmt.Fprintf(stdout, "  %s: %s\n", nodeName(n.ID), n.Note)
		}
	}
}
