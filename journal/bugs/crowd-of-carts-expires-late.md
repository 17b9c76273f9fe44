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

**Test.** `TestALineIsFreeTwoSecondsAfterItsTTLHoweverBusyItsDriver`, which is expected to fail.
