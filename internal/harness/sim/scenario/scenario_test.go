package scenario

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/network"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/host"
)

// limit is how long a story waits for anything: the time within which a healed cluster must be current.
const limit = 60 * time.Second

func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		if testing.Short() && strings.Contains(path, "failure-2") {
			t.Skip("500 ranges are slow under the race detector")
		}
		t.Parallel()
		tell(t, path, formats.Latest)
		if strings.HasPrefix(filepath.Base(path), "upgrade-") {
			t.Run("from the last release", func(t *testing.T) { tell(t, path, formats.Latest-1) })
		}
	})
}

// tell runs a story. Its clusters are founded in the version called old, unless they name another.
func tell(t *testing.T, path string, old formats.Version) {
	var s *story
	datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
		l := line{t, d}
		if d.Cmd == "cluster" {
			if s != nil {
				s.Close()
			}
			s = newStoryFrom(l, old)
		}
		s.Logf("%s: %s %v", d.Pos, d.Cmd, d.CmdArgs)
		verb := verbs[d.Cmd]
		if verb == nil {
			d.Fatalf(t, "unknown command %s", d.Cmd)
		}
		out := verb(s, l)
		if err := s.Failure(); err != nil {
			d.Fatalf(t, "%v", err)
		}
		if l.HasArg("or") && out == arg(l, "or", "") {
			return d.Expected
		}
		return l.excuse(cmp.Or(out, "ok"))
	})
	s.Close()
}

// excuse lets a line with known-issue=(NAME, OUTPUT) print OUTPUT, and not yet what it should.
func (l line) excuse(out string) string {
	if !l.HasArg("known-issue") {
		return out
	}
	var name, shows string
	l.ScanArgs(l.t, "known-issue", &name, &shows)
	switch want := strings.TrimSpace(l.Expected); out {
	case shows:
		knownissue.Expect(l.t, name, fmt.Errorf("%s: %s, and not %s", l.Pos, out, want))
		return want
	case want:
		knownissue.Expect(l.t, name, nil)
	}
	return out
}

// story is a cluster, and what has been done to it that must be undone.
type story struct {
	*cluster.Cluster
	stamping
	releases   releases
	client     *cluster.Client
	began      time.Duration
	ids        int
	markedStep command.LogicalTime
	background []*string // answers, empty until they come

	mends    []func()
	holds    map[[2]keyspace.NodeID]func()
	unstalls map[*cluster.Machine][]func()
	copies   map[*cluster.Machine]*disk.Disk
}

func newStory(l line) *story { return newStoryFrom(l, formats.Latest) }

func newStoryFrom(l line, old formats.Version) *story {
	releases := chooseReleases(l, old)
	var trace io.Writer
	if testing.Verbose() {
		trace = l.t.Output()
	}
	host := host.DefaultTuning(2, 1<<20)
	host.TrimEntries = arg(l, "trim-entries", host.TrimEntries)
	host.LogBytes = arg(l, "log-bytes", host.LogBytes)
	host.SaveBytes = arg(l, "save-bytes", host.SaveBytes)
	if l.HasArg("compare-saves") { // however few the writes
		host.CompareRangeRate, host.CompareNodeRate = 0, 0
	}
	host.PipelineCommands = arg(l, "pipeline-commands", host.PipelineCommands)
	host.TreeBytes = arg(l, "tree-bytes", host.TreeBytes)
	host.ApplyBytes = arg(l, "apply-bytes", host.ApplyBytes)
	host.SnapshotChunkBytes = arg(l, "chunk-bytes", host.SnapshotChunkBytes)
	host.FollowerPatience = l.duration("follower-patience", host.FollowerPatience)
	host.SavePeriod = l.duration("save-period", host.SavePeriod)
	host.FlushPeriod = l.duration("flush-period", host.FlushPeriod)
	host.IDWindow = l.duration("id-window", host.IDWindow)
	balancing := rebalancer.DefaultTuning()
	balancing.Still, balancing.VerifyPeriod = true, l.duration("verify-period", 0)
	balancing.SplitRate = float64(arg(l, "split-rate", 0))
	balancing.MergeAfter = l.duration("merge-after", 0)
	balancing.SplitBytes = arg(l, "split-bytes", balancing.SplitBytes)
	balancing.ReplaceAfter = l.duration("replace-after", balancing.ReplaceAfter)

	c := cluster.Bootstrap(world.New(arg[uint64](l, "seed", 1), trace), cluster.Config{
		Nodes: arg(l, "nodes", 3), Replicas: arg(l, "replicas", 3), Zones: 1, Host: host, Rebalancer: balancing,
		SegmentBytes: arg[int64](l, "segment-bytes", 64<<10), Conditions: network.Conditions{Delay: time.Millisecond},
		Build: releases.build(l, arg(l, "build", "old")), NewBuild: releases.build(l, "new"),
		RecentLogBytes: arg(l, "recent-log-bytes", 0),
		Latency:        50 * time.Microsecond, SyncTime: time.Millisecond,
	})
	return &story{
		Cluster: c, releases: releases, began: c.Now(), client: c.NewClient(), holds: map[[2]keyspace.NodeID]func(){},
		unstalls: map[*cluster.Machine][]func(){}, copies: map[*cluster.Machine]*disk.Disk{},
	}
}

