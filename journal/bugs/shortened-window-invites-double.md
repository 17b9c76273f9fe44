# A repeat that outlasted a shortened id window was told to retry

**How it showed.** It lay in a paused node for 19 s while the window was cut to 5 s, and got `UNKNOWN`. A caller who obeyed counted twice.

**Found by.** An independent review of retail work.

**Cause.** Only a frozen gate asked how long a write had waited, and the gate judged the pause by the old window.

**Fix.** Every Redis or gRPC write carries a time by which it had certainly arrived. An answer that would invite a retry becomes `STALE` if the window, as the node now knows it, has passed since.

**Cost.** A lock and a reading of the clock for each read of a socket; not measured. A node that has yet to hear of the shortening goes by the old window.

**Test.** `TestAWriteThatWaitedForAShortenedWindowInvitesNoRetry`, `TestBytesThatComeAfterAPauseMakeEarlierOnesNoYounger`.
