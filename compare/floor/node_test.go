package main

import "testing"

// deliver moves a link's output to the node at its other end, a byte at a time.
func deliver(from *link, to *node, at *link) {
	for i := range from.out {
		to.receive(at, from.out[i:i+1])
	}
	from.out = nil
}

func finishSync(n *node) {
	for _, then := range n.afterSync {
		then()
	}
	n.unsynced, n.afterSync = nil, nil
}

// A floor that answered sooner would be one that no store could reach.
func TestAWriteIsAnsweredOnlyOnceTwoNodesHaveSyncedIt(t *testing.T) {
	for _, first := range []int{0, 1} {
		caller, toFollower, toLeader := &link{role: client}, &link{role: follower}, &link{role: leader}
		nodes := []*node{{followers: []*link{toFollower, {role: follower}}, inFlight: map[uint64]*round{}}, {}}
		write := [commandBytes]byte{writesAt: 1}
		nodes[0].receive(caller, write[:])
		nodes[0].startRound()
		deliver(toFollower, nodes[1], toLeader)
		for syncs, n := range []*node{nodes[first], nodes[1-first]} {
			deliver(toLeader, nodes[0], toFollower)
			if len(caller.out) > 0 || len(n.unsynced) != commandBytes {
				t.Fatalf("after %d syncs, %d bytes were answered and %d await the next", syncs, len(caller.out), len(n.unsynced))
			}
			finishSync(n)
		}
		deliver(toLeader, nodes[0], toFollower)
		if len(caller.out) != replyBytes {
			t.Fatalf("after both syncs, %d bytes were answered", len(caller.out))
		}
	}
}
