# A follower with a hung disk stopped reads beside a healthy majority

**How it showed.** With one node's file system frozen, and another paused for a second, some ranges took writes and refused every read.

**Cause.** The frozen node stood for election and moved to a later term in memory. It refused the leader's term checks at once, as it must.
But its answer to the leader's heartbeats, which would have ended the old term, waited for a sync like any promise.

**Fix.** That answer promises nothing, and no longer waits. The leader steps down, and the next is elected in a term that the frozen node accepts.

**Test.** `TestAHungDiskDoesNotHideALaterTermFromTheLeader`.

**Cost.** One election in each range that this befalls.

**Tried and failed.** Nothing.

**Found by.** An independent review.
