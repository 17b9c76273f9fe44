package adminclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
)

// Nodes is the way to the nodes that answered at one moment, for a backup. After a failure, get another.
type Nodes struct {
	roster  *roster
	sweeper uint32
}

// Nodes finds the nodes that answer.
func (c *Client) Nodes(ctx context.Context) (*Nodes, error) {
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return nil, err
	}
	present := slices.Collect(maps.Keys(r.present))
	if len(present) == 0 {
		return nil, errors.New("no node of the cluster answers at its own address")
	}
	return &Nodes{r, present[rand.N(len(present))]}, nil
}

// Cluster returns the id of the nodes' cluster.
func (n *Nodes) Cluster() uint64 { return n.roster.cluster }

// Addresses returns those of all the cluster's nodes, the ones that answer first.
func (n *Nodes) Addresses() (addrs []string) {
	for id, node := range n.roster.nodes {
		if n.roster.present[id] != nil {
			addrs = slices.Insert(addrs, 0, node.Addr)
		} else {
			addrs = append(addrs, node.Addr)
		}
	}
	return addrs
}

// Sweep reads the changes that follow a cursor.
func (n *Nodes) Sweep(ctx context.Context, cursor command.Cursor) (*adminpb.SweepReply, error) {
	request := &adminpb.SweepRequest{Cursor: cursor.String()}
	return ask(ctx, n.roster, n.sweeper, callTimeout, adminpb.AdminClient.Sweep, request)
}

// NoteBackup tells the cluster the last moment that a backup can restore.
func (c *Client) NoteBackup(ctx context.Context, reaches time.Time) error {
	note := &adminpb.BackupNote{ReachesMs: reaches.UnixMilli()}
	_, err := callAny(ctx, c, seedTimeout, adminpb.AdminClient.NoteBackup, note)
	return err
}

// An Image is one that a node keeps open.
type Image struct {
	*adminpb.Image
	roster *roster
	Node   uint32
}

// OpenImage opens an image of a range that has a key, with every write that was acknowledged before the call.
//
// Replicas have different files. So the first attempt for a range always asks the same one, whose files an archive
// is likely to have, and later attempts ask the others in turn.
func (n *Nodes) OpenImage(ctx context.Context, r Range, key string, attempt int) (*Image, error) {
	var voters []uint32
	for _, replica := range r.Replicas {
		if node := uint32(replica.Node); replica.Live && !replica.Learner && n.roster.present[node] != nil {
			voters = append(voters, node)
		}
	}
	if !slices.Contains(voters, uint32(r.Leader)) {
		return nil, fmt.Errorf("r%d has no leader; see larch status", r.ID)
	}
	request := &adminpb.ImageRequest{Range: uint64(r.ID), Key: []byte(key)}
	request, err := ask(ctx, n.roster, uint32(r.Leader), callTimeout, adminpb.AdminClient.ConfirmRange, request)
	if err != nil {
		return nil, err
	}
	slices.Sort(voters)
	image := &Image{roster: n.roster, Node: voters[(int(r.ID)+attempt)%len(voters)]}
	const followerLag = time.Second // a follower lets its entries gather before it applies them
	for began := time.Now(); ; {
		image.Image, err = ask(ctx, n.roster, image.Node, callTimeout, adminpb.AdminClient.OpenImage, request)
		if err == nil || time.Since(began) > followerLag || pause(ctx) != nil {
			return image, err
		}
	}
}

// Part reads one of the image's parts, or only its hash and size.
func (im *Image) Part(ctx context.Context, part uint32, omitData bool) (*adminpb.ImagePart, error) {
	request := &adminpb.ImagePartRequest{Handle: im.Handle, Part: part, OmitData: omitData}
	for data := []byte(nil); ; request.Offset = uint64(len(data)) {
		slice, err := ask(ctx, im.roster, im.Node, callTimeout, adminpb.AdminClient.ReadImage, request)
		if err != nil || omitData {
			return slice, err
		}
		data = append(slices.Grow(data, max(0, int(slice.Size)-len(data))), slice.Data...)
		if int64(len(data)) >= slice.Size || len(slice.Data) == 0 {
			slice.Data = data
			return slice, nil
		}
	}
}

// Close lets the node delete the image's files. If that fails, the node soon closes the image by itself.
func (im *Image) Close(ctx context.Context) {
	request := &adminpb.ImagePartRequest{Handle: im.Handle}
	_, _ = ask(context.WithoutCancel(ctx), im.roster, im.Node, rosterTimeout, adminpb.AdminClient.CloseImage, request)
}
