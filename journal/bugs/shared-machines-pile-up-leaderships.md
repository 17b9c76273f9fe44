# On shared machines, leaderships piled up on nodes that could not serve them

**Mended in part.** It costs availability, and never an answer. [Nine such VMs](../links-on-the-beat.md#the-result) and [the whole shop](../the-whole-shop-by-carts.md) have run with the changes below.

**Found by** a run on twelve shared VMs of four cores, at 12,000 carts a second, where 18,000 had held. Callers waited 2 s. Hosts took 0.6 of a core on average, and 1.5 to 2.3 from some nodes for a minute or more.

**How it showed.** In ten minutes without a fault, 1.4% of commands were given up, nearly all while some node lost over 1.5 cores. While a zone was cut off, 35% were.

| Cause | Now |
|---|---|
| Spells of 30 to 100 s lowered one capacity after another, and each was held for five minutes. Seven nodes were at half or less, some with idle processors, and the others had no room for the zone's loss. | A node whose processors have room rises within seconds, if a neighbour is pressed or has lowered its own. 377cd68f rose so whether or not anybody needed it, and its levels never rested. |
| A slow node gave 485 leaderships away, nearly all to one that was refusing 17,000 commands a second. That one then refused 62,000. | It prefers a voter that is not pressed. |
| In that case the third voter was overloaded too, so the preference would not have helped. | **Open.** To keep such ranges is one more condition in `isHealthier`, but breaks the promise that a slow node gives up all its leaderships. |
| An overloaded node kept its leaderships for 35 s. On nine VMs, every command that was given up came of that. Its steps of a fifth then moved nothing for another 15 s, since a node that refuses seems to have little to do. | Refusals are borne for 2 s, if most neighbours are at ease. See below. |
| It then shed three to eight a second, where it may offer 40. A node declined them while it had over 256 KiB to apply, and was then offered none for a second. Seven of the eight nodes at full capacity had that much in 16% to 84% of their samples. | For a pressed neighbour, a node declines only from 4 MiB, where its followers begin to compete for processors. Declined offers were not counted on the VMs, so this cause is inferred, and shown only in the simulator. |
| Writes waited up to a second for a starved follower. Their leader refused calls to all its ranges, beside idle processors. | [The bound on calls under way has room for them, and a client's throttle no longer blames them on the load.](starved-follower-shuts-out-other-ranges.md) |

## Refusals are not lateness

We had given both the same patience, so that leaderships would rest. But a late node costs its callers milliseconds, and one that refuses costs them their commands, while a transfer costs next to nothing.
Nodes that merely pause [refuse for no two seconds in a row](../a-pause-is-no-overload.md), so their leaderships rest as before.

| Choice | Why |
|---|---|
| One new constant, of 2 s | Admission has by then refused for over a second, which no burst causes. It is also time for one step's transfers. |
| Only while most neighbours cope | One such neighbour was enough for the slow rule. With that, a general overload would lower one node after another within seconds. |
| The node falls to a step below what it serves | See the wrong guess below. |
| The largest step grows with the neighbours that cope, up to a half | Halving beside two would turn an overload of 7% into one of 20% for them. Steps of a fifth beside eight would take 15 s to begin to tell. |
| Going by stolen time, which the kernel reports | Not built. It would tell a host's doing at once, but not a slow processor's or a container's limit. |
| Keeping a range's last rate while its node refuses | Not built. The second step makes up for the rate that is hidden. |

Quick relief also means that no neighbour stays pressed, so lowered capacities never rose early. They now also rise for a neighbour that has been pressed since their own level settled, until all are at ease.
At first any neighbour that was not at ease would do. Three weak nodes of twelve then rose and fell in turn for each other's sake, as `TestUnequalNodesComeToRest` showed.

**A wrong guess.** At first the node fell by the largest step, every 2 s for as long as it refused. On [sixty VMs](../the-whole-shop-by-carts.md) that overshot: refusals outlast their cause, since callers retry.
Nodes that were a tenth over their limit fell to an eighth. Others then carried 46,000 commands a second beside a mean of 30,000, and fell in turn. In 10,000 commands, 50 to 300 were given up.
What a refusing node serves is a measurement of its capacity, so it now falls by that. The next trial gave up about 10.

After a fall has had 35 s to tell, a node compares what it carries for each of its *cores* with its neighbours. Before, one large range on a lowered node passed for a hot key, and stayed for good. That change has not run on VMs.

**Tests.** `TestANodeThatRefusesBesideIdleNeighboursIsRelievedWithinSeconds`, `TestANodeThatIsALittleOverloadedFallsByOneStep`, `TestNodesDoNotHurryTheirLoadOnToAFewNeighbours`, `TestANodeWithIdleProcessorsRisesWhenANeighbourIsPressed`, `TestAnAilingLeaderSparesAPressedVoter` and `TestAPressedNodeIsRelievedByNeighboursWhoseFollowersAreBusy`.
