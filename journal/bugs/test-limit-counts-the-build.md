# A test's time limit included building the binary

**How it showed.** `TestANodeWithTooFewDescriptorsDoesNotStart` ended with "context deadline exceeded" on busy cores and a cold build cache, without having started a node.

**Cause.** It took its deadline, and then asked for the binary, which took 111 s to build. The tests of the terminal did the same.

**Fix.** `bounded` waits for the binary before its limit begins. The limit is unchanged.

**Cost.** None.

**Tried and failed.** Nothing.

**Found by.** The project's own tests.
