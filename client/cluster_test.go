package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

func startCluster(t *testing.T, splits ...string) (*devcluster.Cluster, *client.Client) {
	cluster := devtest.Start(t, devcluster.Config{})
	c, err := client.Dial(t.Context(), cluster.Addrs(), client.WithTimeout(2*time.Minute))
	check(t, err)
	t.Cleanup(func() { c.Close() })
	split(t, cluster, splits...) // behind the client's back
	return cluster, c
}

func split(t *testing.T, cluster *devcluster.Cluster, keys ...string) {
	operator := cluster.Admin()
	defer operator.Close()
	check(t, operator.Split(t.Context(), keys))
}

func TestEveryCommandOnARealCluster(t *testing.T) {
	_, c := startCluster(t, "m", "t")
	type result = client.Result
	large := bytes.Repeat([]byte("v"), command.MaxValueBytes)
	for i, step := range []struct {
		op   client.Op
		want result
		err  error
	}{
		{op: client.StockGet("s")},
		{op: client.StockAdd("s", 10, "a"), want: result{N: 10}},
		{op: client.StockAdd("s", 10, "a"), want: result{N: 10}},
		{op: client.StockAdd("s", 11, "a"), err: client.ErrConflict},
		{op: client.Reserve("s", "h1", 4, time.Hour), want: result{N: 6}},
		{op: client.Reserve("s", "h2", 7, time.Hour), err: client.ErrInsufficient},
		{op: client.Reserve("s", "h3", 0, time.Hour), err: client.ErrInvalid},
		{op: client.StockSetIf("s", 20, "", 9), err: client.ErrMismatch},
		{op: client.StockSetIf("s", 20, "", 10)},
		{op: client.StockGet("s"), want: result{Stock: client.Stock{OnHand: 20, Held: 4}}},
		{op: client.Extend("s", "h1", 2*time.Hour)},
		{op: client.Extend("s", "h1", 0), err: client.ErrInvalid},
		{op: client.StockDelete("s", ""), err: client.ErrInsufficient},
		{op: client.Commit("s", "h1")},
		{op: client.Extend("s", "h1", time.Hour), err: client.ErrCommitted},
		{op: client.Release("s", "h1"), err: client.ErrCommitted},
		{op: client.Commit("s", "h2"), err: client.ErrNoHold},
		{op: client.Release("s", "h4")},
		{op: client.Reserve("s", "h4", 1, time.Hour), err: client.ErrReleased},
		{op: client.Reserve("s", "h5", 2, time.Hour), want: result{N: 14}},
		{op: client.Get("s"), err: client.ErrWrongType},
		{op: client.StockAdd("u", 1, ""), want: result{N: 1}},
		{op: client.StockDelete("u", "")},

		{op: client.Get("a")},
		{op: client.SetIf("a", []byte("1"), client.IfPresent())},
		{op: client.SetIf("a", []byte("1"), client.IfAbsent()), want: result{Found: true}},
		{op: client.Increment("a", 2), want: result{N: 3}},
		{op: client.SetIf("a", large, client.IfEqual([]byte("3"))), want: result{Found: true}},
		{op: client.SetIf("a", large, client.IfEqual(large)), want: result{Found: true}},
		{op: client.Get("a"), want: result{Found: true, Value: large}},
		{op: client.Increment("a", 1), err: client.ErrNotInteger},
		{op: client.Set("y", nil), want: result{Found: true}},
		{op: client.Set("z", large), want: result{Found: true}},
		{op: client.Delete("y"), want: result{Found: true}},
		{op: client.Exists("y")},
	} {
		got, err := c.Do(t.Context(), step.op)
		want := step.want
		if !errors.Is(err, step.err) || got.Found != want.Found || got.N != want.N || got.Stock != want.Stock || !bytes.Equal(got.Value, want.Value) {
			t.Fatalf("step %d: got %.20v, %v; want %.20v, %v", i, got, err, want, step.err)
		}
	}
	var listed []string
	for row, err := range c.Scan(t.Context(), "", "", 0) {
		check(t, err)
		listed = append(listed, row.Key)
	}
	for hold, err := range c.Holds(t.Context(), "s", "", 0) {
		check(t, err)
		listed = append(listed, hold.Hold)
	}
	if !slices.Equal(listed, []string{"a", "s", "z", "h5"}) {
		t.Fatalf("listed %q", listed)
	}
}

// Increments have no id of the caller's, so only the client's own tokens keep them from applying twice.
func TestIncrementsApplyOnceWhileNodesFail(t *testing.T) {
	const keys, writersPerKey, betweenFaults = 16, 8, 20
	key := func(k int) string { return fmt.Sprintf("k%02d", k) }
	cluster, c := startCluster(t, key(4), key(8), key(12))

	var (
		writers sync.WaitGroup
		stop    atomic.Bool
		counts  [keys * writersPerKey]atomic.Int64
		answers [keys][writersPerKey][]int64
		longest [keys * writersPerKey]time.Duration
	)
	finish := func() {
		stop.Store(true)
		writers.Wait()
	}
	defer finish()
	for w := range keys * writersPerKey {
		writers.Go(func() {
			for mine := &answers[w%keys][w/keys]; !stop.Load(); counts[w].Add(1) {
				started := time.Now()
				n, err := c.Increment(t.Context(), key(w%keys), 1)
				if err != nil {
					t.Error(err)
					return
				}
				*mine, longest[w] = append(*mine, n), max(longest[w], time.Since(started))
			}
		})
	}
	// Every writer must get on, those whose leader has just failed included.
	progress := func() {
		for w := range counts {
			counts[w].Store(0)
		}
		for w := range counts {
			for counts[w].Load() < betweenFaults {
				time.Sleep(10 * time.Millisecond)
				if t.Failed() {
					t.FailNow()
				}
			}
		}
	}
	for i, node := range cluster.Nodes() {
		progress()
		node.Kill()
		progress()
		check(t, node.Start(t.Context()))
		split(t, cluster, key(4*i+2))
	}
	for _, node := range cluster.Nodes() { // at least one of them leads something
		progress()
		node.Pause()
		progress()
		node.Resume()
	}
	progress()
	finish()

	for k := range keys {
		got := slices.Concat(answers[k][:]...)
		slices.Sort(got)
		final, err := c.Increment(t.Context(), key(k), 0)
		check(t, err)
		if len(slices.Compact(slices.Clone(got))) != len(got) || final != int64(len(got)) {
			t.Errorf("%s is %d after %d increments, whose answers should all differ", key(k), final, len(got))
		}
	}
	t.Logf("the slowest increment took %v", slices.Max(longest[:]))
}
