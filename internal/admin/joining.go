package admin

import (
	"context"

	"github.com/larchkv/larch/internal/admin/adminpb"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/directory"
	"github.com/larchkv/larch/internal/engine"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/wire"
)

// Join asks the member at addr to admit the node that self describes. Only a node may call it.
func (c *Client) Join(ctx context.Context, addr string, self directory.Profile) (directory.Welcome, error) {
	conn, err := c.conn(addr)
	if err != nil {
		return directory.Welcome{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	reply, err := adminpb.NewMembershipClient(conn).Join(ctx, encodeProfile(self))
	if err != nil {
		return directory.Welcome{}, explain(addr, err)
	}
	w := directory.Welcome{Cluster: reply.Cluster, Node: keyspace.NodeID(reply.Node)}
	for _, encoded := range reply.Records {
		r := wire.Read(encoded)
		if w.Records = append(w.Records, command.ReadRecord(&r)); r.Err() != nil {
			return directory.Welcome{}, explain(addr, r.Err())
		}
	}
	return w, nil
}

// membership serves Join.
type membership struct {
	adminpb.UnimplementedMembershipServer
	engine *engine.Engine
}

func (s membership) Join(ctx context.Context, request *adminpb.Profile) (*adminpb.Welcome, error) {
	m, err := member(ctx, s.engine)
	if err != nil {
		return nil, err
	}
	profile, err := decodeProfile(request)
	if err != nil {
		return nil, refusal(err)
	}
	reply := &adminpb.Welcome{}
	err = await(ctx, func(done func(error)) {
		m.Directory.Admit(profile, func(w directory.Welcome, err error) {
			reply.Cluster, reply.Node = w.Cluster, uint32(w.Node)
			for _, rec := range w.Records {
				reply.Records = append(reply.Records, rec.Append(nil))
			}
			done(err)
		})
	})
	if err != nil {
		return nil, err
	}
	return reply, nil
}
