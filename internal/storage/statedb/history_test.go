package statedb

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/harness/sim/disk"
)

// recordLine records a reserve of a key by a cart, which puts the key's row and the cart's line.
func recordLine(r *Range, meta *Meta, key, cart string) {
	meta.Logical++
	r.Put(Rows, []byte(key), []byte("<12>"))
	r.Put(Carts, LineName(nil, key, cart), append(AppendTimestamp(nil, Forever), "line"...))
	r.Record(&Change{Key: key, Time: meta.Logical, Kind: command.EventReserve, ID: cart, Format: meta.Format})
}

func TestAChangeKeepsItsLabelWhereverThatHasSlashes(t *testing.T) {
	const key = "shop/0412/gtin/7"
	meta := &Meta{Range: describe(2, "", "")}
	r := treesOf(t, open(t, disk.New()), meta.Range)
	labels := []string{
		"plain", "shop/0412/cart/x", "shop/0412/", "/", "/x", "other/x", "a/b/\x00/", key, key + "/x", "shop/0412/gtin/",
		strings.Repeat("x", 127) + "/", "/" + strings.Repeat("x", 127), strings.Repeat("/", 128),
	}
	for _, meta.Format = range []formats.Version{formats.V10, formats.V11} {
		from := meta.Logical
		for _, label := range labels {
			recordLine(r, meta, key, label)
		}
		must(t, r.Save(meta))
		read := 0
		must(t, r.Changes(keyspace.Span{Start: key}, from, from).Read(func(item command.Item) bool {
			label, line := labels[read], ""
			c, err := DecodeChange(item)
			must(t, err)
			must(t, c.Puts(func(_ Tree, name, _ []byte) { line = string(name) }))
			if c.ID != label || c.Kind != command.EventReserve || line != string(LineName(nil, key, label)) {
				t.Errorf("format %v: %q has become the %v of %q, with the line %q", meta.Format, label, c.Kind, c.ID, line)
			}
			// Replicas of the last release compare these bytes with their own.
			whole := append(wire.Bytes(nil, label), byte(command.EventReserve))
			if meta.Format == formats.V10 && !strings.HasPrefix(item.Value, string(whole)) {
				t.Errorf("format 10 has stored %q as %q", label, item.Value)
			}
			read++
			return true
		}))
		if read != len(labels) {
			t.Errorf("format %v: there are %d changes of %d", meta.Format, read, len(labels))
		}
	}
}

func TestAChangeGivesBackItsFieldsAndPairs(t *testing.T) {
	random, meta := rand.New(rand.NewPCG(3, 4)), &Meta{Range: describe(2, "", ""), Logical: 1 << 40}
	r := treesOf(t, open(t, disk.New()), meta.Range)
	number := func() int64 { return []int64{0, 0, 1, 1, -1, 15, 16, -17, 1 << 33, -1 << 33}[random.IntN(10)] }
	value := func(timestamp ...time.Duration) (b []byte) {
		if random.IntN(3) == 0 {
			return nil
		}
		for _, at := range timestamp {
			b = AppendTimestamp(b, at)
		}
		return append(b, strings.Repeat("v", 1+random.IntN(2)*random.IntN(200))...)
	}
	var want []string
	for range 3000 {
		meta.Logical += command.LogicalTime(1 + random.IntN(3000))
		c := Change{
			Key: "s/k", Time: meta.Logical, WallMillis: number(), Clock: time.Duration(1<<34+number()) * time.Millisecond,
			Kind: command.EventKind(random.IntN(2) * random.IntN(int(command.EventAdjust)+1)),
		}
		format := formats.V10 + formats.Version(random.IntN(2))
		if c.Kind != command.NoEvent {
			c.ID, c.OnHandDelta, c.HeldDelta, c.ShortfallDelta = "s/c/1", number(), number(), number()
			c.Creates = format == formats.V11 && random.IntN(2) == 0
		}
		pairs := map[string]string{}
		for range 1 + random.IntN(4) {
			tree, name, stored := Rows, []byte(c.Key), value()
			if place := random.IntN(4); place > 0 {
				tree = IDs + Tree(random.IntN(2))
				name = [][]byte{Name(nil, c.Key, "s/c/1"), CartName(nil, c.Key), LineName(nil, c.Key, "other")}[place-1]
				stored = value([]time.Duration{c.Clock, Forever, time.Second}[random.IntN(3)])
			}
			r.Put(tree, name, stored)
			pairs[fmt.Sprint(tree, name)] = string(stored)
		}
		r.Put(IDs, NonceName(nil, c.Key, 1, 2), value(Forever))
		want, c.Format = append(want, fmt.Sprint(c, pairs)), format
		r.Record(&c)
	}
	must(t, r.Save(meta))
	must(t, r.Changes(keyspace.Span{}, 0, 0).Read(func(item command.Item) bool {
		c, err := DecodeChange(item)
		must(t, err)
		pairs := map[string]string{}
		must(t, c.Puts(func(tree Tree, name, value []byte) { pairs[fmt.Sprint(tree, name)] = string(value) }))
		c.label, c.puts, c.pairsBeforeLast, c.lastHead = "", "", 0, 0
		if got := fmt.Sprint(c, pairs); got != want[0] {
			t.Fatalf("%s has become %s", want[0], got)
		}
		want = want[1:]
		return true
	}))
	if len(want) > 0 {
		t.Errorf("%d changes are missing", len(want))
	}
}

