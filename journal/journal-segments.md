# A busy node's saves go to segments, and Pebble only points to them

## The problem

A range's newest runs stay in memory for about a minute, and Pebble kept a copy of each for a restart: the journal. On a node of the shop that is half a
gigabyte, nearly all of which is replaced each minute. Pebble can give back the space of the dropped saves only by copying all the live ones.

[We had reckoned](wider-merges.md) that this copying added a third to what the journal writes, and its benchmark left it out. But both profiles of
[the long run](three-times-the-rate.md) caught it at work. In minutes 17 and 23, Pebble's goroutines took 5.6% and 6.9% of a node's CPU, three quarters of that for compactions.
Its table builders made a sixth of the garbage.

## The options

| | Verdict |
|---|---|
| No journal for busy ranges, since the Raft log has the same writes | A restart would execute a minute of writes again. |
| Keys that begin with the time, so that Pebble's tables do not overlap | Each table also has the ranges' Metas, so they still would. The flushes and their garbage would stay. |
| Pebble's own blob files | They are experimental, and are rewritten by the wall clock, outside our claims on room. |
| Our own files for every save | The rules for a full disk would all have had to change, and those are the hardest to get right. |
| **Our own files, while the disk has room** (chosen) | A disk that is short of space goes on as before, once its segments have been emptied. |

Only the last was built. It is WiscKey's separation of values from keys, without WiscKey's cleaner. An old segment is emptied by sending the trees that
still use it to files, where they were going anyway. A tree of under 32 KiB goes back into Pebble instead, so that 20,000 quiet ranges do not become 80,000 files.

Pebble may begin a flush at any moment, which would make a pointer durable before its bytes. So the segments are written by the flush itself, when it asks our
file system for a table. A full or failing disk then looks just as it did: the flush fails, and is tried again.

## Figures

| | Before: minute 23, at 500,000 a second | After: minute 3, at 600,000, with a full journal |
|---|--:|--:|
| Pebble's goroutines, with the writing of segments | 6.9% of the CPU | 1.0% |
| Pebble's garbage, MB a second | 9 | under 1 |

Each is one profile of 30 or 40 s, the second on a busy machine. Segments may take four times their live bytes, as Pebble did, so the disk holds no less.

## What we got wrong

- We marked a pointer by two bytes with which no run's header begins. But a large run is journalled in pieces, and a later piece begins with anything.
  The test that stores the same pairs in many ways found that at once.
- Segments first kept a copy of each save in a buffer of its size, until the flush. That took the buffers which new runs needed. They now fill chunks of one size.

## What it costs

Pebble never writes a save that is dropped before its memtable is flushed, and a segment does. So saves above 64 KiB stay in Pebble, since those are soon
dropped. One hot key's saves can be smaller, and are then written once more than they were. We did not measure that.
