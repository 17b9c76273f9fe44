# Open: a hold is seen late while its range is slow to write

**This is open.** Scenario `known-issue-expiry-needs-an-entry` shows it, and is expected to fail. A hold is late, and never early.

**How it shows.** With every sync 0.8 s slow, reads showed holds up to 2.2 s past their ttl, while `status` had no problem. While a range's writes stall altogether, its reads show a hold until they go on.

**Found by.** The promise check.

**Cause.** A hold that has been seen expired must stay so under any later leader. So it expires only by an entry, which may wait for the one before it, and then for its own syncs.
The [refund of a long margin](bug-slow-spell-lengthens-holds.md) is an entry too. It is lost if the hold is extended or goes to a child first, or if the next leader has restarted, and that hold is late by up to 10 s.

**Tried.** The clock now [regains what it loses in a stall](bug-hiccups-add-up-in-holds.md), and the entry is due by the last stamp's time, not by when that was applied. That brought 3.8 s down to 2.2, and with syncs of 0.45 s
all holds are on time.

**Not tried.** Having reads wait while an expiry is overdue. That is the only way to bound it, and a range that cannot write, as when its disks are full or hung, would then serve no reads either.
Finding the reads of just the keys concerned would put a look at their holds on every read's path.
