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
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/storage/statedb"
)

const (
	// sweepHedgeDelay is how long one node may take over a sweep before the next is asked too.
	sweepHedgeDelay = time.Second
	// maxSweepers bounds the nodes that are asked for one sweep, since all of them wait if a range is down.
	maxSweepers = 8
	// membersPeriod lies between two looks at which nodes the cluster has.
	membersPeriod = time.Second
)

// Nodes is the way to the nodes that answered at one moment, for a backup. After a failure, get another.
type Nodes struct {
	roster *roster
	// These belong to Sweep.
	sweepers  []uint32 // in the order in which they are asked
	membersAt time.Time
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
	rand.Shuffle(len(present), func(i, j int) { present[i], present[j] = present[j], present[i] })
	n := &Nodes{roster: r, sweepers: present, membersAt: time.Now()}
	c.setMembers(n.Addresses())
	return n, nil
}

func (c *Client) setMembers(addrs []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members = addrs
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

// Sweep reads the changes that follow a cursor, through whichever node answers first. Calls must not overlap.
func (n *Nodes) Sweep(ctx context.Context, cursor command.Cursor) (*adminpb.SweepReply, error) {
	type answer struct {
		*adminpb.SweepReply
		node uint32
	}
	request, asked := &adminpb.SweepRequest{Cursor: cursor.String()}, n.sweepers[:min(len(n.sweepers), maxSweepers)]
	roster := n.roster
	first, err := hedged(ctx, asked, sweepHedgeDelay, func(ctx context.Context, node uint32) (answer, error) {
		reply, err := ask(ctx, roster, node, callTimeout, adminpb.AdminClient.Sweep, request)
		return answer{reply, node}, err
	})
	if err != nil {
		return nil, err
	}
	place := slices.Index(n.sweepers, first.node)
	n.sweepers = slices.Concat(n.sweepers[place:], n.sweepers[:place])
	if time.Since(n.membersAt) >= membersPeriod {
		n.learnMembers(ctx, first.node)
	}
	return first.SweepReply, nil
}

// learnMembers tells the client where the cluster's nodes now are, according to one that has just reached the ranges.
func (n *Nodes) learnMembers(ctx context.Context, node uint32) {
	dir, err := ask(ctx, n.roster, node, rosterTimeout, adminpb.AdminClient.Directory, &adminpb.DirectoryRequest{})
	if n.membersAt = time.Now(); err != nil {
		return // the next look makes up for it
	}
	// Calls that have lost a race may still be reading the old roster, so it is replaced and not changed.
	now := n.roster.client.newRoster(dir)
	if now.nodes[node] == nil {
		return
	}
	now.present, n.roster = n.roster.present, now
	n.sweepers = slices.DeleteFunc(n.sweepers, func(id uint32) bool { return now.nodes[id] == nil })
	known := setOf(n.sweepers)
	for id := range now.nodes {
		if !known[id] {
			n.sweepers = append(n.sweepers, id)
		}
	}
	now.client.setMembers(n.Addresses())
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

// OpenImage opens an image of a range that has the first key of a span. It has every write to the span that was
// acknowledged before the call.
//
// Replicas have different files. So the first attempt for a range always asks the same one, whose files an archive
// is likely to have, and later attempts ask the others in turn.
func (n *Nodes) OpenImage(ctx context.Context, r Range, span keyspace.Span, attempt int) (*Image, error) {
	var voters []uint32
	for _, replica := range r.Replicas {
		if node := uint32(replica.Node); replica.Live && !replica.Learner && n.roster.present[node] != nil {
			voters = append(voters, node)
		}
	}
	if len(voters) == 0 {
		return nil, fmt.Errorf("no node that has r%d answers; see larch status", r.ID)
	}
	slices.Sort(voters)
	image := &Image{roster: n.roster, Node: voters[(int(r.ID)+attempt)%len(voters)]}
	request := &adminpb.ImageRequest{Range: uint64(r.ID), Key: []byte(span.Start)}
	var newest command.LogicalTime
	var err error
	if slices.Contains(voters, uint32(r.Leader)) {
		request, err = ask(ctx, n.roster, uint32(r.Leader), callTimeout, adminpb.AdminClient.ConfirmRange, request)
	} else { // the range may have a leader all the same, which the nodes can reach and this machine cannot
		newest, err = n.newestWrite(ctx, image.Node, span)
	}
	if err != nil {
		return nil, err
	}
	// A follower is usually one message behind the confirmation, and a backup waits so for each of its ranges.
	const followerLag = time.Second
	for began, delay := time.Now(), time.Millisecond; ; delay = min(2*delay, retryDelay) {
		err = image.open(ctx, request, newest)
		if err == nil || time.Since(began) > followerLag || ctx.Err() != nil {
			return image, err
		}
		time.Sleep(delay)
	}
}

// newestWrite returns a logical time that no acknowledged write to a span is beyond. Any node can ask the span's
// leaders for that, by the empty sweep with which a new cursor begins.
func (n *Nodes) newestWrite(ctx context.Context, node uint32, span keyspace.Span) (command.LogicalTime, error) {
	var newest command.LogicalTime
	for cursor := (command.Cursor{Span: span}); cursor.From == 0 || cursor.To != 0; {
		request := &adminpb.SweepRequest{Cursor: cursor.String()}
		reply, err := ask(ctx, n.roster, node, callTimeout, adminpb.AdminClient.Sweep, request)
		if err != nil {
			return 0, err
		}
		if cursor, err = command.ParseCursor(reply.Cursor); err != nil {
			return 0, err
		}
		newest = max(newest, command.LogicalTime(reply.Newest))
	}
	return newest, nil
}

// open has the image's node open it, and fails unless it has come as far as a logical time.
func (im *Image) open(ctx context.Context, request *adminpb.ImageRequest, atLeast command.LogicalTime) (err error) {
	if im.Image, err = ask(ctx, im.roster, im.Node, callTimeout, adminpb.AdminClient.OpenImage, request); err != nil {
		return err
	}
	// The caller reports an outline that this build cannot read.
	if meta, err := statedb.MetaOfOutline(im.Outline); err == nil && meta.Logical < atLeast {
		im.Close(ctx)
		return fmt.Errorf("n%d's replica of r%d is behind its leader; see larch status", im.Node, request.Range)
	}
	return nil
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
