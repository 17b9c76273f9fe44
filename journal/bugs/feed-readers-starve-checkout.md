# Python's idle feed readers starved checkout

**Found by** an independent review, which timed a reserve at 4 s beside 300 feeds.

**Cause.** Each waiting read kept one of the client's 100 places for its two seconds.

**Fix.** A read that waits takes no place, and has a connection of its own, as in TypeScript.

**Test.** `TestManyWaitsForTheFeedHoldUpNoOtherCall`.
