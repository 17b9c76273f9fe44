package command

import (
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
)

func TestOnlyAWholeCursorIsTaken(t *testing.T) {
	long := strings.Repeat("\xff", MaxKeyBytes)
	want := Cursor{keyspace.Span{Start: long, End: long + "\x00"}, Sweep{1 << 63, 5, 9, long, 7, 0}}
	text := want.String()
	if got, err := ParseCursor(text); got != want || err != nil {
		t.Fatalf("got %+v and %v", got, err)
	}
	for i := range len(text) {
		altered := []byte(text)
		altered[i] ^= 1
		for _, bad := range []string{text[:i], string(altered), text + text[:i+1]} {
			if _, err := ParseCursor(bad); err == nil {
				t.Fatalf("a cursor that was damaged at byte %d is taken", i)
			}
		}
	}
}

func TestACursorKeepsItsPlaceWithinAChange(t *testing.T) {
	want := Cursor{Sweep: Sweep{Lineage: 1, From: 5, To: 9, Key: "k", After: 7, Pairs: 300}}
	if got, err := ParseCursor(want.String()); got != want || err != nil {
		t.Errorf("got %+v and %v", got, err)
	}
}
