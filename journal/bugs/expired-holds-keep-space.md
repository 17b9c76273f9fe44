# Holds that expired among longer ones gave no space back

**How it showed.** Holds filled three disks of 300 MiB. Three in ten expired, and the rest had a day to go. No byte came back, and writes stayed refused. No answer was wrong.

**Found by.** An independent attack on [the passes of ids](long-holds-wedge-full-disks.md). The build before those failed too.

**Cause.** A run of ids counted as having garbage only once the median of its times had been forgotten.

**Fix.** A run also keeps the earliest of its sixteen sampled times. On a disk that is short of room, an eighth of the run counts as garbage once that is forgotten.

**Test.** `TestHoldsThatExpireAmongLongOnesGiveTheirRoomBack`. In the review's case, on real processes, 53 MiB came back to each disk within three id windows, and writes were taken again.

**Cost.** Up to eight bytes for each run, in disk format 8. A full disk rewrites its ids more often. Less than about a sixteenth of a range's holds may still keep their space, and up to half while the disk has plenty.
