# A corrupt store in `aside/` kept its node from being rebuilt

**How it showed.** On a disk that was over half full, the node took back only some of its replicas, until an operator emptied `aside/`.

**Found by.** Reading, during [an earlier fix](aside-fills-disk.md).

**Cause.** The store was kept for good, whatever else needed the room.

**Fix.** Its parts get names that end in `-corrupt`. Once the disk has no room for what is only good to have, the node reads from every range, as it does before it erases a replica, and deletes them if all answer. Otherwise they stay, and the log says why.

**Test.** `TestACorruptStoreGivesUpItsRoomOnlyWhileEveryRangeIsServed`, `TestACorruptStoreKeepsItsRoomAfterARecovery`.

**Cost.** On such a disk there is no store left to study.

**Not covered.** A folder of another history may have writes that its cluster never had, so it stays until an operator moves it. So does a store that an earlier release set aside, whose name does not say which kind it is.

**Narrowed in review.** A range that was founded anew is served, though the store aside may be the last copy of its keys. So nothing is deleted in a cluster that has had a recovery or a restore. The first version also went by the nodes' word that they led, which proves no majority.
