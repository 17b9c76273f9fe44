package admin

import (
	"context"

	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/server/core"
)

// membership serves Join.
type membership struct {
	adminpb.UnimplementedMembershipServer
	core *core.Core
}

func (s membership) Join(ctx context.Context, request *adminpb.Profile) (*adminpb.Welcome, error) {
	if _, err := member(ctx, s.core); err != nil && s.core.Waiting() == nil { // a frozen node may have news too
		return nil, err
	}
	if request.Format != peer.Format {
		return nil, refusal(adminpb.ErrOtherFormat)
	}
	profile, err := adminpb.DecodeProfile(request)
	if err == nil {
		profile.Addresses, err = adminpb.DecodeRecords(request.Addresses)
	}
	if err != nil {
		return nil, refusal(err)
	}
	reply := &adminpb.Welcome{}
	err = await(ctx, func(done func(error)) {
		s.core.Admit(profile, func(w directory.Welcome, err error) {
			reply.Cluster, reply.Node, reply.Records = w.Cluster, uint32(w.Node), adminpb.EncodeRecords(w.Records)
			reply.Seed, reply.Addr, reply.Past = uint32(w.Seed), w.Addr, w.Past.Append(nil)
			reply.Refusal, reply.Replace, reply.Outrun = w.Refusal, w.Replace, w.Outrun
			done(err)
		})
	})
	if err != nil {
		return nil, err
	}
	return reply, nil
}
