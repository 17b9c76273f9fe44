# A node that was late with its probes campaigned thousands of times a second, and so stayed late

**Found by** [a rehearsal of the whole shop](../the-whole-shop-by-carts.md) on twelve shared VMs, with 1,005 replicas on each.

**How it showed.** A node whose host took two of its four cores made 65,267 campaigns in 45 s. Later, with almost no traffic left, it made 70,728 in 80 s, and used all the processor time that it had.
Its neighbours made up to 1,100 a second for 110 ranges that it led. Releases of carts in ranges that needed it went unanswered for two minutes.

**Cause.** A node that is behind with its links answers probes late, and reads their answers late. So it and its neighbours cease to count each other as live, although their messages still arrive.
Raft takes the sender of each append or heartbeat for its leader. The replica then forgot that leader at once, since its node was not live. That counted as the loss of a leader, which restarts the backoff and begins a campaign.
So each message caused a round of pre-votes, which gave the late node more to do.

| Cure | Why not, or why |
|---|---|
| Trust a leader that is heard | One that can speak but not hear would keep its followers for longer. |
| Drop the messages of a leader that is not live | The late node may be needed for a majority. |
| Never restart the backoff for such a leader | We built this first, and ran it on the VMs. But a leader that cannot hear ends each candidacy across regions with its next message, and the backoff had grown to 1.6 s when it stepped down. A failover took 3.8 s, and `TestABusyStoreIsServedWithinThreeSecondsByARegionThatHasLedItBefore` failed. |
| **Restart it only in the first 3 s without a trusted leader** | **Chosen.** Any failover is as before. A leader that still speaks after that time has a majority, so there is no hurry. |

The new constant is the price of telling those two leaders apart, which look alike to a follower. A node that is live for a moment every few seconds still begins afresh each time.

**What it gains.** In the test, a follower made 800 campaigns in 20 s, and now makes at most 25. On the VMs, the same machine made two in a minute with the first form, while it lost as many cores. It had less to lead by then, so that is no fair comparison.

**Test.** `TestALeaderThatIsHeardButNotLiveCausesNoCampaignForEachHeartbeat`.
