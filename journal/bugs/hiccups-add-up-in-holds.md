# Short stalls of a range added up in all of its holds

**How it showed.** Under a busy range the disks hung for 0.45 s in every 2 s. Nothing was refused, and `status` had no problem, but a hold of 60 s ended 9.7 s late.

**Found by.** An independent review, and the promise check under slow disks.

**Cause.** The fix of [late-commit-forgets-id](late-commit-forgets-id.md). The range's one clock stopped for an entry that waited, and every other hold and id lost that time for good.

**Fix.** A later stamp *regains* it (`replica/clock.go`). That stamp names the ids, holds and tokens of the entries that waited, and the state machine postpones those by as much. For them
nothing has changed, and the rest keep real time. The hold above now ends 0.4 s after its ttl. `ms_left` now counts from when the last entry was stamped, since the margin no longer bounds what the clock gains.

**Test.** `TestHiccupsCostARangesClockNothing`, and the last story of scenario `outage-is-counted`. `TestReplicasAgreeWithAModel` draws postponements. The mutant `slow-range-loses-time` no longer loses any in a scenario, and
`TestASlowRangeKeepsTimeWithoutRegainingIt` takes its place.

**Cost.** A byte in each entry. After a stall, the names that waited are written once more, and their entries stay in memory until then.

**Tried and failed.** Regaining whole tenths of a second, the grain of expiries, still lost half of one at each stall. And time that was carried over to a later stamp was at first counted twice in cluster time, which leapt at each stall.

**What is left.** [The state now lists what waited](outage-stops-time.md), and stamps name nothing. If over 1 MiB of holds have, the time is lost as before. Longer margins keep that small on a range that is always slow.
A hold still expires by an entry, which may wait for two syncs. With every sync 0.8 s slow, holds were seen up to 2.2 s past their ttl, where it had been 3.8. [Reads now wait](expiry-needs-an-entry.md) for that entry.
