# The directory spreads by gossip, so no node depends on its leader

**The problem.** Every node needs the map of nodes and ranges, at 1,000 nodes too, and must work on when the
range that stores it has no majority.

**Spreading it.** Reading from the directory's leader would put 1,000 pollers on one node and make it a
dependency of every restart. Instead beats carry a version, and a node pulls what is new from a neighbour.
Neighbours share ranges, and a node with no ranges has none, so each node also watches a *guide*: a random node
with a lower id. That is a random tree, connected and shallow, for one more connection a node.

A failed guide is replaced by any node at all. The first version kept that stand-in for a minute or two, like any
guide. A test that kills the 15 lowest of 40 nodes found a node that had heard nothing after 30 s, which can
happen because nodes can draw each other and form an island. Stand-ins are now redrawn after 3 to 6 s.

**Node ids.** A counter plus a record for each address takes three writes, and a lost answer wastes an id. Claiming
the lowest free id's record takes one, and the loser of a race learns who won. Since a sponsor has then seen every
lower id, an address cannot get two. The test admits 50 addresses, three times each through random sponsors, with
a fifth of all answers lost.

**Range ids** come in blocks of 256 that are never written to the node's disk. A disk restored from a copy would
hand out a stored block again; wasting part of a block at each restart costs nothing.

**Who says that a node is gone.** The obvious answer is whichever neighbour has missed it for ten minutes. But a
node that was itself cut off has missed all of its neighbours, and would say so the moment the cut healed. So
neighbours only report, and the directory's leader, which has a majority by definition, tries for three seconds
itself before it writes anything. The price: replicas are not rebuilt while the directory is down, nor for a pair
of nodes that can reach everyone but each other.
