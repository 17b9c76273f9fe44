package directory

import "github.com/larchkv/larch/internal/base/keyspace"

// AnnouncePromotion must succeed before a range's learners on some nodes become voters. The cache then says whether
// any of those nodes is being drained.
//
// A drain records the node's state, and then reads the ranges. This records the range, and then reads the nodes' states.
// So either the drain sees the learner and waits until it has left, or the promotion sees the drain. No voter can
// appear on a node that a drain has found empty, however long its leader is held up.
func (d *Directory) AnnouncePromotion(r *keyspace.Descriptor, nodes []keyspace.NodeID, done func(error)) {
	d.writer.publish(rangeRecord(r), func(err error) {
		if err != nil {
			done(err)
			return
		}
		d.refreshNodes(nodes, done)
	})
}

func (d *Directory) refreshNodes(nodes []keyspace.NodeID, done func(error)) {
	if len(nodes) == 0 {
		done(nil)
		return
	}
	d.lookUp(nodeName(nodes[0]), func(version uint64, err error) {
		next := func(err error) {
			if err != nil {
				done(err)
				return
			}
			d.refreshNodes(nodes[1:], done)
		}
		if n, _ := d.Fleet().Node(nodes[0]); err != nil || n.State == Active {
			next(err)
			return
		}
		// Whether a draining node can be spared depends on the other nodes' records too.
		d.awaitVersion(version, d.cfg.Runtime.Now()+catchUpTimeout, next)
	})
}
