# One broken body ended a restore

**Found** by an independent review of backups. A connection broke within one object, and nothing was restored.

**Cause.** The library retries only until a reply's headers.

**Fix.** One wrapper, `patient`, repeats every whole operation.

**Test.** TestEachOperationOnABucketOutlastsAFault, in `cmd/larch/internal/objects`.