func TestALabelCannotShareMoreThanItsKeyHas(t *testing.T) {
	value := append(wire.Bytes(nil, "x"), byte(command.EventAdd)|format11Bit, 0, 0, 4, 0, 0, 0, 0, 0, 0, 0)
	if c, err := DecodeChange(command.Item{Key: "sku", Value: string(value)}); err == nil {
		t.Errorf("the label is %q", c.ID)
	}
}

func TestAChangeOfACartsLineIsSmallAndGoesToOneFile(t *testing.T) {
	const saves, linesPerSave, mostBytes = 600, 200, 31
	random, meta := rand.New(rand.NewPCG(1, 2)), &Meta{Range: describe(2, "", ""), Format: formats.V11}
	r := treesOf(t, open(t, disk.New()), meta.Range)
	text := func(alphabet string, n int) (s string) {
		for range n {
			s += string(alphabet[random.IntN(len(alphabet))])
		}
		return s
	}
	files := map[uint64]bool{}
	for range saves {
		for range linesPerSave {
			const store = "larchmont/store/0412/"
			recordLine(r, meta, store+"gtin/0401"+text("0123456789", 10), store+"cart/"+text("abcXYZ019-_", 22))
		}
		must(t, r.Save(meta))
		compactAll(t, r.store, Policy{QuotaBytes: math.MaxInt64, TreeBytes: DefaultTreeBytes / 8})
		for _, l := range filesOf(r.trees[History].current()) {
			files[l.Number] = true
		}
	}
	kept := sum(r.trees[History].current())
	if kept.bytes > mostBytes*kept.pairs || kept.pairs != saves*linesPerSave {
		t.Errorf("%d changes take %d bytes", kept.pairs, kept.bytes)
	}
	if kept.files == 0 || len(files) != kept.files || kept.bytes/int64(kept.files) < DefaultTreeBytes/4 {
		t.Errorf("%d files have been written, to keep %d bytes in %d", len(files), kept.bytes, kept.files)
	}
}

// longHistory gives a range a run of changes for each of so many seconds, each in a file.
func longHistory(t *testing.T, s *Store, seconds int) *Meta {
	meta := &Meta{Range: describe(2, "", ""), Format: formats.V11}
	r, random := treesOf(t, s, meta.Range), rand.New(rand.NewPCG(5, 6))
	for second := range seconds {
		for i := range 1000 {
			key := fmt.Sprintf("%c%03d", 'a'+i%2*25, i)
			meta.Logical = command.LogicalTimeOf(time.Duration(second)*time.Second + time.Duration(i+1)*time.Millisecond)
			r.Put(Carts, CartName(nil, key), nil)
			r.Record(&Change{Key: key, Time: meta.Logical, Kind: command.EventAdd, ID: incompressible(random, 1100)})
		}
		must(t, r.Save(meta))
		compactAll(t, s, eager)
	}
	return meta
}

func incompressible(random *rand.Rand, bytes int) string {
	text := make([]byte, bytes)
	for i := range text {
		text[i] = byte('a' + random.IntN(26))
	}
	return string(text)
}

// trimTo saves a range whose history begins after a time, and returns the space that this then takes.
func trimTo(t *testing.T, s *Store, meta *Meta, at time.Duration) int64 {
	r := s.Range(meta.Range.ID)
	meta.Trimmed = command.LogicalTimeOf(at)
	must(t, r.Save(meta))
	compactAll(t, s, eager)
	return sum(r.trees[History].current()).bytes
}

func TestTheHalvesOfASplitGiveBackTheirHistoryAsItIsTrimmed(t *testing.T) {
	const seconds = 10
	s := open(t, disk.New())
	left := longHistory(t, s, seconds)
	whole, right := trimTo(t, s, left, 0), left.Clone()
	left.Range, right.Range = describe(2, "", "m"), describe(3, "m", "")
	_, err := s.Range(2).Split(left, &right)
	must(t, err)
	compactAll(t, s, eager)
	for _, half := range []*Meta{left, &right} {
		if kept := trimTo(t, s, half, 2*time.Second); kept > whole*42/100 || kept < whole*38/100 {
			t.Errorf("with a fifth trimmed, %v keeps %d bytes of %d", half.Range, kept, whole)
		}
	}
}

func TestAHistoryFromASnapshotGivesBackWhatIsTrimmed(t *testing.T) {
	const seconds = 10
	from, to := open(t, disk.New()), open(t, disk.New())
	meta := longHistory(t, from, seconds)
	to.SetPolicy(eager)
	must(t, stage(t, from.Range(2).View(meta), to, 1<<20).Install())
	whole := trimTo(t, to, meta, 0)
	if kept := trimTo(t, to, meta, 7*time.Second); kept > whole*32/100 || kept < whole*28/100 {
		t.Errorf("with seven tenths trimmed, it keeps %d bytes of %d", kept, whole)
	}
}
