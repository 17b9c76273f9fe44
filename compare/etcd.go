package main

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdmain"
	"go.uber.org/zap"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/target"
)

const (
	// etcdVerb makes this program an etcd member, with etcd's own flags after it.
	etcdVerb = "etcd"

	etcdWriteDepth = 512
	etcdTimeout    = 10 * time.Second
	// Ids share a lease for this long. Longer, and revoking one stalls the cluster.
	leasePeriod  = 50 * time.Millisecond
	expiryPeriod = 250 * time.Millisecond
)

// etcdStyle is a way to use etcd. A key's writes all go to one writer, which
// puts whatever is waiting into one transaction, so a hot key causes no retries.
type etcdStyle struct {
	readers, readDepth, writers int
	leaderOnly                  bool // otherwise they are spread over the members
}

var (
	// plainEtcd has so many writers that a transaction seldom holds two keys.
	plainEtcd = etcdStyle{readers: 256, readDepth: 1, writers: 1024}
	// batchedEtcd packs unrelated commands into shared transactions, as Larch's client packs frames.
	batchedEtcd = etcdStyle{readers: 2, readDepth: 512, writers: 2, leaderOnly: true}
)

// etcdCluster is three members, with the rules of stock in the client.
type etcdCluster struct {
	seed   maphash.Seed
	reads  *target.Queue
	writes []*target.Queue
	lease  atomic.Int64 // for ids that settle now
	leases []oldLease   // not yet revoked, oldest first

	mu    sync.Mutex
	live  map[holdName]int64   // holds granted and not yet ended, and the period in which they expire
	due   map[int64][]holdName // by that period; some have ended or been extended since
	swept int64                // the last period that is dealt with
}

type holdName struct{ key, id string }

type oldLease struct {
	id      etcd.LeaseID
	granted time.Time
}

func (style etcdStyle) start(ctx context.Context, s *site) (bench.Target, error) {
	members, err := startMembers(ctx, s)
	if err != nil {
		return nil, err
	}
	t := &etcdCluster{seed: maphash.MakeSeed(), reads: target.NewQueue(), live: map[holdName]int64{}, due: map[int64][]holdName{}}
	t.swept = periodOf(time.Now()) - 1
	renew := func(ctx context.Context) error { return t.renewLease(ctx, members[0], s.IDWindow) }
	if err := await(ctx, "etcd", renew); err != nil {
		return nil, err
	}
	if style.leaderOnly {
		leader, err := findLeader(ctx, members)
		if err != nil {
			return nil, err
		}
		members = slices.Repeat([]*etcd.Client{leader}, machines)
	}
	s.atClose(t.reads.Close)
	for i := range style.readers {
		t.reads.Work(style.readDepth, func(batch []*command.Call) { readEtcd(members[i%machines], batch) }, func() {})
	}
	for i := range style.writers {
		q := target.NewQueue()
		q.Work(etcdWriteDepth, func(batch []*command.Call) { t.write(members[i%machines], batch) }, func() {})
		t.writes = append(t.writes, q)
		s.atClose(q.Close)
	}
	s.every(leasePeriod, func(ctx context.Context) { _ = renew(ctx) }) // the last one lasts a while
	s.every(expiryPeriod, func(context.Context) { t.expireHolds() })
	return t, nil
}

// renewLease begins a new lease and revokes one that has served its window. Left
// to expire, leases go half a second's worth at a time, and writes wait for all of them.
func (t *etcdCluster) renewLease(ctx context.Context, member *etcd.Client, window time.Duration) error {
	const slack, backstop = 2 * time.Second, time.Minute
	granted, err := member.Grant(ctx, int64((window + backstop).Seconds()))
	if err != nil {
		return err
	}
	t.lease.Store(int64(granted.ID))
	t.leases = append(t.leases, oldLease{granted.ID, time.Now()})
	if oldest := t.leases[0]; time.Since(oldest.granted) > window+slack {
		t.leases = t.leases[1:]
		_, err = member.Revoke(ctx, oldest.id)
	}
	return err
}

