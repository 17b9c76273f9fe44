package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
)

var steps = map[string]recovery.Step{
	"excuse": recovery.Excuse, "freeze": recovery.Freeze, "prepare": recovery.Prepare, "commit": recovery.Commit,
}

// recover plays an operator who can reach only the nodes named, and confirms whatever is proposed.
// It has a line for each proposal, and one for the error with which the command ends, if any.
func (s *story) recover(l line) string {
	var reached []*cluster.Machine
	for _, a := range l.CmdArgs {
		if m := s.named(a.Key); m != nil {
			reached = append(reached, m)
		} else if a.Key == "staged" {
			reached = append(reached, s.Staged...)
		}
	}
	var lines []string
	o := &cluster.Operator{
		Options: recovery.Options{
			OnlyExcuse: l.HasArg("excuse"), Restored: l.HasArg("restored"), NewCluster: l.HasArg("new-cluster"),
			EmptyLostKeys: l.HasArg("empty-lost-keys"), Clones: l.HasArg("clones"), Silence: directory.GiveUpAfter,
		},
		Reaches: func() []*cluster.Machine { return reached },
		Confirm: func(p *recovery.Proposal) bool {
			lines = append(lines, summarize(p))
			if l.HasArg("unsure") && len(p.MustBeOff) > 0 {
				lines = append(lines, askAbout(p.MustBeOff)...)
				return false
			}
			return true
		},
	}
	stops, stalls := s.moment(l, "stop-before"), s.moment(l, "stall-before")
	o.Interrupted = func(step recovery.Step, m *cluster.Machine) bool {
		if stalls(step, m) {
			s.stallPool(m, "main")
		}
		return stops(step, m)
	}

	answer, start := new(string), s.Recover
	if l.HasArg("cancel") {
		start = s.CancelRecovery
	}
	start(o, func(err error) {
		if errors.As(err, new(*recovery.DisputeError)) { // it is luck who has heard of which incarnation
			lines = append(lines, "fails: the histories of the folders differ")
		} else if err != nil {
			lines = append(lines, "fails: "+regexp.MustCompile(`[.;:] .*`).ReplaceAllString(err.Error(), ""))
		}
		*answer = cmp.Or(strings.Join(lines, "\n"), "ok")
	})
	if l.HasArg("background") {
		s.background = append(s.background, answer)
		return ""
	}
	s.Require("larch recover ends", 10*limit, func() bool { return *answer != "" })
	return *answer
}

// moment returns a function that recognises the step and the node which an argument names.
func (s *story) moment(l line, name string) func(recovery.Step, *cluster.Machine) bool {
	var step, node string
	l.MaybeScanArgs(l.t, name, &step, &node)
	return func(now recovery.Step, m *cluster.Machine) bool { return now == steps[step] && m == s.named(node) }
}

func askAbout(machines []recovery.Machine) (lines []string) {
	roles := map[recovery.Role]string{
		recovery.Silent: "machine", recovery.Original: "original", recovery.Former: "former machine",
	}
	for _, m := range machines {
		lines = append(lines, fmt.Sprintf("asks whether the %s of n%d is off: %s", roles[m.Role], m.Node, m.Name))
	}
	return lines
}

func summarize(p *recovery.Proposal) string {
	nodes := map[keyspace.NodeID]bool{}
	names := func() string { return cmp.Or(recovery.Names(slices.Sorted(maps.Keys(nodes))), "nobody") }
	if len(p.Unfinished) > 0 {
		return "finishes on " + recovery.Names(p.Unfinished)
	}
	if len(p.Thawed) > 0 {
		return "thaws " + recovery.Names(p.Thawed)
	}
	if len(p.Strays) > 0 {
		for _, r := range p.Strays {
			nodes[r.ID] = true
		}
		return "freezes " + names()
	}
	if p.Plan == nil {
		for _, e := range p.Excuses {
			nodes[e.Node] = true
		}
		return "excuses " + names()
	}
	for _, n := range p.GivenUp {
		nodes[n.ID] = true
	}
	text := "gives up " + names()
	if p.Separate {
		text += ", as a separate cluster"
	}
	for _, d := range p.Plan.Kept {
		text += fmt.Sprint(", keeps ", d.Span)
	}
	for _, f := range p.Plan.Founded[1:] {
		text += fmt.Sprint([...]string{", copies ", ", risks ", ", empties "}[f.Loss], f.Range.Span)
		if slices.Contains(p.BeyondMend, f.Range.Span) {
			text += " beyond mend"
		}
	}
	return text
}

func rebuild(s *story, m *cluster.Machine) {
	m.Kill()
	m.Disk = disk.New()
	m.Start()
	s.Run(time.Millisecond)
}
