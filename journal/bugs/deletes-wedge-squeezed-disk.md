# A burst of deletes could leave a disk that something else had nearly filled exhausted for good

**How it showed.** Another program left three disks of 400 MiB with 33 to 36 MiB each, and a client deleted keys of 400 bytes as fast as it could. Some disks stayed where their ranges refuse even deletes. One went down to no byte at all. No answer was wrong.

**Found by.** Mending [the deletes that took the last byte](deletes-take-last-byte.md). The causes come of watching such stores twice a second.

**Cause.** The disk that reached zero had a journal of 27 MiB, which Pebble had no room to copy, and so could never shrink. Four things had let it come to that, and a fifth kept others from recovering.

- An exhausted follower had fallen behind. Once a second member was exhausted too, it counted as needed, and took all that it had missed.
- The log zeroed a spare segment of 16 MiB, whatever was left.
- What was applied and not yet saved counted for nothing.
- Deletes were taken after the journal had outgrown the quota, and Pebble could not use the two floors below that.
- Deletes that were refused after 4% of each range had gone were never compacted, since that began at a sixteenth.

**Fix.** An append says at what shortage it should still be taken, so an exhausted follower catches up only if no majority is keeping up without it. A full disk makes no new spare, and one that is nearly full counts what is not yet saved.
The reserve is exhausted while there is still room to copy the journal, and that copy may use nearly the last of the disk. An exhausted node compacts whatever has any garbage.

**Test.** `TestAnExhaustedFollowerTakesWhatItHasMissedOnlyIfItMust`, `TestTheLogGoesOnWithoutSparesAndTakesNoRoomAhead`, `TestWhatIsNotYetSavedCountsAgainstTheDisk`, `TestDeletesStopWhileThereIsRoomToCopyTheJournal`,
`TestTheJournalIsCopiedInTheLastOfTheDisk` and `TestAnExhaustedDiskCompactsHoweverLittleWasDeleted`.
On real disks that were left 32, 33, 35 and 36 MiB, all 140,000 keys were deleted and every disk recovered, in 58 to 87 s, with an id window of 10 s. Without the fix, two runs of five stuck.

**Cost.** The byte of an append that said whether a follower was needed has a third value, in wire format 9. On a full disk the log's newest file may have to grow, which makes its syncs slower.
A node with a large journal refuses deletes sooner, until it has compacted that. An exhausted node may rewrite a whole range for one row.

If something else takes the room that the journal needs, [the disk can still stay exhausted](journal-larger-than-room-left.md).
