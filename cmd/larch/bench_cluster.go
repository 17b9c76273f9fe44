package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/cores"
	"github.com/larchkv/larch/internal/harness/bench/fault"
	"github.com/larchkv/larch/internal/harness/bench/target"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// benchClusterFlags choose the cluster that is measured: --addr, --cluster or --local.
type benchClusterFlags struct {
	clusterFlags
	Cluster string `group:"Cluster" help:"Use the cluster on this machine that a cluster.json describes." type:"existingfile" placeholder:"FILE" xor:"cluster"`
	// Local saves setting up a cluster: turn it on to compare builds on one machine. It is off since the nodes then share a
	// disk and have no network between them. Its gain was not measured. journal/separate-machines.md has figures without it.
	Local      bool          `group:"Cluster" help:"Start a cluster on this machine, each node on cores of its own." xor:"cluster"`
	Nodes      int           `group:"Cluster" help:"Nodes of a --local cluster." default:"3"`
	Cores      int           `group:"Cluster" help:"Cores for each of them." default:"4"`
	Memory     byteSize      `group:"Cluster" help:"Memory for each of them. By default they share out the machine, up to 4GiB each." placeholder:"SIZE"`
	Dir        string        `group:"Cluster" help:"Keep or resume the --local cluster in this folder, not a temporary one." type:"path"`
	NodeBinary string        `group:"Cluster" help:"Run its nodes from this program, such as another release, in place of this one." type:"existingfile" placeholder:"FILE"`
	NodeFlag   []string      `group:"Cluster" help:"A further flag of 'larch start' for its nodes. May be repeated." sep:"none" placeholder:"FLAG"`
	IDWindow   time.Duration `group:"Cluster" help:"The cluster's id window. It is set for a --local one. By default 24h, or 10m divided by any time scale." name:"id-window"`
	regionFlags
}

// benchCluster is a cluster that is being measured.
type benchCluster struct {
	flags clusterFlags // with its addresses
	admin *adminclient.Client
	meter bench.Meter

	local     *devcluster.Cluster // if it was started for this run
	temporary string              // its folder, if that is to be removed
	injector  *fault.Injector
	disk      string // a folder on the nodes' disk, if they are on this machine
}

