# A range with a sudden sale is split into many pieces at once

**The problem.** On a new cluster of three nodes, an independent audit found one node leading 76 of 80 ranges after 17 s of load.
On three VMs at 100,000 commands a second we saw one node serve everything for ten seconds. The goal is five.

**Wrong guess.** We knew that each halving takes about 2 s, and expected that to be all. But the first halves could have been handed over
after 3 s, and three rules, each sound by itself, held them back. Balancing pauses while many ranges are being split, and in a sale
they always are. A new range is not moved until it has been measured. And a busy leader hands over one range a round.

These are from the simulator, with 30,000 reads a second on one range, unless it says otherwise. Each row adds to the last.

| Change | Result |
|---|---|
| Cut into up to twelve pieces at once, give each its rate from the samples, and hand them out in the next round | Three nodes, 12,000 reads a second: the busiest still had 72% in the fifth second. The range had changed leaders twice before it was cut, and each new leader began its trial again. |
| A transfer must do good whether the range's rate is higher or lower than measured | Three nodes: 35% in the fourth second. Five nodes: three served all until the twelfth second, and the other two had only 23% between them after 20 s. |
| A piece for which no leader is better moves to another copyset, and an heir may pass it on | In the fifth second the busiest of five had 31%, of six 43%, and of nine 31%. The leaderships of moved pieces piled up on the newest members. |
| The heir of a move is told that it has a piece, too | The busiest of five had 25%, of six 23%, and of nine 25%. With nine, that was 14% by the eighth second. |
| Rounds of 0.31 s during a trial, and an extra round 0.1 s after pieces arrive | Before, one of six nodes could still be nearly idle in the fifth second. Now that was so in none of 24 seeds; in one of 24 on three nodes, the busiest had 42% for two seconds. |

**The second row was a bug of its own.** A rate is doubted by its square root, and the doubt was meant to count against a transfer. For a range
that is its node's whole load, a lower rate made the transfer look better. Above 3,600 commands a second that beat the friction, so
one hot key on an otherwise idle cluster changed leaders four times in 30 s, and would have gone on.

**Not chosen.** Shortening the trial of 1.25 s would let sweeps split ranges again, and ranges are never merged. For the same reason a range
is cut into many pieces only if its first and last samples agree about every cut. Lifting the limit of one transfer a round for every
overloaded leader would also have lifted it for the neighbours of a node that has just restarted with a cold cache.

**What it costs.** The same sale ends with more ranges sooner: 62 to 68 after 16 s on the VMs, where there were 22 to 25. Pieces are copied without the usual
limit of one move a round, though within the same budgets of bytes. We have not measured that on a large fleet with a sale that keeps moving.
[Faults](earlier-faults.md#when-a-sale-begins-on-one-range) has the results on the VMs.