// startMembers returns a client of each member.
func startMembers(ctx context.Context, s *site) ([]*etcd.Client, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	addrs, err := freeAddrs(2 * machines)
	if err != nil {
		return nil, err
	}
	var initial []string
	for i := range machines {
		initial = append(initial, fmt.Sprintf("m%d=http://%s", i, addrs[machines+i]))
	}
	var members []*etcd.Client
	for i := range machines {
		name, clientURL, peerURL := fmt.Sprint("m", i), "http://"+addrs[i], "http://"+addrs[machines+i]
		err := s.spawn(name, i, self, etcdVerb, "--name", name, "--initial-cluster", strings.Join(initial, ","),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--max-txn-ops", fmt.Sprint(2*etcdWriteDepth), "--quota-backend-bytes", fmt.Sprint(etcdQuotaBytes),
			"--auto-compaction-retention", "5m", "--log-level", "error")
		if err != nil {
			return nil, err
		}
		member, err := etcd.New(etcd.Config{Endpoints: []string{clientURL}, Context: ctx, Logger: zap.NewNop()})
		if err != nil {
			return nil, err
		}
		s.atClose(func() { member.Close() })
		members = append(members, member)
	}
	return members, nil
}

func findLeader(ctx context.Context, members []*etcd.Client) (*etcd.Client, error) {
	for _, m := range members {
		if status, err := m.Status(ctx, m.Endpoints()[0]); err == nil && status.Leader == status.Header.MemberId {
			return m, nil
		}
	}
	return nil, errors.New("no member of etcd leads")
}

// runEtcdMember lets the heap grow fivefold between collections, which lowers etcd's p99.
func runEtcdMember(args []string) {
	debug.SetGCPercent(400)
	etcdmain.Main(args)
}

// LoadBlock implements bench.Loader.
func (t *etcdCluster) LoadBlock(_ context.Context, rows []client.Count) error {
	return loadBySets(t, rows)
}

// Submit implements bench.Target.
func (t *etcdCluster) Submit(calls []*command.Call) {
	var reads []*command.Call
	for i, c := range calls {
		if c.Writes() {
			t.writes[maphash.String(t.seed, c.Key)%uint64(len(t.writes))].Submit(calls[i : i+1])
		} else {
			reads = append(reads, c)
		}
	}
	t.reads.Submit(reads)
}

// readEtcd reads linearizably.
func readEtcd(member *etcd.Client, batch []*command.Call) {
	keys := make([]string, len(batch))
	for i, c := range batch {
		keys[i] = c.Key
	}
	ctx, cancel := context.WithTimeout(member.Ctx(), etcdTimeout)
	defer cancel()
	found, err := fetch(ctx, member, keys)
	if err != nil {
		target.Fail(batch, command.Unavailable, err.Error())
		return
	}
	for i, c := range batch {
		target.Answer(c, command.Result{N: found[i].onHand(), Held: found[i].held()})
	}
}

func (t *etcdCluster) write(member *etcd.Client, batch []*command.Call) {
	ctx, cancel := context.WithTimeout(member.Ctx(), etcdTimeout)
	defer cancel()
	results, err := transact(ctx, member, batch, etcd.LeaseID(t.lease.Load()))
	if err != nil {
		target.Fail(batch, command.Unknown, err.Error())
		return
	}
	t.mu.Lock()
	for i, call := range batch {
		switch c := &call.Commands[0]; {
		case (c.Op == command.Reserve || c.Op == command.Extend) && results[i].Code == command.OK:
			hold, period := holdName{call.Key, c.ID}, periodOf(time.Now().Add(time.Duration(c.M)*time.Millisecond))
			t.live[hold], t.due[period] = period, append(t.due[period], hold)
		case c.Op == command.Commit || c.Op == command.Release:
			delete(t.live, holdName{call.Key, c.ID})
		}
	}
	t.mu.Unlock()
	for i, call := range batch {
		target.Answer(call, results[i])
	}
}

func periodOf(t time.Time) int64 { return t.UnixNano() / int64(expiryPeriod) }

// expireHolds stands in for the sweeper that an application would run. It has
// the deadlines in memory, which spares etcd an index of them.
func (t *etcdCluster) expireHolds() {
	var due []*command.Call
	t.mu.Lock()
	for ; t.swept+1 < periodOf(time.Now()); t.swept++ {
		period := t.swept + 1
		for _, hold := range t.due[period] {
			if t.live[hold] != period {
				continue
			}
			delete(t.live, hold)
			due = append(due, &command.Call{
				Request: command.Request{Key: hold.key, Commands: []command.Command{{Op: expire, ID: hold.id}}},
				Caller:  command.CallerFunc(t.retry),
			})
		}
		delete(t.due, period)
	}
	t.mu.Unlock()
	t.Submit(due)
}

// retry leaves a hold whose expiry failed for the next sweep.
func (t *etcdCluster) retry(c *command.Call) {
	if c.Status == command.Done {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if hold, period := (holdName{c.Key, c.Commands[0].ID}), t.swept+1; t.live[hold] == 0 {
		t.live[hold], t.due[period] = period, append(t.due[period], hold)
	}
}
