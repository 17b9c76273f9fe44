package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/multiraft/dormant"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// fleet builds a survey of a cluster of five nodes.
type fleet map[keyspace.NodeID]*Report

func newFleet(present ...keyspace.NodeID) fleet {
	plan := directory.BootstrapPlan{Settings: directory.Settings{Replicas: 3}}
	for id := range keyspace.NodeID(5) {
		plan.Nodes = append(plan.Nodes, directory.Node{ID: id + 1, Addr: fmt.Sprint("n", id+1)})
	}
	in := wire.Read(plan.Append(nil))
	in.Fixed()
	records, f := wire.ReadList(&in, command.ReadRecord), fleet{}
	for _, id := range present {
		f[id] = &Report{Cluster: 7, Node: plan.Nodes[id-1], Running: true, Uptime: time.Hour, Records: records}
	}
	f.serve(describe(keyspace.DirectoryRange, 1, "", "", present...))
	return f
}

// describe returns a range whose replica ids are their nodes'.
func describe(id keyspace.RangeID, epoch uint64, start, end string, voters ...keyspace.NodeID) *keyspace.Descriptor {
	d := &keyspace.Descriptor{ID: id, Epoch: epoch, Span: keyspace.Span{Start: start, End: end}, NextReplica: 6}
	for _, node := range voters {
		d.Members = append(d.Members, keyspace.Member{Replica: keyspace.ReplicaID(node), Node: node})
	}
	return d
}

func (f fleet) hold(node keyspace.NodeID, d *keyspace.Descriptor, term, index uint64) *Holding {
	r := f[node]
	r.Holdings = append(r.Holdings, Holding{Holding: dormant.Holding{
		Range: d, Latest: d, Replica: keyspace.ReplicaID(node), End: raftlog.EntryID{Index: index, Term: term},
	}})
	return &r.Holdings[len(r.Holdings)-1]
}

func (h *Holding) waits(recovery raftlog.Recovery) { h.Recovery, h.Waiting = recovery, true }

func (f fleet) serve(d *keyspace.Descriptor) {
	for _, m := range d.Members {
		if f[m.Node] != nil {
			f.hold(m.Node, d, 9, 90).Leading = true
		}
	}
}

func (f fleet) Survey() (s Survey, _ error) {
	for _, r := range f {
		sent, err := DecodeReport(r.Append(nil))
		if err != nil {
			return s, err
		}
		s.Reports = append(s.Reports, sent)
	}
	return s, nil
}

func (f fleet) propose(o Options) (*Proposal, error) {
	s, err := f.Survey()
	if err != nil {
		return nil, err
	}
	s.watched = time.Hour
	return propose(s, o, Head{Cluster: 99, Lineage: keyspace.NewLineage(1, 0)})
}

func summarize(p *Proposal, err error) string {
	switch {
	case err != nil:
		return err.Error()
	case len(p.Strays) > 0:
		return "freezes " + Names(nodesOf(p.Strays))
	case p.Plan == nil:
		return fmt.Sprintf("excuses %v; %v", p.Excuses, p.Obstacle)
	}
	var parts []string
	for _, d := range p.Plan.Kept {
		parts = append(parts, fmt.Sprint("keeps r", d.ID))
	}
	for _, f := range p.Plan.Founded[1:] {
		var on []keyspace.NodeID
		for _, m := range f.Range.Members {
			on = append(on, m.Node)
		}
		parts = append(parts, fmt.Sprintf("%s %v from r%d on %v",
			[...]string{"copies", "risks", "empties"}[f.Loss], f.Range.Span, f.From, on))
	}
	return strings.Join(parts, "; ") + "."
}

