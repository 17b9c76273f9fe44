# A row keeps one signed count, and the shortfall is derived

**The problem.** A till could not record the sale of a unit that a cart held. With 40 on hand and 2 held, a stock-take of 0 was refused,
and another cart then reserved 38 that did not exist. `FORCE` accepts both. What `held` does not let it take is the key's shortfall, to be
paid off by whatever is released, expires or is delivered.

**The options.** Neither was timed, since both are a few additions.

| | Stored | Places that must pay the shortfall off |
|---|---|---|
| A third number beside `on_hand` and `held` | A new field, and a new row format | Release, delivery, each way in which a hold expires, and the release and credit of a cart's line |
| **One count that may fall below `held`** | The same bytes as before | None |

With the second, `on_hand` is `max(count, held)` and the shortfall is the rest. That matters most for expiry, which writes nothing.
The state machine's model test is built the first way, with its own `payOff`, so random histories compare the two.

**The edges.**

- A delivery that is smaller than the shortfall is accepted without `FORCE`. The old rule, "the result must cover what is held", would refuse it.
- A hold can be committed under a shortfall, and leaves it as it was.
- The shortfall must fit in 64 bits, so a forced change can still overflow.
- `FORCE` is an argument, so the same id without it is a `CONFLICT`. It takes a spare bit of the id's record.
- `IFEQ` compares `on_hand`. While a key is short, a forced sale does not move that, so `IFEQ` does not notice one.

**What we got wrong.**

- We took `on_hand` to be something that no expiry changes, and so did the inventory of `larch chaos`. Its first run with forced changes reported a
  key that "was 72 and is 71": it had 72 held and was 1 short. The inventory now compares `on_hand` less the shortfall. Our first repair
  changed only one of its two sides, and was not run before it landed.
- We tested for overflow first, so an unforced write-off of the least integer became `ERR` where it had been `INSUFFICIENT`. The audit's contract caught it.
- We let the third word of `STOCK.ADD` be any id, `FORCE` included. An independent review forgot the id, and every sale after the first was taken for a repeat.

**`MGET` of stock.** Redis shows a key of another type as null, which a shop reads as "sold out". An error for any stock key would break programs that
read both kinds together. So `MGET` follows `DEL`: it is `WRONGTYPE` only if it met stock and found no plain value.
