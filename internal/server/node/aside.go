package node

import (
	"context"
	"time"
)

// reclaimAside deletes the corrupt stores that were set aside, if the disk comes to need their room. What is readable
// in one could be the last copy of some keys, so they go only while every range is served.
func (n *node) reclaimAside(ctx context.Context) {
	folder := n.folder()
	if stores, err := folder.CorruptStores(); len(stores) == 0 && err == nil {
		return // and there will be none before the folder is next opened
	}
	client := n.adminClient(n.cfg.Advertise)
	defer client.Close()
	for sleep(ctx, time.Second) {
		m := n.core.Member()
		if m == nil || !m.Host.Stats().DiskShort {
			continue
		}
		if m.Lineage != 0 {
			return // larch recover may have begun their keys again, empty or from an older log
		}
		client.Pin(m.Cluster)
		attempt, cancel := context.WithTimeout(ctx, complaintPeriod)
		err := client.AwaitAvailable(attempt, 1)
		cancel()
		switch {
		case ctx.Err() != nil, !m.Host.Stats().DiskShort:
		case err != nil:
			n.cfg.Logger.Warn("the disk is short of room, but the corrupt store in aside/ is kept until every range is served", "obstacle", err)
		default:
			n.cfg.Logger.Warn("deleting the corrupt store in aside/, since the disk is short of room and every range is served without it")
			if err = folder.DiscardCorruptStores(); err == nil {
				return
			}
			n.cfg.Logger.Error("cannot delete the corrupt store in aside/", "error", err)
			sleep(ctx, complaintPeriod)
		}
	}
}
