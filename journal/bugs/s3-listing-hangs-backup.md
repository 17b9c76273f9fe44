# One stalled listing held a backup

**Found** by an independent review of backups. It waited in silence, whatever its timeout.

**Cause.** Listings had no deadline.

**Fix.** Any attempt that makes no progress for 5 to 20 s is abandoned and repeated. The cost is a sync for each MiB in a folder.

**Test.** TestEachOperationOnABucketOutlastsAFault, in `cmd/larch/internal/objects`.
