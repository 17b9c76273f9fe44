package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

func init() {
	verbs["winners"] = (*story).winners
	verbs["lineages"] = (*story).lineages
	verbs["freeze"] = each(func(_ *story, m *cluster.Machine) { m.Freeze() })
}

// winners is answers for operators who race. It only counts the losers: whether one fails, and where, or finds nothing
// left to do depends on the race.
func (s *story) winners(l line) string {
	background := s.background
	s.answers(l)
	var won []string
	for _, answer := range background {
		if !strings.Contains(*answer, "fails: ") && *answer != "ok" {
			won = append(won, *answer)
		}
	}
	return strings.Join(append(won, fmt.Sprintf("%d of %d carried out no plan", len(background)-len(won), len(background))), "\n")
}

// lineages groups the nodes that serve by the plan that they last carried out, whatever the operators were told.
func (s *story) lineages(line) string {
	members := map[keyspace.Lineage][]*cluster.Machine{}
	for _, m := range s.Machines {
		if member := m.Member(); member != nil {
			members[member.Lineage] = append(members[member.Lineage], m)
		}
	}
	var lines []string
	for _, lineage := range slices.Sorted(maps.Keys(members)) {
		lines = append(lines, namesOf(members[lineage]))
	}
	return strings.Join(lines, "\n")
}
