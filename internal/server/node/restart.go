package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/routing/seeds"
	"github.com/larchkv/larch/internal/server/admin"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/rpc"
	"github.com/larchkv/larch/internal/server/slowclient"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/room"
	"github.com/larchkv/larch/internal/sys/pread"
)

// complaintPeriod is how often a node that cannot start yet says why.
const complaintPeriod = 30 * time.Second

// No disk says whether a read error will pass. A node tries again for readPatience before it gives up its whole store,
// which leaves most of a minute for the rebuild. If the cluster needs that store, it goes on trying every rereadPeriod.
const readPatience, rereadPeriod = 10 * time.Second, 5 * time.Second

// Run runs a node until ctx ends, or until it turns out to be unwelcome in its cluster.
// It opens its folder again for each step of larch recover, and to set aside one that is corrupt or that its cluster no
// longer hears. If its disk is full, it waits.
func Run(ctx context.Context, cfg Config) error {
	cfg.Advertise = cmp.Or(cfg.Advertise, cfg.Listen)
	if err := cfg.validate(); err != nil {
		return err
	}
	tenure := &tenure{began: time.Now()}
	var complainAt, unreadableSince time.Time
	for startAnew := false; ctx.Err() == nil; {
		err := run(ctx, cfg, tenure, startAnew)
		isUnreadable := errors.Is(err, datadir.ErrCorrupt) && errors.Is(err, pread.ErrUnreadable)
		if !isUnreadable {
			unreadableSince = time.Time{}
		} else if unreadableSince.IsZero() {
			cfg.Logger.Warn("the store cannot be read; trying again", "error", err)
			unreadableSince = time.Now()
		}
		switch {
		case errors.As(err, &tenure.reopening):
			startAnew, tenure.hasReopened = false, true
		case isUnreadable && time.Since(unreadableSince) < readPatience:
			sleep(ctx, time.Second)
		case errors.Is(err, datadir.ErrCorrupt) && !startAnew:
			err := awaitServedByOthers(ctx, cfg, err)
			if err != nil && !errors.Is(err, errReadAgain) {
				return err
			}
			startAnew = err == nil
		case room.Lacking(err):
			if time.Now().After(complainAt) {
				cfg.Logger.Error("waiting to start until the disk has some space", "error", err)
				complainAt = time.Now().Add(complaintPeriod)
			}
			sleep(ctx, time.Second)
		default:
			return err
		}
	}
	return nil
}

// errReadAgain ends a wait over a read error, which may have passed, while the cluster still needs this node's data.
var errReadAgain = errors.New("the store is to be read again")

// reopenOnceReadable runs until ctx ends. A replica that a read error has stopped is kept while no other node serves its
// keys, and only a new opening of the folder starts it again. No disk says that it is well again, so this asks it.
func (n *node) reopenOnceReadable(ctx context.Context, end func(cause error)) {
	for sleep(ctx, rereadPeriod) {
		if n.core.HasReadErrorPassed() {
			n.cfg.Logger.Warn("opening the data folder again, since a file that could not be read now can be")
			end(reopening{})
		}
	}
}

// awaitServedByOthers waits until every range has a leader without this node, which shows that
// all that its corrupt store holds can be copied again. Whatever corrupted it may have
// done the same to others, and then what is still readable here could be all that is left.
func awaitServedByOthers(ctx context.Context, cfg Config, corruption error) error {
	cluster, known, err := directory.SavedNodes(datadir.Folder{FS: vfs.Default, Dir: cfg.Dir, Logger: cfg.Logger})
	if err != nil {
		return errors.Join(corruption, err)
	}
	others := slices.Clone(cfg.Join)
	for _, n := range known {
		others = append(others, n.Addr)
	}
	others = cfg.withoutSelf(others)
	if len(others) == 0 {
		return fmt.Errorf("%w; no other node is known from which to rebuild it, so it has been left as it is", corruption)
	}
	var s security
	s.ring, err = cfg.openCerts()
	if err != nil {
		return err
	}
	limits, err := shareOut(openFileLimit(), cfg.Host.MemoryBytes)
	if err != nil {
		return err
	}
	l, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return errors.Join(corruption, err)
	}
	defer s.serveCorrupt(l, limits.port.Clients)()
	client := s.adminClient(others...)
	defer client.Close()
	client.Pin(cmp.Or(cluster, cfg.Cluster))
	cfg.Logger.Error("the data will be set aside and rebuilt, once every range is served without this node", "error", corruption)
	period := complaintPeriod
	if errors.Is(corruption, pread.ErrUnreadable) {
		period = rereadPeriod
	}
	for {
		attempt, cancel := context.WithTimeout(ctx, period)
		err := client.AwaitAvailable(attempt, 1)
		cancel()
		if err == nil || ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, adminclient.ErrOtherCluster) {
			return errors.Join(corruption, err)
		}
		cfg.Logger.Error("the store is corrupt, and is left as it is while the cluster cannot do without it; see larch status", "obstacle", err)
		if errors.Is(corruption, pread.ErrUnreadable) {
			return errReadAgain
		}
	}
}

// serveCorrupt answers every call at the node's address with the news that its store is corrupt, so that larch status can tell.
// It takes so many connections at once, and treats them all as a running node does strangers.
func (s *security) serveCorrupt(l net.Listener, places int) (stop func()) {
	cfg := rpc.Config{Budget: budget.New(0)} // no call gets past its headers
	cfg.Guard = func(string, *rpc.Caller) (auth.Session, error) { return auth.Session{}, admin.ErrCorruptStore }
	if s.ring != nil {
		cfg.TLS = s.ring.API()
	}
	server, clients := rpc.NewServer(cfg), reactor.New(slowclient.NewWatcher(cfg.Budget, slowclient.DefaultTimeout))
	l = gate.Listen(l) // which goes on accepting after descriptors have run out
	go func() {
		defer clients.Close()
		clients.Serve(l, func(c *reactor.Conn) reactor.Protocol {
			if server.Connections() >= places {
				return nil
			}
			return server.Accept(c)
		})
	}()
	return func() { l.Close() }
}

func (c *Config) withoutSelf(addrs []string) []string {
	addrs = slices.Compact(slices.Sorted(slices.Values(addrs)))
	return slices.DeleteFunc(addrs, func(addr string) bool {
		_, dialled := seeds.Split(addr)
		return dialled == c.Advertise || dialled == c.Listen
	})
}

// otherHosts is withoutSelf for names that may lead to several nodes.
func (c *Config) otherHosts(ctx context.Context, addrs []string) []string {
	return c.withoutSelf(seeds.Expand(ctx, c.withoutSelf(addrs)))
}
