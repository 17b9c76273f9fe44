# A starved follower had its leaders refuse calls to their other ranges

**Found by** [a run on twelve shared VMs](shared-machines-pile-up-leaderships.md). While a zone was cut off, some ranges needed a node whose host took over half of its processors.
Their leaders refused 10,000 to 22,000 commands a second with up to 1.5 cores idle, and clients refused several times as many.

**The node's cause.** One late sample puts the bound on calls under way in force, and each refusal keeps it so. Calls that waited for the follower filled it, though they needed no processor.

**Fix.** Calls that stay under way after 200 ms without a late task are not waiting for this node, and the bound has room for them on top. That room shrinks with the rest of the bound once tasks are late.
The limit on memory still bounds them.

**The router's cause.** A throttle sent 1.2 calls for each that was served in time. If a quarter were answered late, or failed for another cause, a throttle that had once closed halfway could only close further.
And a single refusal prolonged it by half a second.

**Fix.** It counts every answer that is not a refusal for the load. A full node refuses the whole excess of one in five, so fewer refusals than one in ten neither begin a throttle nor prolong one.

| In the router's test, calls sent of the last 20,000 | |
|---|--:|
| Before | 245 |
| Counting every answer | 5,693 |
| That, and ignoring few refusals | All |

## On real processes

Six nodes in three zones shared four cores of a busy machine. One zone was frozen, one node ran for 25 ms in every 475, and the other three paused for 20 to 80 ms about twice a second.
The shop offered 1,500 carts a second on 48 ranges, and callers waited 2 s. The builds took turns twice, and the figures are thousands in the last 12 s. No answer was wrong.

| | Before | The node's fix | Both |
|---|---|---|---|
| Answered | 149, 169 | 210, 167 | 214, 223 |
| Given up, or never sent | 119, 100 | 68, 106 | 64, 56 |
| Attempts refused, as callers saw it | 617, 552 | 129, 378 | 124, 80 |
| Refused by the three sound nodes | 126, 115 | 55, 76 | 57, 62 |
| Attempts that timed out | 138, 129 | 328, 225 | 288, 313 |

The sound nodes used about 0.4 of a core each. **What they still refuse has not been traced.** Ranges that need the starved node cannot answer an attempt in its 250 ms, so much is given up with any build.
At 2,000 carts the node's fix raised the answers from 167,000 to 235,000. With stops of 300 ms at 1,200 carts, the three builds gave up 2,958, 7,112 and 438 commands in single runs, which is within the noise.

**The cost.** Calls that were refused now wait, and more of them time out. In the simulator's plain overload, the node's fix raises the p99 of answers from 72 to 84 ms, at the same rate.
Three real nodes on one core, offered 11,000 carts a second, answered 806,000 and 894,000 commands in 10 s before, and 986,000 and 1,008,000 after. Their attempts' p99 was 90 to 107 ms with either.
At 7,000 carts, which is about their limit, the machine's other work decided: 2,740 and 396,254 were given up before, and 91,088 and none after.

## A wrong guess

Clients refused 7 to 17 times as much as nodes, and we took all of that for the throttles' fault. But the node that refused most during a rebuild had under 0.4 of a core idle, and refused about one call for each four that it served.
That is what a throttle aims at. A caller who is refused asks again many times in 2 s, so a true excess gives such a ratio too, and only fewer leaderships help that node.

Counting a call as accepted when it is sent would open a throttle sooner. It was dropped unmeasured: where refusals come 400 ms late, it would never close.

**Tests.** `TestCallsThatWaitForAFollowerLeaveRoomForOthers` and `TestAThrottleDoesNotBlameTheLoadForCallsThatFailOtherwise`.
