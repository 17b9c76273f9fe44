package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/faults"
)

const (
	startTimeout    = 2 * time.Minute
	supervisePeriod = 100 * time.Millisecond
	nodeMemoryBytes = 768 << 20
	nodeCores       = 2
)

// eagerFlags make a node do every few seconds what it would otherwise do every few hours.
var eagerFlags = []string{
	"--replace-after", "20s",
	"--tune", "trim-entries=40",
	"--tune", "follower-patience=1s",
	"--tune", "save-period=500ms",
	"--tune", "flush-period=1s",
	"--tune", "compare-node-rate=0",
	"--tune", "tree-bytes=2000",
	"--tune", "merge-after=3s",
	"--tune", "snapshot-chunk-bytes=4096",
	"--tune", "segment-bytes=2097152",
}

// lab is a local cluster, and the means to harm it.
type lab struct {
	*run
	abort   context.CancelCauseFunc
	cluster *devcluster.Cluster

	brief, grave deck
	rollout      rollout
	flipped      atomic.Bool // bits have been, in this round

	endSupervision context.CancelFunc
	supervisor     sync.WaitGroup
	// resizes are joinings and removals, which may outlast the faults of their round.
	resizes     sync.WaitGroup
	replication replication

	mu      sync.Mutex
	members []*member
}

// member is a node of the lab. Only a goroutine that has claimed it may start or stop it.
type member struct {
	*devcluster.Node
	claim chan struct{} // holds a token while claimed
	// harmed says that its disk has been, in this round. leaving says that it is being removed.
	// Either is a reason for it to stop by itself, though not to panic.
	harmed, leaving atomic.Bool
	// flipped says that bits on its disk ever were. They may come to light in any later round.
	flipped atomic.Bool
	// judgedBytes is how much of its log judgeLogs has read.
	judgedBytes int
}

func (m *member) String() string { return fmt.Sprint("n", m.ID()) }

func (m *member) tryClaim() bool {
	select {
	case m.claim <- struct{}{}:
		return true
	default:
		return false
	}
}

func (m *member) release() { <-m.claim }

func openLab(ctx context.Context, r *run, abort context.CancelCauseFunc) (_ *lab, err error) {
	l := &lab{run: r, abort: abort}
	l.brief, l.grave, err = chooseFaults(r.Faults, len(r.Geography.Regions) > 0)
	if err != nil {
		return nil, err
	}
	if r.Binary == "" {
		if r.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	dir := filepath.Join(r.Dir, "cluster")
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s holds an earlier run's cluster: remove it, or choose another folder", dir)
	}
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	l.cluster, err = devcluster.Start(starting, devcluster.Config{
		Dir: dir, Binary: r.Binary, Nodes: r.Nodes, Replicas: r.Replicas, MemoryBytes: nodeMemoryBytes, Cores: nodeCores,
		Flags: append([]string{"--id-window", r.IDWindow.String()}, eagerFlags...), Customize: l.customize,
		Relayed: true, Geography: r.Geography,
		Env: []string{"LARCH_PLAIN_COUNTERS=true"}, // safe, since the traffic's Redis callers never resend an increment
	})
	if err != nil {
		return nil, err
	}
	for _, n := range l.cluster.Nodes() {
		l.addMember(n).release()
	}
	ctx, l.endSupervision = context.WithCancel(ctx)
	l.supervisor.Go(func() { l.supervise(ctx) })
	return l, nil
}

// customize gives a node marks of its own so that it can be rebooted alone.
func (l *lab) customize(_ int, spec *devcluster.Spec) {
	spec.Binary = l.binary()
	spec.KeepMarksApart()
	spec.Flags = append(spec.Flags, "--tune", "free-bytes-file="+freeBytesFile(spec.Data))
	if members := l.all(); len(members) > 0 {
		spec.Join = addresses(members)
		spec.Binary = cmp.Or(l.NextBinary, l.Binary) // the upgrade may be finalized before it has joined
	}
}

func addresses(members []*member) (addrs []string) {
	for _, m := range members {
		addrs = append(addrs, m.Addr)
	}
	return addrs
}

func (l *lab) close() {
	l.abort(nil)
	l.endSupervision()
	l.supervisor.Wait()
	l.resizes.Wait()
	l.cluster.Close()
	if l.ledger.passing() {
		os.RemoveAll(l.cluster.Dir())
	}
}

// addMember returns the new member, claimed.
func (l *lab) addMember(n *devcluster.Node) *member {
	m := &member{Node: n, claim: make(chan struct{}, 1)}
	m.tryClaim()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.members = append(l.members, m)
	return m
}

// retire ends a removed node for good, by claiming it and never letting go.
func (l *lab) retire(m *member) {
	m.claim <- struct{}{}
	m.Kill()
	l.ledger.judge(NodesStayUp, m.Broken())
	os.RemoveAll(m.Data)
	os.RemoveAll(faults.SavedFolder(m.Data))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.members = slices.DeleteFunc(l.members, func(other *member) bool { return other == m })
}

func (l *lab) all() []*member {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.members)
}

func (l *lab) find(match func(*member) bool) *member {
	members := l.all()
	if i := slices.IndexFunc(members, match); i >= 0 {
		return members[i]
	}
	return nil
}

func (l *lab) byID(id keyspace.NodeID) *member {
	return l.find(func(m *member) bool { return m.ID() == id })
}

// supervise does what a service manager would: it starts any node that is down and that no fault is holding down.
func (l *lab) supervise(ctx context.Context) {
	for sleep(ctx, supervisePeriod) {
		for _, m := range l.all() {
			if m.tryClaim() {
				l.start(m)
				m.release()
			}
		}
	}
}

// start starts a claimed node unless it is running, and first asks why it is not.
func (l *lab) start(m *member) {
	if m.Running() {
		return
	}
	l.ledger.pass(NodesStayUp, 1)
	crashed := m.Crashed
	if m.harmed.Load() || m.leaving.Load() {
		crashed = m.Broken
	}
	if err := crashed(); err != nil {
		l.ledger.failf(NodesStayUp, "%v", err)
		l.abort(fmt.Errorf("%v crashed", m))
		return
	}
	m.Join = addresses(l.all()) // those that it first joined through may have been removed
	m.Binary = l.binary()
	if err := m.Spawn(); err != nil {
		l.abort(err)
	}
}
