package main

import (
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

func TestAnExcuseWarnsOfNoLoss(t *testing.T) {
	var out strings.Builder
	viewOf(&recovery.Proposal{Excuses: []keyspace.Excuse{{Range: 2, Node: 3}, {Range: 5, Node: 3}}}).print(&out)
	if text := out.String(); !strings.Contains(text, "n3 in 2 ranges") || !strings.Contains(text, "none is lost") ||
		strings.Contains(text, "risk") {
		t.Error(text)
	}
}

func TestAPlanNamesWhatIsGivenUpAndWhatIsAtRisk(t *testing.T) {
	founded := func(start, end string, loss recovery.Loss) recovery.Founded {
		d := &keyspace.Descriptor{ID: 9, Span: keyspace.Span{Start: start, End: end}, Members: []keyspace.Member{{Node: 1}}}
		return recovery.Founded{Range: d, Index: 70, Loss: loss}
	}
	view := viewOf(&recovery.Proposal{GivenUp: []directory.Node{{ID: 2, Addr: "b:7400"}},
		MustBeOff: []recovery.Machine{
			{Node: 2, Role: recovery.Silent, Name: "b:7400"}, {Node: 1, Role: recovery.Original, Name: "old-host"},
			{Node: 3, Role: recovery.Former},
		},
		Plan: &recovery.Plan{Founded: []recovery.Founded{
			founded("", "f", recovery.NoLoss), founded("f", "m", recovery.LaterWrites), founded("m", "", recovery.Everything),
		}}})
	var out strings.Builder
	view.print(&out)
	for _, want := range []string{
		"Given up: n2 at b:7400", `At risk: keys ["f", "m") go on from index 70 on n1`,
		`Lost: keys ["m", end)`, "Nothing is lost in 1 range.",
		"Must be off: n2 at b:7400", "Must be off: the original of n1's folder, on old-host",
		"Must be off: the machine that n3 has left, on which it ran before",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is missing from:\n%s", want, &out)
		}
	}
	if !view.givesUpFolders() {
		t.Error("the operator is not asked whether n2 is off")
	}
}

func TestRecoverSaysWhenAnEarlierReleaseCannotListLostCarts(t *testing.T) {
	nodes := []adminclient.NodeStatus{{ID: 1, Live: true, Format: 11}, {ID: 2}, {ID: 3, Live: true, Format: 10}}
	var upgraded, mixed strings.Builder
	warnOfUnlistedCarts(&upgraded, nodes[:2])
	warnOfUnlistedCarts(&mixed, nodes)
	if upgraded.Len() > 0 || !strings.Contains(mixed.String(), "an earlier release runs on n3.") {
		t.Errorf("an upgraded cluster is told %q, and a mixed one %q", upgraded.String(), mixed.String())
	}
}
