package sim

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
)

func TestOneSeedGivesOneTrace(t *testing.T) {
	t.Parallel()
	seeds := uint64(10)
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		var first, second bytes.Buffer
		traced, again, untraced := Run(seed, &first), Run(seed, &second), Run(seed, nil)
		if traced.Digest != again.Digest || traced.Digest != untraced.Digest {
			t.Errorf("seed %d has digests %x, %x and, without a trace, %x", seed, traced.Digest, again.Digest, untraced.Digest)
		}
		a, b := strings.Split(first.String(), "\n"), strings.Split(second.String(), "\n")
		for i := range min(len(a), len(b)) {
			if a[i] != b[i] {
				t.Fatalf("seed %d parts ways at line %d:\n%s\n%s", seed, i+1, a[i], b[i])
			}
		}
	}
}

func TestBatch(t *testing.T) {
	if testing.Short() {
		t.Skip("a batch large enough to reach every rare event is slow under the race detector")
	}
	// Any change of the code draws every seed anew. The rarest events come in about one seed of twenty, so fewer than one
	// batch in a thousand misses one by chance. If one is missed, the simulator's reach has shrunk: see aims.go.
	var seeds []uint64
	for seed := range uint64(200) {
		seeds = append(seeds, seed+1)
	}
	batch := new(Batch)
	runAll(t, batch, seeds)
	batch.Print(t.Output())
	if err := batch.Err(); err != nil {
		t.Error(err)
	}
	if batch.Commands < minCommands*batch.Seeds || batch.Faults < 5*batch.Seeds || batch.Restores < 2*batch.Seeds {
		t.Error("the seeds have become too easy")
	}
}

// TestBatch has three of the nine pairings.
func TestEverySizeOfPoolMeetsEverySizeOfRing(t *testing.T) {
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	var seeds []uint64
	for i := range uint64(6) {
		seeds = append(seeds, pairingSeeds+i, 2*pairingSeeds+i)
	}
	runAll(t, new(Batch), seeds)
}

func TestSeedsThatOnceFailed(t *testing.T) {
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	list, err := os.ReadFile("testdata/failed-seeds")
	if err != nil {
		t.Fatal(err)
	}
	var seeds []uint64
	for line := range strings.Lines(string(list)) {
		numbers, _, _ := strings.Cut(line, "#")
		for number := range strings.FieldsSeq(numbers) {
			seed, err := strconv.ParseUint(number, 10, 64)
			if err != nil {
				t.Fatal(err)
			}
			seeds = append(seeds, seed)
		}
	}
	runAll(t, new(Batch), seeds)
}

// runAll counts the goroutines of the whole process, so a test that calls it must not be parallel.
func runAll(t *testing.T, batch *Batch, seeds []uint64) {
	lanes := max(4, runtime.GOMAXPROCS(0)/2)
	results, goroutines := make([]Result, len(seeds)), runtime.NumGoroutine()
	var running sync.WaitGroup
	for lane := range lanes {
		running.Go(func() {
			for i := lane; i < len(seeds); i += lanes {
				results[i] = Run(seeds[i], nil)
			}
		})
	}
	running.Wait()
	for _, r := range results {
		batch.Add(r)
		if r.Failure != "" {
			t.Errorf("%s fails %s", replayCommand(r.Seed), r.Failure)
		}
	}
	if !t.Failed() {
		awaitGoroutines(t, goroutines)
	}
}

// replayCommand returns what runs a seed as this build does. make sim has the invariants, with which an upgrade changes
// what the nodes write, and so the run.
func replayCommand(seed uint64) string {
	if rehearses(seed) && !formats.Rehearsing {
		return fmt.Sprint("go run ./internal/harness/sim/cmd/sim seed ", seed)
	}
	return fmt.Sprint("make sim SEED=", seed)
}

// awaitGoroutines fails if seeds have left any behind, since each would keep its whole world in memory.
func awaitGoroutines(t *testing.T, most int) {
	for deadline := time.Now().Add(10 * time.Second); runtime.NumGoroutine() > most; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			_ = pprof.Lookup("goroutine").WriteTo(t.Output(), 1)
			t.Fatal("the seeds have left goroutines behind")
		}
	}
}
