package clientapi_test

import (
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	larchpb "github.com/larchkv/larch/proto"
)

func TestAReadOfTheFeedThatCannotFinishItsSweepStillMovesItsCursor(t *testing.T) {
	t.Parallel()
	node := newNode(t, func(c *command.Call) { // a sweep without events, and without end
		sweep, _ := command.DecodeSweep(c.Commands[0].Value)
		sweep.Key, sweep.After = "k", sweep.After+1
		answer(c, command.Result{More: true, Value: sweep.Encode()})
	})
	first := command.Cursor{Sweep: command.Sweep{From: 1, To: 1 << 40}}.String()
	read := &larchpb.FeedCrossingsRequest{Cursor: first}
	if out, err := serve(t, node, nil).FeedCrossings(t.Context(), read); err != nil || out.GetCursor() == first {
		t.Errorf("the read gave %v, %v", out, err)
	}
}
