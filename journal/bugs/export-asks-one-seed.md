# An export went on asking a node that could reach no range

**How it showed.** `larch export` failed with `TRYAGAIN` after 10 s, while every range served. Its `--addr` named a node that had been removed and was still running.
`larch stock get` worked with the same address.

**Found by.** An independent review of the manual.

**Cause.** A node takes an export's cut, by reading all its ranges. The client gave each attempt to the quickest of its seeds, which was the same one every time.
And that node took 10 s to give up, which is the client's whole timeout, so there was no second attempt anyway.

**Fix.** After a failure the client asks the quickest of three other members, which the failed node has named. It makes that second attempt even if its own timeout has passed, but not once the caller's context has ended.

**Test.** `TestAnExportGoesAroundASeedThatReachesNoRange`, which was seen to fail without the fix.

**Cost.** An export of a range that has no majority fails after 20 s, where it took 10.

**With a time limit.** An independent review of the clients found that a `Snapshot` with `WithTimeout(5s)` failed 4 times in 12 beside a node that was cut off, since the first attempt took all the time.
Under a limit, a second node is now asked beside the first once half of it has passed. The first is not cancelled, since a sound cut of many ranges may need the whole limit.
The test is `TestASnapshotAsksAgainWithinItsTimeoutBesideANodeThatIsStuck`.
