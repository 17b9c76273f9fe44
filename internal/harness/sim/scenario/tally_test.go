package scenario

import (
	"slices"
	"strconv"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

// maxAdds keeps a tally's count within 63 bits.
const maxAdds = 30

// A tally is a stock count whose n-th write adds 4^n. So each digit of the count, in base 4, says how often one write
// has been applied.
type tally struct {
	key        string
	adds       int
	sent       int64 // the sum of the writes
	known      int64 // the sum of those that have been acknowledged or read, and that every later read must show
	replicated int64 // the sum of those that every replica has had
	risks      int   // how often larch recover has warned of a loss
	served     bool  // some node has answered since the last round of reads began
}

type tallies []*tally

func newTallies(keys ...string) (all tallies) {
	for _, key := range keys {
		all = append(all, &tally{key: key})
	}
	return all
}

// add sends each key a new write, and a repeat of an earlier one, each through any node.
func (all tallies) add(c *cluster.Cluster) {
	for _, t := range all {
		t.adds = min(t.adds+1, maxAdds)
		for _, n := range []int{t.adds - 1, c.IntN(t.adds)} {
			delta := int64(1) << (2 * n)
			t.sent |= delta
			add := command.Command{Op: command.StockAdd, N: delta, ID: strconv.Itoa(n)}
			t.send(c.Any(), add, func(int64) { t.known |= delta })
		}
	}
}

// read asks every node for every count, and fails the world on any wrong answer.
func (all tallies) read(c *cluster.Cluster) {
	for _, t := range all {
		t.served = false
		for _, m := range c.Machines {
			due := t.known
			t.send(m, command.Command{Op: command.StockGet}, func(count int64) {
				if lost, doubled := due&^count, count&^t.sent; lost != 0 || doubled != 0 {
					c.Failf("%v gives %#x for %s, which lacks %#x and has %#x too much", m, count, t.key, lost, doubled)
				}
				t.known, t.served = t.known|count, true
			})
		}
	}
}

// send calls done if a command succeeds, unless the key has been put at risk meanwhile.
func (t *tally) send(door *cluster.Machine, c command.Command, done func(count int64)) {
	risks := t.risks
	call := &command.Call{Request: command.Request{Key: t.key, Commands: []command.Command{c}}}
	call.Caller = command.CallerFunc(func(*command.Call) {
		if call.Status == command.Done && call.Results[0].Code == command.OK && t.risks == risks {
			done(call.Results[0].N)
		}
	})
	door.Router().Submit([]*command.Call{call})
}

// noteReplicated is called when every replica is current.
func (all tallies) noteReplicated() {
	for _, t := range all {
		t.replicated = t.known
	}
}

// risk allows some keys to lose the writes that not every replica has had, or else all of their writes.
func (all tallies) risk(keys keyspace.Span, everything bool) {
	for _, t := range all {
		if !keys.Contains(t.key) {
			continue
		}
		if everything {
			t.replicated = 0
		}
		t.known = t.replicated
		t.risks++
	}
}

func (all tallies) allServed() bool {
	return !slices.ContainsFunc(all, func(t *tally) bool { return !t.served })
}
