package admin

import (
	"context"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/server/core"
)

func (s service) FinalizeUpgrade(ctx context.Context, request *adminpb.FinalizeRequest) (*adminpb.Empty, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	to := formats.Version(request.Version)
	return &adminpb.Empty{}, await(ctx, func(done func(error)) { m.Upgrader.Finalize(to, done) })
}

func (s service) describeBuild(m *core.Member) *adminpb.Build {
	cluster := m.Directory.Formats()
	return &adminpb.Build{
		Name: s.Version, Newest: uint32(s.Core.Build().Newest()), Folder: uint32(s.Core.FolderFormat()),
		Active: uint32(cluster.Active), Target: uint32(cluster.Target),
		ReplicasToSwitch: uint32(m.Host.ReplicasBefore(cluster.Active)),
	}
}
