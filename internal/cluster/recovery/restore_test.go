package recovery

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/ticker"
)

// Otherwise the restored ranges would refuse every stamp of the new cluster, or forget ids sooner than was promised.
func TestRestoredTicksAreLaterThanBothClusters(t *testing.T) {
	own, restored := ticks.Founding(time.Hour), ticks.Founding(48*time.Hour).NextGeneration().NextGeneration()
	c := &census{directory: directory.Merge([]command.Record{ticker.Record(own)})}
	got, _ := ticker.Parse(c.withNextTicks(nil, restored)[0])
	if got.Now.Generation() != 3 || got.Window != restored.Window {
		t.Errorf("the restored cluster begins with %+v", got)
	}
}