// line is one command of a story.
type line struct {
	t *testing.T
	*datadriven.TestData
}

func arg[T any](l line, name string, value T) T {
	l.MaybeScanArgs(l.t, name, &value)
	return value
}

func (l line) duration(name string, value time.Duration) time.Duration {
	return l.parseDuration(arg(l, name, value.String()))
}

func (l line) parseDuration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		l.Fatalf(l.t, "%v", err)
	}
	return d
}

func (l line) key() string       { return arg(l, "key", "k") }
func (l line) word(i int) string { return l.CmdArgs[i].Key }

func (s *story) named(name string) *cluster.Machine {
	for _, m := range s.Machines {
		if m.String() == name {
			return m
		}
	}
	return nil
}

// machine returns the node that a line's i-th word names.
func (s *story) machine(l line, i int) *cluster.Machine { return s.named(l.word(i)) }

// rangeID returns the range that a line's key is in. The key "directory" stands for that range.
func (s *story) rangeID(l line) keyspace.RangeID {
	if l.key() == "directory" {
		return keyspace.DirectoryRange
	}
	return s.RangeOf(l.key()).ID
}

// each makes a verb that does something to every node named.
func each(do func(*story, *cluster.Machine)) func(*story, line) string {
	return func(s *story, l line) string {
		for i := range l.CmdArgs {
			do(s, s.machine(l, i))
		}
		return ""
	}
}

// eachFor is like each, for a line whose last word is a duration.
func eachFor(do func(*cluster.Machine, time.Duration)) func(*story, line) string {
	return func(s *story, l line) string {
		last := len(l.CmdArgs) - 1
		for i := range last {
			do(s.machine(l, i), l.parseDuration(l.word(last)))
		}
		return ""
	}
}

func (s *story) show(l line) string {
	id := s.rangeID(l)
	var committed uint64
	for _, m := range s.Machines {
		status, _ := m.Replica(id)
		committed = max(committed, status.Committed)
	}
	var out strings.Builder
	for _, m := range s.Machines {
		switch status, ok := m.Replica(id); {
		case m.Waiting() != nil:
			fmt.Fprintf(&out, "%v: frozen\n", m)
		case m.Member() == nil:
			fmt.Fprintf(&out, "%v: down\n", m)
		case !ok:
			fmt.Fprintf(&out, "%v: no replica\n", m)
		default:
			fmt.Fprintf(&out, "%v: %v %s\n", m, status.Range.Span, standing(status, committed, l))
		}
	}
	return out.String()
}

func standing(s host.Status, committed uint64, l line) string {
	if l.HasArg("uncommitted") { // for stories in which it is luck who has heard of the last commit
		return fmt.Sprint("entries committed nowhere: ", max(s.Last, committed)-committed)
	}
	var words []string
	say := func(is bool, text string) {
		if is {
			words = append(words, text)
		}
	}
	say(len(s.Waiting) > 0, fmt.Sprint("waits for ", s.Waiting))
	say(s.Recovering && len(s.Waiting) == 0, "recovering")
	say(s.Committed < committed, "behind")
	say(s.Applied < s.Committed, "has entries to apply")
	say(l.HasArg("tail") && s.Committed < s.Last, "has uncommitted entries")
	say(len(words) == 0, "current")
	return strings.Join(words, ", ")
}
