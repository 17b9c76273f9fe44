# A cart that is short gives its units back, and looks again

## The problem

A record takes its own range's lines in the entry that begins a change. Two carts in two stores therefore each held one of two last units before they asked for the other,
and [both were refused](bugs/rival-carts-are-all-refused.md) in 481 races of 500.

## The choice

A change that finds a shortage while it holds units *yields*. It gives them back, and only then does its driver read the keys that were short. The last rival to give back must find the others' units free,
unless one of those has begun again. Both may find that, so each waits for a random part of its attempt's time, and reads once more before it begins again.

A change that holds nothing, or is decided in one entry, is refused at once as before. So a rush on one product, and any cart within a range, costs nothing more.

| Option | Why not |
|---|---|
| Ask the keys in their order | `CART.SOURCE` must ask in its caller's order, and every cart across ranges would take a round for each range. |
| The older cart waits, and the younger gives up | A key cannot tell an undecided line from a granted one, unless each grant costs a further write. Finding the rival takes a scan of a busy key's lines for every refusal. |
| Ask again a fixed number of times | It slows every true refusal by all those rounds, and still fails against a slow rival. |
| Withdraw the change, and let the router send it again | A pipelined commit would find no cart in between, and stay refused. |
| A fixed priority in place of the random wait | Neither rival knows who the other is. |

## Cost

Medians of 500 commands, one at a time, on three nodes that share four cores with their client. The machine was busy, and the first row, whose code is the same, shows the noise.

| `CART.RESERVE` across ranges | 377cd68f | Now |
|---|--:|--:|
| Granted | 1.7 ms | 2.3 ms |
| Refused, holding nothing | 2.1 ms | 2.6 ms |
| Refused, holding a line at home | 1.9 ms | 2.9 ms |
| Refused, holding a distant line | 3.1 ms | 3.5 ms |
| Two rivals, until both are answered | 3.0 ms | 4.6 ms |
| Races without a winner, of 500 | 481 | 0 |

A refusal that yields costs one read of each short key, and its answer waits for one more entry of the record's range. If only lines at home were held, that entry is new too.

## What we got wrong

A key that did not answer within 2 s first counted as empty. An independent review paused two nodes of five, and 11 groups of rivals in 9,412 were all refused. The read is now repeated until it is answered.

## What stays

The driver gives up after 12 retries, which only a line that a recovery has broken should need. A cart can still be refused for units that a rival holds for a moment, if that rival is then refused for a true shortage.
