# A Go client heard of its nodes too seldom, and its clock leapt for nothing

**How it showed.** With an id window of 8 s, a client that had been stopped for 3 s leapt on waking, and again a second later. With a window of 1 s its clock leapt three times a second, with no fault at all.
Each leap makes the writes in hand older, and may have them refused. No answer was wrong.

**Found by.** An attack on [an earlier fix](client-sleeps-in-turn.md) saw it with fake nodes. It was then reproduced on real ones.

**Cause.** After each fetch of the topology the client rested for 200 to 400 ms, and only then set the timer for the next. So a short window had far fewer than eight surveys, and a pause during the rest did not bring the next one forward.

**Fix.** The rest is part of the period, and no longer than that (`client/topology.go`). The same runs then showed no leap without a pause, and none later than a few milliseconds after one.

**Test.** `TestAClientHearsOfItsNodesEightTimesInTheShortestWindow`.

**Cost.** At windows of a few seconds a client fetches the topology up to four times as often. **Tried and failed.** Nothing.

**What is no bug.** A client still leaps up to three times as it wakes: its sockets may hold old readings, and each node's silence has its own length. A write whose clock has leapt under it gets `ErrTryAgain` or `ErrUnknown`,
and not `ErrStale`, since its age is only bounded. That is why `TestKindsOfError` and `TestACartsSaleBeginsOnlyIfEveryLineIsKnownLiveAndThenGoesOn` failed when their process was stopped.
