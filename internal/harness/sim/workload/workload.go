// Package workload is the simulator's customers: they send every kind of
// command, retry as the documents tell them to, and keep a history of it all.
package workload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/check"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

const (
	// maxOpen bounds the requests under way. One more is not sent.
	maxOpen = 32
	// maxUnknown bounds a key's writes that are under way or will never be
	// answered, since each may double the checker's search. Further ones become reads.
	maxUnknown = 6
	// maxAttempts is how often a customer tries to learn an outcome.
	maxAttempts = 4

	clients = 3
)

// Workload sends commands to a cluster when told to.
type Workload struct {
	// Answered counts the commands that got an answer.
	Answered int
	// Timeout, unless zero, is how soon customers who use the Go client give up on an attempt.
	Timeout time.Duration
	// BeganBeforeFormat12 says that the cluster was founded in an earlier format.
	BeganBeforeFormat12 bool

	c       *cluster.Cluster
	clients []*cluster.Client
	keys    []*key
	history []check.Op
	open    map[*request]bool
	due     int // requests that a Burst has yet to send
	serial  uint64
}

// key is one key, and what customers remember of it.
type key struct {
	name    string
	stock   bool
	unknown int
	sent    []sent // stock writes, for repeating them and ending their holds
}

type sent struct {
	command.Command
	at time.Duration
}

// New returns a workload over that many keys, of which two in three hold stock.
func New(c *cluster.Cluster, keys int) *Workload {
	w := &Workload{c: c, open: map[*request]bool{}}
	for range clients {
		w.clients = append(w.clients, c.NewClient())
	}
	for i := range keys {
		w.keys = append(w.keys, &key{name: fmt.Sprintf("k%02d", i), stock: i%3 != 0})
	}
	return w
}

// AnyKey draws a key. The first few are hot.
func (w *Workload) AnyKey() string { return w.anyKey().name }

func (w *Workload) anyKey() *key {
	if w.c.Chance(0.2) {
		return w.keys[w.c.IntN(3)]
	}
	return world.Pick(w.c.World, w.keys...)
}

// Burst sends that many requests within a millisecond or so.
func (w *Workload) Burst(requests int) {
	w.due += requests
	for range requests {
		w.c.After(w.c.Between(0, time.Millisecond), func() {
			w.due--
			if len(w.open) < maxOpen {
				w.startAny()
			}
		})
	}
}

func (w *Workload) startAny() {
	k := w.anyKey()
	var viaNode func() command.Submitter
	if w.c.Chance(0.3) {
		viaNode = func() command.Submitter { return w.c.Any().Router() }
	}
	switch {
	case w.c.Chance(0.03):
		w.ReadAt(w.c.Any(), k.name)
	case k.stock && k.unknown == 0 && w.c.Chance(0.03):
		w.startLoad(k, viaNode)
	default:
		w.start(k, w.draw(k), viaNode)
	}
}

// Open counts the requests that are under way, or that a Burst has yet to send.
func (w *Workload) Open() int { return len(w.open) + w.due }

// ReadAll reads every key, one by one and by a scan from each.
func (w *Workload) ReadAll() {
	for _, k := range w.keys {
		w.start(k, []command.Command{k.read()}, nil)
		w.start(k, []command.Command{{Op: command.Scan, N: 3}}, nil)
	}
}

// Sent counts the commands whose outcome is in the history, known or not.
func (w *Workload) Sent() int { return len(w.history) }

// NoneHeld reports any read that found stock held, among the commands since Sent gave that count.
func (w *Workload) NoneHeld(since int) error {
	for _, op := range w.history[since:] {
		if op.Result.Held > 0 || op.Command.Op == command.Scan && slices.ContainsFunc(op.Result.Items, func(it command.Item) bool { return it.M > 0 }) {
			return fmt.Errorf("a hold should have expired: %s", op.String())
		}
	}
	return nil
}

// Check ends the workload, and judges its history. A request that is still under way counts as of unknown outcome.
func (w *Workload) Check() error {
	byNumber := func(a, b *request) int { return cmp.Compare(a.number, b.number) }
	for _, r := range slices.SortedFunc(maps.Keys(w.open), byNumber) {
		r.Reply = command.Reply{Status: command.Unknown}
		r.record()
	}
	clear(w.open)
	for i := range w.history {
		w.history[i].Format10 = true // no seed begins with an older format
		w.history[i].BeforeFormat12 = w.BeganBeforeFormat12
	}
	return check.History(w.history, check.Options{IDWindow: w.c.Config.Host.IDWindow}).Err()
}

