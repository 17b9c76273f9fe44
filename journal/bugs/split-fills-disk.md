# Splits used up half-full disks, and deletes then freed nothing

**How it showed.** Disks of 1 GiB were a little over half full. Splitting 20 ranges into 400 took the rest, with the reserve and the ballast, and every write was refused.
On disks that Larch had filled itself, deleting 30% of the keys often let no write in again.

**Cause.** Three things.

- Each compaction was compared with the quota alone, so several that fitted one by one all failed half way, again and again. Pebble's own spent every quota in the same way.
- The parts of a split share their parent's file, which is freed only when the last has copied its rows out. The parts of all files took turns.
- Files were deleted by the worker that compacts Pebble, which may be waiting for a flush that needs their space.

**Fix.** Package `room` holds the quota. A compaction, be it ours or Pebble's, claims its room before it begins, and beyond that may take only what nobody has claimed.
The parts of a split go one family after another, and a family begins only if there is room for it to end. A split reads its files' indexes to see how the bytes divide.
A tree whose compaction has failed goes behind the others. Files are deleted by a worker of their own, and within three reserves of full the flush that frees them comes at once.

**Test.** `TestSplitsNeedRoomForOnlyOneParentAtATime`, `TestEachPartOfASplitClaimsWhatItWillWrite`, `TestASplitThatHasNoRoomToEndTakesNone` and `TestCompactionsThatFitOneByOneDoNotFailTogether`, each with a mutant.

**Cost.** A split may read an index that is not in memory. A nearly full node flushes more often. Each tree stores one more number, in format 6.

**Tried and failed.** At first each family was compared with the quota alone, and each split was taken to be even, so that the last parts
of eight claimed far less than they wrote. That left the first test stuck, with half of the parts copied.

**Found by.** An independent review.
