package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/multiraft/host"
)

// These tests are about the store's journal, whose runs take memory until a compaction has put them in a file.

// newSmallJournals returns a cluster whose nodes save every write at once, in journals that have so large a share.
func newSmallJournals(t *testing.T, shareBytes int64) *testCluster {
	tuning := host.DefaultTuning(1, 64<<20)
	tuning.JournalBytes, tuning.SaveBytes = shareBytes, 1
	return tunedTestCluster(t, 1, tuning)
}

func isCompactionPool(name string) bool { return strings.HasPrefix(name, "compact") }

func setOf(key string, valueBytes int) command.Request {
	set := command.Command{Op: command.Set, Value: strings.Repeat("v", valueBytes)}
	return command.Request{Key: key, Commands: []command.Command{set}}
}

func TestCompactionsKeepUpThoughTheyWaitLongForEachTurn(t *testing.T) {
	t.Parallel()
	const shareBytes = 4 << 20
	w := newSmallJournals(t, shareBytes)
	for _, m := range w.Machines {
		m.Process().Lag = func(pool string) time.Duration {
			if isCompactionPool(pool) {
				return 100 * time.Millisecond
			}
			return 0
		}
	}
	for i := range 160 {
		w.attempt(setOf(fmt.Sprint(i%testRanges, "/", i), 64<<10), time.Second, func(command.Status, time.Duration) {})
		w.Run(25 * time.Millisecond)
		for _, m := range w.Machines {
			if bytes := m.Member().Host.Stats().JournalBytes; bytes > 2*shareBytes*9/10 {
				t.Fatalf("after %d writes, the journal of %v has %d bytes", i, m, bytes)
			}
		}
	}
}

// reserveLongCarts reserves them in one range, slowly enough for the compactions, and returns their names.
func reserveLongCarts(w *testCluster, carts int, ttl time.Duration) (names []string) {
	const lines = 64
	var basket []byte
	var slowest time.Duration
	for i := range lines {
		key := fmt.Sprintf("0/%02d/%x", i, w.Uint64())
		basket = command.AppendLines(basket, command.Line{Key: key, Quantity: 1})
		delivery := command.Command{Op: command.StockAdd, ID: "delivery", N: int64(carts)}
		w.insist(command.Request{Key: key, Commands: []command.Command{delivery}}, time.Second, w.Now(), &slowest)
	}
	for range carts {
		w.Run(40 * time.Millisecond)
		reserve := command.Command{Op: command.CartReserve, N: 1, M: ttl.Milliseconds(), Value: string(basket)}
		q := command.Request{Key: fmt.Sprintf("0/cart/%x", w.Uint64()), Commands: []command.Command{reserve}}
		names = append(names, q.Key)
		w.insist(q, time.Second, w.Now(), &slowest)
	}
	return names
}

func TestAFollowerThatReplaysEndingsEmptiesItsJournalAsItGoes(t *testing.T) {
	t.Parallel()
	const shareBytes, carts = 128 << 10, 400
	w := newSmallJournals(t, shareBytes)
	names := reserveLongCarts(w, carts, time.Hour)
	w.Run(time.Second)
	id := w.RangeOf("0").ID
	leader, _ := w.Leader(id)
	late := w.Machines[leader.ID%3]
	mend := w.Isolate(late)
	var slowest time.Duration
	for _, name := range names {
		w.insist(requestOf(name, command.Command{Op: command.CartCommit, N: 1}), time.Second, w.Now(), &slowest)
		w.Run(10 * time.Millisecond)
	}
	w.Run(time.Second)
	_, led := w.Leader(id)
	oneCart{w, late}.stallLeader("compact", time.Minute)
	mend()
	var mostBytes int64
	hasReplayed := w.Await(time.Millisecond, 10*time.Second, func() bool {
		mostBytes = max(mostBytes, late.Member().Host.Stats().JournalBytes)
		s, _ := late.Replica(id)
		return s.Applied >= led.Last
	})
	if !hasReplayed || mostBytes > 4*shareBytes {
		t.Errorf("a journal with a share of %d bytes has had %d; replayed: %v", shareBytes, mostBytes, hasReplayed)
	}
}

func TestExpiriesWaitWhileTheirLeaderHasNoMemoryForThem(t *testing.T) {
	t.Parallel()
	const shareBytes, carts, ttl, stall = 128 << 10, 300, 20 * time.Second, 30 * time.Second
	w := newSmallJournals(t, shareBytes)
	reserveLongCarts(w, carts, ttl)
	w.Run(time.Second)
	leader, _ := w.Leader(w.RangeOf("0").ID)
	if open := leader.Member().Carts.Stats().OpenCarts; open != carts {
		t.Fatalf("%d carts are open", open)
	}
	oneCart{w, leader}.stallLeader("compact", stall)
	w.Run(stall - time.Second)
	bytes := leader.Member().Host.Stats().JournalBytes
	if bytes < 2*shareBytes || bytes > 3*shareBytes {
		t.Errorf("a journal with a share of %d bytes has %d", shareBytes, bytes)
	}
	w.Require("the carts expire once the compactions go on", 10*time.Second, func() bool {
		return leader.Member().Carts.Stats().OpenCarts == 0
	})
}

func TestCompactionsThatAreBehindOnEveryNodeCutNoHistory(t *testing.T) {
	t.Parallel()
	const shareBytes, stall = 256 << 10, 5 * time.Second
	w := newSmallJournals(t, shareBytes)
	f := followFeed(w.Cluster)
	first := f.first
	f.ask(w.next(command.StockAdd))
	for _, m := range w.Machines {
		oneCart{w, m}.stallLeader("compact", stall)
	}
	for i := range 20 {
		w.attempt(setOf(fmt.Sprint("0/", i), 32<<10), time.Second, func(command.Status, time.Duration) {})
		w.Run(stall / 25)
	}
	for _, m := range w.Machines {
		if !m.Member().Host.Stats().CompactionBehind {
			t.Fatalf("the compactions of %v are not behind", m)
		}
	}
	w.Run(stall)
	f.ask(w.next(command.StockAdd))
	if f.finish(); f.first != first || f.counts.Count != 2 {
		t.Errorf("a reader that kept up has had %d events since it last started", f.counts.Count)
	}
}
