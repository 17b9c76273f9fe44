# `larch status` did not notice keys that no range holds

**How it showed.** By reading. Only `larch verify` reported such keys.

**Found by.** An independent review of the tools for recovery.

**Cause.** To stay cheap, the status fetches only the ranges that may be troubled, and so never saw all the bounds.

**Fix.** The node that gives those ranges also says whether its copy of the directory has a gap. Only then does the status list all replicas. A gap that lasts counts as an unavailable range, also for `--wait`.

**Cost.** A status that meets a split half published lists all replicas once.

**Test.** `TestStatusNamesKeysThatNoRangeHolds`. No gap was staged on real nodes.