func (f *benchClusterFlags) open(ctx context.Context, faults fault.Config) (*benchCluster, error) {
	c := &benchCluster{flags: f.clusterFlags, injector: fault.New(faults)}
	c.meter = c.meterByStatus
	var err error
	switch {
	case f.Local:
		err = c.start(ctx, f)
	case f.Cluster != "":
		err = c.attach(f.Cluster)
	}
	c.admin = c.flags.admin()
	if err == nil {
		err = c.admin.FindCluster(ctx) // since plain gRPC would send to any node
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// application returns the credentials for the traffic. On a secure cluster of its own, the bench makes itself a token.
// That is what an application has, and it costs more than the nodes' certificate, for which no second node must vouch.
func (c *benchCluster) application(ctx context.Context) (as clusterFlags, err error) {
	if as = c.flags; c.local != nil && as.Certs.config != nil && as.Token == "" {
		as.Token, _, err = c.admin.CreateToken(ctx, "bench-"+rand.Text(), auth.Grant{Role: auth.Write})
	}
	return as, err
}

func (c *benchCluster) start(ctx context.Context, f *benchClusterFlags) (err error) {
	cfg := devcluster.Config{
		Dir: f.Dir, Binary: f.NodeBinary, Certs: f.Certs.dir, Nodes: f.Nodes, MemoryBytes: int64(f.Memory),
		Flags: append([]string{"--id-window", f.IDWindow.String()}, f.NodeFlag...),
	}
	if cfg.Geography, err = f.geography(); err != nil {
		return err
	}
	if cfg.Dir == "" {
		cfg.Dir, err = os.MkdirTemp("", "larch-bench-")
		if err != nil {
			return err
		}
		c.temporary = cfg.Dir
	}
	plan, unpinned := cores.Divide(c.injector.MostNodes(f.Nodes), f.Cores)
	if unpinned != nil {
		fmt.Fprintf(os.Stderr, "the nodes and the load share cores, which lowers the rate (%v)\n", unpinned)
	} else {
		fmt.Fprintf(os.Stderr, "nodes on cores %v, load on cores %v\n", plan.Servers, plan.Load)
		cfg.Customize = func(i int, spec *devcluster.Spec) { spec.CPUs = plan.Servers[i%len(plan.Servers)].String() }
	}
	c.injector.Configure(&cfg)
	c.local, err = devcluster.Start(ctx, cfg)
	if err != nil {
		return err
	}
	c.flags.Addr, c.flags.ClusterID, c.disk = c.local.Addrs(), clusterID{}, c.local.Dir()
	c.injector.Attach(c.local, fault.Access{Certs: f.Certs.dir, Dial: c.flags.dial})
	if err := requireIDWindow(ctx, c.local, f.IDWindow); err != nil {
		return err
	}
	c.meter = bench.Processes(func() (pids []int) {
		for _, n := range c.local.Nodes() {
			pids = append(pids, n.PID())
		}
		return pids
	})
	if unpinned != nil {
		return nil
	}
	return plan.Load.Confine()
}

// requireIDWindow keeps a resumed cluster from being measured with another window than the report will name.
func requireIDWindow(ctx context.Context, local *devcluster.Cluster, window time.Duration) error {
	cluster := local.Admin()
	defer cluster.Close()
	s, err := cluster.Status(ctx)
	if err != nil || s.IDWindow == window {
		return err
	}
	return fmt.Errorf("the cluster in %s was initialized with an id window of %v, not %v: give that --id-window, or another --dir", local.Dir(), s.IDWindow, window)
}

func (c *benchCluster) attach(path string) error {
	var m devcluster.Manifest
	if err := readJSON(path, &m); err != nil {
		return err
	}
	c.flags.Addr, c.disk = nil, filepath.Dir(path)
	for _, n := range m.Nodes {
		c.flags.Addr = append(c.flags.Addr, n.Addr)
	}
	return nil
}

// meterByStatus asks the nodes themselves, and so follows restarts and works from any machine.
func (c *benchCluster) meterByStatus(ctx context.Context) map[string]bench.Usage {
	status, err := c.admin.Status(ctx)
	if err != nil {
		return nil // the next sample makes up for this one
	}
	usage := map[string]bench.Usage{}
	for _, n := range status.Nodes {
		if n.Live {
			usage[n.Addr] = bench.Usage{CPU: time.Duration(n.CPUSeconds * float64(time.Second)), MemoryBytes: n.MemoryBytes}
		}
	}
	return usage
}

// setting finds out how many nodes share the keys, how far away they are, and how quick their disk is.
func (c *benchCluster) setting(ctx context.Context, keys int64) (bench.Setting, error) {
	status, err := c.admin.Status(ctx)
	if err != nil {
		return bench.Setting{}, err
	}
	var addrs []string
	replicas := 0
	for _, n := range status.Nodes {
		if n.Live {
			addrs, replicas = append(addrs, n.Addr), replicas+n.Replicas
		}
	}
	copies := math.Round(float64(replicas) / float64(status.Ranges+1)) // the directory is a range too
	nodes := max(1, len(addrs))
	setting := bench.Setting{
		Nodes: len(addrs), RowsPerNode: keys * int64(copies) / int64(nodes), RangesPerNode: replicas / nodes,
		RoundTripMillis: target.RoundTrip(ctx, addrs).Seconds() * 1000,
	}
	if c.disk != "" {
		syncs, _ := bench.BareSync(c.disk) // the report says if it is missing
		setting.SyncMillis = syncs.P50
	}
	return setting, nil
}

// redisPorts joins each node's Redis port to the host that it advertises, since it may listen on all.
func (c *benchCluster) redisPorts(ctx context.Context) (ports []string, err error) {
	status, err := c.admin.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, n := range status.Nodes {
		host, _, _ := net.SplitHostPort(n.Addr)
		if _, port, err := net.SplitHostPort(n.Resp); err == nil {
			ports = append(ports, net.JoinHostPort(host, port))
		}
	}
	if len(ports) == 0 {
		return nil, errors.New("no live node has a Redis port")
	}
	return ports, nil
}

// crashed reports the local nodes that ended unasked.
func (c *benchCluster) crashed() (err error) {
	if c.local != nil {
		for _, n := range c.local.Nodes() {
			err = errors.Join(err, n.Crashed())
		}
	}
	return err
}

func (c *benchCluster) close() {
	c.admin.Close()
	if c.local != nil {
		c.local.Close()
	}
	if c.temporary != "" {
		os.RemoveAll(c.temporary)
	}
}

// splitAndSpread makes ranges for data that is about to be loaded.
func splitAndSpread(ctx context.Context, a *adminclient.Client, keys []string, awaitSpread func(context.Context) error) error {
	if len(keys) == 0 {
		return nil
	}
	const fixed, perSplit = time.Minute, 50 * time.Millisecond
	limited, cancel := context.WithTimeout(ctx, fixed+time.Duration(len(keys))*perSplit)
	defer cancel()
	if err := a.Split(limited, keys); err != nil {
		return fmt.Errorf("splitting ahead of the data: %w", err)
	}
	// The rest of a busy cluster may go on evening out for long, which a few new ranges need not wait for.
	spreading, stop := context.WithTimeout(ctx, fixed/3+time.Duration(len(keys))*perSplit)
	defer stop()
	if err := awaitSpread(spreading); spreading.Err() == nil {
		return err
	}
	return ctx.Err()
}
