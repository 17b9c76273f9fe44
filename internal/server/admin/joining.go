package admin

import (
	"cmp"
	"context"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
	"github.com/larchkv/larch/internal/server/core"
)

// Join asks the member at addr to admit the node that self describes. Only a node may call it, after FindCluster.
func (c *Client) Join(ctx context.Context, addr string, self directory.Profile) (directory.Welcome, error) {
	conn, err := c.conn(addr)
	if err != nil {
		return directory.Welcome{}, err
	}
	ctx, cancel := context.WithTimeout(c.addressed(ctx), seedTimeout)
	defer cancel()
	request := encodeProfile(self)
	request.Addresses = encodeRecords(self.Addresses)
	reply, err := adminpb.NewMembershipClient(conn).Join(ctx, request)
	if err != nil {
		return directory.Welcome{}, explain(addr, err)
	}
	records, err := decodeRecords(reply.Records)
	return directory.Welcome{Cluster: reply.Cluster, Node: keyspace.NodeID(reply.Node), Records: records}, explain(addr, err)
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

func encodeRecords(records []command.Record) (encoded [][]byte) {
	for _, rec := range records {
		encoded = append(encoded, rec.Append(nil))
	}
	return encoded
}

func decodeRecords(encoded [][]byte) (records []command.Record, _ error) {
	for _, b := range encoded {
		r := wire.Read(b)
		records = append(records, command.ReadRecord(&r))
		if r.Err() != nil {
			return nil, r.Err()
		}
	}
	return records, nil
}

// membership serves Join.
type membership struct {
	adminpb.UnimplementedMembershipServer
	engine *core.Core
}

func (s membership) Join(ctx context.Context, request *adminpb.Profile) (*adminpb.Welcome, error) {
	m, err := member(ctx, s.engine)
	if err != nil {
		return nil, err
	}
	profile, err := decodeProfile(request)
	if err == nil {
		profile.Addresses, err = decodeRecords(request.Addresses)
	}
	if err != nil {
		return nil, refusal(err)
	}
	reply := &adminpb.Welcome{}
	err = await(ctx, func(done func(error)) {
		m.Directory.Admit(profile, func(w directory.Welcome, err error) {
			reply.Cluster, reply.Node, reply.Records = w.Cluster, uint32(w.Node), encodeRecords(w.Records)
			done(err)
		})
	})
	if err != nil {
		return nil, err
	}
	return reply, nil
}
