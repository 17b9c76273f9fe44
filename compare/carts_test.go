package main

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/cores"
)

// TestMain lets the test binary become an instance of PostgreSQL, as the program does.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == postgresVerb {
		main()
	}
	m.Run()
}

// The shop seldom repeats or changes a cart, so this shows that the peers do all the work that Larch must.
func TestThePeersKeepTheRulesOfCarts(t *testing.T) {
	for name, program := range map[string]string{"redis": "redis-server", "postgres": "psql", "postgres-batched": "psql"} {
		t.Run(name, func(t *testing.T) {
			if _, err := exec.LookPath(program); err != nil {
				t.Skip(err)
			}
			s, to := startSmall(t, name)
			a, b, cart := s.catalogue.Key(0), s.catalogue.Key(1), s.catalogue.StorePrefix(0)+"cart/"
			const hour = 3_600_000
			reserve := func(version, ttl, ofA, ofB int64) command.Command {
				lines := command.AppendLines(nil, command.Line{Key: a, Quantity: ofA}, command.Line{Key: b, Quantity: ofB})
				return command.Command{Op: command.CartReserve, N: version, M: ttl, Value: string(lines)}
			}
			commit := func(version int64) command.Command { return command.Command{Op: command.CartCommit, N: version} }
			extend, release := command.Command{Op: command.CartExtend, M: hour}, command.Command{Op: command.CartRelease}
			for i, step := range []struct {
				after       time.Duration
				cart        string
				command     command.Command
				code        command.Code
				short, left string // the lines that are short; the counts of both keys afterwards
			}{
				{0, "1", reserve(1, hour, 2, 3), command.OK, "[]", "5/2 5/3"},
				{0, "1", reserve(1, hour, 2, 2), command.Conflict, "[]", "5/2 5/3"},
				{0, "1", reserve(2, hour, 1, 6), command.Insufficient, fmt.Sprintf("[{2 %s 5}]", b), "5/2 5/3"},
				{0, "1", commit(2), command.Mismatch, "[]", "5/2 5/3"},
				{0, "1", reserve(3, hour, 1, 4), command.OK, "[]", "5/1 5/4"},
				{0, "1", reserve(2, hour, 1, 6), command.Mismatch, "[]", "5/1 5/4"},
				{0, "1", commit(3), command.OK, "[]", "4/0 1/0"},
				{0, "1", release, command.Committed, "[]", "4/0 1/0"},
				{0, "2", extend, command.NoHold, "[]", "4/0 1/0"},
				{0, "2", release, command.OK, "[]", "4/0 1/0"},
				{0, "2", reserve(1, hour, 1, 1), command.Released, "[]", "4/0 1/0"},
				{0, "3", reserve(1, 2000, 1, 1), command.OK, "[]", "4/1 1/1"},
				{4 * time.Second, "3", commit(1), command.Expired, "[]", "4/0 1/0"},
				{0, "4", reserve(1, 2000, 1, 1), command.OK, "[]", "4/1 1/1"},
				{0, "4", extend, command.OK, "[]", "4/1 1/1"},
				{4 * time.Second, "4", release, command.OK, "[]", "4/0 1/0"},
				{0, "4", commit(1), command.Released, "[]", "4/0 1/0"},
			} {
				time.Sleep(step.after)
				for _, res := range sendTogether(t, to, step.command, cart+step.cart, cart+step.cart, cart+step.cart) {
					counts := sendTogether(t, to, command.Command{Op: command.StockGet}, a, b)
					left := fmt.Sprintf("%d/%d %d/%d", counts[0].N, counts[0].Held, counts[1].N, counts[1].Held)
					if short := fmt.Sprint(res.Shortages(&step.command)); res.Code != step.code || short != step.short || left != step.left {
						t.Fatalf("step %d was answered %v %s, and left %s", i, res.Code, short, left)
					}
				}
			}
		})
	}
}

// startSmall starts a system on the cores that the test has, with five units of each of two keys.
func startSmall(t *testing.T, name string) (*site, bench.Target) {
	all, err := cores.Divide(0, 0)
	must(t, err)
	settings := &settings{Profile: bench.Larchmont, RedisShards: 2, MemoryMiB: 64, IDWindow: time.Hour}
	s, err := newSite(settings, cores.Plan{Servers: []cores.Set{all.Load, all.Load, all.Load}})
	must(t, err)
	t.Cleanup(s.close)
	s.catalogue = bench.LarchmontCatalogue("", 10_000, 0)
	to, err := settings.system(name).start(t.Context(), s)
	must(t, err)
	rows := []client.Count{{Key: s.catalogue.Key(0), OnHand: 5}, {Key: s.catalogue.Key(1), OnHand: 5}}
	must(t, to.(bench.Loader).LoadBlock(t.Context(), rows))
	return s, to
}

// sendTogether sends the same command to each of some keys, all at once.
func sendTogether(t *testing.T, to bench.Target, c command.Command, keys ...string) (results []command.Result) {
	answered := make(chan struct{}, len(keys))
	var calls []*command.Call
	for _, key := range keys {
		calls = append(calls, &command.Call{
			Request: command.Request{Key: key, Commands: []command.Command{c}},
			Caller:  command.CallerFunc(func(*command.Call) { answered <- struct{}{} }),
		})
	}
	to.Submit(calls)
	for range calls {
		<-answered
	}
	for _, call := range calls {
		if call.Status != command.Done {
			t.Fatalf("%s got no answer: %s", call.Key, call.Reason)
		}
		results = append(results, call.Results[0])
	}
	return results
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
