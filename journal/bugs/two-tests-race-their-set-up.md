# Two tests failed now and then on busy cores

**How it showed.** Both failed in one run of the suite, of three. In one, a token that revoked itself was not confirmed by two nodes. In the other, a write got `ErrTryAgain` where `ErrStale` was expected.

**Found by.** Repeating the suite.

**Cause.** The first revoked a token before every node had heard of it, and a refusal rightly confirms nothing from such a node. On busy cores it failed 8 runs of 84.
In the second, the client's clock reached the window some microseconds before its own timer did, probably because a reading had moved it. A write is then rightly not called stale. An independent review saw that in 2 runs of 200.

**Fix.** The first waits until every node takes the token, and then failed in none of 84. The second keeps readings from moving the clock, as `TestKindsOfError` does, and then failed in none of 200.
It still failed if its whole process was stopped, since the client's clock [then leaps](late-survey-makes-client-leap.md); its nodes now have a window in which no stop is long.

**Test.** `TestALateCopyOfACreationDoesNotUndoARevocation`, `TestACartsSaleBeginsOnlyIfEveryLineIsKnownLiveAndThenGoesOn`.

**Cost.** None. **Tried and failed.** Asking once more after `ErrTryAgain`. That let a bug pass, and did not help after such a stop.
