# A follower in another region caught up slowly

**Found by** an independent review of storage.

**How it showed.** One range took 5 MiB of writes a second, with its replicas 70 ms apart. A follower that had been down for 45 s had not caught up after 131 s.

**Cause.** Old entries went in one message of 512 KiB for each round trip, which is 7 MB a second.

**Fix.** That message is now a window. It doubles, up to 4 MiB, when its answer comes within two round trips of the link. It halves when the answer is later, and goes back to 512 KiB after a loss. The same follower catches up in 9 s.

| Not chosen, and not built | Why |
|---|---|
| Several messages in flight | It could double the rate again. But the rules that tell a lost message from a slow one, and from a misplaced one, all rest on there being one. |
| A size fixed by the distance | Many ranges that return together would overflow a narrow link's queue. |

**Cost.** A distant follower's message can take 4 MiB of memory at each end. Nothing changes in one room, and the messages are of a kind that earlier builds read.

**Not covered.** A range's new entries are still limited to 1 MiB in flight, which is 15 MB a second at 70 ms.

**Test.** `TestAFollowersWindowGrowsWithDistanceAndNotOnANarrowLink`.
