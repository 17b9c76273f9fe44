package scenario

import (
	"fmt"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/network/peer"
)

func init() {
	verbs["install"], verbs["finalize"], verbs["formats"] = (*story).install, (*story).finalize, (*story).formats
	verbs["await-refusal"] = (*story).awaitRefusal
	verbs["hold-gossip"], verbs["heard"] = (*story).holdGossip, (*story).heard
	verbs["await-finalized"] = func(s *story, _ line) string { s.Settle(s.Now()+limit, s.Unfinalized); return "" }
}

var builds = map[string]formats.Build{"old": cluster.OldBuild, "new": cluster.NewBuild, "newer": cluster.NewBuild + 1}

// versionNames keep the stories true when a release adds a version.
var versionNames = strings.NewReplacer(
	cluster.OldBuild.String(), "format old",
	(formats.Latest + 2).String(), "newer", (formats.Latest + 1).String(), "new", formats.Latest.String(), "old")

func (s *story) install(l line) string {
	build := builds[l.word(0)]
	if len(l.CmdArgs) == 1 {
		s.Config.Build = build
	}
	for i := 1; i < len(l.CmdArgs); i++ {
		m := s.machine(l, i)
		m.Build, m.Refusal = build, nil
		if m.Process() != nil {
			m.Kill()
			m.Start()
			s.Run(3 * time.Second)
		}
	}
	return ""
}

func (s *story) finalize(l line) (outcome string) {
	answered := false
	s.Finalize(s.named(arg(l, "via", "n1")), func(err error) {
		if answered = true; err != nil {
			outcome = versionNames.Replace(err.Error())
		}
	})
	s.Require("an answer comes", limit, func() bool { return answered })
	return outcome
}

func (s *story) formats(l line) string {
	var out strings.Builder
	for _, m := range s.Machines {
		if m.Member() == nil {
			fmt.Fprintf(&out, "%v: down\n", m)
			continue
		}
		fmt.Fprintf(&out, "%v: build=%v folder=%v cluster=%v", m, m.RunningBuild().Newest(), m.FolderFormat(),
			m.Member().Upgrader.Active())
		if status, ok := m.Replica(s.rangeID(l)); ok {
			fmt.Fprintf(&out, " range=%v", status.Format)
		}
		out.WriteString("\n")
	}
	return versionNames.Replace(out.String())
}

func (s *story) awaitRefusal(l line) string {
	m := s.machine(l, 0)
	s.Require("the node's build is refused", limit, func() bool { return m.Refusal != nil })
	reason, _, _ := strings.Cut(fmt.Sprint(m.Refusal), ";")
	m.Refusal = nil
	return versionNames.Replace(reason)
}

// holdGossip keeps the directory's changes from the nodes that have no replica of it.
func (s *story) holdGossip(l line) string {
	s.Net.Lose = func(topic peer.Topic, _ []byte) bool { return topic == peer.Directory }
	if l.HasArg("off") {
		s.Net.Lose = nil
	}
	return ""
}

// heard says whether any node takes a node for live.
func (s *story) heard(l line) string {
	for _, m := range s.Machines {
		if member := m.Member(); member != nil && member.Liveness.Get(s.machine(l, 0).ID).Live {
			return "true"
		}
	}
	return "false"
}
