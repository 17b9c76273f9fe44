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

// originalTimeout is how long a start may be held up by each question to which nothing answers.
const originalTimeout = time.Second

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
	if err := findAt(ctx, client, self, remembered); err != nil {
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
	return findAt(ctx, client, self, current)
}

// findAt returns an error if the node that self describes answers at addr.
func findAt(ctx context.Context, client *adminclient.Client, self datadir.Identity, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, originalTimeout)
	defer cancel()
	who, err := client.Identify(ctx, addr)
	if err != nil || who.Cluster != self.Cluster || who.Node != self.Node {
		return nil
	}
	return fmt.Errorf("this data folder is a copy of n%d of cluster %x, which is running at %s", self.Node, self.Cluster, addr)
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
