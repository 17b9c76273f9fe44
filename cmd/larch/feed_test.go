package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
)

func TestAFollowedEventKeepsItsBytesAndItsLine(t *testing.T) {
	events := []client.Event{
		{Key: "a\n<b>", Time: 7, Wall: time.UnixMilli(5), Kind: "expire", HeldDelta: -1, Stock: client.Stock{OnHand: 2}},
		{Key: "\xff", ID: "\xfe", Wall: time.UnixMilli(0), Kind: "del"},
	}
	const want = `{"key":"a\n<b>","time":7,"wall_ms":5,"kind":"expire","id":"",` +
		`"on_hand_delta":0,"held_delta":-1,"on_hand":2,"held":0,"shortfall":0}` + "\n" +
		`{"key_base64":"/w==","time":0,"wall_ms":0,"kind":"del","id_base64":"/g==",` +
		`"on_hand_delta":0,"held_delta":0,"on_hand":0,"held":0,"shortfall":0}` + "\n"
	var follow feedFollowCmd
	follow.JSON = true
	if lines, err := follow.linesOf(events); string(lines) != want || err != nil {
		t.Errorf("the lines are\n%s\nwith error %v", lines, err)
	}
}

// pieces keeps each write apart.
type pieces []string

func (p *pieces) Write(b []byte) (int, error) {
	*p = append(*p, string(b))
	return len(b), nil
}

func TestNoWriteEndsWithinALine(t *testing.T) {
	line := func(bytes int) string { return strings.Repeat("x", bytes-1) + "\n" }
	want := pieces{line(2000) + line(2096), line(10), line(5000), line(10) + line(10)}
	var got pieces
	if err := writeLines(&got, []byte(strings.Join(want, ""))); err != nil || !slices.Equal(got, want) {
		t.Errorf("there were %d writes, with error %v", len(got), err)
	}
}

func TestAnEmptyWordIsNoConsumerAndNoCursorFile(t *testing.T) {
	for _, flag := range []string{"--exec", "--cursor-file"} {
		_, err := newParser().Parse([]string{"feed", "follow", flag, ""})
		if !strings.Contains(fmt.Sprint(err), "is empty") {
			t.Errorf("an empty %s gives %v", flag, err)
		}
	}
}
