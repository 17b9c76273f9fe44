# An export went on asking a node that could reach no range

**How it showed.** `larch export` failed with `TRYAGAIN` after 10 s, while every range served. Its `--addr` named a node that had been removed and was still running.
`larch stock get` worked with the same address.

**Found by.** An independent review of the manual.

**Cause.** A node takes an export's cut, by reading all its ranges. The client gave each attempt to the quickest of its seeds, which was the same one every time.
And that node took 10 s to give up, which is the client's whole timeout, so there was no second attempt anyway.

**Fix.** After a failure the client asks the quickest of three other members, which the failed node has named. It makes that second attempt even if its own timeout has passed, but not once the caller's context has ended.

**Test.** `TestAnExportGoesAroundASeedThatReachesNoRange`, which was seen to fail without the fix.

**Cost.** An export of a range that has no majority fails after 20 s, where it took 10.

**Not tried.** A seed that is cut off from its peers takes the same path, but has no test.
