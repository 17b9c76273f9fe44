package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// Scope says which keys an audit reads.
type Scope string

// A key whose count was never learned is in neither scope. For Larchmont both mean the keys that this run wrote.
const (
	AllKeys     Scope = "all"
	WrittenKeys Scope = "written"
)

const stillHeld = "%s still has %d held, long after its last hold ended"

// auditRounds is how often an audit looks at a key that still has something held.
const auditRounds = 30

// Audit releases the holds that are left, then reads the keys and checks that
// each has on hand what was added less what was sold, and nothing held. In a Disposable
// shop the holds stay, and each key must hold just what they add up to. What it
// finds wrong is in the Report; an error means that it could not finish.
func (b *Bench) Audit(ctx context.Context, scope Scope) error {
	if err := b.step(ctx, "releasing", (*lane).releaseAll); err != nil {
		return fmt.Errorf("releasing the holds: %w", err)
	}
	err := b.step(ctx, "auditing", func(l *lane, ctx context.Context) error {
		if l.cfg.Profile == Larchmont {
			return l.auditShop(ctx)
		}
		return l.auditCatalogue(ctx, scope)
	})
	if err == nil && b.saleProduct != nil {
		err = b.lanes[0].auditSale(ctx)
	}
	if err != nil {
		return fmt.Errorf("auditing the ledger: %w", err)
	}
	b.report.Ledger.Audited = true
	return nil
}

func (l *lane) releaseAll(ctx context.Context) error {
	if err := l.drain(ctx); err != nil { // what an interrupted trial left
		return err
	}
	l.shoppers.leave()
	if l.cfg.Disposable && l.cfg.Profile == Larchmont {
		return nil
	}
	l.toWalk.Store(int64(l.holds.len() + l.carts.len()))
	if l.cfg.carts() {
		if err := l.shop().releaseCarts(ctx, func(*cart) bool { return true }); err != nil {
			return err
		}
	}
	var next uint32
	return l.pump(ctx, func() bool {
		for ; next < l.holds.made; next++ {
			if h := l.holds.at(next); h.idle {
				h.awaited = false
				l.walked.Add(1)
				l.end(l.now, h, command.Release)
				return true
			}
		}
		return false
	})
}

func (l *lane) auditCatalogue(ctx context.Context, scope Scope) error {
	return l.walk(ctx, l.own.slots, func(slot int64) bool {
		if !l.ledger.rows.get(slot).written() && (scope == WrittenKeys || !l.ledger.loaded) {
			return false
		}
		l.totals.KeysAudited++
		l.read(l.now, slot)
		return true
	})
}

// auditShop reads again the keys whose abandoned holds have not expired. That is late at first, and in the end wrong.
func (l *lane) auditShop(ctx context.Context) error {
	slots := l.ledger.written()
	l.totals.KeysAudited += int64(len(slots))
	for round := 0; round < auditRounds && len(slots) > 0; round++ {
		time.Sleep(time.Duration(min(round, 1)) * l.cfg.expiryRecheck)
		if err := l.walk(ctx, int64(len(slots)), func(i int64) bool { l.read(l.now, slots[i]); return true }); err != nil {
			return err
		}
		slots = slices.DeleteFunc(slots, func(slot int64) bool { return l.ledger.overdue(slot) == 0 })
	}
	for _, slot := range slots {
		l.wrong.add(func() string { return fmt.Sprintf(stillHeld, l.key(slot), l.ledger.overdue(slot)) })
	}
	return nil
}
