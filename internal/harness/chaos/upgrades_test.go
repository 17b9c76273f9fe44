package chaos

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

func TestShortRunThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	mustPass(t, Config{
		Binary: devtest.Binary(t), NextBinary: devtest.Binary(t, "nextformat"), Nodes: 3, Seed: 2,
		Duration: 15 * time.Second, Round: 8 * time.Second, Rate: 500, Splits: 1, IDWindow: 6 * time.Second,
		Faults: []string{"kill", "restart", "partition", "during-split", "wipe-disk"}, AtLeast: Counts{Faults: 2},
	})
}
