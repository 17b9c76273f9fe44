package chaos

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/check"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

func mustPass(t *testing.T, cfg Config) {
	t.Helper()
	// Not t.TempDir: what a failed run leaves is the means to study it.
	dir, err := os.MkdirTemp("", "larch-chaos-")
	if err != nil {
		t.Fatal(err)
	}
	cfg.Dir, cfg.Progress = dir, t.Output()
	report, err := Run(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	if !report.Passed {
		t.Fatalf("see %s:\n%v", dir, report.Err())
	}
	os.RemoveAll(dir)
}

func TestShortRun(t *testing.T) {
	mustPass(t, Config{
		Binary: devtest.Binary(t), Nodes: 4, Seed: 1, Duration: 30 * time.Second, Round: 20 * time.Second,
		Rate: 1000, Splits: 2, IDWindow: 6 * time.Second, AtLeast: Counts{Faults: 4, Splits: 5},
	})
}

func TestAttachedRun(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Config{})
	victim, revived := cluster.Node(1), make(chan error, 1)
	time.AfterFunc(3*time.Second, func() { revived <- victim.Restart(t.Context()) })
	mustPass(t, Config{
		Addrs: cluster.Addrs(), Seed: 1, Duration: 8 * time.Second, Round: 5 * time.Second,
		Rate: 1000, Splits: 2, IDWindow: 10 * time.Minute,
	})
	if err := <-revived; err != nil {
		t.Error(err)
	}
}

func TestDoctoredClustersFail(t *testing.T) {
	a, b := command.Item{Key: "a", Value: "x"}, command.Item{Key: "b", Stock: true, N: 5}
	rows := []command.Item{a, b}
	led := func(leader keyspace.NodeID, applied uint64) []adminclient.Range {
		return []adminclient.Range{{ID: 7, Start: "m", Leader: leader, Replicas: []adminclient.Replica{
			{Node: 1, Commit: 9, Applied: 9}, {Node: 2, Commit: 9, Applied: applied},
		}}}
	}
	differences := func(got, want []command.Item) error { return newInventory(want).compare(got, 0, 0) }
	unsettled := func() *inventory {
		v := newInventory(rows)
		v.unsettled["a"] = &unsettledKey{until: 4, history: []check.Op{
			{Key: "a", Command: command.Command{Op: command.Set, Value: "x"}, Status: command.Done, Result: command.Result{Found: true}, Return: 1},
			{Key: "a", Command: command.Command{Op: command.Set, Value: "y"}, Status: command.Unknown, Call: 2, Return: 3},
		}}
		return v
	}
	late := unsettled()
	lag := func(ranges []adminclient.Range) error {
		return laggards(ranges, map[keyspace.RangeID]uint64{}, func(keyspace.NodeID) bool { return false })
	}
	for _, c := range []struct {
		err  error
		want string
	}{
		{differences(rows, rows), ""},
		{differences(rows[:1], rows), `"b" is lost`},
		{differences([]command.Item{a, a, b}, rows), `"a" is there twice`},
		{differences([]command.Item{a, {Key: "b", Stock: true, N: 4}}, rows), `"b" was 5`},
		{late.compare([]command.Item{{Key: "a", Value: "y"}, b}, 5, 6), ""},
		{late.compare(rows, 7, 8), `"a" was 0 "y"`},
		{unsettled().compare(rows, 5, 6), ""},
		{unsettled().compare(rows[1:], 5, 6), string(check.Linearizable)},
		{unsettled().compare([]command.Item{{Key: "a", Value: "z"}, b}, 5, 6), string(check.Linearizable)},
		{missingSplits(led(1, 9), []string{"m"}), ""},
		{missingSplits(led(1, 9), []string{"n"}), `no range starts at "n"`},
		{lag(led(1, 9)), ""},
		{lag(led(1, 8)), "r7 on n2 has applied 8 of 9"},
		{lag(led(0, 9)), "r7 has no leader"},
	} {
		if (c.err == nil) != (c.want == "") || c.err != nil && !strings.Contains(c.err.Error(), c.want) {
			t.Errorf("got %v, want %q", c.err, c.want)
		}
	}
}

func TestAQuietRunFails(t *testing.T) {
	report := newLedger(Config{AtLeast: Counts{Snapshots: 1}}).conclude()
	if report.Passed || report.Of(Completed).Kept() || report.Of(check.Conserved).Kept() {
		t.Errorf("got %v", report.Err())
	}
}

func TestAMendedMismatchStillFails(t *testing.T) {
	l := newLedger(Config{})
	l.countEvent(observe.ChecksumMismatch, 1)
	if l.passing() {
		t.Error("it passes")
	}
}

func TestReportShowsAViolation(t *testing.T) {
	history := []check.Op{
		{Key: "k", Command: command.Command{Op: command.Set, Value: "x"}, Result: command.Result{Found: true}, Call: 1, Return: 2},
		{Key: "k", Command: command.Command{Op: command.Get}, Call: 3, Return: 4},
	}
	dir := t.TempDir()
	l := newLedger(Config{Dir: dir})
	l.beginFault("kill", "n1")()
	l.addRound(history, check.History(history, check.Options{}))
	l.conclude()
	if err := l.save(); err != nil {
		t.Fatal(err)
	}
	for file, want := range map[string]string{
		PageFile: `href="violation-1.html"`, jsonFile: `"passed": false`, historyFile: "GET → nil", "violation-1.html": "GET",
	} {
		if text, err := os.ReadFile(filepath.Join(dir, file)); !strings.Contains(string(text), want) {
			t.Errorf("%s lacks %q (%v)", file, want, err)
		}
	}
}
