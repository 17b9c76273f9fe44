package admin

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/larchkv/larch/internal/base/command"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
	"github.com/larchkv/larch/internal/server/auth"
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
			Fatal: func(err error) { panic(err) }, MemoryBytes: memoryBytes, SegmentBytes: 1 << 20,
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

func TestALateCopyChangesNoLaterTokenOfItsName(t *testing.T) {
	s := serveAlone(t)
	send := func(request *adminpb.PutTokenRequest) (*adminpb.PutTokenReply, error) {
		return patiently(t, s.PutToken, request)
	}
	var sent []*adminpb.PutTokenRequest
	for step := range 5 {
		_, record, err := auth.Issue("till", auth.Grant{Role: auth.Admin})
		if must(t, err); step%2 == 1 {
			record = ""
		}
		next, err := send(&adminpb.PutTokenRequest{Name: "till", Record: []byte(record), OnlyEpoch: true})
		must(t, err)
		sent = append(sent, &adminpb.PutTokenRequest{Name: "till", Record: []byte(record), Epoch: next.NextEpoch})
		_, err = send(sent[step])
		must(t, err)
		want := s.Core.Member().Directory.Record(auth.RecordPrefix + "till").Value
		for i, late := range sent {
			_, err := send(late)
			got := s.Core.Member().Directory.Record(auth.RecordPrefix + "till").Value
			if got != want || i == step && err != nil {
				t.Fatalf("after change %d, a copy of change %d got %v, and left %q for %q", step, i, err, got, want)
			}
		}
	}
}

// The first change got no answer, so its operator has set the old value again.
func TestALateCopyOfASettingLosesToALaterChangeThatKeptTheValue(t *testing.T) {
	s := serveAlone(t)
	for _, name := range []string{"id-window", "history"} {
		list, err := patiently(t, s.ListSettings, &adminpb.SettingFilter{Name: name})
		must(t, err)
		old := list.Settings[0]
		_, err = patiently(t, s.ChangeSetting, &adminpb.SettingChange{Name: name, Value: old.Value, Version: old.Version})
		must(t, err)
		late := &adminpb.SettingChange{Name: name, Value: "7m", Version: old.Version}
		if now, err := patiently(t, s.ChangeSetting, late); err == nil {
			t.Errorf("%s has become %s", name, now.Value)
		}
	}
}

func TestALateNoteDoesNotAgeTheLastBackup(t *testing.T) {
	s := serveAlone(t)
	byWrongClock := time.Now().AddDate(1, 0, 0).UnixMilli()
	for _, millis := range []int64{byWrongClock, 2000, 1000} {
		_, err := patiently(t, s.NoteBackup, &adminpb.BackupNote{ReachesMs: millis})
		must(t, err)
	}
	if reaches, _ := LastBackup(s.Core.Member().Directory.Cache); reaches.UnixMilli() != 2000 {
		t.Errorf("the last backup reaches %d", reaches.UnixMilli())
	}
}

// patiently repeats a call until the directory serves.
func patiently[Q, R any](t *testing.T, call func(context.Context, Q) (R, error), request Q) (R, error) {
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if reply, err := call(t.Context(), request); status.Code(err) != codes.Unavailable || time.Now().After(end) {
			return reply, err
		}
	}
}
