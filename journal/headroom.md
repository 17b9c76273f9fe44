# Each use of a disk leaves the room of the uses that matter more

## The problem

Each fault on full disks had added a threshold, and each caller did its own sum of six fields. A follower whose snapshot fitted only in place of its state was removed
and added anew, which reached into heartbeats, placement and the rebalancer. Three bugs were open. A design review proposed one fixed headroom, with a stall below half of it.

## One rule, but not one line

The review's form gives up disks under about 10 GiB, and deletes while one node is full and another dead. The second is a promise. We kept its idea as a ranking:
**a use may take only what lies beyond the needs of the uses before it.** `datadir.Space.Headroom` says that once, and callers ask `RoomFor(use)`.

We set out to delete the levels too, and did not. This is by the record of earlier failures, and was not run again:

| Without the step between | What happened |
|---|---|
| Logging, reclaiming and freeing | [Deletes took the room to compact them](bugs/deletes-take-last-byte.md), and declined entries stopped the range's time. |
| Copying the journal and reclaiming | [A journal could never shrink](bugs/deletes-wedge-squeezed-disk.md). |
| Freeing and recording | The ids of deletes keep sales waiting for a day: `TestTheLastOfTheReserveIsKeptForTheEndsOfHolds`. |
| Recording and following | A full follower spends on growth what it needs [once another node is full too](full-disks.md). |
| Growing and tidying | Leaderships come and go with every flush, and [a merge makes the disk full](bugs/overwrites-fill-small-disk.md). |

So the numbers are as they were. Passes, the back-off to a full follower and the `Needed` of an append also stay, since small disks and that promise rest on them.

## A full voter erases its state, and stays a member

| Option | Verdict |
|---|---|
| Remove it and add it anew, if the range has shrunk by an eighth | As it was. Without the eighth, a range would often have two voters, and the loss of either would take `larch recover`. |
| The same, once the range has been quiet | One more timer, and a busy range stays behind. |
| Erase it piece by piece as the snapshot comes | A failed transfer leaves the same nothing, by a harder way. |
| **Erase the state, and keep the log and the membership** | Chosen. Either survivor can restore it, so the objection to doing it often is gone. |

We had rejected this on paper, since a follower cannot know that the others have what it acknowledged. Its leader can: an offer now says which entry a quorum has without the receiver.
It erases only if it could keep up afterwards, and one range at a time.

On real processes, a range of 125 MiB was on a file system of 400 MiB with 65 free. Its node was paused until the others had trimmed their logs.
It was current 3.9 s after it resumed, and `larch verify` passed. The build before was still behind after 70 s.
Two seeds in seven feign the lack of room; 21 of 140 erased a state, and none failed.

The first version was wrong in four ways, all found by its tests:

1. **It erased a replica that had just caught up.** Raft takes a snapshot to end where the log began when it asked, so after a trim it asks again. That had always cost a needless transfer, unnoticed. The leader now goes by the commit index in the follower's heartbeat.
2. **A restart in between found the store corrupt**, since a trimmed log had no state. That would have rebuilt the whole node. The erasure is now recorded first.
3. **The rebalancer counted "missing" as silence**, and could remove the member after all. The reply now says that room is kept.
4. **Another range took the room.** We kept just the snapshot's size, but a follower stops only after its next message. It is an eighth more, as before.

## The ballast holds the journal's room

Pebble frees nothing without a copy of all that lives in it. No threshold keeps that room from another program, so the ballast now grows with the journal.
It costs as much disk again as the journal, which shrinks as a disk fills. Cleaning a table at a time would need no such room, but Pebble cannot drop one table that spans all keys.

## A refused write in doubt is barred

A range that refuses a resent write stores a bar under its token, and ends it `Stale`, which a Redis connection already takes as settled.
We had rejected such records for lasting an id window and for putting values in the log. Tokens now last ten periods, a full entry leaves values out, and bars rank below the ends of holds.
Raising the horizon would need no record, but would refuse every current write for up to a minute. Storing "no space" as the answer would be false for a cart whose first copy was accepted.

## Two false reports in a long run

**"No space left on device", with 14 GB free.** That was our own error for a compaction without a claim. We had assumed that Pebble runs one at a time, as it is told to.
By its source, its scheduler can admit a second while it grants the first, and the end of either dropped the one claim. We staged that order of events, but did not catch the race itself.
The claim now lasts until the last ends, and a compaction that is put off says so, at the debug level.

**A window of an hour while the history shrank.** The gauge showed only the node's own room. A range's window is also limited by its other members and by its own size. It now shows the least of the ranges led there.

## Waits that are the price of a promise

| The wait | Why it stays |
|---|---|
| With the reserve gone, deletes and sales are refused, and in the last of it a write in doubt still holds its key | An answered write must be on a majority's disks. |
| A full voter stays behind while no quorum works without it, or if its range would leave it under half the reserve | Its state may be the second copy of a write; or the disk is too small for the range. |
| A cart waits for a range without a majority | It ends whole, and only that range knows its part. |
| Faults lengthen a hold | Time that no replica measured cannot be counted without ending some hold early. |
| The history gives way | It must never be why a write is refused. |
| Rebuilding a whole disk has no deadline | It takes the disk's size over the network's rate. |
