# A hot key's apply worker only executes

**Problem.** One key answered about 250,000 writes a second, and the goal is 600,000. Its one apply worker was always busy, while the leader's other cores idled.
All figures here are from a VM whose other cores were busy, and whose speed varied by half between runs.

| µs a write, on the leader | Before | Now |
|---|--:|--:|
| Looking up ids | **1.5** | 1.6 |
| Executing | **1.9** | **1.4** |
| Packing, storing and merging the save | **0.6** | 0.8 |
| Answering | **0.3** | 0.4 |
| Sockets, decoding, Raft and the log | not comparable, since half were refused | 2.2 |
| Compactions | 0.8 | 1.3 |
| **On the one worker** (in bold) | **4.3** | **1.4** |

So the one worker's roofline is now 700,000 a second. But all the rows come to 7.7 µs, and the leader's four cores give out at 520,000. **The goal is missed** on that machine.

| Offered/s | 4e36fb5: p99, ms | Now, in the same sitting | Now, in a worse one |
|--:|---|---|---|
| 200,000 | 18 | 5 | 18 |
| 300,000 | answered 234,000 | 8 | 31 |
| 400,000 | | 37 | 67 |
| 500,000 | | 24 | answered 391,000 |
| 600,000 | | answered 395,000 | |

Trials lasted 2 or 3 s, on nodes of four cores, and no answer was wrong. The ids count up, which is kinder to look-ups than the Go client's random ones would be.
The new generator also spreads the key over several clients. Between 300,000 and 400,000 the median rises from 3 ms to 10, probably because rounds begin.
Beyond the limit, the generator repeats every refusal, and those take the leader's time.

## The changes

| Change | Gain by itself |
|---|---|
| A *scout* makes a committed entry's look-ups, and other workers answer it and write the save | Half of the time left the one worker. Overloaded, the key still answered only 296,000. |
| A backlog goes to the worker in eight parts | None that we could measure: 305,000. Before, one part took the whole allowance, so no scout ever ran beside the worker. |
| A batch reads a page once | Reads of files fell from 0.20 a write to 0.07. |
| A run of writes finds and settles its row once | That fell from a sixth of the worker's time to almost nothing. |
| Waiting calls may have 1/128 of the memory | Not timed alone. A range had room for 7,000, which is 11 ms of the goal. |
| A follower keeps 1,024 saves, and not 16 | Not timed alone. It cannot execute so fast, so one that dropped a save would stay behind. |

**What a scout finds goes stale within milliseconds,** since the range saves 200 times a second. We weighed three ways out, and built the last.

| | |
|---|---|
| Discard the findings at each save | Nearly all would be discarded. |
| Keep the last memtable until the next save | That fails just when the queue is longer than one save, so an overload would slow the worker. |
| **Keep a trail of the saves' Bloom filters** | Two bytes a key, for any number of saves. One look-up in 200 is made again for each. |

## Not done

- **Larger entries on the fast path.** Steps through raft were 5% of the leader's CPU, and a third of that is the encoding that either path needs.
- **Storing the row once for a run.** The history needs it after each write, and all of storing it is 0.1 µs.
- **What is left** is spread evenly. The largest waste is that the ids and the history are merged several times in their first seconds, because a tree goes to a file at 1 MiB however hot it is.

## Wrong guesses

- That the row was most of the executing. The id, the index of holds and the history are.
- [Earlier](hot-key.md), that moving the look-ups could not pay. It does once the saves and the answers have moved too.
- That a scout's memory follows its entry's size. It copied every value that it found, which for an entry of deletes could be 75 MB. It now stops at 192 KiB.
- That a trial may begin at its full rate. A new node is still being given its memory, and one hiccup began a storm of retries that never ended.
