// Package devcluster runs a cluster of real processes on this machine's
// loopback, for development, demonstrations, benchmarks and tests.
//
// A cluster is a folder. It holds each node's data and log, the ports that the
// nodes keep from one run to the next, and, once the cluster is ready, a
// cluster.json for scripts. A node that dies stays dead until it is asked to
// start. On Linux no node outlives the process that started it.
package devcluster

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/harness/chaos/links"
	"github.com/larchkv/larch/internal/harness/geography"
	"github.com/larchkv/larch/internal/network/certs"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/server/node"
	"github.com/larchkv/larch/internal/storage/datadir"
)

const (
	manifestFile = "cluster.json"
	portsFile    = "ports.json"

	// seeds is how many nodes the others are told to join through.
	seeds = 3

	// Bounds on the share of the machine that a node gets by default.
	minMemoryBytes = 192 << 20
	maxMemoryBytes = 4 << 30
	minCores       = 2
)

// Config describes a cluster. Only Dir is required.
type Config struct {
	Dir      string // created if need be, and resumed if it holds a cluster
	Binary   string // the larch binary; by default, this program
	Nodes    int    // three by default; a resumed cluster has as many as before
	Replicas int    // of each range; by default three, or one if there are fewer nodes
	// BasePort is the first of three consecutive ports a node. Zero finds free ones.
	BasePort int
	// MemoryBytes and Cores are each node's. By default the nodes share out the machine.
	MemoryBytes int64
	Cores       int

	// Geography spreads the nodes over regions, and delays the traffic between those. A resumed cluster that is given
	// no regions has the same as before.
	Geography geography.Geography
	// Zones, unless zero, is how many the nodes of the cluster, or of each region, take in turn.
	Zones int
	// Relayed puts each node behind a proxy, as regions do, so that its links can be harmed: see Cluster.Links.
	Relayed bool

	// Certs makes the cluster a secure one. It is a folder with a certificate for 127.0.0.1, which all nodes share.
	Certs string

	Flags []string // further flags of `larch start`, for every node
	Env   []string // further NAME=value pairs, for every node
	// Customize may alter a node, numbered from zero, before it first starts.
	Customize func(index int, spec *Spec)
}

// Cluster is a set of node processes. It is safe for concurrent use.
type Cluster struct {
	cfg   Config
	links *links.Network

	mu    sync.Mutex
	nodes []*Node
	held  []io.Closer // the folder's lock, and our claims on ports
}