// request is a customer's wish, through all its attempts.
type request struct {
	command.Call
	w        *Workload
	keys     []*key // one, but for a load
	via      command.Submitter
	viaNode  func() command.Submitter // chooses a node for each attempt; nil for the Go client
	number   uint64
	first    time.Duration // when it was first sent
	since    time.Duration // when this attempt was
	attempts int
	inDoubt  bool
	resumed  bool
}

func (w *Workload) start(k *key, commands []command.Command, viaNode func() command.Submitter) {
	w.startOn([]*key{k}, commands, viaNode)
}

func (w *Workload) startOn(keys []*key, commands []command.Command, viaNode func() command.Submitter) {
	w.serial++
	r := &request{w: w, keys: keys, viaNode: viaNode, number: w.serial, first: w.c.Now()}
	r.Key, r.Commands, r.Caller = keys[0].name, commands, r
	if r.Writes() {
		r.countUnknown(1)
	}
	w.open[r] = true
	r.attempt()
}

func (r *request) countUnknown(n int) {
	for _, k := range r.keys {
		k.unknown += n
	}
}

func (r *request) attempt() {
	c := r.w.c
	r.via = world.Pick(c.World, r.w.clients...)
	if r.viaNode != nil {
		r.via = r.viaNode()
	}
	r.Nonce, r.Stamp, r.Resent, r.resumed, r.since = command.Nonce{}, 0, false, false, c.Now()
	r.submit()
}

func (r *request) submit() {
	r.attempts++
	r.Reply, r.Deadline = command.Reply{}, 0
	if client, ok := r.via.(*cluster.Client); ok && r.w.Timeout > 0 {
		client.SubmitWithin(&r.Call, r.w.Timeout)
	} else {
		r.via.Submit([]*command.Call{&r.Call})
	}
}

// Answer implements command.Caller.
func (r *request) Answer(*command.Call) {
	w, c := r.w, r.w.c
	unsure := r.Writes() && (r.Status == command.Unknown || r.Status == command.Stale)
	again := r.Status == command.Unknown && unsure && r.attempts < maxAttempts
	if again && r.viaNode == nil && (r.plain() || c.Chance(0.5)) {
		// The router goes on with the same attempt, as it does for the Redis port.
		r.resumed = true
		c.After(0, r.submit)
		return
	}
	if r.resumed && r.Status == command.Stale {
		r.Status = command.Unknown // that tells the port to stop asking; its customer was told UNKNOWN before
	}
	r.record()
	r.inDoubt = (r.inDoubt || unsure) && r.Status != command.Done
	if again && r.repeatable() {
		c.After(c.Spread(time.Millisecond, 100*time.Millisecond), r.attempt)
		return
	}
	if r.Writes() && !r.inDoubt {
		r.countUnknown(-1)
	}
	delete(w.open, r)
}

// repeatable reports whether the request has ids of its own, which are surely still remembered.
func (r *request) repeatable() bool {
	return !r.plain() && r.w.c.Now()-r.first < r.w.c.Config.Host.IDWindow/2
}

func (r *request) plain() bool {
	return slices.ContainsFunc(r.Commands, func(c command.Command) bool { return c.Op.Plain() })
}

func (r *request) record() {
	w := r.w
	if r.Status == command.Done && len(r.Results) != len(r.Commands) {
		w.c.Failf("%d results for %d commands", len(r.Results), len(r.Commands))
		return
	}
	w.serial++
	for i, c := range r.Commands {
		op := check.Op{Client: int(r.number % maxOpen), Key: r.Key, Command: c, Status: r.StatusOf(i), Call: r.since, Return: w.c.Now()}
		if len(r.Commands) > 1 {
			op.Pipeline = w.serial
		}
		if op.Status == command.Done {
			op.Result = r.Results[i]
			w.Answered++
		}
		if c.Op == command.StockLoad {
			w.note(check.LoadOps(op)...)
		} else {
			w.note(op)
		}
	}
}

func (w *Workload) note(ops ...check.Op) {
	for _, op := range ops {
		if w.c.Tracing() {
			w.c.Logf("client %s, sent at %.6f", op.String(), op.Call.Seconds())
		}
	}
	w.history = append(w.history, ops...)
}

func (w *Workload) newID() string {
	w.serial++
	return "i" + strconv.FormatUint(w.serial, 10)
}

// CutOffFrom is cluster.Client's, for all the customers who use the Go client.
func (w *Workload) CutOffFrom(machines ...*cluster.Machine) {
	for _, client := range w.clients {
		client.CutOffFrom(machines...)
	}
}
