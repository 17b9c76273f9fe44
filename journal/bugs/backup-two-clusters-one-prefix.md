# Two clusters claimed one prefix

**Found** by an independent review of backups. Both first backups succeeded, and the archive failed its check.

**Cause.** The label was written unconditionally.

**Fix.** It is written only if absent, and read back before every write.

**Test.** TestOfManyClaimsAtOnceTheFirstStands, in `cmd/larch/internal/objects`.
