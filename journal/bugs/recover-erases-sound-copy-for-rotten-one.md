# `recover` erased sound copies for one with a bad page

**How it showed.** After one bad bit that nothing had read, and a recovery, all eight ranges refused commands, and no sound copy was left.

**Found by.** An independent review of the fixes.

**Cause.** The plan chose the longest log, and nothing read that replica's files before the others were erased.

**Fix.** A node reads through each replica that it is to keep before it takes the plan. If one is damaged, it notes that on disk and refuses.
Its next report says so, and the command plans again as if that replica had been lost, and asks again. `larch status` names damaged replicas too.
If no sound replica has some keys, the command refuses, as it does when none has them at all.

**What failed.** At first the whole node was refused. Two survivors with a bad page each, in different ranges, could then not be recovered at all.
A frozen node whose first page of rows was bad also never gave a report.

**Tests.** Scenarios `recover-reads-what-it-keeps` and `recover-passes-over-damage`.

**Cost.** The survivors stay frozen while they read, on one core each. That was not timed on large stores. Writes that only the damaged replica
and the missing nodes had are lost, and the plan names their keys as at risk.
