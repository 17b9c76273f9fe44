package chaos

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/chaos/traffic"
	"github.com/larchkv/larch/internal/harness/check"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// The promises that are judged by looking at the cluster. Package check has the rest.
const (
	Durable        check.Promise = "what earlier rounds wrote is still there"
	SplitsExact    check.Promise = "splits and merges lose and double no key"
	ChecksumsEqual check.Promise = "replicas have equal checksums"
	CaughtUp       check.Promise = "replicas catch up within 60 s of healing"
	Rebuilt        check.Promise = "harmed disks are rebuilt, and nodes join and leave"
	HoldsExpire    check.Promise = "an untouched hold expires within 2 s"
	FloodsAnswered check.Promise = "a flood of large values gets right answers"
	WithinMemory   check.Promise = "nodes stay within a tenth over --memory"
	NodesStayUp    check.Promise = "no node crashes"
	DisksTrusted   check.Promise = "no sound disk is called damaged or old"
	Completed      check.Promise = "the run did all that it set out to"
)

const (
	catchUpLimit = 60 * time.Second
	expiryLimit  = 2 * time.Second
	// rebuildTimeout is for what is promised without a time limit.
	rebuildTimeout = 5 * time.Minute
	pollPeriod     = 250 * time.Millisecond
	// probesAtOnce is large, or a slow disk would spend the time limit on our own queue.
	probesAtOnce = 1024
)

// insist repeats f until it succeeds, and otherwise returns its last error from before ctx ended.
func insist(ctx context.Context, f func() error) error {
	err := f()
	for err != nil && sleep(ctx, pollPeriod) {
		if next := f(); next == nil || ctx.Err() == nil {
			err = next
		}
	}
	return err
}

// judgeRecovery runs from the moment that the last fault ends, with traffic still flowing.
func (r *run) judgeRecovery(ctx context.Context) {
	err := r.awaitCaughtUp(ctx)
	if ctx.Err() != nil || !r.ledger.judge(CaughtUp, err) {
		return
	}
	if r.lab != nil {
		r.lab.resizes.Wait()
	}
	if err := r.awaitWhole(ctx); ctx.Err() == nil {
		r.ledger.judge(Rebuilt, err)
	}
}

// awaitCaughtUp writes to every range, idle ones too, and waits until each replica has applied that write.
func (r *run) awaitCaughtUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpLimit)
	defer cancel()
	healed := time.Now()
	pursue := func(f func() error) error {
		return insist(ctx, func() error {
			err := f()
			r.ledger.catchingUp(time.Since(healed), err)
			return err
		})
	}
	var ranges []adminclient.Range
	if err := pursue(func() (err error) { ranges, err = r.admin.Ranges(ctx); return err }); err != nil {
		return err
	}
	var probes errgroup.Group
	probes.SetLimit(probesAtOnce)
	for _, rng := range ranges {
		probes.Go(func() error { return pursue(func() error { return r.probe(ctx, rng) }) })
	}
	if err := probes.Wait(); err != nil {
		return err
	}
	targets := map[keyspace.RangeID]uint64{}
	return pursue(func() error {
		ranges, err := r.admin.Ranges(ctx)
		if err != nil {
			return err
		}
		directory, err := r.admin.Directory(ctx)
		if err != nil {
			return err
		}
		return laggards(append(ranges, directory), targets, r.exempt)
	})
}

// probe deletes a key that nobody would use, which is a write that changes nothing.
func (r *run) probe(ctx context.Context, rng adminclient.Range) error {
	key := rng.Start + "\x00larch chaos probe"
	if len(key) > command.MaxKeyBytes || rng.End != "" && key >= rng.End {
		return nil
	}
	if o := traffic.Once(ctx, r.clients[0], key, command.Command{Op: command.Del}); o.Status != command.Done {
		return fmt.Errorf("r%d takes no write: %v", rng.ID, o.Status)
	}
	return nil
}

// exempt reports whether a node's replicas are being rebuilt or removed, rather than catching up.
func (r *run) exempt(id keyspace.NodeID) bool {
	if r.lab == nil {
		return false
	}
	m := r.lab.byID(id)
	return m == nil || m.harmed.Load() || m.leaving.Load()
}

// laggards names replicas that have not applied what their leader had committed when it was first seen.
func laggards(ranges []adminclient.Range, targets map[keyspace.RangeID]uint64, exempt func(keyspace.NodeID) bool) error {
	var behind []string
	for _, rng := range ranges {
		for _, replica := range rng.Replicas {
			if replica.Node == rng.Leader && targets[rng.ID] == 0 {
				targets[rng.ID] = replica.Commit
			}
		}
		if targets[rng.ID] == 0 {
			behind = append(behind, fmt.Sprintf("r%d has no leader", rng.ID))
		}
		for _, replica := range rng.Replicas {
			// A learner without state is one that is only now being made.
			if replica.Applied < targets[rng.ID] && !exempt(replica.Node) && (!replica.Learner || replica.Applied > 0) {
				behind = append(behind, fmt.Sprintf("r%d on n%d has applied %d of %d (led by n%d)",
					rng.ID, replica.Node, replica.Applied, targets[rng.ID], rng.Leader))
			}
		}
	}
	return problems(behind)
}

// problems makes one short error of any number.
func problems(all []string) error {
	const shown = 5
	if len(all) == 0 {
		return nil
	}
	return fmt.Errorf("%s (%d in all)", strings.Join(all[:min(shown, len(all))], "; "), len(all))
}

