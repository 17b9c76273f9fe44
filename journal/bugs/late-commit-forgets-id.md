# A write that committed long after it was stamped had its id forgotten at once, and its hold cut short

**How it showed.** A delivery reached its leader's log as the range lost its majority. That returned after more than the id window, the entry
committed, and the caller's repeat applied again. A hold of 3 s whose syncs hung for 3.5 s had expired as soon as it was granted.

**Cause.** Ids and ttls counted from the entry's stamp. The next stamp added the whole wait to the range's clock.

**Fix.** The clock now stops once it is a *margin* past an entry that has not taken effect (`replica/clock.go`). The stamp declares the margin, and the entry's holds last
that much longer. Ids had such a pad already, `dedup.Tolerance`, which nothing else needs now. A leader goes by when it applied an entry, since reads miss it until then.
A follower goes by [when it heard of that](hold-behind-stalled-leader.md), and a replica that starts takes its log to be waiting.

The margin is 250 ms. After a slow entry it is twice that entry's wait, but at most doubles each time, so a range whose disks always take 400 ms keeps time.

**Test.** Scenarios `late-commit` and `late-hold`, which catch the mutants `clock-runs-past-a-waiting-entry`, `follower-forgets-what-waits` and `hold-has-no-margin`.

**Cost.** Holds end 250 ms later on a busy range, and 50 ms sooner than before on an idle one, whose slack fell from 500 to 200 ms. A stall of a range's writes
beyond the margin lengthened its holds and ids by the excess, [until that was regained](hiccups-add-up-in-holds.md). An entry has two more bytes, and a hold one; both are changes of the disk format.

**Tried and failed.** A margin of 550 ms, which gave a new leader an allowance of its own, made names outlast what the scenario `forgotten-stays-forgotten` allows. A follower
now allows nothing for any entry but the last.

**Found by.** An independent review.

**Later.** With [ticks](../ticks.md) a ttl counts from sending. A stall can use it up and a fault can lengthen it, as a stated rule.
