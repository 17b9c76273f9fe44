package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/harness/sim"
)

type spanCmd struct {
	From        uint64 `default:"1" help:"The first seed."`
	Count       uint64 `default:"1000" help:"How many seeds."`
	Processes   int    `help:"How many to run at once; by default, one a core."`
	MaxFailures int    `default:"10" help:"Stop after this many."`

	taken uint64
	mu    sync.Mutex
	batch sim.Batch
	cpu   time.Duration
}

// Run uses processes and not goroutines, so that a seed which hangs, or panics inside Pebble, ends only itself.
func (c *spanCmd) Run() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var workers sync.WaitGroup
	for range cmp.Or(c.Processes, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for c.serve(self) {
			}
		})
	}
	workers.Wait()
	c.batch.Print(os.Stdout)
	fmt.Printf("%.3f core-seconds a seed; %.0f simulated seconds a core-second.\n",
		c.cpu.Seconds()/float64(c.batch.Seeds), c.batch.Elapsed.Seconds()/c.cpu.Seconds())
	return c.batch.Err()
}

// serve feeds seeds to one process until one fails, and reports whether any may be left.
func (c *spanCmd) serve(self string) bool {
	var stderr bytes.Buffer
	child := exec.Command(self, "work")
	child.Env, child.Stderr = append(os.Environ(), "GOMAXPROCS=1"), &stderr
	in, _ := child.StdinPipe() // these fail only for want of descriptors, and then so does Start
	out, _ := child.StdoutPipe()
	if err := child.Start(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	end := sync.OnceFunc(func() {
		in.Close()
		_ = child.Wait() // what matters is in the results
		c.mu.Lock()
		defer c.mu.Unlock()
		c.cpu += child.ProcessState.UserTime() + child.ProcessState.SystemTime()
	})
	defer end()
	results := json.NewDecoder(out)
	for {
		seed, ok := c.next()
		if !ok {
			return false
		}
		fmt.Fprintln(in, seed)
		r := sim.Result{Seed: seed}
		if results.Decode(&r) != nil {
			end()
			r.Failure = "with its process: " + stderr.String()
		}
		c.add(r)
		if r.Failure != "" {
			return true
		}
	}
}

func (c *spanCmd) next() (seed uint64, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.taken++
	return c.From + c.taken - 1, c.taken <= c.Count && len(c.batch.Failed) < c.MaxFailures
}

func (c *spanCmd) add(r sim.Result) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.batch.Add(r)
	if r.Failure != "" {
		headline, _, _ := strings.Cut(r.Failure, "\n")
		fmt.Printf("seed %d failed %s\n    replay it with: make sim SEED=%d\n", r.Seed, headline, r.Seed)
	}
	if c.batch.Seeds%10_000 == 0 {
		fmt.Printf("%d seeds done\n", c.batch.Seeds)
	}
}
