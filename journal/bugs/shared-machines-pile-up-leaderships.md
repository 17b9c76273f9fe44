# On shared machines, leaderships piled up on nodes that could not serve them

**Mended in part.** It costs availability, and never an answer. The two changes below have been tested in models, and not yet on such machines.

**Found by** a run on twelve shared VMs of four cores, at 12,000 carts a second, where 18,000 had held. Callers waited 2 s. Hosts took 0.6 of a core on average, and 1.5 to 2.3 from some nodes for a minute or more.

**How it showed.** In ten minutes without a fault, 1.4% of commands were given up, nearly all while some node lost over 1.5 cores. While a zone was cut off, 35% were.

| Cause | Now |
|---|---|
| Spells of 30 to 100 s lowered one capacity after another, and each was held for five minutes. Seven nodes were at half or less, some with idle processors, and the others had no room for the zone's loss. | A node whose processors have room rises within seconds, if a neighbour is pressed. 377cd68f rose so whether or not anybody needed it, and its levels never rested. |
| A slow node gave 485 leaderships away, nearly all to one that was refusing 17,000 commands a second. That one then refused 62,000. | It prefers a voter that is not pressed. |
| In that case the third voter was overloaded too, so the preference would not have helped. | **Open.** To keep such ranges is one more condition in `isHealthier`, but breaks the promise that a slow node gives up all its leaderships. |
| An overloaded node keeps its leaderships for 35 s, and then sheds about eight a second. | **Open.** That is the price of leaderships that rest. |
| Writes waited up to a second for a starved follower. Their leader refused calls to all its ranges, beside idle processors. | **Open.** By reading, they fill the bound on calls under way, [as those that waited for syncs did](slow-syncs-shut-out-reads.md). |

**Tests.** `TestANodeWithIdleProcessorsRisesWhenANeighbourIsPressed` and `TestAnAilingLeaderSparesAPressedVoter`. `TestKnownIssueCallsThatWaitForAFollowerShutOutOthers` is expected to fail.
