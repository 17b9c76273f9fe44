package links

import (
	"bufio"
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/geography"
)

func from(node keyspace.NodeID) func(from, to keyspace.NodeID) bool {
	return func(from, _ keyspace.NodeID) bool { return from == node }
}

func TestACutHoldsBytesUntilEveryCutHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := New(geography.Geography{})
		defer n.Close()
		healFirst, healSecond := n.Impair(Impairment{Affects: from(1)}), n.Impair(Impairment{Affects: from(1)})
		time.AfterFunc(time.Second, healFirst)
		time.AfterFunc(time.Minute, healSecond)

		start := time.Now()
		n.await(t.Context(), 2, 1)
		if time.Since(start) != 0 {
			t.Error("the way back was cut too")
		}
		arrived, out := io.Pipe()
		go relay(out, strings.NewReader("held\n"), func() { n.await(t.Context(), 1, 2) })
		if text, _ := bufio.NewReader(arrived).ReadString('\n'); text != "held\n" || time.Since(start) != time.Minute {
			t.Errorf("got %q after %v", text, time.Since(start))
		}
	})
}

func TestDelaysAddUp(t *testing.T) {
	n := New(geography.Geography{})
	defer n.Close()
	n.Impair(Impairment{Affects: from(1), Delay: time.Second})
	n.Impair(Impairment{Affects: from(1), Delay: time.Minute})
	if got := n.await(context.Background(), 1, 2); got != time.Minute+time.Second {
		t.Errorf("got %v", got)
	}
}

func TestDistanceDelaysEachByteOnceAndDoesNotNarrowTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := New(geography.Geography{})
		defer n.Close()
		sent, start := strings.Repeat("0123456789", 10*chunkBytes), time.Now()
		got, err := io.ReadAll(n.delayed(t.Context(), strings.NewReader(sent), time.Second))
		if string(got) != sent || err != nil || time.Since(start) != time.Second {
			t.Errorf("got %d bytes of %d after %v: %v", len(got), len(sent), time.Since(start), err)
		}
	})
}

func TestOnlyTheLatestDialsOutlastACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := New(geography.Geography{})
		defer n.Close()
		time.AfterFunc(dialLasts+time.Second, n.Impair(Impairment{Affects: from(1)}))
		if first, second := n.awaitDial(t.Context(), 1, 2), n.awaitDial(t.Context(), 1, 2); first || !second {
			t.Errorf("the early dial went through: %v; the late one: %v", first, second)
		}
	})
}
