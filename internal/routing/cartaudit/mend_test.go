package cartaudit

import (
	"strconv"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
)

// heldCalls keeps what is submitted until a test answers it.
type heldCalls []*command.Call

func (h *heldCalls) Submit(calls []*command.Call) { *h = append(*h, calls...) }

func TestAMendWorksOnABoundedNumberOfLinesAndEndsThemAll(t *testing.T) {
	differences := make([]Difference, 3*linesAtOnce+1)
	for i := range differences {
		differences[i] = Difference{Cart: "order", Key: strconv.Itoa(i)}
	}
	var held heldCalls
	mended, endings := map[string]bool{}, 0
	Mend(&held, differences, func(error) { endings++ })
	for len(held) > 0 {
		if len(held) > linesAtOnce || endings > 0 {
			t.Fatalf("%d calls are under way, after %d endings", len(held), endings)
		}
		call := held[0]
		if held = held[1:]; call.Commands[0].Op == command.CartMend {
			mended[call.Commands[0].Value] = true
		}
		call.Results = []command.Result{{}}
		call.Finish(command.Done)
	}
	if len(mended) != len(differences) || endings != 1 {
		t.Errorf("%d lines are mended, after %d endings", len(mended), endings)
	}
}
