# Two tests failed now and then on busy cores

**How it showed.** Both failed in one run of the suite, of three. In one, a token that revoked itself was not confirmed by two nodes. In the other, a write got `ErrTryAgain` where `ErrStale` was expected.

**Found by.** Its developer, by repeating the suite.

**Cause.** The first revoked a token before every node had heard of it, and a refusal rightly confirms nothing from such a node. On busy cores it failed 8 runs of 84.
In the second, the client's clock had leapt, and a write is then rightly not called stale. A late reading does that, and so does a second of starvation under the test's short window. It did not recur in 102 runs, so which it was is not known.

**Fix.** The first waits until every node takes the token, and then failed in none of 84. The second keeps readings from moving the clock, as `TestKindsOfError` does, and both ask once more after `ErrTryAgain`.

**Test.** `TestALateCopyOfACreationDoesNotUndoARevocation`, `TestACartsSaleBeginsOnlyIfEveryLineIsKnownLiveAndThenGoesOn`.

**Cost.** None. **Tried and failed.** Nothing.
