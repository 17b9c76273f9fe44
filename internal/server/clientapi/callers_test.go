package clientapi_test

import (
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/server/clientapi"
	"github.com/larchkv/larch/internal/server/rpc"
	larchpb "github.com/larchkv/larch/proto"
)

func refuseAll(string, *rpc.Caller) (auth.Session, error) {
	return auth.Session{}, clientapi.Report(codes.Unauthenticated, "NOAUTH", "no token")
}

func TestAConnectionWithoutAValidTokenIsClosed(t *testing.T) {
	token, record, err := auth.Issue("till", auth.Grant{Role: auth.Write})
	check(t, err)
	var current atomic.Value
	current.Store(record)
	gate := &auth.Gate{Record: func(string) command.Record { return command.Record{Value: current.Load().(string)} }}
	admitted := make(chan struct{}, 1)
	address := setup{node: newNode(t, nil), stallTimeout: 300 * time.Millisecond, guard: func(method string, caller *rpc.Caller) (auth.Session, error) {
		session, err := gate.Login(nil, caller.Token)
		if err != nil {
			return refuseAll(method, caller)
		}
		admitted <- struct{}{}
		return session, nil
	}}.listen(t)
	stranger, thief := newCaller(t, address), newCaller(t, address)
	stranger.begin(1, "none", 0)
	thief.begin(1, token, 0)
	<-admitted
	awaitClosed := func(c *caller) {
		select {
		case <-c.pongs:
		case <-time.After(20 * time.Second):
			t.Fatal("a connection without a valid token stays open")
		}
	}
	awaitClosed(stranger)
	if !thief.connected() {
		t.Fatal("a connection with a valid token was closed")
	}
	current.Store(auth.Revoked(record))
	awaitClosed(thief)
}

func TestStrangersShareAFewReads(t *testing.T) {
	const calls, mostPerSecond = 10_000, 20_000
	c, began := newCaller(t, setup{node: newNode(t, nil), guard: refuseAll}.listen(t)), time.Now()
	c.begin(calls, "none", 0)
	if c.connected() && time.Since(began) < calls*time.Second/mostPerSecond {
		t.Errorf("%d calls were refused in %v", calls, time.Since(began))
	}
}

func TestAReadThatWaitedForMemoryIsJudgedAgain(t *testing.T) {
	var revoked atomic.Bool
	memory := budget.New(smallNodeBytes)
	node := newNode(t, func(c *command.Call) { answer(c, command.Result{Found: true, Value: string(make([]byte, 100_000))}) })
	api := larchpb.NewLarchClient(dial(t, setup{node: node, memory: memory, permit: func(*auth.Session, *command.Request) (command.Status, string) {
		if revoked.Load() {
			return command.Unauthenticated, "revoked"
		}
		return command.Done, ""
	}}.listen(t)))
	hog, ended := memory.Replies.Ask(memory.Replies.Limit(), func() {}), make(chan error)
	go func() { _, err := api.Get(t.Context(), largeKey); ended <- err }()
	eventually(t, "it waits for memory", memory.Contended)
	revoked.Store(true)
	hog.Release()
	if err := <-ended; status.Code(err) != codes.Unauthenticated {
		t.Errorf("it ended with %v", err)
	}
}

func TestARevokedTokenLosesAConnectionWhoseLastCallWasBeyondItsRole(t *testing.T) {
	token, record, err := auth.Issue("till", auth.Grant{Role: auth.Write})
	check(t, err)
	var current atomic.Value
	current.Store(record)
	gate := &auth.Gate{Record: func(string) command.Record { return command.Record{Value: current.Load().(string)} }}
	forbidAll := func(method string, caller *rpc.Caller) (auth.Session, error) {
		session, err := gate.Login(nil, caller.Token)
		if err != nil {
			return refuseAll(method, caller)
		}
		return session, clientapi.Report(codes.PermissionDenied, "NOPERM", "not this method")
	}
	thief := newCaller(t, setup{node: newNode(t, nil), stallTimeout: time.Second, guard: forbidAll}.listen(t))
	if thief.begin(1, token, 0); !thief.connected() {
		t.Fatal("it was closed while its token was good")
	}
	current.Store("")
	eventually(t, "the thief is closed", func() bool { return !thief.connected() })
}