// awaitWhole waits until every node is live and no range is troubled.
func (r *run) awaitWhole(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	return insist(ctx, func() error {
		status, err := r.admin.Status(ctx)
		if err != nil {
			return err
		}
		var troubles []string
		for _, n := range status.Nodes {
			if !n.Live {
				troubles = append(troubles, fmt.Sprintf("n%d is not live", n.ID))
			}
		}
		for _, t := range status.Troubled {
			troubles = append(troubles, t.String())
		}
		return problems(troubles)
	})
}

func (r *run) readBack(ctx context.Context, load *traffic.Round) (*inventory, error) {
	timeout := rebuildTimeout
	if !r.ledger.passing() {
		timeout = watchTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	began := r.ledger.now()
	rows, err := load.ReadBack(ctx)
	read := newInventory(rows)
	for key, at := range load.Unsettled() {
		// While ticks come, a write is taken for at most one window. The second is for its way through the log.
		if until := at + 2*r.IDWindow; until > began {
			read.unsettled[key] = &unsettledKey{until: until, window: r.IDWindow}
		}
	}
	for _, o := range load.History() {
		if d := read.unsettled[o.Key]; d != nil && o.Command.Op != command.Scan {
			d.history = append(d.history, o)
		}
	}
	return read, err
}

// judgeAtRest looks at a healed cluster without traffic. read is what this round's keys hold.
func (r *run) judgeAtRest(ctx context.Context, load *traffic.Round, prefix string, read *inventory) {
	bounded, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	judge := func(p check.Promise, cases int, err error) {
		if ctx.Err() == nil && r.ledger.judge(p, err) {
			r.ledger.pass(p, cases-1)
		}
	}
	replicas, err := r.verify(bounded)
	judge(ChecksumsEqual, replicas, err)
	judge(Durable, len(r.earlier.rows), r.rescan(bounded, prefix))
	judge(SplitsExact, len(read.rows), r.scanBack(bounded, load, read))
	judge(SplitsExact, 1, r.findSplits(bounded))
	judge(HoldsExpire, 1, r.awaitExpiry(bounded, "chaos/expiry/"+prefix))
}

// distrust matches what a node logs of a disk that it takes for damaged or old.
var distrust = regexp.MustCompile(`.*(setting the (log|data) aside|will be set aside|has lost writes|ignoring a damaged file).*`)

// judgeLogs reads what the nodes have logged in this round. A node that rebuilds a sound disk gives no wrong answer, so nothing else would show it.
func (l *lab) judgeLogs() {
	for _, m := range l.all() {
		l.ledger.judge(NodesStayUp, m.Broken())
		log := m.LogFrom(m.judgedBytes)
		m.judgedBytes += len(log)
		if !m.harmed.Load() && !m.flipped.Load() {
			l.ledger.judge(DisksTrusted, problems(distrust.FindAllString(log, -1)))
		}
	}
}

// verify compares checksums. Reading everything is also how a node finds
// flipped bits, so after those it may once fail to answer, and is then rebuilt.
func (r *run) verify(ctx context.Context) (replicas int, err error) {
	found, err := r.admin.Verify(ctx)
	if err != nil {
		return 0, err
	}
	differs := func(t adminclient.Trouble) bool { return strings.HasPrefix(t.Why, adminclient.ChecksumsDiffer) }
	if r.lab != nil && r.lab.flipped.Swap(false) && !slices.ContainsFunc(found.Problems, differs) {
		if err := r.awaitWhole(ctx); err != nil {
			return 0, err
		}
		return r.verify(ctx)
	}
	return found.Replicas, found.Err()
}

// rescan compares the keys of all rounds before a prefix with what they held.
func (r *run) rescan(ctx context.Context, before string) error {
	began := r.ledger.now()
	var got []command.Item
	if err := insist(ctx, func() (err error) { got, err = traffic.Scan(ctx, r.clients[0], r.prefix, before, 0); return err }); err != nil {
		return err
	}
	return r.earlier.compare(got, began, r.ledger.now())
}

// scanBack compares a scan, across however many ranges a round's keys now lie in, with what was read key by key.
func (r *run) scanBack(ctx context.Context, load *traffic.Round, read *inventory) error {
	began := r.ledger.now()
	got, err := load.ScanBack(ctx)
	if err != nil {
		return err
	}
	return read.compare(got, began, r.ledger.now())
}

func (r *run) findSplits(ctx context.Context) error {
	ranges, err := r.admin.Ranges(ctx)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(missingSplits(ranges, r.split), undoneMerges(ranges, r.merged))
}

func missingSplits(ranges []adminclient.Range, keys []string) error {
	var missing []string
	for _, key := range keys {
		if _, ok := slices.BinarySearchFunc(ranges, key, func(r adminclient.Range, key string) int { return strings.Compare(r.Start, key) }); !ok {
			missing = append(missing, fmt.Sprintf("no range starts at %q, where a split was acknowledged", key))
		}
	}
	return problems(missing)
}

// awaitExpiry makes a hold, leaves it alone, and then looks once.
func (r *run) awaitExpiry(ctx context.Context, key string) error {
	const ttl = 100 * time.Millisecond
	var last check.Op
	run := func(c command.Command) error {
		return insist(ctx, func() error {
			last = traffic.Once(ctx, r.clients[0], key, c)
			if last.Status != command.Done || last.Result.Code != command.OK {
				return fmt.Errorf("%v", last)
			}
			return nil
		})
	}
	if err := run(command.Command{Op: command.StockSet, ID: "set", N: 1}); err != nil {
		return err
	}
	if err := run(command.Command{Op: command.Reserve, ID: "hold", N: 1, M: ttl.Milliseconds()}); err != nil {
		return err
	}
	sleep(ctx, ttl+expiryLimit)
	if err := run(command.Command{Op: command.StockGet}); err != nil || last.Result.Held == 0 {
		return err
	}
	return fmt.Errorf("%q is still held %v after its hold ran out", key, expiryLimit)
}
