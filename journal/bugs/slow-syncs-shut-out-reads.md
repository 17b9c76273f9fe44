# With slow syncs, an overloaded node refused nearly everything beside idle processors

**Found by** an independent review, in which one overload with slow syncs fell to about 50 commands a second. 377cd68f did the same. That run's settings were not kept, so we tried syncs of 50 to 300 ms, and found two causes.

**The node's.** A node that refuses keeps 60 ms of calls under way, or 256. Writes that waited for a sync counted among those, though they need no processor. So they filled the bound, the rate fell, and the bound with it.
A trace showed a node that refused at 256 calls while its tasks waited 1 ms.

**Fix.** The bound has room on top for the calls of two syncs, and for no more than wait in ranges. With syncs of a millisecond that is next to nothing.

| Answers a second, in an overload | Before | Now |
|---|--:|--:|
| Simulated nodes that can serve 12,000, a quarter of them writes, with syncs of 150 ms | 10,000 | 11,600 |
| The same with 400 ms | 9,300 | 11,600 |
| Three nodes on one core, with 50 ms added to each sync by `strace` | 19,000 to 27,000 | 30,000 and 39,000 |
| Three nodes on two cores, built to sleep 300 ms in each sync, in the first 7 s | 4,000 to 10,000 | 15,000 to 35,000 |

**The cost.** More writes are admitted, and so more outlast a short deadline. In the third row, 45,000 and 82,000 attempts of 250 ms timed out in 6 s, where 1,000 to 8,000 had.

**What failed.** Room for two syncs of all calls, reads too, let them queue for the processor instead. It served 20,000 and 29,000 a second in the third row, with over 200,000 timeouts.

**The generator's.** `larch bench` gives each attempt 250 ms, and repeats a write until it is answered. Once a write takes longer than that, its 131,072 places fill with such writes, and it sends nothing else.
It then reports a few commands a second, or none, whatever the nodes could serve. The last row ended so after 8 s.

**Test.** `TestCallsThatWaitForSlowSyncsLeaveRoomForOthers`.
