// Command sim runs the simulator: one seed with its trace, or a span of seeds on
// several processes. It needs nothing but itself, so it can be copied to other machines.
package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larchkv/larch/internal/harness/sim"
)

// hangLimit is how much real time a seed gets before it is taken to have hung.
const hangLimit = 2 * time.Minute

func main() {
	var cli struct {
		Seed seedCmd `cmd:"" help:"Run one seed and print its trace."`
		Span spanCmd `cmd:"" help:"Run many seeds and sum them up."`
		Work workCmd `cmd:"" hidden:""`
	}
	ctx := kong.Parse(&cli, kong.Name("sim"), kong.Description("Larch's deterministic simulator."))
	ctx.FatalIfErrorf(ctx.Run())
}

type seedCmd struct {
	Seed uint64 `arg:""`
}

func (c *seedCmd) Run() error {
	defer watch().Stop()
	r := sim.Run(c.Seed, os.Stdout)
	if r.Failure != "" {
		fmt.Printf("seed %d failed %s\n", r.Seed, r.Failure)
		return errors.New("the seed failed")
	}
	fmt.Printf("seed %d passed: %d commands, %d faults, digest %016x\n", r.Seed, r.Commands, r.Faults, r.Digest)
	return nil
}

// watch ends the process, with every stack, if a seed hangs: a task that waits for another does that.
func watch() *time.Timer {
	return time.AfterFunc(hangLimit, func() {
		debug.SetTraceback("all")
		panic("the seed hangs")
	})
}

// workCmd is one of a span's processes. It answers each seed on its input with a Result.
type workCmd struct{}

func (workCmd) Run() error {
	// A seed's live heap is small and its garbage is not, so without this the collector would never rest.
	ballast := make([]byte, 100<<20)
	defer runtime.KeepAlive(ballast)
	in, out := json.NewDecoder(bufio.NewReader(os.Stdin)), json.NewEncoder(os.Stdout)
	for seed := uint64(0); in.Decode(&seed) == nil; {
		timer := watch()
		r := sim.Run(seed, nil)
		timer.Stop()
		if err := out.Encode(r); err != nil || r.Failure != "" {
			return err // a failed seed leaves its nodes open
		}
		// What is in a sync.Pool may still point into this seed's world. Were it used again, each world
		// would keep the one before it. Two collections empty the pools.
		runtime.GC()
		runtime.GC()
	}
	return nil
}
