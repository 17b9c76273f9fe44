package node

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/certs"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/server/core"
	larchpb "github.com/larchkv/larch/proto"
)

const self, member, removed, third keyspace.NodeID = 1, 2, 3, 4

// listener is a node's tokens, on clocks that a test moves. It begins sure, at version 10 of the directory,
// and shares a range with all the others but third.
type listener struct {
	*tokens
	cache *directory.Cache
	now   moment
}

func newListener(t *testing.T) *listener {
	l := &listener{tokens: newTokens(), cache: directory.NewCache(), now: moment{time.Hour, 2 * time.Hour}}
	l.clock = func() moment { return l.now }
	for id, state := range map[keyspace.NodeID]directory.State{member: directory.Active, third: directory.Active, removed: directory.Removed} {
		value := keyspace.StoreID{}.Append(wire.Bytes(wire.Bytes(wire.Uint(nil, id), "address"), "zone"))
		value = wire.Bool(wire.Uint(value, state), false)
		l.cache.Apply([]command.Record{{Name: fmt.Sprint("node/", uint32(id)), Epoch: 1, Version: uint64(id), Value: string(value)}}, 10)
	}
	shared := keyspace.Initial(2, []keyspace.Member{{Node: self}, {Node: member}, {Node: removed}})
	l.cache.Apply([]command.Record{{Name: "range/2", Epoch: 1, Version: 5, Value: string(shared.Append(nil))}}, 10)
	l.listen(l.cache, self, nil)
	l.catchUp(l.cache, func(done func(error)) { done(nil) })
	if !l.sure() || len(l.cache.Fleet().Nodes) != 3 {
		t.Fatal("it has not caught up")
	}
	return l
}

// hear lets time pass, and brings an echo in each period.
func (l *listener) hear(d time.Duration, echo func() liveness.Echo) {
	for range d / renewalPeriod {
		l.now = moment{l.now.own + renewalPeriod, l.now.wall + renewalPeriod}
		l.listen(l.cache, self, []liveness.Echo{echo()})
	}
}

func TestOnlyAMemberThatKnowsNoMoreKeepsANodeSure(t *testing.T) {
	var l *listener
	for _, c := range []struct {
		neighbour string
		echo      func() liveness.Echo
		sure      bool
	}{
		{"is level with it", func() liveness.Echo { return liveness.Echo{Node: member, Sent: l.now.own, Directory: 10} }, true},
		{"is always one change ahead", func() liveness.Echo {
			l.cache.Apply(nil, l.cache.Version()+1)
			return liveness.Echo{Node: member, Sent: l.now.own, Directory: l.cache.Version() + 1}
		}, true},
		{"has news that never comes", func() liveness.Echo { return liveness.Echo{Node: member, Sent: l.now.own, Directory: 11} }, false},
		{"has fallen silent", func() liveness.Echo { return liveness.Echo{Node: member, Sent: time.Hour, Directory: 10} }, false},
		{"was removed", func() liveness.Echo { return liveness.Echo{Node: removed, Sent: l.now.own, Directory: 10} }, false},
		{"is no majority of any range with it", func() liveness.Echo { return liveness.Echo{Node: third, Sent: l.now.own, Directory: 10} }, false},
	} {
		l = newListener(t)
		l.hear(auth.Trust, c.echo)
		if l.sure() != c.sure {
			t.Errorf("beside a neighbour that %s, being sure is %v", c.neighbour, l.sure())
		}
	}
}

func TestASuspendedMachineWakesUnsure(t *testing.T) {
	l := newListener(t)
	level := func() liveness.Echo { return liveness.Echo{Node: member, Sent: l.now.own, Directory: 10} }
	l.now.wall += auth.Trust
	if l.sure() {
		t.Error("it is sure on waking")
	}
	if l.hear(time.Second, level); l.sure() {
		t.Error("a neighbour has made it sure")
	}
	l.catchUp(l.cache, func(done func(error)) {
		l.now.wall += auth.Trust
		done(nil)
	})
	if l.sure() {
		t.Error("it goes by an answer from before it was suspended")
	}
	l.now.own++
	if l.catchUp(l.cache, func(done func(error)) { done(nil) }); !l.sure() {
		t.Fatal("the directory has not made it sure")
	}

	l.now.own++
	last := level()
	l.now.wall += auth.Trust / 2
	if l.hear(auth.Trust/2, func() liveness.Echo { return last }); l.sure() {
		t.Error("an echo from before a short suspension counts from after it")
	}
}

func TestTokensAreAcceptedThroughAJumpOfClusterTime(t *testing.T) {
	c := cluster.Bootstrap(world.New(1, nil), cluster.Config{
		Nodes: 3, Replicas: 3, Zones: 1, Host: host.DefaultTuning(1, 64<<20), Rebalancer: rebalancer.DefaultTuning(), SegmentBytes: 1 << 20,
	})
	defer c.Close()
	m, tokens := c.Machines[0], newTokens()
	m.Do(func(member *core.Member) { tokens.follow(m.Process(), member) })
	c.Require("it is sure", time.Minute, tokens.sure)
	if m.Member().Clock.Observe(time.Hour); !tokens.sure() {
		t.Error("it refuses tokens")
	}
}

