package traffic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// The search for an order is exponential in a key's concurrent commands and in
// its unknown outcomes. These bounds keep it small, however long a range is away.
const (
	keysInUse      = 32
	clientsPerKey  = 3
	commandsPerKey = 400
	openHolds      = 4
	recentCommands = 8
)

// Slots is how many places a round's keys are spread over. See Round.SplitKey.
const Slots = 1_000_000

type kind int

const (
	stockKey kind = iota
	valueKey
	counterKey
)

// key is a key in use, and what its clients know of it. All they know may be out of date.
type key struct {
	name string
	kind kind

	// The pool guards these.
	users, commands int
	unsettledAt     time.Duration // when a write was last left with its outcome unknown

	mu     sync.Mutex
	serial int
	value  string   // the last one sent
	count  int64    // on hand less the shortfall, as last seen
	open   []string // holds that nobody has tried to end
	recent []sent   // commands with ids
}

type sent struct {
	command.Command
	at time.Time
}

// pool is the keys in use, and all that ever were.
type pool struct {
	prefix string

	mu     sync.Mutex
	random *rand.Rand
	inUse  [keysInUse]*key
	all    []*key
}

// take returns a key to give back, or nil if the one that it drew is crowded.
func (p *pool) take() *key {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := min(p.random.IntN(keysInUse), p.random.IntN(keysInUse)) // skewed
	if k := p.inUse[i]; k == nil || k.commands >= commandsPerKey {
		p.inUse[i] = &key{
			name: fmt.Sprintf("%s%06d.%d", p.prefix, p.random.IntN(Slots), len(p.all)),
			kind: [...]kind{stockKey, valueKey, stockKey, counterKey, stockKey}[i%5],
		}
		p.all = append(p.all, p.inUse[i])
	}
	k := p.inUse[i]
	if k.users == clientsPerKey {
		return nil
	}
	k.users++
	return k
}

// takeForLoad returns, in order, the keys that take stock and can have another user. Each must be given back.
func (p *pool) takeForLoad() (keys []*key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, k := range p.inUse {
		if k != nil && k.kind == stockKey && k.takesStock() && k.users < clientsPerKey && k.commands < commandsPerKey {
			k.users++
			keys = append(keys, k)
		}
	}
	slices.SortFunc(keys, func(a, b *key) int { return strings.Compare(a.name, b.name) })
	return keys
}

// give returns a key, and retires it if an outcome was left unknown.
func (p *pool) give(k *key, commands int, unsettledAt time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	k.users--
	k.commands += commands
	if unsettledAt != 0 {
		k.commands, k.unsettledAt = commandsPerKey, max(k.unsettledAt, unsettledAt)
	}
}

// some draws up to n keys in use, of the kinds wanted.
func (p *pool) some(n int, kinds ...kind) (keys []*key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, i := range p.random.Perm(keysInUse) {
		if k := p.inUse[i]; k != nil && len(keys) < n && slices.Contains(kinds, k.kind) {
			keys = append(keys, k)
		}
	}
	return keys
}

func (k *key) read() command.Command {
	if k.kind == stockKey {
		return command.Command{Op: command.StockGet}
	}
	return command.Command{Op: command.Get}
}

func (k *key) saw(count int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.count = count
}

// next draws a command. It repeats only ids that are younger than young.
func (k *key) next(r *rand.Rand, young time.Duration) command.Command {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.serial++
	switch {
	case r.IntN(100) < 35:
		return k.read()
	case k.kind == counterKey:
		return command.Command{Op: command.Incr, N: r.Int64N(1000) - 100}
	case k.kind == valueKey:
		return k.nextOnValue(r)
	}
	k.recent = slices.DeleteFunc(k.recent, func(s sent) bool { return time.Since(s.at) > young })
	if len(k.recent) > 0 && r.IntN(100) < 15 {
		return again(k.recent[r.IntN(len(k.recent))].Command, r)
	}
	if len(k.open) > 0 && r.IntN(100) < 10 {
		return command.Command{Op: command.Extend, ID: k.open[r.IntN(len(k.open))], M: ttl(r)}
	}
	c := k.nextOnStock(r)
	if c.ID != "" && !c.Op.OnHold() {
		k.recent = append(k.recent[max(0, len(k.recent)+1-recentCommands):], sent{c, time.Now()})
	}
	return c
}

func (k *key) nextOnValue(r *rand.Rand) command.Command {
	c := command.Command{Op: command.Set, Value: fmt.Sprint("v", k.serial)}
	switch n := r.IntN(100); {
	case n < 8:
		return command.Command{Op: command.Del}
	case n < 16:
		return command.Command{Op: command.Exists}
	case n < 26:
		c.If = command.IfAbsent
	case n < 36:
		c.If = command.IfPresent
	case n < 60:
		c.If, c.Expect = command.IfEqual, k.value
	case n < 70:
		c.Value += strings.Repeat(".", r.IntN(6<<10)) // so that logs roll over, and snapshots have several chunks
	}
	k.value = c.Value
	return c
}

func (k *key) nextOnStock(r *rand.Rand) command.Command {
	id := fmt.Sprint("i", k.serial)
	switch n := r.IntN(100); {
	case len(k.open) == openHolds || len(k.open) > 0 && n < 34:
		hold := k.open[0]
		k.open = k.open[1:]
		return ending(hold, r)
	case n < 68:
		if r.IntN(10) > 0 { // the rest are abandoned
			k.open = append(k.open, id)
		}
		return command.Command{Op: command.Reserve, ID: id, N: 1 + r.Int64N(40), M: ttl(r)}
	case n < 74:
		return command.Command{Op: command.Holds, N: 1 + r.Int64N(12)}
	case n < 78 && k.takesStock():
		c := command.Command{Op: command.StockSet, ID: id, N: r.Int64N(300), Force: r.IntN(2) == 0}
		if r.IntN(2) == 0 {
			c.If, c.M = command.IfEqual, k.count
		}
		return c
	case n < 80 && k.takesStock():
		return command.Command{Op: command.StockDel, ID: id}
	case n < 83:
		return command.Command{Op: command.StockAdd, ID: id, N: -r.Int64N(40), Force: true}
	}
	return command.Command{Op: command.StockAdd, ID: id, N: r.Int64N(100) - 25}
}

func ttl(r *rand.Rand) int64 {
	if r.IntN(3) == 0 {
		return 20 + r.Int64N(1000)
	}
	return 2000 + r.Int64N(6000)
}

// takesStock spares most keys from stock-takes and deletes, after which there is no ledger to add up.
func (k *key) takesStock() bool { return k.name[len(k.name)-1] < '2' }

func ending(hold string, r *rand.Rand) command.Command {
	if r.IntN(3) == 0 {
		return command.Command{Op: command.Release, ID: hold}
	}
	return command.Command{Op: command.Commit, ID: hold}
}

// again uses an id once more, perhaps while its first command is still on its way.
func again(c command.Command, r *rand.Rand) command.Command {
	switch n := r.IntN(10); {
	case n == 0 && c.Op == command.StockDel:
		c.Op = command.StockAdd
	case n == 0:
		c.N++
	case n < 5 && c.Op == command.Reserve:
		return ending(c.ID, r)
	case n < 7 && c.Op == command.Reserve:
		return command.Command{Op: command.Extend, ID: c.ID, M: ttl(r)}
	case n == 9:
		return command.Command{Op: command.StockStatus, ID: c.ID}
	}
	return c
}
