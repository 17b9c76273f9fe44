package adminclient

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

const (
	// verifyBatchBytes is how much a leader is asked for in one request, since checksums read whole ranges.
	verifyBatchBytes = 128 << 20
	// batchesPerLeader is how many requests a leader has at once. A request ends with its slowest replica, and one
	// range takes one core, so with a single request most cores would wait. Each node paces its own checksums.
	batchesPerLeader = 4
	// verifyBatchRanges bounds the ranges of one request, since each wakes all its replicas however small it is.
	verifyBatchRanges = adminpb.MaxBatch / batchesPerLeader
	// verifyTimeout allows for the largest range on a node that is busy. A node that fails is noticed within seconds.
	verifyTimeout = time.Hour
)

// ChecksumsDiffer begins the account of the one problem that no outage explains.
const ChecksumsDiffer = "checksums differ"

// Verification is the outcome of Verify. Its counts leave out the directory range, which is checked too.
type Verification struct {
	OK       bool      `json:"ok"`
	Ranges   int       `json:"ranges"`
	Replicas int       `json:"replicas"` // whose checksums were compared
	Problems []Trouble `json:"problems"`

	CartLines int64 `json:"cart_lines"` // that are stored apart from their carts' records, and were compared with those
	// LostCarts is as in CartAudit. Their lines agree with their records, so they are no Problems.
	LostCarts map[string][]string `json:"lost_carts,omitempty"`
}

// Err is nil if nothing was wrong.
func (v *Verification) Err() error {
	if v.OK {
		return nil
	}
	return fmt.Errorf("verification found %d problems, the first being %v", len(v.Problems), v.Problems[0])
}

// Verify compares the checksums of every range's replicas at one log index, and
// checks that the ranges tile the key space. What an election, a split or a
// slow replica may explain is tried again; checksums that differ never are.
// If all that is well, it compares the records of carts with their lines.
func (c *Client) Verify(ctx context.Context) (*Verification, error) {
	all, ages := findings{}, problemAges{}
	for best, progress := 0, time.Now(); ; {
		r, err := c.fetchRoster(ctx, rosterTimeout)
		if err != nil {
			return nil, err
		}
		began := time.Now()
		all.round(ctx, r, c.Verified)
		outcome, settled, final := all.outcome()
		if settled > best {
			best, progress = settled, time.Now()
		}
		// Merges lower the number of ranges, and each may leave a problem that the next round clears.
		isStuck := min(time.Since(progress), ages.oldest(outcome.Problems, began)) > c.ProgressTimeout
		if final || isStuck {
			c.verifyCarts(ctx, outcome)
			return outcome, nil
		}
		if err := pause(ctx); err != nil {
			return nil, fmt.Errorf("%w: %w", err, outcome.Err())
		}
	}
}

// problemAges says since when each range has had a problem in every round.
type problemAges map[Label]time.Time

// oldest takes a round's problems, and returns for how long the oldest of them has lasted.
func (a *problemAges) oldest(problems []Trouble, roundBegan time.Time) (age time.Duration) {
	lasting := problemAges{}
	for _, p := range problems {
		lasting[p.Label] = cmp.Or((*a)[p.Label], roundBegan)
		age = max(age, time.Since(lasting[p.Label]))
	}
	*a = lasting
	return age
}

// findings has the latest finding about each range.
type findings map[uint64]finding

type finding struct {
	*adminpb.Range        // as it was when checked
	why            string // empty if every replica agreed
	differ         bool
}

func (f finding) compared() bool { return f.why == "" || f.differ }

