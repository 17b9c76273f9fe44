package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// gatherable returns a span of entries that lie only in the ring and on the disk, and their data. They go round the
// ring's end, and over several segments.
func gatherable(t *testing.T) (f *fixture, span Span, want []string) {
	f = newFixture(t, 1)
	f.recentBytes = 16 * segmentBytes
	f.mustOpen()
	r, other := f.create(1), f.create(2)
	for f.log.recent.added < int64(f.recentBytes-2*segmentBytes) {
		f.round(other, "before")
	}
	for i := range readTogether + 3 {
		want = append(want, fmt.Sprint("entry", i, strings.Repeat(".", i)))
		f.round(r, want[i])
	}
	return f, r.Span(r.Base().Index+1, r.Last().Index+1, MaxEntryBytes), want
}

func (f *fixture) round(r *Range, data string) {
	f.log.AppendRound([]Next{{r, []byte(data)}}, WaiterFunc(func() {}))
	f.run(time.Second)
}

func (f *fixture) overwriteRing() {
	for end := f.log.recent.added + int64(f.recentBytes); f.log.recent.added < end; {
		f.round(f.ranges[2], "after")
	}
}

func expectToLoad(t *testing.T, span *Span, want []string) {
	t.Helper()
	entries, err := span.Load()
	must(t, err)
	var got []string
	for _, e := range entries {
		got = append(got, string(e.Data))
	}
	if !slices.Equal(got, want) {
		t.Errorf("loaded %q, not %q", got, want)
	}
}

func TestAGatheredSpanNeedsNoDiskOnceTheRingHasMovedOn(t *testing.T) {
	f, span, want := gatherable(t)
	span.Gather()
	f.overwriteRing()
	f.corrupt("entry")
	expectToLoad(t, &span, want)
}

func TestASpanThatIsGatheredTooLateIsReadFromTheDisk(t *testing.T) {
	f, span, want := gatherable(t)
	f.overwriteRing()
	span.Gather()
	expectToLoad(t, &span, want)
}

func TestDamageToAGatheredSpanIsNoticedWhenItIsLoaded(t *testing.T) {
	_, span, _ := gatherable(t)
	span.Gather()
	span.gathered[len(span.gathered)-1]++
	if _, err := span.Load(); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
