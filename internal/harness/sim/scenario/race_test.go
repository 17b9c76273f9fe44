package scenario

import (
	"fmt"
	"strings"
)

func init() { verbs["winners"] = (*story).winners }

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
