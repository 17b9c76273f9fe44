# On full disks, a write in doubt bars its key on its Redis connection

**How it shows.** Every disk was full, and a leader was paused for a second. A `STOCK.RESERVE` and a `SET` that were sent meanwhile ended `UNKNOWN`.
Seventy seconds later, their connection still answered `TRYAGAIN` to a read, a `STOCK.COMMIT` and a `DEL` of those keys. A new connection served all three. No answer is wrong.

**Found by.** An independent review of the clients.

**Cause.** A connection refuses a key until its write in doubt is settled, so that nothing overtakes that write. Only an answer that binds every copy settles it.
A full range refuses a write that would free nothing, and keeps no record of that. The refusal so speaks for one copy, and another could still apply once there is space.
The leader refuses most such writes before the log, so they do not even end `Stale` after the id window.

**Tried and failed.** We let a copy that is marked `Resent` into the log, and had the range store its refusal under its token. That settles the write, but it spends the reserve.
A thousand resent deletes of a missing key left a thousand records, each for an id window, where they now leave none. That is how [deletes of nothing](../full-disks.md#deletes-of-nothing) once wedged a cluster,
and `TestOnFullDisksOnlyWhatFreesSomethingLeavesADedupRecord` forbids it. Each resent `SET` also puts its value in the log. A link that keeps stalling would supply such copies without end,
and with the reserve gone, no connection could commit or delete any key. It also changes what an entry does, and so needs a new disk format.

**Not tried.** A budget for such records, on which all replicas agree. A leader could also answer `Stale` without the log once the range's horizon has passed the write, but the key would still be barred for an id window.
Taking the refusal as final, or closing the connection, would let a later command overtake the write.

**Test.** `TestAWriteInDoubtIsSettledOnFullDisks`, which is expected to fail.

**A second way in.** A write to a cart that has lines outside its token's prefix is refused by the range, and that refusal binds no other copy either.
So if the write first timed out, its connection answers `TRYAGAIN` for that cart, and not `NOPERM`, until the write's stamp is past the horizon.
A test met this on a machine with ten times more work than cores. `TestAForbiddenCartWriteInDoubtIsSettled` stages it, and is expected to fail.

**Closed.** The range [bars the other copies](../headroom.md#a-refused-write-in-doubt-is-barred), unless it is down to the room for the ends of holds. Both tests pass.