// The node is sure of the token, as it would be on waking with all its clocks stopped.
func TestNothingIsAnsweredOnOneNodesWordForAToken(t *testing.T) {
	token, record, _ := auth.Issue("ann", auth.Grant{Role: auth.Admin})
	for _, vouched := range []bool{true, false} {
		s := &security{gate: &auth.Gate{
			Record: func(string) command.Record { return command.Record{Epoch: 3, Value: record} },
			Vouch:  func(_ command.Credential, done func(bool)) { done(vouched) },
		}}
		session, _ := s.gate.Login(nil, token)
		answered := map[string]bool{}
		for _, method := range []string{larchpb.Larch_Topology_FullMethodName, adminpb.Admin_Summarize_FullMethodName} {
			_, err := s.judgeAgain(auth.WithSession(t.Context(), session), nil, &grpc.UnaryServerInfo{FullMethod: method}, func(context.Context, any) (any, error) { return nil, nil })
			answered[method] = err == nil
		}
		_, _, err := s.streamGuard()(nil, token)
		answered["a stream"] = err == nil
		r := httptest.NewRequest("GET", "/metrics", nil)
		r.SetBasicAuth("", token)
		w := httptest.NewRecorder()
		s.guardHTTP(http.NotFoundHandler()).ServeHTTP(w, r)
		answered["HTTP"] = w.Code == http.StatusNotFound
		for what, was := range answered {
			if was != vouched {
				t.Errorf("with vouched %v, that %s is answered is %v", vouched, what, was)
			}
		}
		var q command.Request
		if permit(&session, &q); q.Credential != (command.Credential{Record: auth.RecordPrefix + "ann", Epoch: 3}) {
			t.Errorf("a command has the credential %v", q.Credential)
		}
	}
}

// The node's own gate, on clocks that stand still, so that it stays sure while the others hear of a revocation.
func TestANodeThatIsSureOfATokenStillAsksASecond(t *testing.T) {
	n := &node{runtime: sched.NewSystem(), metrics: newMetrics("")}
	defer n.runtime.Stop()
	authority := t.TempDir()
	n.cfg.Certs, n.cfg.Advertise = t.TempDir(), "localhost:1"
	if err := cmp.Or(certs.NewAuthority(authority, time.Hour), certs.IssueNode(authority, n.cfg.Certs, []string{"localhost"}, time.Hour)); err != nil {
		t.Fatal(err)
	}
	c := cluster.Bootstrap(world.New(1, nil), cluster.Config{
		Nodes: 3, Replicas: 3, Zones: 1, Host: host.DefaultTuning(1, 64<<20), Rebalancer: rebalancer.DefaultTuning(), SegmentBytes: 1 << 20,
	})
	defer c.Close()
	if err := n.secure(); err != nil {
		t.Fatal(err)
	}
	for _, m := range c.Machines {
		m.Do(func(m *core.Member) { m.Directory.Inform(func(error) {}) })
		c.Require("it is informed", time.Minute, m.Member().Directory.Informed)
	}
	token, record, _ := auth.Issue("ann", auth.Grant{Role: auth.Admin})
	n.tokens.clock, n.tokens.host = func() moment { return moment{} }, c.Machines[0].Member().Host
	n.tokens.assure(moment{})
	n.tokens.records.Store(auth.RecordPrefix+"ann", command.Record{Epoch: 1, Value: record})
	session, err := n.gate.Login(nil, token)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []error{nil, auth.ErrUnsure} {
		var verdicts []error
		c.Machines[0].Do(func(*core.Member) { session.Vouch(func(err error) { verdicts = append(verdicts, err) }) })
		if c.Require("there is a verdict", time.Minute, func() bool { return len(verdicts) > 0 }); verdicts[0] != want {
			t.Errorf("the verdict is %v, not %v", verdicts[0], want)
		}
		for _, m := range c.Machines[1:] {
			m.Do(func(m *core.Member) {
				m.Directory.Apply([]command.Record{{Name: auth.RecordPrefix + "ann", Epoch: 2}}, 0)
			})
		}
	}
}

func TestARevocationIsConfirmedOnlyOnceItIsSaved(t *testing.T) {
	c := cluster.Bootstrap(world.New(1, nil), cluster.Config{
		Nodes: 3, Replicas: 3, Zones: 1, Host: host.DefaultTuning(1, 64<<20), Rebalancer: rebalancer.DefaultTuning(), SegmentBytes: 1 << 20,
	})
	defer c.Close()
	m, s := c.Machines[0], &security{tokens: newTokens()}
	m.Do(func(member *core.Member) { s.tokens.follow(m.Process(), member) })
	c.Require("it is sure", time.Minute, s.tokens.sure)
	confirms := func() (toAnother, toItsHolder bool) {
		version, _, _ := s.tokens.report(m.Member().Directory.Cache)
		return version != 0, status.Code(s.refuseCaller(adminpb.Admin_ListTokens_FullMethodName, auth.ErrBadToken)) == codes.Unauthenticated
	}
	m.Do(func(m *core.Member) {
		m.Directory.Apply([]command.Record{{Name: auth.RecordPrefix + "ann", Epoch: 2}}, 0)
	})
	knows := func() bool { return m.Member().Directory.Record(auth.RecordPrefix+"ann").Epoch == 2 }
	if !c.Await(time.Microsecond, time.Second, knows) { // a longer step could take in the saving too
		t.Fatal("it has not had the news")
	}
	if toAnother, toItsHolder := confirms(); toAnother || toItsHolder {
		t.Errorf("before it is saved, it is confirmed to another: %v; to the token's holder: %v", toAnother, toItsHolder)
	}
	c.Require("it is confirmed", time.Minute, func() bool {
		toAnother, toItsHolder := confirms()
		return toAnother && toItsHolder
	})
	m.Kill()
	m.Start()
	c.Require("it has started", time.Minute, func() bool { return m.Member() != nil })
	if !knows() {
		t.Error("a restart has forgotten it")
	}
}
