package adminclient

import (
	"context"
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/cluster/directory"
)

// checkGrowth says why the nodes cannot take on so many replicas of each range just now. It goes by what the directory
// does not know: which nodes answer, and how much room they have. The node that makes the change checks the rest.
func (c *Client) checkGrowth(ctx context.Context, replicas int) error {
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return err
	}
	return r.checkGrowth(replicas)
}

func (r *roster) checkGrowth(replicas int) error {
	if grows := r.wanted == 3 && replicas == 5; !grows {
		return nil
	}
	var active int
	var dataBytes, freeBytes int64
	for id := range r.nodes {
		dataBytes += r.present[id].GetStateBytes()
		if r.nodes[id].State == directory.Active.String() {
			active++
		}
	}
	unable, copyBytes := r.unable(0), dataBytes/int64(r.wanted)
	for id, s := range r.present {
		if r.nodes[id].GetState() == directory.Active.String() && !slices.Contains(unable, id) {
			freeBytes += min(s.DiskFreeBytes, copyBytes) // a node takes one copy of a range at most
		}
	}
	const mebibyte = 1 << 20
	switch neededBytes := copyBytes * int64(replicas-r.wanted); {
	case active < replicas:
	case active-len(unable) < replicas:
		return fmt.Errorf("%w: %d replicas need %[2]d nodes, which takes %s, now down or full",
			ErrRefused, replicas, names(unable))
	case freeBytes < neededBytes:
		return fmt.Errorf("%w: %d replicas take about %d MiB more, and the disks have room for %d MiB of that; "+
			"add nodes or grow the disks first", ErrRefused, replicas, neededBytes/mebibyte, freeBytes/mebibyte)
	}
	return nil
}
