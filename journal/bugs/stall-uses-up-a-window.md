# A hold that ran out during a stall had its name forgotten early

**How it showed.** A range's disks hung for longer than the id window, and its reads showed a hold throughout. A second after they had recovered, `COMMIT` said `NOHOLD`, and the repeated `RESERVE` took a new hold.

**Found by.** An independent attempt on the fix of [hiccups-add-up-in-holds](hiccups-add-up-in-holds.md).

**Cause.** That fix. The clock regained the stall, so the hold had ended long ago, and its window with it. To a caller it ended only with the entry that regained the time.

**Fix.** Such holds cannot be listed cheaply, so the range remembers the stretch of its clock that was regained or had waited (`Meta.Stalls`). A record whose timestamp is there counts as settled at its end.

**Test.** Scenario `outage-is-counted`, which catches the mutant `stall-uses-up-a-window`; `TestStallsWithoutEndNeitherShortenAWindowNorStopTheForgetting`; and the model has the rule.

**Cost.** Up to 32 stretches in a range's state. With more in two windows, the closest are joined, and the ids between them last a little longer.

**Tried and failed.** At first only time that was regained counted as a stall. A second independent review paused every node while no entry waited, so that the clock ran on, and the name
was forgotten as before. An entry that comes half a second after it was due now declares a stall too (`Stamp.Unseen`). That is the scenario's last story.

A third found two more gaps. On slow disks the entry that expires a hold waits within its margin, and the name was forgotten up to 2 s early. An entry with a margin beyond the ids' tolerance now declares
a stall too: the last story of `hold-after-slow-disks`. And a late entry declared only the end of its interval, so that a later one reached further back, over a name that had been revoked, and fresh commands were refused for a
window. It now declares all of it, so an id that was written just before a pause lasts longer by the pause. Only the review's script shows that one.
