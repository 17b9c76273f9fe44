package adminclient

import (
	"cmp"
	"context"
	"fmt"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// Join asks the member at addr to admit the node that self describes. Only a node may call it, after FindCluster.
func (c *Client) Join(ctx context.Context, addr string, self directory.Profile) (directory.Welcome, error) {
	if self.Cluster == 0 { // a seed of an older format would admit us without a look at ours
		if who, err := c.Identify(ctx, addr); err != nil {
			return directory.Welcome{}, err
		} else if who.Format != peer.Format {
			return directory.Welcome{}, fmt.Errorf("%s %w: %w", addr, ErrRefused, adminpb.ErrOtherFormat)
		}
	}
	conn, err := c.conn(addr)
	if err != nil {
		return directory.Welcome{}, err
	}
	ctx, cancel := context.WithTimeout(c.addressed(ctx), seedTimeout)
	defer cancel()
	request := adminpb.EncodeProfile(self)
	request.Addresses = adminpb.EncodeRecords(self.Addresses)
	reply, err := adminpb.NewMembershipClient(conn).Join(ctx, request)
	if err != nil {
		return directory.Welcome{}, explain(addr, err)
	}
	records, err := adminpb.DecodeRecords(reply.Records)
	past, malformed := directory.DecodePast(reply.Past)
	return directory.Welcome{
		Cluster: reply.Cluster, Node: keyspace.NodeID(reply.Node), Records: records,
		Seed: keyspace.NodeID(reply.Seed), Addr: reply.Addr, Past: past, Refusal: reply.Refusal, Replace: reply.Replace,
		Outrun: reply.Outrun,
	}, explain(addr, cmp.Or(err, malformed))
}

// Address returns where a node listens, as the first seed to answer knows it.
func (c *Client) Address(ctx context.Context, node keyspace.NodeID) (string, error) {
	dir, err := callAny(ctx, c, seedTimeout, adminpb.AdminClient.Directory, &adminpb.DirectoryRequest{})
	for _, n := range dir.GetNodes() {
		if keyspace.NodeID(n.Id) == node {
			return n.Addr, nil
		}
	}
	return "", cmp.Or(err, directory.ErrNoNode)
}
