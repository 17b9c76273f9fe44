package archive

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file decides which changes a restore to a wall time has.
//
// No single logical time will do, since after an outage one range can give a late write a lower time than another gave
// an early one. So a change is left out if its leader's wall clock says that it is late, or if it rests on a change that
// is left out. A change rests on:
//
//   - the earlier changes of its key, and the earlier leaps of its key's clock;
//   - the other changes of its write, if that is a load or a leap;
//   - for a cart's line, the step of the record that it carries out;
//   - for a cart's record, the earlier changes of its lines.
//
// An effect follows its cause in real time, so while wall clocks agree these rules leave out nothing that was confirmed
// in time. However wrong the clocks are, the ranges hold what a crash could have left.
//
// A caller's command also rests on that caller's earlier ones, but the archive does not know who sent what. If wall
// clocks differ, the command that follows a late one can be labelled early, by up to their skew. So among the changes
// that are labelled within the skew of the time, logical time decides: none is kept that follows a late one.

// A cutoff says where each key's history ends.
type cutoff struct {
	logical command.LogicalTime            // no later change is kept
	stops   map[string]command.LogicalTime // for some keys, an earlier time from which none is

	// inversion is zero unless changes are kept, by their labels alone, that follow a late one in logical time.
	inversion inversion
}

// An inversion is where wall clocks and logical time disagree on the order of some changes.
type inversion struct {
	from  command.LogicalTime // of the first late change
	depth time.Duration       // how long before the wall time the earliest of the kept changes is labelled
}

func (c *cutoff) keeps(key string, at command.LogicalTime) bool {
	stop, stopped := c.stops[key]
	return at <= c.logical && (!stopped || at < stop)
}

// wholeUpTo returns the time up to which every change is kept.
func (c *cutoff) wholeUpTo() command.LogicalTime {
	upTo := c.logical
	for _, stop := range c.stops {
		upTo = min(upTo, stop-1)
	}
	return upTo
}

func (c *cutoff) stop(key string, from command.LogicalTime) {
	if c.keeps(key, from) {
		c.stops[strings.Clone(key)] = from
	}
}

// overlapBins is into how many periods the changes in doubt are divided. One period's are in memory at a time.
const overlapBins = 4096

// cutoffAt finds the cutoff of a chain for a wall time. Changes up to the time sure are kept whatever their labels say.
func (a *Archive) cutoffAt(ctx context.Context, chain []entry, sure command.LogicalTime, wallMs int64) (cutoff, error) {
	chain = slices.DeleteFunc(slices.Clone(chain), func(s entry) bool { return s.to <= sure })
	c := cutter{cutoff: cutoff{logical: sure, stops: map[string]command.LogicalTime{}}, wallMs: wallMs}
	firstLate := command.LogicalTime(math.MaxInt64)
	remarked, err := a.replay(ctx, chain, sure, func(item command.Item) error {
		change, err := statedb.DecodeChange(item)
		if change.WallMillis > wallMs {
			firstLate = min(firstLate, change.Time)
		} else {
			c.logical = max(c.logical, change.Time)
		}
		return err
	})
	if err != nil || c.logical < firstLate {
		return c.cutoff, err
	}

	c.firstLate, c.skew = firstLate, remarked.skew

	// Early and late changes overlap in logical time. The archive has them by key, and they must be judged by time.
	overlap := spool{bins: make([]bin, overlapBins), limit: spoolBytes}
	defer overlap.close()
	period := (c.logical-firstLate)/overlapBins + 1
	_, err = a.replay(ctx, chain, firstLate-1, func(item command.Item) error {
		if at := command.LogicalTime(item.N); at <= c.logical {
			return overlap.add(int((at-firstLate)/period), item)
		}
		return nil
	})
	for number := 0; number < overlapBins && err == nil; number++ {
		var changes []statedb.Change
		err = overlap.read(number, func(item command.Item) error {
			change, err := statedb.DecodeChange(item)
			changes = append(changes, change)
			return err
		})
		err = cmp.Or(err, c.judge(changes))
	}
	return c.cutoff, err
}

// A cutter makes a cutoff.
type cutter struct {
	cutoff
	wallMs    int64
	firstLate command.LogicalTime // of the changes that are labelled after wallMs
	skew      time.Duration
	leaps     []keyspace.Span // that have been left out
}

// judge takes all the changes of a period, after those of the periods before.
func (c *cutter) judge(changes []statedb.Change) error {
	byWrite := func(a, b statedb.Change) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.WallMillis, b.WallMillis))
	}
	slices.SortFunc(changes, byWrite)
	for len(changes) > 0 {
		size, leftOut := 0, false
		for ; size < len(changes) && byWrite(changes[0], changes[size]) == 0; size++ {
			excluded, err := c.excludes(&changes[size])
			if err != nil {
				return err
			}
			leftOut = leftOut || excluded
		}
		if !leftOut && c.skew == 0 {
			depth := time.Duration(c.wallMs-changes[0].WallMillis) * time.Millisecond
			c.inversion = inversion{c.firstLate, max(c.inversion.depth, depth)}
		}
		for i := 0; leftOut && i < size; i++ {
			if err := c.leaveOut(&changes[i]); err != nil {
				return err
			}
		}
		changes = changes[size:]
	}
	return nil
}

// excludes reports whether a change is late, or rests on an earlier one that has been left out.
func (c *cutter) excludes(change *statedb.Change) (bool, error) {
	missesLeap := slices.ContainsFunc(c.leaps, func(s keyspace.Span) bool { return s.Contains(change.Key) })
	if c.isLate(change) || missesLeap || !c.keeps(change.Key, change.Time) {
		return true, nil
	}
	cart, step, err := lineOf(change)
	return cart != "" && !c.keeps(cart, step), err
}

func (c *cutter) isLate(change *statedb.Change) bool {
	early := time.UnixMilli(c.wallMs).Sub(time.UnixMilli(change.WallMillis))
	return early < 0 || early < c.skew && change.Time >= c.firstLate
}

func (c *cutter) leaveOut(change *statedb.Change) error {
	c.stop(change.Key, change.Time)
	cart, _, err := lineOf(change)
	if cart != "" {
		c.stop(cart, change.Time+1)
	}
	span, leapt, malformed := change.Leap()
	if leapt {
		c.leaps = append(c.leaps, span)
	}
	return cmp.Or(err, malformed)
}

// lineOf returns the cart whose line a change has written, if any, and the time of the record's step that asked for it.
func lineOf(change *statedb.Change) (cart string, step command.LogicalTime, err error) {
	malformed := change.Puts(func(tree statedb.Tree, name, value []byte) {
		if tree != statedb.Carts || !statedb.IsLineName(name) {
			return
		}
		var line carts.Line
		_, encoded := statedb.SplitTimestamp(value)
		line, err = carts.DecodeLine(encoded)
		_, cart = statedb.SplitName(slices.Clone(name))
		step = line.Time
	})
	return cart, step, cmp.Or(err, malformed)
}
