# `larch verify` listed carts as lost that had never existed

**How it showed.** After a recovery, callers released 50 unknown names. Each got `STALE`, and was listed for a person to look at.

**Found by.** An independent review of the operator's commands, on real processes.

**Cause.** Such a release is stored as lost, since the range may have lost a sold cart of that name. The audit listed every lost record.

**Fix.** A lost record is listed if it is known to have existed, or if some key has sold for it.

**Tests.** `TestTheReleaseOfAnUnknownCartIsNotListedAsLost`.
