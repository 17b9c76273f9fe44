# A slow follower drops the entries that it has no memory for

**Problem.** While they took `SET`s of 1,000 random bytes in scattered order, two nodes with `--memory 1GiB` grew to 1.2 GiB.
Their disks were the bottleneck then, and no profile was kept. What follows is from three nodes of three cores on a shared
machine, with 500 ranges and their data in memory. Each figure is from one run.

**Wrong guess.** We expected the values alone to do it. With 4,096 `SET`s open, no node passed 882 MiB in 70 s. It took a node
that is slower than the rest: one confined to a single core, with 60,000 open, reached 1,338 MiB within ten seconds.
Of its 850 MB of live heap, 461 were frames read from its peers, where the entries in them had shares of 128 MiB.
We take that for the first case's cause as well, but have not shown it.

| Change, each on top of the last | The slow node's peak, in 45 to 70 s | What was left |
|---|---|---|
| None | 1,338 MiB | |
| Inboxes get a share, and messages are copied out of large frames | 1,107 | Entries that kept whole catch-up messages, of half a megabyte each |
| Entries are copied out of large messages | 1,080 | An apply backlog of up to 186 MB, against a share of 67 |
| The backlog's share binds every range | 931 | A backlog of up to 71 MB |

The last row also has a smaller block cache, which came in between.

- **Bounds for each range are not a bound.** A leader has at most a megabyte on its way to a follower, and an inbox took 1,024
  messages. With 333 followers and step workers that the network outruns, that is a third of the memory.
- **An exemption is not small if everyone has it.** A range with nothing to apply could always take one more message, so that
  one stuck range would not stop the rest. That now holds for the first half of the share only.
- **Memory was counted by the entry, and kept by the frame.** Copying every entry would be simplest, but adds an allocation to
  each small write on each follower. So `wire.Keep` copies a part only if the rest is over 16 KiB. Under more checkout traffic than the
  nodes could answer, it had one CPU sample in 2,400.

A follower that is full drops entries, and its leader sends them again, as it already did for a slow disk.

**Still missed.** In two runs of 170 s the slow node peaked at 956 and 904 MiB. But after two minutes its leaders
reached 1,060 and 982 MiB in one, and 1,040 and 1,026 in the other. They had 60 to 110 MB of messages on their way to it, which
are bounded for each connection and have no share. Unsaved changes took twice their share, as spare room in their buffers; saving at
half the size, in the second run, did not change that, and was taken back. The shares also add up to more than the heap has
room for, on the bet that they are not all full at once. The cure would be a block cache that gives way when they are. It is not built.
