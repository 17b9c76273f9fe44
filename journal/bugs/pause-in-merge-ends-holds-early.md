# A pause of the leader in a merge ended the right range's holds early

**How it showed.** A leader was paused for 400 ms just before it proposed a merge. A hold in the right range then ended 391 ms before an older one of the same ttl in the left.

**Found by.** An independent review of merges, by reading. The simulator could not see it, since no time passes within a task.

**Cause.** An entry is dated by the beginning of its step, but the time for which the right range had been frozen was measured by a later reading of the clock. The merged range's next entry added the time between the two again.

**Fix.** Both ends of that interval are the dates of the entries themselves.

**Test.** `TestAPauseAnywhereInAMergeEndsNoHoldEarly` pauses a merge before each reading of the clock in turn.
