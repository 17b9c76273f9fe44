# What became of the limits that broke a promise

At `3ab6a5b` the documents admitted nineteen limits that narrowed a promise. An independent review listed them, and each was treated as a bug.

| The documents admitted | Now |
|---|---|
| A held-up copy is applied again after a suspension, if the other nodes have lost as much time | [Mended for nodes](bugs/suspended-node-after-outage.md) and [the Go client](bugs/client-sleeps-in-turn.md), [among distant nodes](bugs/distant-nodes-sleep-in-turn.md) and [behind a cut](bugs/lag-hides-suspension.md); [open](bugs/majority-sleeps-after-leap.md) if a majority sleeps just after a leap |
| A repeat behind a paused node's full socket counts as new | [Mended](bugs/repeat-behind-full-socket.md); [open](bugs/backlog-crosses-slow-link.md) if what is ahead of it is slow to cross |
| An import that is run again late sets rows again, or leaves some out | [Mended](bugs/late-import-restocks.md). After 30 days, the rows in doubt are named and not set. |
| A reboot just after another node's new disk leaves ranges waiting | [Open](bugs/reboot-after-new-disk.md): to go on could lose a write |
| A reboot while another node is away leaves ranges waiting | [Open](bugs/reboot-while-one-away.md), likewise |
| Elections and restarts lengthen holds | [Mended](bugs/hold-outlasts-restart.md); [open](bugs/outage-stops-time.md) where all of a range's machines reboot, and in some narrower cases |
| A clock that gains more than 0.1% ends a hold early | [Mended](bugs/slewed-clock-ends-hold.md) for time daemons. A faulty oscillator still does. |
| An image of a machine's memory defeats the check for old disks | [Open](bugs/memory-image.md) |
| Only one old or empty disk at a time, though a minority of five is two | The limit was narrower than the code: scenario `two-bad-disks-of-five` |
| Rebuilding a disk has no deadline; a dead link is never mended | The first stays, since it takes as long as the data takes to send. The second is [mended](bugs/one-dead-link.md). |
| A `DEL` of both kinds of key answers `UNKNOWN` | [Mended](bugs/del-of-both-kinds.md) |
| A name is remembered for longer than its window, by an outage | As for holds. It is [open](bugs/early-date-keeps-name.md) too for a command that is dated early. |
| A copy that starts while its original is out of reach counts as that node | [Mended](bugs/copy-displaces-cut-off-node.md) |
| A stranger that answers alone is believed | [Mended](bugs/stranger-answers-first.md), unless most of the addresses are its own |
| Nodes that are cut off together accept a revoked token; `recover` can lose revocations | [Narrowed](bugs/removed-nodes-trust-each-other.md) to those with a range's majority, and `revoke` then fails unless [they were given up](bugs/removed-majority-trusts-token.md). `recover` still can, like any other write. |
| A node without a free byte may exit; deletes are refused once the reserve is gone | The first is [mended](bugs/last-byte-stops-node.md), unless the want of space fails a sync. The second stays where another program goes on writing. |
| Large commands wait for minutes; `--memory` holds only from 256 MiB and without cgo | The first is [mended](bugs/large-set-behind-stalled-senders.md). The second stays. |
| A huge command, or a long pause, breaks a Redis connection | [Mended](bugs/pause-breaks-connections.md), up to an argument of 2 GiB. [A very long pipeline](bugs/long-pipeline-outlasts-library.md) is open. |
| An empty folder waits for ever if one of its ranges has no replica left | [Mended](bugs/lost-range-blocks-new-disk.md) |
