package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/storage/datadir"
)

const (
	// originalTimeout is how long a start may be held up by each question to which nothing answers.
	originalTimeout = time.Second
	// originalPeriod is how often a node that has moved looks for its original where it came from.
	originalPeriod = time.Second
)

// tenure is what decides between two processes that run as one node. It outlasts a reopening of the folder.
type tenure struct {
	began       time.Time
	movedFrom   string // where the folder had last run, if the process began at another address
	reopening          // that ended the last run, if one did
	hasReopened bool
}

// reopening ends a run, after which the folder is opened again at once.
type reopening struct {
	standBy error              // why the node is then only to say that it waits, if it is
	replace *directory.Welcome // see core.Config
}

func (reopening) Error() string { return "the data folder is to be opened again" }

// findOriginal returns an error if the node that the folder belongs to is running, at the address that the folder remembers or
// where the seeds say. We have yet to listen, so that is another process. Whatever is wrong with the folder is left for the store to find.
func (n *node) findOriginal(ctx context.Context) error {
	folder := datadir.Folder{FS: vfs.Default, Dir: n.cfg.Dir, Logger: n.cfg.Logger}
	self, _ := folder.SavedIdentity()
	// The list may be lost, and a founder writes it only after it has begun to serve.
	remembered := cmp.Or(directory.SavedAddr(folder, self.Node), folder.SavedAddr())
	if remembered == "" {
		return nil
	}
	client := n.adminClient(n.cfg.withoutSelf(n.cfg.Join)...)
	defer client.Close()
	client.Pin(self.Cluster)
	if remembered != n.cfg.Advertise && n.tenure.replace == nil {
		n.tenure.movedFrom = remembered
	}
	if err := n.findAt(ctx, client, self, remembered); err != nil {
		return err
	}
	if remembered == n.cfg.Advertise { // an ordinary restart does not wait for the seeds
		return nil
	}
	// The node may have moved since the folder was copied.
	asking, cancel := context.WithTimeout(ctx, originalTimeout)
	defer cancel()
	current, err := client.Address(asking, self.Node)
	if err != nil || current == remembered {
		return nil
	}
	return n.findAt(ctx, client, self, current)
}

// findAt returns an error if the node that self describes answers at addr, unless that took our place while we were running. It will then give way.
func (n *node) findAt(ctx context.Context, client *adminclient.Client, self datadir.Identity, addr string) error {
	twin, found := twinAt(ctx, client, self, addr)
	if !found || twin.MovedFrom == n.cfg.Advertise && twin.Uptime < time.Since(n.tenure.began) {
		return nil
	}
	return runningAt(self, addr)
}

func runningAt(self datadir.Identity, addr string) error {
	return fmt.Errorf("this data folder is a copy of n%d of cluster %x, which is running at %s", self.Node, self.Cluster, addr)
}

func twinAt(ctx context.Context, client *adminclient.Client, self datadir.Identity, addr string) (twin adminclient.Identity, found bool) {
	ctx, cancel := context.WithTimeout(ctx, originalTimeout)
	defer cancel()
	twin, err := client.Identify(ctx, addr)
	sameNode := twin.Cluster == self.Cluster && twin.Node == self.Node && twin.Lineage >= self.Lineage
	return twin, err == nil && sameNode && !twin.WaitsAsCopy
}

// giveWay runs until ctx ends. A node that seemed to have moved here may have been only cut off, and running all along.
// A copy never displaces such a member, so we then stand by. The cluster falls silent here, and has that one rebuilt.
func (n *node) giveWay(ctx context.Context, end func(cause error)) {
	for n.tenure.movedFrom != "" && sleep(ctx, originalPeriod) {
		m := n.core.Member()
		if m == nil {
			continue
		}
		client := n.adminClient(n.tenure.movedFrom)
		twin, found := twinAt(ctx, client, m.Identity, n.tenure.movedFrom)
		client.Close()
		if found && twin.Uptime > time.Since(n.tenure.began) {
			end(reopening{standBy: runningAt(m.Identity, n.tenure.movedFrom)})
		}
	}
}
