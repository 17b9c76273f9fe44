package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// inEitherPlace runs a test with a folder for marks that is in memory, and with one that most likely is not.
func inEitherPlace(t *testing.T, test func(t *testing.T, dir string)) {
	t.Run("disk", func(t *testing.T) { test(t, t.TempDir()) })
	t.Run("memory", func(t *testing.T) {
		dir, err := os.MkdirTemp("/dev/shm", "larch-test")
		must(t, err)
		defer os.RemoveAll(dir)
		test(t, dir)
	})
}

// advance sets a mark, and returns what it said before.
func advance(t *testing.T, dir string, to Progress) Progress {
	m, err := MachineMarks(dir).Open(1)
	must(t, err)
	defer m.Close()
	defer m.Set(to)
	return m.Get()
}

func markIn(dir string) string { return filepath.Join(dir, "0000000000000001.mark") }

func TestAMarkThatHasBeenPutBackIsNotBelieved(t *testing.T) {
	const clockTick = 20 * time.Millisecond // files are dated by a coarse clock
	old, current := Progress{Incarnation: 1, Syncs: 1}, Progress{Incarnation: 1, Syncs: 2}
	for name, prepare := range map[string]func(string) error{"as a new file": os.Remove, "in place": func(string) error { return nil }} {
		t.Run(name, func(t *testing.T) {
			inEitherPlace(t, func(t *testing.T, dir string) {
				advance(t, dir, old)
				image, err := os.ReadFile(markIn(dir))
				must(t, err)
				info, err := os.Stat(markIn(dir))
				must(t, err)
				time.Sleep(clockTick)
				for _, want := range []Progress{old, current} {
					if got := advance(t, dir, current); got != want {
						t.Fatalf("a mark that was left alone at %+v says %+v", want, got)
					}
				}
				time.Sleep(clockTick)
				must(t, errors.Join(prepare(markIn(dir)), os.WriteFile(markIn(dir), image, 0o600), os.Chtimes(markIn(dir), time.Time{}, info.ModTime())))
				if got := advance(t, dir, current); got.Incarnation != 0 {
					t.Errorf("the mark says %+v", got)
				}
			})
		})
	}
}

// A snapshot of a whole volume puts back even the inodes and their dates.
func TestNothingOnADiskChangesAsAMarkAdvances(t *testing.T) {
	dir := t.TempDir()
	if inMemory(markIn(dir)) {
		t.Skip("temporary folders are in memory")
	}
	advance(t, dir, Progress{Incarnation: 1, Syncs: 1})
	if data, err := os.ReadFile(markIn(dir)); err != nil || len(data) > 0 {
		t.Errorf("the disk holds %x (%v)", data, err)
	}
}

func TestAMarkIsNeverSomeOtherFile(t *testing.T) {
	plants := map[string]func(private, mark string) error{
		"a symbolic link": os.Symlink,
		"a hard link":     os.Link,
		"a file that others can write": func(_, mark string) error {
			return errors.Join(os.WriteFile(mark, nil, 0o600), os.Chmod(mark, 0o666))
		},
	}
	for name, plant := range plants {
		t.Run(name, func(t *testing.T) {
			inEitherPlace(t, func(t *testing.T, dir string) {
				private := filepath.Join(dir, "node.key")
				must(t, errors.Join(os.WriteFile(private, []byte("secret"), 0o600), plant(private, markIn(dir))))
				_, err := MachineMarks(dir).Open(1)
				if left, _ := os.ReadFile(private); err == nil || string(left) != "secret" {
					t.Errorf("got %v, and the file holds %q", err, left)
				}
			})
		})
	}
}

func TestADataFolderThatExistsIsClosedToOthersUnlessItIsShared(t *testing.T) {
	for holds, want := range map[string]os.FileMode{"lost+found": 0o750, logDir: 0o750, "postgres": 0o777} {
		dir := t.TempDir()
		must(t, errors.Join(os.Mkdir(filepath.Join(dir, holds), 0o700), os.Chmod(dir, 0o777)))
		refusal := MakePrivate(dir)
		if info, err := os.Stat(dir); err != nil || info.Mode().Perm() != want || (refusal == nil) != (want == 0o750) {
			t.Errorf("with %s in it: %v, and %v (%v)", holds, refusal, info.Mode(), err)
		}
	}
}

func TestAMachineThatIsResumedFromAnImageOfItsMemoryIsNotTrusted(t *testing.T) {
	m := newMachine(t)
	image, id := m.mark.Get(), m.Identity().Store.Disk
	m.stop()
	m.restoreOldCopy()
	mark, err := m.marks.Open(id)
	must(t, err)
	mark.Set(image)
	must(t, errors.Join(mark.Close(), m.start()))
	var shown error
	if m.Logs[0].Recovery == raftlog.Normal {
		shown = errors.New("a replica that has forgotten a write may vote")
	}
	knownissue.Expect(t, "memory-image", shown)
}
