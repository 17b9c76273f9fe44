# Do regions hold on real links?

## The questions

They were written down before any machine was borrowed. [A relay](distance.md#the-relay) shows neither losses nor slow start, and this machine's kernel cannot delay or drop packets.

Nine servers and three generators are in three sites, with round trips of 25, 45 and 70 ms, packets of 1,500 bytes, TLS and tokens.

| Question | The answer that we expect |
|---|---|
| Is the p99 within 1.25 R + 10 ms, at half the rate that the nodes hold in one room? | The median is R + 8 ms. The p99 misses, and so does the floor's, narrowly. |
| How many round trips does a cart across homes take? | Four: its record, the way to the other home, that home's line, and the record again. |
| Does a store with `--survive zone` keep a p99 of 20 ms, also while the other regions are cut off? | It is served throughout, as quickly as in one room. |
| Is every store served within 3 s of a region's death, freeze or cut? | Yes, except when the region can send but not hear. |
| Does a region catch up within 60 s of ten minutes' absence, with nothing given up? | No. It needs snapshots, and TCP must speed up first. |
| Do 1% of lost packets cause an election or a transfer? | No election. But TCP's window shrinks until the links cannot carry the rate. |
