// Package fault has the events whose cost `larch bench --fault` measures, one to a trial.
//
// Unlike those of package chaos they come alone, at fixed times and at default settings, so that runs can be compared.
// What is done to a node is defined in package faults.
package fault

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// event adds itself to a trial's plan, and does whatever must come before the trial.
type event func(in *Injector, ctx context.Context, plan *bench.Plan) error

var events = map[string]event{
	"start":     (*Injector).restartAll,
	"kill":      strike(lastNode, "a node is killed", "it restarts", stage.Kill),
	"power-cut": strike(lastNode, "a node loses power", "it boots", stage.Reboot),
	"freeze":    strike(lastNode, "a node is frozen", "it thaws", stage.Pause),
	"cut-off":   strike(lastNode, "a node is cut off from its peers", "it is reconnected", stage.Partition),
	"zone-cut":  strike(lastZone, "a zone is cut off from the others", "it is reconnected", stage.Partition),
	"slow-cpu":  strike(lastNode, "a node runs for half of the time", "it runs freely", stutter),
	"half-cpu":  (*Injector).halveCores,
	"slow-disk": (*Injector).slowDisk,
	"roll":      (*Injector).roll,
	"grow":      (*Injector).grow,
	"sale":      (*Injector).sale,
	"overload":  (*Injector).overload,
	"crowd":     (*Injector).crowd,
	"import":    (*Injector).importRows,
	"export":    chore("an export", "export"),
	"scan":      chore("a scan", "scan"),
	"verify":    chore("verify", "verify"),
	"backup":    (*Injector).backUp,
	"rebuild":   (*Injector).rebuild,

	"region-kill":   strike(lastRegion, "a region is killed", "it restarts", stage.Kill),
	"region-freeze": strike(lastRegion, "a region is frozen", "it thaws", stage.Pause),
	"region-cut":    strike(lastRegion, "a region is cut off from the others", "it is reconnected", stage.Partition),
	"region-deaf":   strike(lastRegion, "a region cannot hear the others", "it hears again", stage.Deafen),
	"region-mute":   strike(lastRegion, "the others cannot hear a region", "they hear it again", stage.Mute),
}

const (
	// patience is for how long a caller retries during these trials, unless the plan says. It then gives up.
	patience = 2 * time.Second
	// recoveryLimit is how long the cluster has, before each trial, to be whole and to spread its leaderships.
	recoveryLimit = 2 * time.Minute
	zones         = 3
)

// Config says which events are to come, and how.
type Config struct {
	Names []string
	// For is how long a fault lasts, from the end of its trial's warm-up.
	For time.Duration
	// Cold has the kernel forget a node's files whenever a fault starts that node.
	Cold bool
	// OverloadRate is offered during an overload. Zero means twice the rate of which the trial's is 60%.
	OverloadRate float64
	// Size is the number of carts in a crowd, or of rows in an import. Zero means the default of each.
	Size int
	// Catalogue is the trial's. A crowd shops in its stores.
	Catalogue bench.Catalogue
}

// Validate checks the names.
func (c Config) Validate() error {
	for _, name := range c.Names {
		if events[name] == nil {
			return fmt.Errorf("there is no fault %q: choose from %s", name, strings.Join(slices.Sorted(maps.Keys(events)), ", "))
		}
	}
	return nil
}

// NeedsRegions reports whether an event strikes a whole region.
func (c Config) NeedsRegions() bool {
	return slices.ContainsFunc(c.Names, func(name string) bool { return strings.HasPrefix(name, "region-") })
}

func (c Config) has(name string) bool { return slices.Contains(c.Names, name) }

// Injector causes events in one local cluster.
type Injector struct {
	cfg     Config
	cluster *devcluster.Cluster // nil for a sale on a cluster that others run
	access  Access
}

// Access is how an operator and an application reach the cluster.
type Access struct {
	Certs string // the folder, if the cluster is a secure one
	Dial  func(context.Context, ...client.Option) (*client.Client, error)
}

// New returns an Injector. A local cluster must be started as it Configures, and then be Attached.
func New(cfg Config) *Injector { return &Injector{cfg: cfg} }

// MostNodes returns how many nodes a cluster that begins with so many will come to have.
func (in *Injector) MostNodes(first int) int {
	for _, name := range in.cfg.Names {
		if name == "grow" {
			first *= 2
		}
	}
	return first
}

// Configure adds what the events need of a cluster. Proxies cost the generator CPU, so only cuts bring them.
func (in *Injector) Configure(cfg *devcluster.Config) {
	if len(in.cfg.Names) == 0 {
		return
	}
	cfg.Relayed = in.cfg.has("cut-off") || in.cfg.has("zone-cut")
	if in.cfg.has("zone-cut") {
		cfg.Zones = zones
	}
	customize := cfg.Customize
	cfg.Customize = func(index int, spec *devcluster.Spec) {
		spec.KeepMarksApart()
		if customize != nil {
			customize(index, spec)
		}
	}
}

// Attach gives the Injector its cluster, once that has started.
func (in *Injector) Attach(cluster *devcluster.Cluster, access Access) {
	in.cluster, in.access = cluster, access
}

// Prepare waits until the cluster is over any earlier event, and adds the named one to a trial's plan.
func (in *Injector) Prepare(ctx context.Context, name string, plan *bench.Plan) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	if in.cluster != nil {
		if err := in.await(ctx, (*adminclient.Client).AwaitWhole, (*adminclient.Client).AwaitSpread); err != nil {
			return fmt.Errorf("waiting for the cluster to be whole and even, before the fault %s: %w", name, err)
		}
	}
	plan.Patience = cmp.Or(plan.Patience, patience)
	return events[name](in, ctx, plan)
}

// await waits for each of some conditions of the cluster in turn.
func (in *Injector) await(ctx context.Context, conditions ...func(*adminclient.Client, context.Context) error) error {
	admin := in.cluster.Admin()
	defer admin.Close()
	for _, await := range conditions {
		if err := await(admin, ctx); err != nil {
			return err
		}
	}
	return nil
}

// timed returns the script of an event that is one piece of work. Its stage shows how long that took, if it ended
// within the trial.
func timed(name string, work func(context.Context) error) bench.Script {
	return func(ctx context.Context, stages *bench.Stages) error {
		stages.Begin(ctx, 0, name)
		if err := noteEnd(ctx, stages, work); err != nil {
			return err
		}
		stages.Begin(ctx, 0, "afterwards")
		return nil
	}
}

// noteEnd does the work of the present stage. It is no error if the trial ends first.
func noteEnd(ctx context.Context, stages *bench.Stages, work func(context.Context) error) error {
	switch err := work(ctx); {
	case err == nil:
		stages.Ready()
	case ctx.Err() == nil:
		return err
	default:
		stages.Unfinished()
	}
	return nil
}