func TestProposals(t *testing.T) {
	whole := describe(2, 1, "", "", 1, 2, 3)
	left, right := describe(2, 2, "", "m", 1, 2, 3), describe(3, 2, "m", "", 1, 2, 3)
	for name, c := range map[string]struct {
		present []keyspace.NodeID
		build   func(fleet)
		options Options
		want    string // the beginning of the summary
	}{
		"a majority serves": {
			present: []keyspace.NodeID{1, 2}, build: func(f fleet) { f.serve(whole) }, want: "excuses []; <nil>",
		},
		"a majority waits": {present: []keyspace.NodeID{1, 2}, want: "excuses [{2 3 3}]; <nil>", build: func(f fleet) {
			f.hold(1, whole, 1, 5)
			f.hold(2, whole, 1, 5).waits(raftlog.Unverified)
		}},
		"a copy is no part of a majority": {present: []keyspace.NodeID{1, 2},
			want: `risks ["", end) from r2 on [1 2].`, build: func(f fleet) {
				f.hold(1, whole, 1, 5)
				f.hold(2, whole, 1, 5).waits(raftlog.Amnesiac)
			}},
		"nor is a disk that was restored": {present: []keyspace.NodeID{1, 2}, options: Options{Restored: true},
			want: `risks ["", end) from r2 on [1].`, build: func(f fleet) {
				f.hold(1, whole, 1, 6)
				f.hold(2, whole, 1, 5).waits(raftlog.Unverified)
			}},
		"a later term beats a longer log": {present: []keyspace.NodeID{1, 2},
			want: `risks ["", end) from r2 on [2].`, build: func(f fleet) {
				f.hold(1, whole, 1, 9).waits(raftlog.Amnesiac)
				f.hold(2, whole, 2, 5).waits(raftlog.Amnesiac)
			}},
		"only an excuse is wanted": {present: []keyspace.NodeID{1}, options: Options{OnlyExcuse: true},
			want: "excuses []; no majority is left of r2", build: func(f fleet) {
				f.hold(1, whole, 1, 5)
			}},
		"a change at the end of the log takes the majority away": {present: []keyspace.NodeID{1, 2},
			want: `risks ["", end) from r2 on [1].`, build: func(f fleet) {
				f.hold(1, whole, 1, 6).Latest = describe(2, 2, "", "", 1, 2, 3, 4)
				f.hold(2, whole, 1, 5).waits(raftlog.Unverified)
			}},
		"a child that lives keeps its keys, and those beyond it go back": {
			present: []keyspace.NodeID{1, 4, 5},
			want:    `keeps r3; risks ["", "m") from r2 on [1]; risks ["t", end) from r2 on [1].`,
			build: func(f fleet) {
				f.hold(1, whole, 1, 5)
				f.serve(describe(3, 9, "m", "t", 2, 4, 5))
			},
		},
		"a replica that was removed is better than none": {present: []keyspace.NodeID{1, 4, 5},
			want: `keeps r2; risks ["m", end) from r2 on [1].`, build: func(f fleet) {
				f.hold(1, whole, 1, 5)
				f.serve(describe(2, 9, "", "m", 2, 4, 5))
			}},
		"a replica that gives keys away is lost to its own range": {
			present: []keyspace.NodeID{1, 2}, want: `copies ["", "m") from r2 on [2]; risks ["m", end) from r2 on [1].`,
			build: func(f fleet) {
				f.hold(1, whole, 1, 5)
				f.hold(2, left, 1, 9)
			},
		},
		"of two stale replicas, the child's has the later keys": {
			present: []keyspace.NodeID{1, 4}, want: `risks ["", "m") from r2 on [1]; risks ["m", end) from r3 on [4].`,
			build: func(f fleet) {
				f.hold(1, whole, 8, 500)
				f.hold(4, describe(3, 5, "m", "", 2, 3, 4), 1, 11)
			},
		},
		"a child waits for its parent's excuse": {present: []keyspace.NodeID{1, 2},
			want: "excuses [{2 3 3}]; <nil>", build: func(f fleet) {
				f.hold(1, left, 1, 9)
				f.hold(1, right, 1, 9)
				f.hold(2, whole, 1, 5).waits(raftlog.Unverified)
			}},
		"keys that nobody has may be behind a partition": {present: []keyspace.NodeID{1, 2},
			build: func(f fleet) { f.serve(left) },
			want:  `excuses []; no node that answers has keys ["m", end)`},
		"unless the operator says so": {present: []keyspace.NodeID{1, 2}, build: func(f fleet) { f.serve(left) },
			options: Options{EmptyLostKeys: true},
			want:    `keeps r2; empties ["m", end)`},
		"a node runs out of the operator's reach": {present: []keyspace.NodeID{1},
			want: "excuses []; n5 is running, since n1 is in touch", build: func(f fleet) {
				f.hold(1, whole, 1, 5)
				f[1].Heard = []Hearing{{Node: 5}}
			}},
		"two histories answer": {present: []keyspace.NodeID{1, 2}, want: "n2 has met a later run of n1",
			build: func(f fleet) {
				f.hold(1, whole, 1, 5)
				f.hold(2, whole, 7, 5).waits(raftlog.Unverified)
				f[1].History, f[2].Met = fence.History{{Incarnation: 3}, {Incarnation: 9}}, fence.Incarnations{1: 4}
			}},
		"a node that was given up runs": {present: []keyspace.NodeID{1, 2}, want: "freezes n1",
			build: func(f fleet) { f[2].Lineage = 5 }},
		"it runs with the original of the only survivor": {present: []keyspace.NodeID{1, 2},
			want:  "an earlier larch recover went on with n2",
			build: func(f fleet) { f[2].Lineage, f[1].Heard = 5, []Hearing{{Node: 2}} }},
		"it runs beside a separate cluster": {present: []keyspace.NodeID{1, 2},
			want:  "an earlier larch recover went on with n2",
			build: func(f fleet) { f[2].Lineage, f[2].Cluster = 5, 9 }},
		"the original of a waiting copy is heard": {present: []keyspace.NodeID{1, 2}, options: Options{Restored: true},
			want: "excuses []; n1 is running, since n2 is in touch with it",
			build: func(f fleet) {
				f.hold(1, describe(2, 1, "", "", 1), 9, 90).waits(raftlog.Amnesiac)
				f[1].Provenance, f[1].Running, f[2].Heard = datadir.Copied, false, []Hearing{{Node: 1}}
			}},
		"an original is no new cluster": {present: []keyspace.NodeID{1, 2}, options: Options{NewCluster: true},
			want:  "some of these folders are not copies",
			build: func(f fleet) { f[1].Provenance = datadir.Copied }},
	} {
		f := newFleet(c.present...)
		c.build(f)
		if got := summarize(f.propose(c.options)); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s:\n got %s\nwant %s", name, got, c.want)
		}
	}
}

