# A backup of 35 MiB could not be restored onto the disk that it came from

**Found by.** An independent review of the operator's tools, on real processes.

**How it showed.** A store split into 200 ranges after the base. The source used 412 MiB of a 1,500 MiB disk, and the restore ran out of room on as large a disk. With 400 ranges it had written 3.6 GiB halfway.

**Cause.** Each restored range was sent every file that had any of its keys, whole. On the source, the halves of a split share those files.

**Fix.** A tree's files go as they are only if at most a ninth of them is other ranges' keys. Otherwise the restore merges out the range's own pairs. The same restore now writes 136 MiB, and 130 without the splits.

**Cost.** Such a range is decoded and packed again. Its oldest rows get a filter that they do not need, until their next compaction.

**Considered.** Letting restored ranges share files would help only those that land on one node, and needs a new kind of parcel.

**Test.** `TestTheRangesOfOneImageTogetherTakeLittleMoreThanItDoes`.
