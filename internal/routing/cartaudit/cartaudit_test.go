package cartaudit

import (
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// oneLine lists one item, and answers each side's peeks in turn. The last answer stands.
type oneLine struct {
	listed       command.Item
	record, line []carts.Glimpse
}

func (o *oneLine) Submit(calls []*command.Call) {
	for _, call := range calls {
		result := command.Result{Items: []command.Item{o.listed}}
		if c := call.Commands[0]; c.Op == command.CartPeek {
			side := &o.record
			if c.ID != "" {
				side = &o.line
			}
			result, *side = (*side)[0].Result(), (*side)[min(1, len(*side)-1):]
		}
		call.Status, call.Results = command.Done, []command.Result{result}
		call.Caller.Answer(call)
	}
}

func TestABusyRecordLeavesALineUnclearUnlessThatAgreesOrChanges(t *testing.T) {
	type reads = []carts.Glimpse
	line, item := command.Item{Key: "l", Value: "c", N: 3, Stock: true}, command.Item{Key: "l", Value: "c", N: 3}
	for name, c := range map[string]struct {
		oneLine
		differences, unclear int
	}{
		"at rest":      {oneLine{line, reads{{}}, reads{{Held: 3}}}, 1, 0},
		"unsettled":    {oneLine{line, reads{{Unsettled: true}}, reads{{Held: 3}}}, 0, 1},
		"settling":     {oneLine{line, reads{{}, {Unsettled: true}, {}}, reads{{Held: 3}}}, 0, 1},
		"moving":       {oneLine{line, reads{{Step: 1}, {Step: 2}, {Step: 3}}, reads{{Held: 3}}}, 0, 1},
		"line missing": {oneLine{item, reads{{Held: 3, Unsettled: true}}, reads{{}}}, 0, 1},
		"granted":      {oneLine{line, reads{{Unsettled: true}, {Unsettled: true}, {Held: 3}}, reads{{Held: 3}}}, 0, 0},
		"withdrawn":    {oneLine{line, reads{{}}, reads{{Held: 3, WrittenAt: 1}, {}}}, 0, 0},
		"tried again":  {oneLine{line, reads{{}}, reads{{Held: 3, WrittenAt: 1}, {Held: 3, WrittenAt: 2}}}, 0, 0},
		"no record":    {oneLine{line, reads{{}}, reads{{Held: 3, WrittenAt: 1}}}, 1, 0},
		"line written": {oneLine{line, reads{{Unsettled: true}}, reads{{Held: 4}}}, 0, 0},
	} {
		var found *Findings
		Run(&c.oneLine, Request{}, func(f Findings, err error) {
			if found = &f; err != nil {
				t.Error(err)
			}
		})
		if found == nil || len(found.Differences) != c.differences || len(found.Unclear) != c.unclear {
			t.Errorf("%s: the audit found %+v", name, found)
		}
	}
}
