package dedup

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/storage/statedb"
)

const window = time.Minute

var name = statedb.Name(nil, "key", "id")

// fixture is a table whose clock begins at an hour, with a record under name. Nothing compacts its store.
type fixture struct {
	Table
	t         *testing.T
	directory ticks.Reading
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, directory: ticks.Founding(window)}
	store, err := statedb.Open(statedb.Config{FS: vfs.NewMem(), Dir: "state", Logger: slog.New(slog.DiscardHandler)})
	f.must(err)
	t.Cleanup(func() { f.must(store.Close()) })
	meta := &statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange, nil), Clock: time.Hour + 1} // not a whole millisecond
	f.must(store.Stage(*meta).Install())
	f.Table = NewTable(store.Range(meta.Range.ID), meta)
	f.Put(name, []byte("answer"))
	return f
}

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// pass lets the directory count, and tells the table each tick.
func (f *fixture) pass(d time.Duration) {
	f.meta.Clock += d
	for range d / f.directory.Period() {
		f.directory = f.directory.Next()
		f.Advance(f.directory, 0)
	}
}

func (f *fixture) peg() { f.AddPeg(f.directory.Peg(f.meta.Clock)) }

// expect checks the payload under name.
func (f *fixture) expect(want, why string) {
	f.t.Helper()
	r, err := f.Find(name)
	if f.must(err); string(r.Payload) != want {
		f.t.Errorf("found %q, want %q: %s", r.Payload, want, why)
	}
}

func TestARecordCountsUntilAPegThatCoversItHasRipened(t *testing.T) {
	f := newFixture(t)
	f.peg()
	f.pass(100 * window)
	f.expect("answer", "the record may have been stored after the clock was noted")
	f.peg()
	for timely := f.directory.Next().Now.Add(window); f.meta.Horizon <= timely; f.pass(f.directory.Period()) {
		f.expect("answer", "a timely repeat would apply again")
	}
	f.pass(window)
	f.expect("", "a replica that has compacted the record away would answer differently")
	f.directory = f.directory.WithWindow(1000 * window)
	f.pass(window)
	f.expect("", "a longer window must not bring back what some replicas have dropped")
}

func TestARecordThatIsDatedByATickCountsUntilTheHorizonHasPassedThat(t *testing.T) {
	f := newFixture(t)
	stamp := f.directory.Next().Now
	for f.PutUntil(name, []byte("nonce"), stamp); f.meta.Horizon <= stamp; f.pass(f.directory.Period()) {
		f.expect("nonce", "a copy with that stamp would apply again")
	}
	f.expect("", "a replica that has compacted the record away would answer differently")
}

func TestAnOldReadingChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.pass(2 * window)
	old := f.directory
	f.pass(2 * window)
	before := f.meta.Append(nil)
	if f.Advance(old, 0); !bytes.Equal(f.meta.Append(nil), before) {
		t.Errorf("a leader that has heard little leaves %+v", f.meta)
	}
}
