# Open: a disk that something else has nearly filled can stay exhausted after a burst of deletes

**How it shows.** Another program left three disks of 400 MiB with 36 MiB each, and a client deleted keys of 400 bytes as fast as it could. The rows shrank from 57 to 38 MiB,
but two disks stayed at 22 and 29 MiB free, at which their range refuses even deletes. No answer is wrong.

**Found by.** Its developer, while mending [the deletes that took the last byte](bug-deletes-take-last-byte.md).

**Cause.** Probably the journal; that run's store was not examined. Pebble gives space back only if all that lives in it fits the quota, and a run that leaves it lowers both alike.
An earlier run was stuck in that way, with 14 MiB alive in 25 and a quota of 7.

**Tried and failed.** Making compactions urgent sooner, which is kept, did not prevent it. Refusing deletes whenever the journal exceeds the quota was not tried: on a large disk that
something else has filled, it would refuse the ends of holds from the start. Pebble would have to be compacted a part at a time.

**What to do.** Free some space on the disks.

**Test.** `TestAJournalThatIsLargerThanTheRoomLeftGivesSpaceBack` is expected to fail.
