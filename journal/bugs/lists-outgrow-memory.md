# The answers to `status`, `ranges` and `verify` lay outside `--memory`

**Found by.** An independent review of the promises. The guarantees gave it as a limit.

**How it showed.** Three nodes of 256 MiB had 3,000 ranges with keys of 1 KB. Sixteen `larch ranges` at once took them to between 295 and 332 MiB.

**Cause.** Each list of ranges or replicas was one reply, and claimed no memory.

**Fix.** Lists come in [pages](../../internal/server/admin/pages.go), in key order. A page grows only with memory that its call can claim without waiting, so a flood makes pages small, and keeps no operator out.
A batch of verdicts claims its memory too. The same run now peaks at 208 to 216 MiB.

**Tests.** `TestNoAnswerToAnOperatorGrowsWithTheCluster` and `TestPagesHaveEachItemOnceAndKeepToWhatTheyHaveClaimed`.

**Cost.** A node looks at all its replicas for each page. There, `larch ranges` took 0.9 s where it had taken 0.5, in one run of each on a crowded machine.

**Rejected.** Pages in order of id, in which a split's child can be missed. And claiming a whole page beforehand, by which a few operators of a small cluster would crowd out its clients.

**Not covered.** The last release's `larch` would take a page for the whole list, so it still gets one reply. So does a node that asks to join. A report for `larch recover` is sent in parts, but built whole.
The console's node gathers the status itself. One call at a time decodes the directory's ranges, which is not counted.
