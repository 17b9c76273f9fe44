# Scans read several ranges at once, and `larch verify` does not wait for a quiet moment

**Problem.** An independent audit found that on an overloaded cluster a `RANGE` over 300 ranges took 25 s, and `larch verify` over three minutes.

**A scan paid a round trip for each range**, and under overload a round trip takes 50 to 100 ms. The Go client's scans failed outright, at the first
page that was refused. `route.Listing` now [reads ahead](../internal/routing/doc.go) for every door and for the client, and all pages but the first wait out an overload.

Asking every range at once would make a `LIMIT 10` read from thousands, so the window begins at one and widens. Fixed rounds would make a scan wait for
pages beyond its limit, one of which may be on a range that is down, so pages are used as they come and the rest cancelled.
A scan cannot read ahead in 4 KiB, so its first room now grows with the ranges that it may cover.

**A checksum gave way after every 256 KiB**, which is about half a millisecond of work. On a busy node, giving way lasts until all other work has had a turn.
That suits the steward's routine checks, which are unchanged. An order now says whether an operator awaits it. If so, the checksum runs three times as long as it last
waited before it gives way again, and has a pool of its own, so that it cannot queue behind a routine one. The two changes were not measured apart.

Three nodes shared one core, with 20 million rows in 12 ranges and 900 keys in 300 more. `larch bench --profile larchmont` offered 70,000 commands/s, about twice what they could serve.

| | Before | After |
|---|--:|--:|
| `RANGE` over 300 ranges, overloaded | 19.5 s (one run) | 0.2 to 1.5 s (four) |
| `larch scan` of the same | refused part-way, eight times of eight | 0.8 to 1.0 s (four) |
| `larch verify`, idle | 4.4 s | 4.6 s |
| `larch verify`, overloaded | 23.5 s (one run) | 7.2 and 8.9 s |

**The price** is that `larch verify` takes its processor time from commands. On that one core they fell from about 40,000/s to between 8,000 and 20,000 while it ran,
where they had fallen to between 19,000 and 31,000. It has two workers, so a node with more cores should lose a smaller share. That has not been measured.
