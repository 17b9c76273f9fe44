package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/harness/chaos"
)

func init() {
	register(measuring, "chaos", "Inject faults under load, and check every promise.", &chaosCmd{})
}

type chaosCmd struct {
	Dir      string        `help:"Folder for the report and the nodes. By default, a new temporary one." placeholder:"DIR" env:"LARCH_CHAOS_DIR"`
	Duration time.Duration `help:"How long to go on. The last round is finished." default:"2m"`
	Round    time.Duration `help:"How long faults go on before the cluster is healed and judged." default:"40s"`
	Seed     uint64        `help:"Chooses the faults, their timing and the commands. By default, a random one." placeholder:"N"`
	Rate     int           `help:"Commands a second, roughly." default:"2000"`
	Splits   float64       `help:"Splits a second." default:"1"`
	Nodes    int           `help:"Nodes to start." default:"5"`
	Replicas int           `help:"Replicas of each range: 3 or 5." default:"3" enum:"3,5"`
	Faults   []string      `help:"Inject only these faults, which the help lists." placeholder:"NAME"`

	regionFlags

	NextBinary string `help:"Mix this larch of the next release with this one, and finalize the upgrade half way." type:"existingfile" placeholder:"FILE"`

	// A stray LARCH_ADDR must not turn a local run on somebody's cluster.
	Addr      addresses     `help:"Attach to this cluster and inject no faults. Its own must have ended by --duration." placeholder:"HOST:PORT" env:"LARCH_CHAOS_ADDR"`
	ClusterID clusterID     `help:"With --addr: refuse any cluster but this one." name:"cluster-id" placeholder:"ID"`
	Certs     certsFolder   `help:"With --addr: use TLS, with this folder's ca.crt and any admin's certificate in it." placeholder:"DIR" empty:"variable"`
	Token     string        `help:"With --addr and --certs: an admin's token, in place of a certificate." empty:"variable"`
	IDWindow  time.Duration `help:"The nodes' id window. With --addr, give the one that larch status shows." default:"12s" name:"id-window"`

	MinFaults    int `help:"Fail with fewer faults than this." default:"1"`
	MinSplits    int `help:"Fail with fewer splits than this." placeholder:"N"`
	MinSnapshots int `help:"Fail with fewer snapshots than this." placeholder:"N"`
	outputFlags
}

func (c *chaosCmd) Help() string {
	return "The faults are " + strings.Join(chaos.FaultNames(), ", ") + "."
}

func (c *chaosCmd) Validate() error {
	if c.Nodes < 3 || c.Rate < 1 || c.Round <= 0 || c.Splits < 0 {
		return errors.New("chaos needs at least three --nodes, and a positive --rate and --round")
	}
	if len(c.Regions) > 0 && len(c.Addr) > 0 {
		return errors.New("--regions is for a cluster that chaos starts: leave out --addr")
	}
	return nil
}

func (c *chaosCmd) Run(ctx context.Context) (err error) {
	geography, err := c.geography()
	if err != nil {
		return err
	}
	if c.Dir == "" {
		c.Dir, err = os.MkdirTemp("", "larch-chaos-")
		if err != nil {
			return err
		}
	}
	if c.Seed == 0 {
		c.Seed = uint64(rand.Uint32())
	}
	fmt.Fprintf(os.Stderr, "seed %d, in %s\n", c.Seed, c.Dir)
	cfg := chaos.Config{
		Dir: c.Dir, Seed: c.Seed, Duration: c.Duration, Round: c.Round, Rate: c.Rate, Splits: c.Splits, IDWindow: c.IDWindow,
		AtLeast: chaos.Counts{Faults: c.MinFaults, Splits: c.MinSplits, Snapshots: c.MinSnapshots},
		Addrs:   c.Addr, Nodes: c.Nodes, Replicas: c.Replicas, Faults: c.Faults, Progress: os.Stderr,
		NextBinary: c.NextBinary, Geography: geography,
	}
	if len(c.Addr) > 0 {
		cfg.TLS, cfg.Token, cfg.Cluster = c.Certs.config, c.Token, c.ClusterID.id
	}
	report, err := chaos.Run(ctx, cfg)
	if err != nil {
		return err
	}
	return errors.Join(c.print(report, func() { report.Print(stdout) }), report.Err())
}
