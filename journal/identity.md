# A cluster fixes its id window, clients keep to one cluster, and a revocation lasts

An independent audit found three ways in which a node or a client went by what it happened to have, and not by what its cluster had decided.

## The id window

One node was restarted with `--id-window 2s`, and 7 of 20 repeated deliveries counted twice. A leader stamps its window on each
entry, and nothing compared the nodes' flags.

The window is now one of the cluster's settings, which every member has on disk before it opens a replica. `init` takes the longest
of the founders' flags. A flag of `init` itself would have been as simple, but every existing script that gives the window to
`start` would silently have got ten minutes. A node that disagrees logs a warning and uses the cluster's. Refusing to start is louder,
but one edit of a shared configuration would then stop every node at its next restart.

The stamp is not the window's only use. The guard against paused processes has it too, and is set up before the
data folder is open, so it is told the cluster's window afterwards.

## Seeds

One of three listed addresses had passed to another cluster. It took 13 of 30 deliveries and 5 of 12 new nodes, because the first seed to
answer was believed. Package `seeds` now asks all of them, for nodes, the command line and the Go client alike.

Waiting for every seed would let a silent one cost a whole timeout at each start, so the others get half a second after the first
answer. A vote among the seeds was rejected, since a majority of a stale list proves nothing. Only an id does. With one,
strangers are passed over and not treated as an error, so that one stale address does not stop a client that knows what it wants.

## Revocation

A revoked admin token made a new one after 4 of 12 crashes, and on every return of a node that had been down. A node trusted the
tokens on its disk, which is written 50 ms late, and not at all while the node is down.

Saving before confirming would mend only the crashes. A lease, renewed from the directory every few seconds, would mend everything,
but then losing two nodes of a large cluster could stop every application, where now it stops no read or write of other ranges. So only
*becoming* sure of the tokens takes the directory: a linearizable read of its version, and a cache that has reached it. *Staying* sure takes any
live neighbour. Two nodes that are cut off together would keep each other sure, so `revoke` fails while two have not confirmed it. What all this costs is in [Security](../docs/security.md#what-a-revocation-promises).

Checking the caller of `token create` against the directory first would leave a gap before the write. The write therefore carries the
caller's record, and the directory range compares it as it applies. That also stops a thief who opens the call before the revocation and
sends its body afterwards, which needs no fault at all.

Reading the code showed one more way back. The command sends a creation to a second seed if the first is slow, and the late copy
could make the token again after its revocation. A revoked record now keeps its hash, and that token is refused.
