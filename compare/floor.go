package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/larchkv/larch/internal/harness/bench"
)

// floorSystem is the command in the folder floor. Its answers mean nothing, so it
// cannot take the checked load, and brings one of its own.
const floorSystem = "floor"

// floorRates, in commands a second, are offered if none were given, since that load does not search.
var floorRates = []float64{25_000, 75_000, 150_000, 300_000, 600_000, 1_200_000}

func (r *run) measureFloor(ctx context.Context, s *site) error {
	addrs, err := freeAddrs(machines)
	if err != nil {
		return err
	}
	nodes := "--nodes=" + strings.Join(addrs, ",")
	for i := range machines {
		if err := s.spawn(fmt.Sprint("floor-", i), i, s.Floor, "node", nodes, fmt.Sprint("--id=", i), "--dir=."); err != nil {
			return err
		}
	}
	rates := s.ratesOf(floorSystem)
	commandsEach := 1.0
	if s.carts() {
		commandsEach = bench.CommandsPerCart
	}
	if len(rates) == 0 {
		for _, commands := range floorRates {
			rates = append(rates, commands/commandsEach)
		}
	}
	cpu := s.watchCPU()
	for _, rate := range rates {
		load := exec.CommandContext(ctx, "taskset", "--cpu-list", s.generator.String(), s.Floor, "load", nodes, "--json",
			fmt.Sprint("--rate=", rate*commandsEach), fmt.Sprint("--warmup=", s.Warmup), fmt.Sprint("--duration=", s.Duration))
		load.Stderr = os.Stderr
		out, err := load.Output()
		if err != nil {
			return fmt.Errorf("the floor's load: %w", err)
		}
		var t bench.Trial
		if err := json.Unmarshal(out, &t); err != nil {
			return err
		}
		busy := cpu.during(t)
		t.Cost = bench.Cost{Servers: machines, ServerCores: busy.Servers, GeneratorCores: busy.Load}
		t.Judge()
		if s.carts() { // it is shown as the carts that so many commands go with
			t.Rate, t.Unit, t.Cost.ServerMicrosPerCart = rate, bench.Carts, t.Cost.ServerMicros*commandsEach
		}
		bench.Printer{To: os.Stdout}.Trial(t)
		r.Report.Trials, r.Busy = append(r.Report.Trials, t), append(r.Busy, busy)
		r.Report.PickBest()
	}
	return nil
}