func TestAPlanNamesTheKeysWhoseLostSalesMayBeForgotten(t *testing.T) {
	const window = time.Hour
	at := func(d time.Duration) ticks.Tick { return ticks.First.Add(d) }
	for name, c := range map[string]struct {
		reached ticks.Tick // by the survivor of the left range
		latest  ticks.Reading
		isNamed bool
	}{
		"behind by the window":      {at(5 * window), ticks.Reading{Now: at(6 * window), Window: window}, false},
		"behind by more":            {at(5 * window), ticks.Reading{Now: at(6*window) + 1, Window: window}, true},
		"with no reading, early on": {0, ticks.Reading{Now: at(window), Window: window}, false},
		"with no reading, later":    {0, ticks.Reading{Now: at(2 * window), Window: window}, true},
		"since before the window was lengthened": {
			at(5 * window), ticks.Reading{Now: at(6 * window), Window: 24 * window, Since: at(6 * window)}, true,
		},
		"since before an earlier recovery": {at(window), ticks.Founding(window).NextGeneration(), true},
	} {
		left, right := describe(2, 2, "", "m", 1, 2, 3), describe(3, 2, "m", "", 1, 2, 3)
		f := newFleet(1)
		f.hold(1, left, 1, 5).Ticks = ticks.Reading{Now: c.reached, Window: window}
		f.hold(1, right, 1, 5).Ticks = c.latest
		var want []keyspace.Span
		if c.isNamed {
			want = append(want, left.Span)
		}
		if p, err := f.propose(Options{}); err != nil || p.Plan == nil || !slices.Equal(p.BeyondMend, want) {
			t.Errorf("%s: the plan is %s, and names %v", name, summarize(p, err), p.BeyondMend)
		}
	}
}

func TestNodesAreGivenUpOnlyAfterASilence(t *testing.T) {
	for want, change := range map[time.Duration]func(*Report){
		20 * time.Second: func(r *Report) { r.Heard = []Hearing{{Node: 2, Ago: 10 * time.Second}} },
		25 * time.Second: func(r *Report) { r.Uptime = 5 * time.Second },
	} {
		f := newFleet(1)
		f.hold(1, describe(2, 1, "", "", 1, 2, 3), 1, 5)
		change(f[1])
		if p, err := f.propose(Options{Silence: 30 * time.Second}); err != nil || p.wait != want {
			t.Errorf("it waits for %v (%v), and not %v", p.wait, err, want)
		}
	}
}

func TestOnlyAnOriginalOrTheOperatorsWordKeepsTheClustersID(t *testing.T) {
	for _, c := range []struct {
		provenance datadir.Provenance
		restored   bool
		want       uint64
	}{
		{datadir.Settled, false, 7}, {datadir.Relocated, false, 99}, {datadir.Copied, false, 99}, {datadir.Copied, true, 7},
	} {
		f := newFleet(1)
		f.hold(1, describe(2, 1, "", "", 1, 2, 3), 1, 5)
		f[1].Provenance = c.provenance
		if p, err := f.propose(Options{Restored: c.restored}); err != nil || p.Plan.Cluster != c.want {
			t.Errorf("%+v: the plan is %+v (%v)", c, p.Plan, err)
		}
	}
}

