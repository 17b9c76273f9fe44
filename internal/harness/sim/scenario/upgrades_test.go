package scenario

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/network/peer"
)

func init() {
	verbs["install"], verbs["finalize"], verbs["formats"] = (*story).install, (*story).finalize, (*story).formats
	verbs["await-refusal"] = (*story).awaitRefusal
	verbs["hold-gossip"], verbs["heard"] = (*story).holdGossip, (*story).heard
	verbs["await-finalized"] = func(s *story, _ line) string { s.Settle(s.Now()+limit, s.Unfinalized); return "" }
}

// releases are the versions that a story calls old and new. The one after new is called newer.
type releases struct{ old, new formats.Version }

// chooseReleases reads a cluster's line. With from=N, old is that format, and new is the one that this source brings.
func chooseReleases(l line, old formats.Version) releases {
	if l.HasArg("from") {
		from, _ := formats.Numbered(arg(l, "from", 0))
		return releases{from, formats.Latest}
	}
	return releases{old, old + 1}
}

// build returns the one that is called by a name, or by the number of its format.
func (r releases) build(l line, name string) formats.Build {
	if v, named := map[string]formats.Version{"old": r.old, "new": r.new, "newer": r.new + 1}[name]; named {
		return formats.Build(v)
	}
	number, _ := strconv.Atoi(name)
	v, known := formats.Numbered(number)
	if !known {
		l.Fatalf(l.t, "unknown build %s", name)
	}
	return formats.Build(v)
}

// rename puts the versions' names for their numbers, which keeps the stories true when a release adds a version.
func (r releases) rename(text string) string {
	return strings.NewReplacer(formats.Build(r.old).String(), "format old",
		(r.new + 1).String(), "newer", r.new.String(), "new", r.old.String(), "old").Replace(text)
}

func (s *story) install(l line) string {
	build := s.releases.build(l, l.word(0))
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
	s.Finalize(s.named(arg(l, "via", "n1")), s.releases.build(l, arg(l, "to", "new")), func(err error) {
		if answered = true; err != nil {
			outcome = s.releases.rename(err.Error())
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
	return s.releases.rename(out.String())
}

func (s *story) awaitRefusal(l line) string {
	m := s.machine(l, 0)
	s.Require("the node's build is refused", limit, func() bool { return m.Refusal != nil })
	reason, _, _ := strings.Cut(fmt.Sprint(m.Refusal), ";")
	m.Refusal = nil
	return s.releases.rename(reason)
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
