package bulk

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

func (s shop) verb(words ...string) {
	s.Helper()
	cmd := exec.CommandContext(s.Context(), devtest.Binary(s.T), append(words, "--addr", s.addrs[0])...)
	if said, err := cmd.CombinedOutput(); err != nil {
		s.Fatalf("larch %v: %v\n%s", words, err, said)
	}
}

func TestAKilledImportFinishesInARestoredCluster(t *testing.T) {
	t.Parallel()
	s, source, archive := openShop(t), checked(t, catalogue("k", 3*blockRows)), t.TempDir()
	s.killedRun(source, resumeLimit)
	s.sell("k000000", 3)
	s.verb("backup", archive)

	restored := openShop(t)
	restored.verb("restore", archive)
	// The client has yet to hear of the restored cluster's ticks, and is told to try again until it has.
	_, err := persist(t.Context(), restored.Client, client.Delete("probe"))
	restored.must(err)
	restored.sell("k000001", 4) // by which time the horizon has entered the new generation
	if o := restored.importAll(source, false); o.Imported != o.Rows {
		t.Errorf("%d of %d rows were imported, and %d are in doubt", o.Imported, o.Rows, o.Doubtful)
	}
	sales := strings.NewReplacer("k000000,10\n", "k000000,7\n", "k000001,11\n", "k000001,7\n")
	if rows := restored.export(); !strings.HasSuffix(rows, sales.Replace(catalogue("k", 3*blockRows))) {
		t.Errorf("the cluster has %.80q", rows)
	}
}

func TestBlocksInDoubtAreNotSentAgainAfterARecovery(t *testing.T) {
	t.Parallel()
	s, source := openShop(t), checked(t, catalogue("k", 3*blockRows))
	rec := s.killedRun(source, resumeLimit).record
	rec.noteActivity(t.Context())
	rec.Active.Lineage++ // to the next run, this is as if the cluster's had changed
	s.must(rec.save())
	if o := s.importAll(source, false); o.Doubtful != 2*blockRows || o.Imported != blockRows {
		t.Errorf("%d rows were imported, and %d are in doubt", o.Imported, o.Doubtful)
	}
}

func TestAKilledImportFinishesAfterASecondRestore(t *testing.T) {
	t.Parallel()
	s, source := openShop(t), checked(t, catalogue("k", 3*blockRows))
	s.killedRun(source, resumeLimit)
	for range 2 {
		archive := t.TempDir()
		s.verb("backup", archive)
		s = openShop(t)
		s.verb("restore", archive)
		_, err := persist(t.Context(), s.Client, client.Delete("probe"))
		s.must(err)
	}
	s.sell("k000000", 3)
	if o := s.importAll(source, false); o.Imported != o.Rows || !strings.Contains(s.export(), "k000000,7\n") {
		t.Errorf("%d of %d rows were imported, and the cluster has %.60q", o.Imported, o.Rows, s.export())
	}
}
