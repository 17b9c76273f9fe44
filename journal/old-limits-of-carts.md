# Four old limits and sightings stay as they are

A review of the promises listed these. None has been mended.

| What | Why it stays |
|---|---|
| Faults lengthen a hold | The guarantees say so. Time that no replica measured [cannot be told](bug-outage-stops-time.md) from a jump of the wall clocks, and to guess would end holds early. |
| The upgrade from format 8 turns a chosen id window of ten minutes into a day | That format stores a chosen ten minutes just as it does its default. A longer window costs disk and no answer, and `larch config set` shortens it. |
| `CommitCart` and `ReleaseCart` cannot end a cart of format 8 | Such a cart is single holds, which cannot be ended whole. Both calls say `ErrInvalid`, and name the calls that end them. |
| One run [sold nothing](timing-carts.md) under overload, and [older sightings](suspected.md) were never examined | No record of them was kept. See below for what was tried. |

**What was tried.** 4,000 callers ran for 24 s against three nodes, all on three shared cores. Two clients reserved each order at once, under one hold and with deadlines of 1 ms to 2 s.
An order that either was granted was then sold.

| | Orders | Calls in doubt | Sold | Granted, and then found released | Units left held |
|---|--:|--:|--:|--:|--:|
| Each node paused for 2 s | 246,562 | 83,370 | 34,367 | 0 | 0 |
| No fault | 240,457 | 80,190 | 33,856 | 0 | 0 |

Sales went on in every two seconds, and the counts matched to the unit. The latest call returned 1.4 s after its deadline. The callers shared saturated cores, so that
neither shows nor rules out a fault in the client. The rate of 48,000 carts a second could not be reached there.
