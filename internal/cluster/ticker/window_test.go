package ticker

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/ticks"
)

// steppedNode is a node whose calls reach a directory one at a time, when a test says so.
type steppedNode struct {
	*Ticker
	directory map[string]command.Record
	waiting   *command.Call
}

func newSteppedNode(directory map[string]command.Record) *steppedNode {
	n := &steppedNode{directory: directory}
	format := func() formats.Version { return formats.V10 }
	n.Ticker = New(Config{Ticks: ticks.NewHeard(ticks.Founding(time.Hour)), Router: n, Format: format})
	return n
}

func (n *steppedNode) Submit(calls []*command.Call) { n.waiting = calls[0] }

func (n *steppedNode) step() bool {
	call := n.waiting
	if call == nil {
		return false
	}
	c, rec := call.Commands[0], n.directory[call.Key]
	result := command.Result{Found: rec.Epoch != 0, N: rec.Epoch, Value: rec.Value}
	switch {
	case c.Op == command.Lookup, c.N == rec.Epoch && c.Value == rec.Value:
	case c.N > rec.Epoch && c.Expect == n.directory[c.ID].Value:
		n.directory[call.Key] = command.Record{Name: call.Key, Epoch: c.N, Value: c.Value}
	default:
		result.Code = command.Conflict
	}
	n.waiting, call.Results = nil, []command.Result{result}
	call.Finish(command.Done)
	return true
}

func (n *steppedNode) finish() {
	for n.step() {
	}
}

func (n *steppedNode) window() (window time.Duration, version uint64) {
	n.ReadWindow(func(w time.Duration, v uint64, _ error) { window, version = w, v })
	n.finish()
	return window, version
}

// Each bit of a schedule says which of the two nodes takes the next step.
func TestNoStepOfAChangeLandsAfterTheOldWindowWasSetAgain(t *testing.T) {
	const steps = 10
	succeeded := 0
	for lead := range 4 {
		for schedule := range 1 << steps {
			directory := map[string]command.Record{}
			nodes := [...]*steppedNode{newSteppedNode(directory), newSteppedNode(directory)}
			late, reset := nodes[0], nodes[1]
			_, version := late.window()
			late.SetWindowIf(version, time.Minute, func(error) {})
			for range lead {
				late.step()
			}
			var refusal error
			_, version = reset.window()
			reset.SetWindowIf(version, time.Hour, func(err error) { refusal = err })
			for i := range steps {
				nodes[schedule>>i&1].step()
			}
			reset.finish()
			late.finish()
			if refusal != nil {
				continue
			}
			succeeded++
			if window, _ := reset.window(); window != time.Hour {
				t.Fatalf("with a lead of %d and the schedule %b, the window became %v", lead, schedule, window)
			}
		}
	}
	if succeeded == 0 {
		t.Error("the old window could never be set")
	}
}

func TestSettingTheWindowInForceDoesNotDisturbTheCount(t *testing.T) {
	n := newSteppedNode(map[string]command.Record{})
	for range 3 {
		n.SetWindow(time.Minute, func(error) {})
		n.finish()
	}
	if got := n.cfg.Ticks.Reading(); got != ticks.Founding(time.Hour).WithWindow(time.Minute) {
		t.Errorf("the reading is %+v", got)
	}
}