func TestTheNewDirectoryHasTheLatestOfEachRecordAndEverySurvivor(t *testing.T) {
	f := newFleet(1, 4)
	f.hold(1, describe(2, 1, "", "", 1, 2, 3), 1, 5)
	removal, _ := directory.Merge(f[4].Records).Refound([]directory.Node{{ID: 1, State: directory.Removed}}, 0, 0)
	f[1].Records = slices.Concat(f[1].Records, []command.Record{{Name: "token/a", Epoch: 1, Value: "granted"}})
	f[4].Records = slices.Concat(f[4].Records, removal, []command.Record{{Name: "token/a", Epoch: 2, Value: "revoked"}})
	p, err := f.propose(Options{})
	if err != nil {
		t.Fatal(err)
	}
	sent, err := DecodeOrder(Order{Step: Prepare, Plan: p.Plan}.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	after := directory.Merge(sent.Plan.Records)
	if got := after.Record("token/a").Value; got != "revoked" {
		t.Errorf("the token is %q", got)
	}
	for _, n := range after.Fleet().Nodes {
		if n.InService() != (f[n.ID] != nil) {
			t.Errorf("%+v is in service: %v", n, n.InService())
		}
	}
}

func FuzzDecoding(f *testing.F) {
	cluster := newFleet(1)
	cluster.hold(1, describe(2, 1, "", "", 1, 2, 3), 1, 5)
	p, _ := cluster.propose(Options{})
	f.Add(cluster[1].Append(nil))
	f.Add(Order{Step: Prepare, Plan: p.Plan}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if o, err := DecodeOrder(data); err == nil {
			if _, err := DecodeOrder(o.Append(nil)); err != nil {
				t.Errorf("an order cannot be read back: %v", err)
			}
		}
		if r, err := DecodeReport(data); err == nil {
			if _, err := DecodeReport(r.Append(nil)); err != nil {
				t.Errorf("a report cannot be read back: %v", err)
			}
		}
	})
}

func TestANewClusterIsMadeOnlyOnceAtTheSameAddresses(t *testing.T) {
	f, o := newFleet(1), Options{NewCluster: true}
	f.hold(1, describe(2, 1, "", "", 1), 1, 5)
	f[1].Provenance = datadir.Copied
	s, _ := f.Survey()
	first, err := propose(s, o, Head{Cluster: 9})
	if err != nil || first.Plan == nil {
		t.Fatalf("the first run proposes %+v (%v)", first, err)
	}
	f[1].Provenance, f[1].Records = datadir.Settled, directory.Merge(first.Plan.Records).Membership()
	s, _ = f.Survey()
	if again, err := propose(s, o, Head{Cluster: 11}); err != nil || !again.Idle() {
		t.Errorf("its repeat proposes %+v (%v)", again, err)
	}
	f[1].Addr = "elsewhere"
	s, _ = f.Survey()
	if _, err := propose(s, o, Head{Cluster: 11}); err == nil {
		t.Error("a clone of the new cluster passes for it")
	}
}

func TestTheOriginalOfACopyIsGivenUpLikeASilentNode(t *testing.T) {
	f := newFleet(1, 2, 3, 4, 5)
	f.hold(1, describe(2, 1, "", "", 1), 9, 90).waits(raftlog.Amnesiac)
	f[1].Provenance, f[1].Running, f[1].Addr = datadir.Copied, false, "elsewhere"
	f[2].Heard = []Hearing{{Node: 1, Ago: 10 * time.Second}}
	p, err := f.propose(Options{Restored: true, Silence: 30 * time.Second})
	if err != nil || p.Plan == nil {
		t.Fatal(summarize(p, err))
	}
	if want := []Machine{{1, Original, "n1"}}; !slices.Equal(p.MustBeOff, want) || p.wait != 20*time.Second {
		t.Errorf("%v must be off, and the run waits %v", p.MustBeOff, p.wait)
	}
	if strays := directory.Merge(p.Plan.Records).Strays(); !slices.Equal(strays, []keyspace.NodeID{1}) {
		t.Errorf("a revocation would count %v as given up", strays)
	}
	if p.needsNoMoreOff(&Proposal{}) || !p.needsNoMoreOff(p) {
		t.Error("a word that was not given about this machine counts, or one that was does not")
	}
}
