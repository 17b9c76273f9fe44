# One driver a node finishes carts, and keeps in memory only what is due

**Problem.** Somebody must send a record's writes, and expire its cart, when no caller is left. A node may lead millions of open carts, with ttls of up to 90 days.
The options below were weighed by argument; only the chosen ones were built.

| Finding what has expired | |
|---|---|
| A timer or a heap entry for each open cart | Memory grows with the carts, and four in five end before they are due. |
| Every replica expires carts as it applies entries | It needs a stored index by deadline. Trees split by key, so that index could not follow its carts. |
| Scan on the apply worker | The range's writes would wait for the scan. |
| **A background survey of a view, for the next 30 s** | Chosen. Its findings are only hints: the record checks its own deadline. The same scan gives a new leader its work, and the gauges their counts after a split. |

**A call waits in the driver for 200 ms at most.** A router avoids a node that owes it an answer for 400 ms, so a longer wait would make one slow line look like
a dead leader. The call goes back with the cause `Unsettled`, and its router asks the same node again. A command that is blocked behind another takes the same path.

**Keys that are short are listed in the tree of carts.** Counting them from the rows would read 900 million. A count in `Meta` could not follow a split, nor a hold
that expires without a write and so ends a shortfall. The list has when each key's first hold is due, and the driver settles the key then.

**What we got wrong.** The driver paused expiries when unsettled carts took half of its memory. We knew that carts which wait for a dead range would count, and took that for
a rare case. An independent review staged it with 4,000 carts on a node of 512 MiB: one range without a majority stopped the expiry of every cart that the node led.
Carts that wait for such a range now have a share of their own. Beyond it the driver forgets them, and sweeps their ranges when the dead one answers.
The scenario `carts-outgrow-their-driver` has 20,000 of them.

Expiries were first paced by the clock, at 2,048 in 50 ms. When 400,000 carts fell due together, that filled the node's admission, and the review saw half the reads of an unrelated key
refused for 12 s. They are now paced by their answers. The machine's load varied threefold between these runs, so the time that the carts took to reserve is there to compare with.

| Pace | Reserving, s | Expiring, s | Unrelated reads refused |
|---|--:|--:|--:|
| By the clock | not noted | 12 | 28 of 57 |
| 128 commands at a time | 9.5 | 32 | 0 of 288 |
| **That, and up to 2,048 more while answers come within 15 ms** | 15; 18 | 22; 26 | 0 of 175; 0 of 196 |

Appointments are in local time, and we took the range's clock to keep step with that. It leaps while a leader replays its log, so a cart could expire a whole ttl late.
One simulator seed in a thousand showed it. The driver now begins only with its leader's own term, and again whenever the clock has gained 250 ms.

Endings were always taken, and were charged as the few bytes that they are. The review released 600 carts of 256 lines with keys of 1 KiB, and nodes of 512 MiB peaked at 726 to 851.
An entry now works on about 512 KiB of large records, and the driver turns endings away at twice its share. The same releases peak at 414 to 423 MiB, and take 8 s with their retries.