// Start starts or resumes a cluster, initializes it if need be, and returns once it serves every key.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	c, err := Launch(cfg)
	if err != nil {
		return nil, err
	}
	if err := c.Init(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Launch starts the processes, and neither initializes the cluster nor waits for it.
func Launch(cfg Config) (*Cluster, error) {
	c := &Cluster{cfg: cfg}
	if err := c.launch(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) launch() error {
	if err := c.claimFolder(); err != nil {
		return err
	}
	if err := c.checkCerts(); err != nil {
		return err
	}
	ports, err := c.layOut()
	if err != nil {
		return err
	}
	if err := c.cfg.fillDefaults(len(ports)); err != nil {
		return err
	}
	c.cfg.Env = append([]string{"LARCH_CLUSTER_ID="}, c.cfg.Env...) // the operator's is meant for another cluster
	if err := c.mapRegions(len(ports)); err != nil {
		return err
	}
	if c.cfg.Relayed || len(c.cfg.Geography.Regions) > 0 {
		c.links = links.New(c.cfg.Geography)
	}
	for _, p := range ports {
		if _, err := c.addNode(p, ports); err != nil {
			return err
		}
	}
	for _, n := range c.nodes {
		if err := n.Spawn(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) checkCerts() (err error) {
	if c.cfg.Certs == "" {
		// The operator's variable is meant for another cluster.
		c.cfg.Env = append([]string{"LARCH_CERTS="}, c.cfg.Env...)
		return nil
	}
	c.cfg.Certs, err = filepath.Abs(c.cfg.Certs)
	if err != nil {
		return err
	}
	c.cfg.Flags = append([]string{"--certs", c.cfg.Certs}, c.cfg.Flags...)
	_, err = certs.Client(c.cfg.Certs)
	return err
}

// claimFolder locks the folder, and removes the manifest of an earlier run.
func (c *Cluster) claimFolder() (err error) {
	c.cfg.Dir, err = filepath.Abs(c.cfg.Dir)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(c.cfg.Dir, 0o755); err != nil {
		return err
	}
	dir, err := os.Open(c.cfg.Dir)
	if err != nil {
		return err
	}
	c.held = append(c.held, dir)
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("a cluster is already running in %s: stop it, or choose another folder", c.cfg.Dir)
	}
	return os.RemoveAll(filepath.Join(c.cfg.Dir, manifestFile))
}

func (cfg *Config) fillDefaults(nodes int) (err error) {
	if cfg.Replicas == 0 {
		cfg.Replicas = adminclient.DefaultReplicas(nodes)
	}
	if cfg.Cores == 0 {
		cfg.Cores = max(minCores, (runtime.GOMAXPROCS(0)+nodes-1)/nodes)
	}
	if cfg.MemoryBytes == 0 {
		cfg.MemoryBytes = min(max(node.MachineMemory()/2/int64(nodes), minMemoryBytes), maxMemoryBytes)
	}
	if cfg.Binary == "" {
		cfg.Binary, err = os.Executable()
		return err
	}
	cfg.Binary, err = filepath.Abs(cfg.Binary)
	return err
}

// addNode describes the next node, and does not start it. all is the ports of every node.
func (c *Cluster) addNode(own ports, all []ports) (*Node, error) {
	n := &Node{Index: len(c.nodes), cluster: c, ports: own}
	name := "node" + strconv.Itoa(n.Index+1)
	n.Spec = Spec{
		Addr: own.Addr, Resp: own.Resp, HTTP: own.HTTP,
		Data: filepath.Join(c.cfg.Dir, name), Log: filepath.Join(c.cfg.Dir, name+".log"),
		Binary: c.cfg.Binary, MemoryBytes: c.cfg.MemoryBytes, Cores: c.cfg.Cores,
		Flags: slices.Clone(c.cfg.Flags), Env: slices.Clone(c.cfg.Env),
	}
	for _, seed := range all[:min(seeds, len(all))] {
		n.Join = append(n.Join, seed.Addr)
	}
	c.place(n)
	if c.links != nil {
		if err := c.relay(n); err != nil {
			return nil, err
		}
	}
	if c.cfg.Customize != nil {
		c.cfg.Customize(n.Index, &n.Spec)
	}
	c.nodes = append(c.nodes, n)
	return n, nil
}

// Init initializes a launched cluster, unless that was done before, and waits until it serves every key.
func (c *Cluster) Init(ctx context.Context) error {
	resumed, err := c.initializedBefore(ctx)
	if err != nil {
		return err
	}
	client := c.Admin()
	defer client.Close()
	live := 1 // a node that was removed may be ready before it hears of that, and is never live
	if !resumed {
		live = len(c.Nodes())
		_, err := client.Init(ctx, directory.Settings{Replicas: c.cfg.Replicas})
		if err != nil && !errors.Is(err, adminclient.ErrInitialized) {
			return err
		}
	} else if err := c.separateCopies(ctx); err != nil {
		return err
	}
	// A removed node exits if its seed knows of that. If it hears only later, it goes on running.
	if err := c.each(ctx, func(n *Node, ctx context.Context) error { return n.awaitReady(ctx, true) }); err != nil {
		return err
	}
	if err := client.AwaitAvailable(ctx, live); err != nil {
		return err
	}
	return c.writeManifest()
}

// separateCopies makes a cluster of its own of a folder that is a copy of another cluster's, and leaves any other
// alone.
func (c *Cluster) separateCopies(ctx context.Context) error {
	client := c.Admin() // which stays bound to the old id
	defer client.Close()
	run := recovery.Run{
		Cluster: client.Everyone(ctx, true), Options: recovery.Options{NewCluster: true},
		Confirm: func(*recovery.Proposal) bool { return true }, Say: func(string) {},
	}
	found, err := run.Cluster.Survey()
	isOriginal := func(r *recovery.Report) bool { return r.Provenance != datadir.Copied }
	if err != nil || slices.ContainsFunc(found.Reports, isOriginal) {
		return nil // whatever is wrong, the wait for the nodes will say
	}
	for range c.Nodes() { // a run gives up if a removed node exits in the middle of it
		if err = run.Recover(); err == nil || !slices.ContainsFunc(c.Nodes(), (*Node).removed) {
			break
		}
	}
	return err
}

// initializedBefore waits until the nodes listen, and reports whether an earlier init ran to its end. If so, an empty folder joins by itself.
func (c *Cluster) initializedBefore(ctx context.Context) (bool, error) {
	var member, unfinished atomic.Bool
	err := c.each(ctx, func(n *Node, ctx context.Context) error {
		return n.await(ctx, "listening", func(who adminclient.Identity) bool {
			if who.Profile.Cluster != 0 {
				member.Store(true)
			} else if who.Profile.Prepared != nil {
				unfinished.Store(true)
			}
			return true
		})
	})
	return member.Load() && !unfinished.Load(), err
}

// each calls f for all the nodes at once. It does not fail for one that has ended because it was removed.
func (c *Cluster) each(ctx context.Context, f func(*Node, context.Context) error) error {
	all, ctx := errgroup.WithContext(ctx)
	for _, n := range c.Nodes() {
		all.Go(func() error {
			if err := f(n, ctx); err != nil && !n.removed() {
				return err
			}
			return nil
		})
	}
	return all.Wait()
}

// Add starts one more node, and returns once it has joined.
func (c *Cluster) Add(ctx context.Context) (*Node, error) {
	n, err := c.grow()
	if err != nil {
		return nil, err
	}
	return n, n.Start(ctx)
}

func (c *Cluster) grow() (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var all []ports
	for _, n := range c.nodes {
		own := ports{n.Addr, n.Resp, n.HTTP}
		if c.links != nil {
			own.Addr = n.ports.Addr
		}
		all = append(all, own)
	}
	own, err := c.choosePorts(len(all))
	if err != nil {
		return nil, err
	}
	if err := c.writeJSON(portsFile, append(all, own)); err != nil {
		return nil, err
	}
	return c.addNode(own, all)
}

// Dir returns the cluster's folder.
func (c *Cluster) Dir() string { return c.cfg.Dir }

// Nodes returns every node, dead or alive, in order of index.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Node returns the node with an index.
func (c *Cluster) Node(index int) *Node { return c.Nodes()[index] }

// Addrs returns every node's --listen address.
func (c *Cluster) Addrs() []string {
	var addrs []string
	for _, n := range c.Nodes() {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// Admin returns a new admin client, which the caller must close.
func (c *Cluster) Admin() *adminclient.Client { return c.adminOf(c.Addrs()...) }

func (c *Cluster) adminOf(addrs ...string) *adminclient.Client {
	var config *tls.Config
	if c.cfg.Certs != "" {
		config, _ = certs.Client(c.cfg.Certs) // afresh, since they may have been renewed
	}
	return adminclient.New(addrs, adminclient.Credentials(config, "")...)
}

// Stop stops every node in good order, and then is like Close.
func (c *Cluster) Stop() {
	var all sync.WaitGroup
	for _, n := range c.Nodes() {
		all.Go(n.Stop)
	}
	all.Wait()
	c.Close()
}

// Close kills every node and releases the folder, whose contents stay.
func (c *Cluster) Close() {
	var all sync.WaitGroup
	for _, n := range c.Nodes() {
		all.Go(n.Kill)
	}
	all.Wait()
	if c.links != nil {
		c.links.Close()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, h := range c.held {
		h.Close()
	}
	c.held = nil
}

// Manifest is the contents of cluster.json.
type Manifest struct {
	Nodes []ManifestNode `json:"nodes"`
}

// ManifestNode is a node in cluster.json.
type ManifestNode struct {
	ID   uint32   `json:"id"`
	PID  int      `json:"pid"`
	Addr string   `json:"addr"`
	Resp string   `json:"resp"`
	HTTP string   `json:"http"`
	Data string   `json:"data"`
	Log  string   `json:"log"`
	Argv []string `json:"argv"`

	Region string `json:"region,omitempty"`
}

func (c *Cluster) writeManifest() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var m Manifest
	for _, n := range c.nodes {
		m.Nodes = append(m.Nodes, ManifestNode{
			ID: uint32(n.ID()), PID: n.PID(), Addr: n.Advertised(), Resp: n.Resp, HTTP: n.HTTP,
			Region: n.Region, Data: n.Data, Log: n.Log, Argv: n.Argv(),
		})
	}
	return c.writeJSON(manifestFile, m)
}

// writeJSON replaces a file in one step, since scripts poll for it.
func (c *Cluster) writeJSON(name string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(c.cfg.Dir, name)
	if err := os.WriteFile(path+".new", append(text, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
