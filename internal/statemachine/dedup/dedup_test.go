package dedup

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/statedb"
)

const window = time.Minute

var name = statedb.Name(nil, "key", "id")

// fixture is a table whose clock begins at an hour, with a record under name. Nothing compacts its store.
type fixture struct {
	Table
	t *testing.T
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t}
	store, err := statedb.Open(statedb.Config{FS: vfs.NewMem(), Dir: "state", Logger: slog.New(slog.DiscardHandler)})
	f.must(err)
	t.Cleanup(func() { f.must(store.Close()) })
	meta := &statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange, nil), Window: window}
	f.must(store.Stage(*meta).Install())
	f.Table = NewTable(store.Range(meta.Range.ID), meta)
	f.pass(time.Hour + 1) // not a whole millisecond, which a timestamp must be
	f.Put(name, []byte("answer"))
	return f
}

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) pass(d time.Duration) {
	f.meta.Clock += d
	f.Advance()
}

// expect checks what a request that was sent at a time finds under name: a payload, "nothing" or "revoked".
func (f *fixture) expect(sent time.Duration, want, why string) {
	f.t.Helper()
	r, err := f.Find(name, sent)
	f.must(err)
	got := string(r.Payload)
	revoked, err := f.Revoked(name, sent)
	f.must(err)
	switch {
	case revoked:
		got += "revoked"
	case r.Payload == nil:
		got = "nothing"
	}
	if got != want {
		f.t.Errorf("found %s, want %s: %s", got, want, why)
	}
}

func TestARecordCountsForTheWindowAndItsPaddingAndNoLonger(t *testing.T) {
	f := newFixture(t)
	f.pass(window + Tolerance(window) + window/1000)
	f.expect(f.meta.Clock, "answer", "a repeat within the window would apply again, if its timestamp were early or the clock fast")
	f.pass(time.Millisecond)
	f.expect(f.meta.Clock, "nothing", "the id could not be used again")
}

func TestEveryCopyOfARequestFindsTheSameRecordHoweverLateItComes(t *testing.T) {
	f := newFixture(t)
	f.pass(f.lifetime())
	sent := f.meta.Clock
	f.pass(window)
	f.expect(sent, "answer", "a copy that took a window to arrive would apply again")
}

func TestAForgottenRecordIsNotFoundThoughItIsStillStored(t *testing.T) {
	f := newFixture(t)
	sent := f.meta.Clock
	f.pass(3 * window)
	f.expect(sent, "nothing", "a replica that has compacted the record away would answer differently")
	f.meta.Window *= 10
	f.pass(time.Second)
	f.expect(f.meta.Clock, "nothing", "a longer window must not bring back what some replicas have dropped")
}

func TestARequestThatWouldHaveFoundARevokedRecordIsToldSo(t *testing.T) {
	f := newFixture(t)
	f.pass(f.lifetime() + time.Millisecond)
	now, earlier := f.meta.Clock, f.meta.Clock-time.Millisecond
	f.expect(earlier, "answer", "nothing has been revoked yet")
	f.must(f.Revoke(name))
	f.expect(earlier, "revoked", "an answer has shown the id to be unused, and this one would contradict it")
	f.expect(now, "nothing", "a request that is too new to find the record has lost nothing")
	f.Put(name, []byte("another"))
	f.expect(earlier, "another", "the id has been used again")
}

func TestRevokingAnUnusedNameStoresNothing(t *testing.T) {
	f := newFixture(t)
	before := f.trees.UnsavedBytes()
	f.must(f.Revoke(statedb.Name(nil, "key", "unused")))
	if f.trees.UnsavedBytes() != before || f.meta.Revoked != 0 {
		t.Errorf("%d bytes became %d, and Revoked is %v", before, f.trees.UnsavedBytes(), f.meta.Revoked)
	}
}

// Package apply skips the look-up of a token when Counts says that there can be none.
func TestCountsNeverRulesOutARecordThatFindWouldReturn(t *testing.T) {
	f := newFixture(t)
	stored := f.meta.Clock
	for late := time.Duration(0); late < 2*time.Millisecond; late += 100 * time.Microsecond {
		sent := stored + f.lifetime() + late
		r, err := f.Find(name, sent)
		f.must(err)
		if r.Payload != nil && !f.Counts(stored, sent) {
			t.Errorf("%v after the record's lifetime, Find returns it and Counts denies it", late)
		}
	}
	if f.Counts(stored, stored+2*window) {
		t.Error("a record counts after two windows")
	}
}
