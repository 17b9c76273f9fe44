package statedb

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

func summariesOfFiles(r *Range, t Tree) (summaries []sortedrun.Summary) {
	for _, l := range filesOf(r.trees[t].current()) {
		summaries = append(summaries, l.Summary)
	}
	return summaries
}

func viewByFiles(t *testing.T, s *Store, m *Meta) *View {
	view := s.Range(m.Range.ID).View(m)
	if !view.CopyFiles(math.MaxInt64) {
		t.Fatal("no file is to be copied")
	}
	return view
}

// The sender's newer runs replace and delete some of the pairs in its files.
func TestASnapshotByFilesHasTheSendersFilesAndItsState(t *testing.T) {
	s, m := stocked(t)
	s.write(m, 2000)
	platter := disk.New()
	receiver := open(t, platter)
	must(t, errors.Join(stage(t, viewByFiles(t, s.Store, m), receiver, 8<<10).Install(), receiver.Flush()))
	from, to := s.Range(m.Range.ID), receiver.Range(m.Range.ID)
	for _, tree := range []Tree{Rows, IDs} {
		sent, received := summariesOfFiles(from, tree), summariesOfFiles(to, tree)
		if len(sent) == 0 || !slices.Equal(sent, received[max(0, len(received)-len(sent)):]) {
			t.Errorf("tree %d has the files %v, and its copy %v", tree, sent, received)
		}
		if a, b := &from.trees[tree], &to.trees[tree]; a.garbage != b.garbage || b.splits != 0 {
			t.Errorf("tree %d has %d bytes of garbage, and its copy %d and %d splits", tree, a.garbage, b.garbage, b.splits)
		}
	}
	afterPowerCut := platter.Copy()
	afterPowerCut.LoseUnsynced()
	for _, copied := range []*Store{receiver, open(t, afterPowerCut)} {
		if got, want := checksums(t, copied), checksums(t, s.Store); got != want {
			t.Errorf("the copy has the checksum %s, want %s", got, want)
		}
	}
	s.checkAll()
}

func TestFilesAreCopiedOnlyIfTheyFitAndAreTheRangesOwn(t *testing.T) {
	s, m := stocked(t)
	copies := func(roomBytes int64) bool {
		view := s.Range(m.Range.ID).View(m)
		defer view.Close()
		return view.CopyFiles(roomBytes)
	}
	must(t, s.Reclaim())
	if bytes := s.folder.Bytes(); !copies(bytes) || copies(bytes-1) {
		t.Errorf("files of %d bytes must be copied into just that much room, and into no less", bytes)
	}
	if s.split(m, shopKey(shopKeys/2)); copies(math.MaxInt64) {
		t.Error("files are copied that have the keys of another range")
	}
	s.checkAll()
}

func TestASnapshotThatIsGivenUpAmidItsFilesLeavesNone(t *testing.T) {
	s, m := stocked(t)
	for chunks, last := 1, false; !last; chunks++ {
		view, st := viewByFiles(t, s.Store, m), s.Stage(*m)
		for range chunks {
			chunk, end, err := view.Next(nil, 32<<10)
			must(t, errors.Join(err, st.Add(chunk, end)))
			last = end
		}
		view.Close()
		st.Discard()
		requireNoLeaks(t, s.Store)
	}
	s.checkAll()
}

func TestDamageIsNotCopied(t *testing.T) {
	s, m := stocked(t)
	send := func(from *Store, spoil func(chunk []byte)) (sending, receiving error) {
		receiver := open(t, disk.New())
		view, st := viewByFiles(t, from, m), receiver.Stage(*m)
		for last := false; !last && sending == nil && receiving == nil; {
			var chunk []byte
			if chunk, last, sending = view.Next(nil, 32<<10); sending == nil {
				spoil(chunk)
				receiving = st.Add(chunk, last)
			}
		}
		view.Close()
		st.Discard()
		requireNoLeaks(t, receiver)
		return sending, receiving
	}
	for _, name := range runFiles(t, s.Store) {
		d := s.disk.Copy()
		d.FlipBit("/state/"+RunsDir+"/"+name, 1)
		if sending, receiving := send(open(t, d), func([]byte) {}); !Corrupt(sending) {
			t.Errorf("with damage to %s, the sender gets %v and the receiver %v", name, sending, receiving)
		}
	}
	// The receiver's store has no fault, so its node must go on.
	if _, err := send(s.Store, func(chunk []byte) { chunk[len(chunk)-1] ^= 1 }); err == nil || Failed(err) {
		t.Errorf("with damage on the way, the receiver gets %v", err)
	}
}
