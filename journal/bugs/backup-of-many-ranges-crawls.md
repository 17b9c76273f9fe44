# A backup of 20,000 ranges had not ended after five minutes

**Found** while checking restores at that size. Three nodes on four crowded cores copied 12 empty ranges a second, and one node 60.

**Causes.** A sweep of the history makes an entry in each idle range. With so many, each sweep took over a second, and so the next was due at once.

1. Copying yields to all other work, and starved.
2. A range's last entry was always fresh, and its followers hear of a commit only with the next entry or after a tick or two. Each copy from a follower waited for that.

**Fix.** While a base is being copied, the backup rests between sweeps for three times its quickest, up to 5 s. A leader that confirms a range for a backup sends
a heartbeat at once. Eight ranges are copied at a time for each node, not three; the rate of bytes is bounded as before. The three changes were not timed apart.

| On the same three nodes, once each | Seconds |
|---|--:|
| `backup` | 61 |
| `restore`, into three nodes | 23 |
| `verify` | 12 to 31 |
| `export` | 2 |
| `undo` of a row in each range | 11 |

The restored cluster's export equalled its source's.

**Cost.** At that size `--follow` is further behind while it takes a base: 18 s was seen.

**Tests.** `TestSweepsOfManyRangesLeaveTimeForABase` and `TestAFollowersImageIsCurrentOneMessageAfterTheLeaderIsAsked`.
