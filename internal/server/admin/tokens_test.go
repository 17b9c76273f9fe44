package admin

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/storage/datadir"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type alone struct{}

func (alone) Send(keyspace.NodeID, peer.Topic, []byte) bool { return true }

// serveAlone returns the service of a cluster of one node, in memory.
func serveAlone(t *testing.T) service {
	const memoryBytes = 64 << 20
	rt := sched.NewSystem()
	c, err := core.Open(core.Config{
		Config: datadir.Config{
			FS: vfs.NewMem(), Dir: "data", Addr: "a:1", Marks: datadir.MachineMarks(t.TempDir()), Runtime: rt,
			Fatal: func(err error) { panic(err) }, MemoryBytes: memoryBytes, SegmentBytes: 1 << 20, Build: formats.ThisBuild,
		},
		Host: host.DefaultTuning(1, memoryBytes), Rebalancer: rebalancer.DefaultTuning(), Mux: new(peer.Mux),
		Connect:  func(datadir.Identity, peer.Registry) peer.Network { return alone{} },
		OnMember: func(*core.Member) {},
	})
	must(t, err)
	t.Cleanup(func() {
		rt.Stop()
		c.Close()
	})
	_, err = directory.Init([]directory.Bootstrapper{c}, directory.Settings{Replicas: 1}, 1)
	must(t, err)
	return service{Node: Node{Core: c}}
}

// The caller's node has judged its token, and has yet to hear of the revocation.
func TestTheDirectoryRefusesACreationByARevokedToken(t *testing.T) {
	s := serveAlone(t)
	put := func(ctx context.Context, name, record string) error {
		put := func(_ context.Context, q *adminpb.PutTokenRequest) (any, error) { return s.PutToken(ctx, q) }
		_, err := patiently(t, put, &adminpb.PutTokenRequest{Name: name, Record: []byte(record)})
		return err
	}
	issue := func(name string) (token, record string) {
		token, record, err := auth.Issue(name, auth.Grant{Role: auth.Admin})
		must(t, err)
		return token, record
	}
	token, stolen := issue("stolen")
	must(t, put(t.Context(), "stolen", stolen))
	session, err := (&auth.Gate{Record: func(string) command.Record { return command.Record{Value: stolen} }}).Login(nil, token)
	must(t, err)
	thief := auth.WithSession(t.Context(), session)

	_, record := issue("early")
	must(t, put(thief, "early", record))
	must(t, put(t.Context(), "stolen", ""))
	_, record = issue("minted")
	if err := put(thief, "minted", record); status.Convert(err).Message() != auth.ErrBadToken.Error() {
		t.Errorf("the creation was answered %v", err)
	}
	_, record = issue("minted")
	if err := put(t.Context(), "minted", record); err != nil {
		t.Errorf("the name is not free: %v", err)
	}
}
