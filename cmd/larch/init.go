package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

func init() {
	register(running, "init", "Initialize a cluster on the started nodes that --addr names, once.", &initCmd{})
}

type initCmd struct {
	clusterFlags
	Replicas int           `help:"Replicas of each range: 1, 3 or 5. By default 3, on 3 nodes or more." placeholder:"N"`
	IDWindow string        `help:"How long an id is remembered, at least, after it settles. By default 24h, or the longest that a node was started with." name:"id-window" placeholder:"DURATION"`
	Timeout  time.Duration `help:"How long to wait for the nodes to listen, and for the cluster to serve." default:"30s"`
}

func (c *initCmd) Run(ctx context.Context) error {
	if c.ClusterID.id != 0 {
		return errors.New("a new cluster gets an id of its own: leave out --cluster-id, and unset LARCH_CLUSTER_ID")
	}
	settings := directory.Settings{Replicas: c.Replicas}
	if c.IDWindow != "" {
		var err error
		if settings.IDWindow, err = ticks.ParseWindow(c.IDWindow); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	c.Token = "" // none can exist yet; a secure cluster is initialized with a node's certificate
	cluster := c.admin()
	defer cluster.Close()
	if err := cluster.AwaitListening(ctx); err != nil {
		return err
	}
	plan, err := cluster.Init(ctx, settings)
	if errors.Is(err, adminclient.ErrInitialized) {
		return fmt.Errorf("%w, so nothing changed; to add a node, start it with --join", err)
	} else if err != nil {
		return err
	}
	if err := cluster.AwaitAvailable(ctx, len(plan.Nodes)); err != nil {
		return fmt.Errorf("the cluster is initialized, but does not serve yet; see larch status: %w", err)
	}
	created := struct {
		Cluster  string        `json:"cluster"`
		Nodes    int           `json:"nodes"`
		Replicas int           `json:"replicas"`
		IDWindow time.Duration `json:"id_window_ns"`
	}{fmt.Sprintf("%x", plan.Cluster), len(plan.Nodes), plan.Settings.Replicas, plan.Settings.IDWindow}
	return c.print(created, func() {
		fmt.Fprintf(stdout, "Initialized cluster %s on %s, with %s of each range and an id window of %v.\n",
			created.Cluster, plural(created.Nodes, "node"), plural(created.Replicas, "replica"), created.IDWindow)
		if created.Nodes < created.Replicas {
			fmt.Fprintf(stdout, "Ranges are short of replicas until more nodes start with --join %s.\n", c.Addr[0])
		}
	})
}
