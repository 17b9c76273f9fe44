# Carts that fall due in a crowd expire late

**How it showed.** Of 142,000 carts of three lines that fell due together, the last was seen held 10.1 s after its ttl, on three shared cores. The promise is 2 s.

**Found by.** [A measurement](../timing-carts.md#a-crowd-of-expiries), and an independent review.

**Cause.** A line cannot expire by itself, since only the record knows whether the cart was extended or sold. So each expiry takes a write for each line and two more, and the crowd is bound by CPU.

**Fix.** None yet. A line would have to know a deadline, and its key's reads and refusals would have to wait for the record once that had passed. That makes answers late in place of wrong, and makes every extension write to all lines.

**What failed.** Without the driver's pacing it took 12.8 s. In a later run 149,000 took 7.8 s to reserve and 7.0 s to expire, with the cores 4% idle, so no change of scheduling can reach 2 s. Each figure is of one run.
Lines that expire by themselves [would sell goods twice](cart-stays-held-without-its-record.md).

**Since [a cart is one entry](../one-entry-carts.md).** Three four-core nodes served 12,000 carts a second on 20 million rows, with the rule set. 100,000 carts of three lines that fell due together were free after
0.6, 0.6 and 0.7 s, and the p99 held. A million took 4.5 s in one run, in which five seconds had a p99 of over 34 ms. Carts across ranges were not timed again.

```sh
larch bench --local --profile larchmont --keys 20000000 --rate 12000 --time-scale 20 --fill none \
  --warmup 5s --duration 16s --fault crowd --fault-size 100000 --fault-for 10s
```

**Since [files list what is due](../indexes-of-carts.md),** the other carts of a range add nothing, and surveys take 1 to 3% of the work. What is left is the expiries themselves.
One four-core node without peers had a million carts of three lines fall due in one range. Each row is one run, on a shared machine, with a till adding to another key of that range.

| | Free after, s | The till's usual and slowest write, ms |
|---|--:|--:|
| Surveys that read everything | 11.8 | 6, 28 |
| Surveys by tags | 10.9; 10.5 | 10, 38; 7, 28 |
| That, with a pace that rises sixteen times as fast, to four times the most | 7.6; 7.7 | 51, 159; 53, 107 |

We did not keep that pace: it misses 2 s all the same, and the store's callers pay. Each expiry takes about 5 µs of the range's one apply worker, and 20 µs of its leader's cores in all.
So no order of today's commands can end a million in under 5 s, and a command for many carts would save only part of the 20.

To reach 2 s, the units must come free without a write, as those of single holds do. A leader knows of a crowd a minute ahead, and a crowd takes longer to reserve than to expire.
So it could have each cart move its units into its keys' indexes of expiries beforehand, and tidy the records afterwards. Every later command on such a cart would have to take that back, and splits, skips, exports and
recoveries would have to know of it. That is a new format, and nobody has built it.

**Test.** `TestALineIsFreeTwoSecondsAfterItsTTLHoweverBusyItsDriver`, which is expected to fail.
