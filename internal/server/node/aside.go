package node

import (
	"context"
	"time"

	"github.com/larchkv/larch/internal/server/core"
)

// reclaimAside deletes the corrupt stores that were set aside, if the disk comes to need their room. What is readable
// in one could be the last copy of some keys. So it goes by the rule for erasing a replica: reads must first show that
// its keys are served without it. Nobody can tell which keys it has, so that means all of them.
func (n *node) reclaimAside(ctx context.Context) {
	folder := n.folder()
	if stores, err := folder.CorruptStores(); len(stores) == 0 && err == nil {
		return // and there will be none before the folder is next opened
	}
	const kept = "the disk is short of room, but the corrupt store in aside/ is kept"
	for complainAt := time.Now(); sleep(ctx, time.Second); {
		switch m := n.core.Member(); {
		case m == nil || !m.Host.Stats().DiskShort:
		case m.Lineage != 0: // its keys may have begun again, empty or from an older log, and would count as served
			n.cfg.Logger.Warn(kept + ", since it may have writes that a recovery has lost; move it away or delete it")
			return
		case !servesEveryKey(ctx, m):
			if time.Now().After(complainAt) {
				n.cfg.Logger.Warn(kept + " until every range is served")
				complainAt = time.Now().Add(complaintPeriod)
			}
		default:
			n.cfg.Logger.Warn("deleting the corrupt store in aside/, since the disk is short of room and every range is served without it")
			err := folder.DiscardCorruptStores()
			if err == nil {
				return
			}
			n.cfg.Logger.Error("cannot delete the corrupt store in aside/", "error", err)
			sleep(ctx, complaintPeriod)
		}
	}
}

func servesEveryKey(ctx context.Context, m *core.Member) bool {
	answer := make(chan bool, 1)
	m.Host.ProbeAll(func(allServed bool) { answer <- allServed })
	select {
	case allServed := <-answer:
		return allServed
	case <-ctx.Done():
		return false
	}
}
