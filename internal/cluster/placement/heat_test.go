package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
)

func TestWhichTrafficIsWorthASplit(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	hotKey := func(percent int) func(int) int {
		return func(int) int {
			if random.IntN(100) < percent {
				return 500
			}
			return random.IntN(1000)
		}
	}
	for _, c := range []struct {
		name     string
		key      func(i int) int
		from, to int // where the split may be; nowhere if both are zero
	}{
		{"uniform", func(int) int { return random.IntN(1000) }, 400, 600},
		{"crowded at the end", func(int) int { return 999 - random.IntN(1+random.IntN(100)) }, 970, 990},
		{"two hot keys", func(i int) int { return 100 + i%2*700 }, 800, 800},
		{"a warm key", hotKey(30), 500, 510},
		{"a hot key", hotKey(90), 0, 0},
		{"only one key", hotKey(100), 0, 0},
		{"ascending", func(i int) int { return i + random.IntN(50) }, 0, 0},
		{"descending", func(i int) int { return 999 - i }, 0, 0},
	} {
		var samples [2][]string
		for i := range 512 {
			samples[i/256] = append(samples[i/256], fmt.Sprintf("%03d", c.key(i)))
		}
		key := Halve(keyspace.Span{}, samples[0])
		splits := key != "" && Divides(keyspace.Span{}, key, samples[1])
		if splits != (c.to > 0) || splits && (key < fmt.Sprintf("%03d", c.from) || key > fmt.Sprintf("%03d", c.to)) {
			t.Errorf("%s: splits=%v at %q", c.name, splits, key)
		}
	}
}

func TestABusyClusterIsNotHot(t *testing.T) {
	v := viewOf(nil, Copyset{1, 2, 3})
	for _, n := range v.Nodes {
		n.Led[Rate] = 100_000
	}
	if b := NewBalancer(v); b.Hot(2000, 500) || !b.Hot(20_000, 500) {
		t.Error("a range should be hot only if it stands out")
	}
}

func TestOnlySteadyTrafficIsCutIntoManyPieces(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for name, c := range map[string]struct {
		key         func(i int) int
		least, most int
	}{
		"uniform":             {func(int) int { return random.IntN(1000) }, 12, 12},
		"half on one key":     {func(i int) int { return max(i%2*500, (i+1)%2*random.IntN(1000)) }, 6, 8},
		"two hot keys":        {func(i int) int { return 100 + i%2*700 }, 2, 2},
		"a sweep that crawls": {func(i int) int { return i/3 + random.IntN(500) }, 2, 2},
	} {
		samples := make([][]string, 4)
		for i := range 512 {
			samples[i/128] = append(samples[i/128], fmt.Sprintf("%03d", c.key(i)))
		}
		pieces, sum := Cut(keyspace.Span{}, samples, Halve(keyspace.Span{}, samples[0]), 12), 0.0
		for i, p := range pieces {
			sum += p.Share
			if p.Share <= 0 || i > 0 && p.Start <= pieces[i-1].Start {
				t.Errorf("%s: piece %d of %v", name, i, pieces)
			}
		}
		if len(pieces) < c.least || len(pieces) > c.most || math.Abs(sum-1) > 1e-9 {
			t.Errorf("%s: %v", name, pieces)
		}
	}
}

func TestTrafficThatIsPassingAKeyDrifts(t *testing.T) {
	drifts := func(percentsBelow ...int) bool {
		var samples [][]string
		for _, n := range percentsBelow {
			samples = append(samples, append(slices.Repeat([]string{"a"}, n), slices.Repeat([]string{"z"}, 100-n)...))
		}
		return Drifts(keyspace.Span{}, "m", samples)
	}
	if sweep, steady := drifts(45, 61, 44, 27), drifts(25, 35, 22, 30); !sweep || steady {
		t.Errorf("that a sweep drifts is %v, and that steady traffic does is %v", sweep, steady)
	}
}