// round checks every led range that has not yet passed with its present bounds.
func (all findings) round(ctx context.Context, r *roster, progress func(compared, ranges int)) {
	work := map[uint32][]*view{}
	compared, ranges := 0, 0
	for _, v := range r.led(ctx) {
		ranges += count(!isDirectory(v.Range))
		if f, ok := all[v.Id]; ok && (f.differ || f.why == "" && spanOf(f.Range) == spanOf(v.Range)) {
			compared += count(!isDirectory(v.Range))
			continue
		}
		// Asking would only wait out the missing checksum, range after range.
		if down := silent(v.Range, func(node uint32) bool { return r.present[node] != nil }); len(down) > 0 {
			all[v.Id] = finding{Range: v.Range, why: "no answer from " + names(down)}
		} else {
			work[v.leader.Node] = append(work[v.leader.Node], v)
		}
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() { end(r.awaitAbsence(ctx, max(r.client.ProgressTimeout, rosterTimeout))) }()
	var mu sync.Mutex
	compare := func(node uint32, batch []*view) error {
		request := &adminpb.VerifyRequest{}
		for _, v := range batch {
			request.Ranges = append(request.Ranges, v.Id)
		}
		reply, err := ask(ctx, r, node, verifyTimeout, adminpb.AdminClient.Verify, request)
		mu.Lock()
		defer mu.Unlock()
		for i, v := range batch {
			if err != nil {
				all.record(v.Range, &adminpb.Verdict{Error: cmp.Or(context.Cause(ctx), err).Error()})
			} else {
				all.record(v.Range, reply.Verdicts[i])
			}
			compared += count(all[v.Id].compared() && !isDirectory(v.Range))
		}
		if progress != nil {
			progress(compared, ranges)
		}
		return err
	}
	inParallel(work, func(node uint32, views []*view) {
		requests, unfailing := errgroup.WithContext(ctx)
		requests.SetLimit(batchesPerLeader)
		for _, batch := range batchesOf(views) {
			if unfailing.Err() == nil { // a node that has failed is given no more in this round
				requests.Go(func() error { return compare(node, batch) })
			}
		}
		_ = requests.Wait() // the findings have the error
	})
}

// awaitAbsence returns once a node that was present has not answered within a timeout. A checksum may rightly take far longer.
func (r *roster) awaitAbsence(ctx context.Context, timeout time.Duration) error {
	again := *r
	again.absent = maps.Clone(r.absent)
	for len(again.absent) == len(r.absent) {
		select {
		case <-time.After(timeout / 4):
		case <-ctx.Done():
			return ctx.Err()
		}
		again.present = map[uint32]*adminpb.Summary{}
		again.callRoll(ctx, timeout)
	}
	return fmt.Errorf("no answer from %s", names(slices.Sorted(maps.Keys(again.absent))))
}

// batchesOf divides a leader's ranges into requests. The largest ranges come first, so that none is begun at the end.
func batchesOf(views []*view) (batches [][]*view) {
	slices.SortStableFunc(views, func(x, y *view) int { return cmp.Compare(y.leader.Bytes, x.leader.Bytes) })
	for len(views) > 0 {
		size := 0
		for bytes := int64(0); size < min(len(views), verifyBatchRanges) && bytes < verifyBatchBytes; size++ {
			bytes += views[size].leader.Bytes
		}
		batches, views = append(batches, views[:size]), views[size:]
	}
	return batches
}

func (all findings) record(asked *adminpb.Range, v *adminpb.Verdict) {
	if v.Error != "" {
		all[asked.Id] = finding{Range: asked, why: "not checked: " + v.Error}
		return
	}
	f := finding{Range: v.Range}
	missing := silent(v.Range, func(node uint32) bool { _, ok := v.Sums[node]; return ok })
	f.differ = len(setOf(slices.Collect(maps.Values(v.Sums)))) > 1
	if f.differ {
		var sums []string
		for _, node := range slices.Sorted(maps.Keys(v.Sums)) {
			sums = append(sums, fmt.Sprintf("n%d has %016x", node, v.Sums[node]))
		}
		f.why = fmt.Sprintf("%s at index %d: %s", ChecksumsDiffer, v.Index, strings.Join(sums, ", "))
	} else if v.Unbalanced {
		f.differ = true
		f.why = fmt.Sprintf("%s at index %d between the rows and the writes that made them: "+
			"a row was damaged, and no replica has a sound copy", ChecksumsDiffer, v.Index)
	} else if v.Unexplained { // which is tried again, since a restore leaves some carts to be put in order
		f.why = fmt.Sprintf("at index %d its keys hold other units for carts than its carts' records say", v.Index)
	} else if len(missing) > 0 {
		f.why = "no checksum from " + names(missing)
	}
	all[asked.Id] = f
}

// silent returns the members' nodes that have not answered.
func silent(r *adminpb.Range, answered func(node uint32) bool) (nodes []uint32) {
	for _, m := range r.Members {
		if !answered(m.Node) {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

// current returns the findings in key order, without the ranges that have since been merged away, unless they differed.
func (all findings) current() []finding {
	sorted := slices.SortedFunc(maps.Values(all), func(x, y finding) int { return inKeyOrder(x.Range, y.Range) })
	exists := map[uint64]bool{}
	bounds := func(f finding) *keyspace.Descriptor { return adminpb.DecodeBounds(f.Range) }
	for _, f := range keyspace.WithoutReclaimed(sorted, bounds) {
		exists[f.Id] = true
	}
	return slices.DeleteFunc(sorted, func(f finding) bool { return !exists[f.Id] && !f.differ })
}

// outcome sums up. settled counts the findings that another round would not change, and final says that all are such.
func (all findings) outcome() (v *Verification, settled int, final bool) {
	v = &Verification{Problems: []Trouble{}}
	var bounds []*adminpb.Range
	differing := 0
	for _, f := range all.current() {
		bounds = append(bounds, f.Range)
		if f.why != "" {
			v.Problems = append(v.Problems, Trouble{Label: labelOf(f.Range), Why: f.why})
		}
		differing += count(f.differ)
		settled += count(f.compared())
		if !isDirectory(f.Range) {
			v.Ranges++
			v.Replicas += count(f.compared()) * len(f.Members)
		}
	}
	if _, ok := all[uint64(keyspace.DirectoryRange)]; !ok {
		v.Problems = append(v.Problems, Trouble{Label: Label{Range: keyspace.DirectoryRange}, Why: "it has no leader"})
	}
	v.Problems = append(v.Problems, checkTiling(bounds)...)
	v.OK = len(v.Problems) == 0
	return v, settled, len(v.Problems) == differing
}
