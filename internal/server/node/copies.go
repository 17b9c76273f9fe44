package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/server/adminclient"
	"github.com/larchkv/larch/internal/storage/datadir"
)

const (
	// originalTimeout is how long a start may be held up by each question to which nothing answers.
	originalTimeout = time.Second
	// originalPeriod is how often a node that has moved looks for its original where it came from.
	originalPeriod = time.Second
)

// tenure is what decides between two processes that run as one node. It outlasts a start in a later incarnation.
type tenure struct {
	began     time.Time
	movedFrom string // where the folder had last run, if the process began at another address
	standBy   error  // why it is to take no further part
}

// standingBy ends a run, after which the node only says why it waits.
type standingBy struct{ error }

// findOriginal returns an error if the node that the folder belongs to is running, at the address that the folder remembers or
// where the seeds say. We have yet to listen, so that is another process. Whatever is wrong with the folder is left for the store to find.
func (n *node) findOriginal(ctx context.Context, superseded bool) error {
	folder := datadir.Folder{FS: vfs.Default, Dir: n.cfg.Dir, Logger: n.cfg.Logger}
	self, _ := folder.SavedIdentity()
	_, known, _ := directory.SavedNodes(folder)
	i := slices.IndexFunc(known, func(other directory.Node) bool { return other.ID == self.Node })
	if i < 0 {
		return nil
	}
	client := n.adminClient(n.cfg.withoutSelf(n.cfg.Join)...)
	defer client.Close()
	client.Pin(self.Cluster)
	remembered := known[i].Addr
	if remembered != n.cfg.Advertise && !superseded {
		n.tenure.movedFrom = remembered
	}
	if err := n.findAt(ctx, client, self, remembered); err != nil {
		return err
	}
	// An ordinary restart does not wait for the seeds. A superseded one must ask them, since it
	// may have heard that a later copy has run without hearing at which address.
	if remembered == n.cfg.Advertise && !superseded {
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
	return fmt.Errorf("this data folder is a copy of n%d of cluster %x, which is running at %s", self.Node, self.Cluster, addr)
}

func twinAt(ctx context.Context, client *adminclient.Client, self datadir.Identity, addr string) (twin adminclient.Identity, found bool) {
	ctx, cancel := context.WithTimeout(ctx, originalTimeout)
	defer cancel()
	twin, err := client.Identify(ctx, addr)
	return twin, err == nil && twin.Cluster == self.Cluster && twin.Node == self.Node
}

// giveWay runs until ctx ends. A node that seemed to have moved here may have been only cut off, and running all along.
// When that one has heard of us, it begins a later incarnation. We then take its word for where the node is, and so are superseded.
func (n *node) giveWay(ctx context.Context) {
	for n.tenure.movedFrom != "" && sleep(ctx, originalPeriod) {
		m := n.core.Member()
		if m == nil {
			continue
		}
		client := n.adminClient(n.tenure.movedFrom)
		twin, found := twinAt(ctx, client, m.Identity, n.tenure.movedFrom)
		client.Close()
		if found && twin.Uptime > time.Since(n.tenure.began) && twin.Store.Incarnation > m.Store.Incarnation {
			_, _ = n.askSeeds(ctx, []string{n.tenure.movedFrom}) // or else at the next look
		}
	}
}

// adviseCopy returns why a copy waits and what to do, or nil if it is none.
// It does not go on when the original stops, or the next restart of that one would hand its place to the copy.
func adviseCopy(copied error) error {
	if copied == nil {
		return nil
	}
	return fmt.Errorf("%w, so this node waits and takes no part; to move the node here, stop that one and then start this one again, "+
		"and to make a second cluster, initialize it on empty folders and fill it with larch export and larch import", copied)
}
