package workload

import (
	"strconv"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

// LongestHold is the greatest ttl that a customer asks for, in a reserve or an extension.
const LongestHold = 4 * time.Second

// draw makes up a request.
func (w *Workload) draw(k *key) []command.Command {
	switch roll := w.c.IntN(100); {
	case roll < 3:
		return []command.Command{{Op: command.Scan, N: 1 + w.c.Int64N(8), End: world.Pick(w.c.World, "", k.name+"~")}}
	case roll < 6 && k.stock:
		return []command.Command{{Op: command.Holds, N: 10}}
	case roll < 11 && len(k.sent) > 0:
		return []command.Command{w.status(k)}
	case roll < 35 || k.unknown >= maxUnknown:
		return []command.Command{k.read()}
	case roll < 42 && k.unknown == 0:
		return []command.Command{w.write(k), w.write(k), k.read()}
	case roll < 49 && k.unknown == 0:
		return w.mix(k)
	case roll < 50 && k.unknown == 0 && k.stock:
		return w.borrow(k)
	}
	return []command.Command{w.write(k)}
}

// mix makes up two writes with a read between them, and perhaps one before or after, as the Redis port does of a pipeline.
// On a retry such a read is answered from the request's dedup record, and one after the last write afresh.
func (w *Workload) mix(k *key) []command.Command {
	between := k.read()
	if !between.Op.Brief() {
		between.Op = command.Exists
	}
	commands := []command.Command{between, w.write(k), between, w.write(k), k.read()}
	shape := w.c.IntN(4)
	return commands[shape/2 : 4+shape%2]
}

// borrow makes up a request that deletes a stock record and, while its key holds a plain value, repeats an earlier write
// or makes a new one. That is refused, and must be again when it is repeated.
func (w *Workload) borrow(k *key) []command.Command {
	earlier, ok := w.recall(k)
	if !ok || w.c.Chance(0.5) {
		earlier = w.write(k)
	}
	return []command.Command{{Op: command.StockDel, ID: w.newID()}, {Op: command.Set, Value: "borrowed"}, earlier, {Op: command.Del}}
}

// status asks what has become of one of the key's last few writes, which may have been forgotten.
func (w *Workload) status(k *key) command.Command {
	earlier, _ := w.recall(k)
	return command.Command{Op: command.StockStatus, ID: earlier.ID}
}

func (k *key) read() command.Command {
	if k.stock {
		return command.Command{Op: command.StockGet}
	}
	return command.Command{Op: command.Get}
}

func (w *Workload) write(k *key) command.Command {
	if !k.stock {
		return w.plainWrite()
	}
	c := w.stockWrite(k)
	k.sent = append(k.sent, sent{c, w.c.Now()})
	return c
}

func (w *Workload) plainWrite() command.Command {
	switch roll := w.c.IntN(100); {
	case roll < 60:
		return command.Command{Op: command.Incr, N: 1 + w.c.Int64N(100)}
	case roll < 70:
		return command.Command{Op: command.Del}
	case roll < 75:
		return command.Command{Op: command.Set, Value: w.newID() + strings.Repeat(".", w.c.IntN(600))}
	}
	return command.Command{
		Op: command.Set, Value: strconv.Itoa(w.c.IntN(1e6)), If: world.Pick(w.c.World, command.Always, command.IfAbsent, command.IfPresent),
	}
}

func (w *Workload) stockWrite(k *key) command.Command {
	roll := w.c.IntN(100)
	if earlier, ok := w.recall(k); ok && roll < 45 {
		if earlier.Op == command.Reserve && roll < 35 {
			return command.Command{Op: world.Pick(w.c.World, command.Commit, command.Commit, command.Release), ID: earlier.ID}
		}
		if roll%3 == 0 {
			return earlier
		}
	} else if ok && roll < 65 && (earlier.Op == command.Reserve || earlier.Op.OnHold()) {
		return command.Command{Op: command.Extend, ID: earlier.ID, M: w.ttl()}
	}
	roll = w.c.IntN(100)
	switch {
	case roll < 45:
		return command.Command{Op: command.Reserve, ID: w.newID(), N: 1 + w.c.Int64N(20), M: w.ttl()}
	case roll < 47:
		return command.Command{Op: command.StockSet, ID: w.newID(), N: w.c.Int64N(200)}
	case roll < 49:
		return command.Command{Op: command.StockSet, ID: w.newID(), N: w.c.Int64N(20), Force: true}
	case roll < 52:
		return command.Command{Op: command.StockAdd, ID: w.newID(), N: -w.c.Int64N(80), Force: true}
	case roll < 55:
		return command.Command{Op: command.StockDel, ID: w.newID()}
	}
	return command.Command{Op: command.StockAdd, ID: w.newID(), N: w.c.Int64N(80) - 25}
}

func (w *Workload) ttl() int64 { return w.c.Spread(20*time.Millisecond, LongestHold).Milliseconds() }

// recall draws one of the key's last few writes, unless its id may have been forgotten.
func (w *Workload) recall(k *key) (command.Command, bool) {
	if len(k.sent) == 0 {
		return command.Command{}, false
	}
	s := k.sent[len(k.sent)-1-w.c.IntN(min(len(k.sent), 4))]
	return s.Command, w.c.Now()-s.at < w.c.Config.Host.IDWindow/2
}
