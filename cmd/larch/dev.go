package main

import (
	"context"
	"errors"
	"fmt"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

func init() {
	register(running, "dev", "Run a local cluster, one process a node, until interrupted.", &devCmd{})
}

// localStartTimeout is generous because a large cluster shares few cores.
const localStartTimeout = 5 * time.Minute

type devCmd struct {
	Dir      string   `help:"Folder for the cluster. One that holds a cluster is resumed." required:"" placeholder:"DIR"`
	Nodes    int      `help:"Nodes in a new cluster." default:"3"`
	Replicas int      `help:"Replicas of each range in a new cluster: 1, 3 or 5. The default is 3, or 1 with fewer nodes." placeholder:"N"`
	BasePort int      `help:"First of three consecutive ports a node. The default is to find free ones." placeholder:"PORT"`
	Zones    int      `help:"Deal the nodes out among this many zones. With --regions, each region has so many, or by default 3." placeholder:"N"`
	Memory   byteSize `help:"Memory budget of each node. The default is to share out half the machine's." placeholder:"SIZE"`
	Cores    int      `help:"Cores for each node. The default is to share out the machine's." placeholder:"N"`
	regionFlags
	policyFlags
	StartFlags []string `arg:"" optional:"" help:"Further flags of larch start for every node, after --."`
}

func (c *devCmd) Run(ctx context.Context) error {
	if c.Nodes < 1 {
		return errors.New("--nodes must be at least 1")
	}
	if err := c.validate(); err != nil {
		return err
	}
	geography, err := c.geography()
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	underNohup := signal.Ignored(syscall.SIGHUP)
	outliveTerminal(func() { // a cluster for trials should not stay behind when its terminal is closed
		if !underNohup {
			stop()
			fmt.Println("Stopping on SIGHUP.")
		}
	})
	cluster, err := startLocal(ctx, devcluster.Config{
		Dir: c.Dir, Nodes: c.Nodes, Replicas: c.Replicas, BasePort: c.BasePort, Zones: c.Zones, Geography: geography,
		MemoryBytes: int64(c.Memory), Cores: c.Cores, Flags: append(c.args(), c.StartFlags...),
		Env: []string{"LARCH_PLAIN_COUNTERS=false"}, // the flags decide, since dev's own may have overruled the variable
		Customize: func(_ int, spec *devcluster.Spec) {
			// A copy of the whole folder is then on machines of its own, and does not make the original look old.
			spec.Flags = append([]string{"--marks", filepath.Join(filepath.Dir(spec.Data), "marks")}, spec.Flags...)
		},
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()

	printLocal(cluster)
	var addrs []string
	for _, n := range cluster.Nodes() {
		addrs = append(addrs, n.Advertised())
	}
	fmt.Printf("\nReady; see %s. Press Ctrl-C to stop. To try it:\n\n", filepath.Join(cluster.Dir(), "cluster.json"))
	fmt.Printf("  export LARCH_ADDR=%s\n", strings.Join(addrs[:min(3, len(addrs))], ","))
	fmt.Printf("  larch stock add store1/kettle 10\n  redis-cli -u redis://%s STOCK.GET store1/kettle\n", cluster.Node(0).Resp)
	for _, n := range cluster.Nodes() {
		go func() {
			<-n.Exited()
			if ctx.Err() == nil {
				fmt.Printf("n%d has ended, and stays dead. Its log is %s; its command is in cluster.json.\n", n.ID(), n.Log)
			}
		}()
	}
	<-ctx.Done()
	return nil
}

func startLocal(ctx context.Context, cfg devcluster.Config) (*devcluster.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, localStartTimeout)
	defer cancel()
	return devcluster.Start(ctx, cfg)
}

func printLocal(cluster *devcluster.Cluster) {
	headings := []any{"NODE", "PID", "ADDRESS", "REDIS", "HTTP", "REGION"}
	columns := len(headings)
	if len(cluster.Geography().Regions) == 0 {
		columns--
	}
	t := newTable(headings[:columns]...)
	for _, n := range cluster.Nodes() {
		t.row([]any{nodeName(n.ID()), n.PID(), n.Advertised(), n.Resp, "http://" + n.HTTP, n.Region}[:columns]...)
	}
	t.flush()
	fmt.Printf("\nConsole: http://%s, or any other node's HTTP address\n", cluster.Node(0).HTTP)
}
