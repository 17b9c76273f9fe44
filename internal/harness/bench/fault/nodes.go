package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// This file has the events that happen to nodes.

const (
	// stutterSpell is how long a slow processor stops, and then runs: as in a container with half the CPU that it needs.
	stutterSpell = 50 * time.Millisecond
	// slowSync is added to each sync of a slow disk, which serves one at a time.
	slowSync = 50 * time.Millisecond
	// bootTime is how long a machine is away in a planned reboot.
	bootTime = 2 * time.Second
)

func lastNode(nodes []node) []node { return nodes[len(nodes)-1:] }

func lastZone(nodes []node) []node {
	zone := nodes[len(nodes)-1].Zone
	return slices.DeleteFunc(lastRegion(nodes), func(n node) bool { return n.Zone != zone })
}

func lastRegion(nodes []node) []node {
	region := nodes[len(nodes)-1].Region
	return slices.DeleteFunc(slices.Clone(nodes), func(n node) bool { return n.Region != region })
}

// strike returns the event that harms some nodes, heals them later, and times their catching up.
// The words name those two stages.
func strike(choose func([]node) []node, harmed, healed string, harm func(stage)) event {
	return func(in *Injector, _ context.Context, plan *bench.Plan) error {
		plan.Script = func(ctx context.Context, stages *bench.Stages) error {
			l, victims, healedInTime := &lab{Injector: in, ctx: ctx}, choose(in.cluster.Nodes()), false
			stages.Begin(ctx, 0, harmed)
			harm(stage{Lab: l, Ctx: ctx, Random: rand.New(rand.NewPCG(0, 0)), Victims: victims, Meanwhile: func() {
				healedInTime = stages.Begin(ctx, in.cfg.For, healed)
			}})
			if l.err != nil || !healedInTime {
				return l.err
			}
			return noteEnd(ctx, stages, func(ctx context.Context) error { return awaitReady(ctx, victims) })
		}
		return nil
	}
}

func awaitReady(ctx context.Context, nodes []node) error {
	for _, n := range nodes {
		if err := n.AwaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func stutter(s stage) { s.StutterEvery(stutterSpell) }

// halveCores confines a node to half of its cores, without telling it.
func (in *Injector) halveCores(ctx context.Context, plan *bench.Plan) error {
	victim := lastNode(in.cluster.Nodes())[0]
	cores := strings.Split(victim.CPUs, ",")
	if len(cores) < 2 {
		return errors.New("the fault half-cpu needs nodes that are pinned to two cores or more; slow-cpu does not")
	}
	pin := func(to []string) error {
		out, err := exec.Command("taskset", "-apc", strings.Join(to, ","), strconv.Itoa(victim.PID())).CombinedOutput()
		if err != nil {
			return fmt.Errorf("taskset: %w: %s", err, out)
		}
		return nil
	}
	return strike(lastNode, "a node has half of its cores", "it has them all", func(s stage) {
		s.Lab.Abort(pin(cores[:len(cores)/2]))
		s.Meanwhile()
		s.Lab.Abort(pin(cores))
	})(in, ctx, plan)
}

func (in *Injector) slowDisk(ctx context.Context, plan *bench.Plan) error {
	victim := lastNode(in.cluster.Nodes())[0]
	if err := delayDisk(victim, 0); err != nil { // to find out now whether this build can
		return err
	}
	return strike(lastNode, "a node has a slow disk", "it has a good disk", func(s stage) {
		s.Lab.Abort(delayDisk(victim, slowSync))
		s.Meanwhile()
		s.Lab.Abort(delayDisk(victim, 0))
	})(in, ctx, plan)
}

// delayDisk sets the node's failpoint for syncs.
func delayDisk(n node, delay time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryLimit)
	defer cancel()
	body := strings.NewReader(fmt.Sprintf(`{"Delay": %d}`, delay))
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+n.HTTP+"/failpoints/disk", body)
	if err != nil {
		return err
	}
	request.Close = true // the node may be restarted between two calls
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New("the fault slow-disk needs a larch that was built with -tags failpoints, and no --certs")
	}
	return nil
}

// roll reboots each machine in good order. It gives each an equal part of the trial, or longer if it is not yet ready.
func (in *Injector) roll(_ context.Context, plan *bench.Plan) error {
	plan.Script = func(ctx context.Context, stages *bench.Stages) error {
		l, nodes := &lab{Injector: in, ctx: ctx}, in.cluster.Nodes()
		turn := plan.Duration / time.Duration(len(nodes))
		for i, n := range nodes {
			if l.err != nil || !stages.Begin(ctx, time.Duration(i)*turn, fmt.Sprintf("n%d is rebooted", n.ID())) {
				break
			}
			stage{Lab: l, Ctx: ctx, Victims: []node{n}}.RebootInTurn(func(nodes ...node) {
				l.StopForReboot(nodes...)
				time.Sleep(bootTime)
			})
			l.Abort(noteEnd(ctx, stages, context.Context.Err))
		}
		return l.err
	}
	return nil
}

// restartAll begins the trial as soon as a cluster that was killed serves again.
func (in *Injector) restartAll(ctx context.Context, plan *bench.Plan) error {
	plan.Warmup, plan.Script = 0, func(ctx context.Context, stages *bench.Stages) error {
		stages.Begin(ctx, 0, "all nodes have just started")
		return nil
	}
	l := &lab{Injector: in, ctx: ctx}
	if (stage{Lab: l, Ctx: ctx, Victims: in.cluster.Nodes()}).Kill(); l.err != nil {
		return l.err
	}
	return in.cluster.Init(ctx)
}

// grow doubles the cluster. It has ended once replicas and leaderships are even.
func (in *Injector) grow(_ context.Context, plan *bench.Plan) error {
	count := len(in.cluster.Nodes())
	plan.Script = timed(fmt.Sprintf("%d nodes become %d", count, 2*count), func(ctx context.Context) error {
		var joining errgroup.Group
		for range count {
			joining.Go(func() error {
				_, err := in.cluster.Add(ctx)
				return err
			})
		}
		if err := joining.Wait(); err != nil {
			return err
		}
		return in.await(ctx, (*adminclient.Client).AwaitReplicas, (*adminclient.Client).AwaitSpread)
	})
	return nil
}

// rebuild gives a node an empty disk. It has ended once every range has all its replicas again.
func (in *Injector) rebuild(_ context.Context, plan *bench.Plan) error {
	plan.Script = timed("a node is rebuilt on an empty disk", func(ctx context.Context) error {
		l, victims := &lab{Injector: in, ctx: ctx}, lastNode(in.cluster.Nodes())
		stage{Lab: l, Ctx: ctx, Victims: victims, Meanwhile: func() { l.Abort(os.RemoveAll(victims[0].Data)) }}.Reboot()
		if err := errors.Join(l.err, awaitReady(ctx, victims)); err != nil {
			return err
		}
		return in.await(ctx, (*adminclient.Client).AwaitWhole)
	})
	return nil
}
