// Package fault has the failures whose cost `larch bench --fault` measures, one to a trial.
//
// Unlike those of package chaos they come alone, at fixed times and at default settings, so that runs can be compared.
package fault

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/devcluster"
)

// Names lists the faults.
var Names = []string{
	"start", "kill", "freeze", "cut-off", "slow-cpu", "slow-disk", "power-cut", "roll", "sale", "overload",
}

const (
	saleTimes     = 10
	overloadTimes = 3
	// recoveryLimit is how long the cluster has, before each trial, to be whole and to spread its leaderships.
	recoveryLimit = 2 * time.Minute
)

// Config says which faults are to come, and how.
type Config struct {
	Names []string
	// For is how long a fault lasts, from the end of its trial's warm-up.
	For time.Duration
	// Cold has the kernel forget a node's files whenever a fault starts that node.
	Cold bool
}

// Validate checks the names.
func (c Config) Validate() error {
	for _, name := range c.Names {
		if !slices.Contains(Names, name) {
			return fmt.Errorf("there is no fault %q: choose from %s", name, strings.Join(Names, ", "))
		}
	}
	return nil
}

// Injector causes faults in one local cluster.
type Injector struct {
	cfg     Config
	cluster atomic.Pointer[devcluster.Cluster]
}

// New returns an Injector, which must Customize the cluster's nodes and then Attach to it.
func New(cfg Config) *Injector { return &Injector{cfg: cfg} }

// Customize is for devcluster.Config.
func (in *Injector) Customize(_ int, spec *devcluster.Spec) {
	if len(in.cfg.Names) > 0 {
		spec.KeepMarksApart()
	}
}

// Relayed is for devcluster.Config too. Proxies cost the generator CPU, so nodes get them only if one is to be cut off.
func (in *Injector) Relayed() bool { return slices.Contains(in.cfg.Names, "cut-off") }

// Attach gives the Injector its cluster, once that has started.
func (in *Injector) Attach(cluster *devcluster.Cluster) { in.cluster.Store(cluster) }

// Prepare waits until the cluster is over any earlier fault, and adds the named one to a trial's plan.
func (in *Injector) Prepare(ctx context.Context, name string, plan *bench.Plan) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	if err := in.awaitRest(ctx); err != nil {
		return fmt.Errorf("waiting for the cluster to be whole and even, before the fault %s: %w", name, err)
	}
	switch name {
	case "start":
		plan.Warmup, plan.Script = 0, announce("all nodes have just started")
		return in.restartAll(ctx)
	case "kill":
		plan.Script = in.strike("is killed", "restarts", in.down((*devcluster.Node).Kill))
	case "power-cut":
		plan.Script = in.strike("loses power", "boots", in.down((*devcluster.Node).CutPower))
	case "freeze":
		plan.Script = in.strike("is frozen", "thaws", freeze)
	case "cut-off":
		plan.Script = in.strike("is cut off from its peers", "is reconnected", in.cutOff)
	case "slow-cpu":
		plan.Script = in.strike("runs for half of the time", "runs freely", stutter)
	case "slow-disk":
		plan.Script = in.strike("has a slow disk", "has a good disk", slowDisk)
		return delayDisk(ctx, in.victim(), 0) // to find out now whether this build can
	case "roll":
		plan.Script = in.roll
	case "sale":
		plan.Surge = bench.Surge{SaleTimes: saleTimes, For: in.cfg.For}
		plan.Script = in.announceSurge("one store is ten times as busy", "the sale is over")
	case "overload":
		plan.Surge = bench.Surge{Rate: overloadTimes * plan.Rate, For: in.cfg.For}
		plan.Script = in.announceSurge("three times the load", "the usual load")
	}
	return nil
}

func (in *Injector) awaitRest(ctx context.Context) error {
	cluster := in.cluster.Load()
	if cluster == nil { // a sale on a cluster that others run
		return nil
	}
	admin := cluster.Admin()
	defer admin.Close()
	if err := admin.AwaitWhole(ctx); err != nil {
		return err
	}
	return admin.AwaitSpread(ctx)
}

func (in *Injector) victim() *devcluster.Node {
	nodes := in.cluster.Load().Nodes()
	return nodes[len(nodes)-1]
}

func announce(stage string) bench.Script {
	return func(ctx context.Context, stages *bench.Stages) error {
		stages.Begin(ctx, 0, stage)
		return nil
	}
}

func (in *Injector) announceSurge(during, after string) bench.Script {
	return func(ctx context.Context, stages *bench.Stages) error {
		stages.Begin(ctx, 0, during)
		stages.Begin(ctx, in.cfg.For, after)
		return nil
	}
}

// harm does something to a node, and returns what undoes it.
type harm func(*devcluster.Node) (heal func() error, err error)

// strike harms one node, heals it later, and times its catching up. The words name those two stages.
func (in *Injector) strike(harmed, healed string, harm harm) bench.Script {
	return func(ctx context.Context, stages *bench.Stages) error {
		victim := in.victim()
		stages.Begin(ctx, 0, "a node "+harmed)
		heal, err := harm(victim)
		if err != nil {
			return err
		}
		inTime := stages.Begin(ctx, in.cfg.For, "it "+healed)
		if err := heal(); err != nil || !inTime {
			return err
		}
		return awaitReady(ctx, victim, stages)
	}
}

// awaitReady leaves the stage without a time if the trial ends first.
func awaitReady(ctx context.Context, n *devcluster.Node, stages *bench.Stages) error {
	switch err := n.AwaitReady(ctx); {
	case err == nil:
		stages.Ready()
	case ctx.Err() == nil:
		return err
	}
	return nil
}

// roll reboots each machine in good order. It gives each an equal part of the trial, or longer if it is not yet ready.
func (in *Injector) roll(ctx context.Context, stages *bench.Stages) error {
	const bootTime = 2 * time.Second
	nodes := in.cluster.Load().Nodes()
	end, _ := ctx.Deadline()
	turn := time.Until(end) / time.Duration(len(nodes))
	for i, n := range nodes {
		if !stages.Begin(ctx, time.Duration(i)*turn, fmt.Sprintf("n%d is rebooted", n.ID())) {
			return nil
		}
		n.StopForReboot()
		n.CutPower()
		time.Sleep(bootTime)
		if err := in.spawn(n); err != nil {
			return err
		}
		if err := awaitReady(ctx, n, stages); err != nil {
			return err
		}
	}
	return nil
}

func (in *Injector) restartAll(ctx context.Context) error {
	cluster := in.cluster.Load()
	for _, n := range cluster.Nodes() {
		n.Kill()
	}
	for _, n := range cluster.Nodes() {
		if err := in.spawn(n); err != nil {
			return err
		}
	}
	return cluster.Init(ctx)
}

func (in *Injector) spawn(n *devcluster.Node) error {
	if in.cfg.Cold {
		if err := n.EvictFiles(); err != nil {
			return err
		}
	}
	return n.Spawn()
}
