# A hot key's ids are looked up by its one apply worker

**Problem.** One key lies in one range, so one worker applies all its writes. With a million live holds it took about 180,000 a second, and the goal is 500,000.
Each write must find out whether its id has been seen, and that look-up is the part that another worker could do beforehand.

| Option | |
|---|---|
| Another worker looks up an entry's ids, a few requests ahead of the one that applies it (`a125642`, removed in `b1d8f82`) | We did not keep its figures. |
| Another worker looks up the ids of large entries while they wait to be applied (`2b4961d`, removed in `0b57636`) | See below. |
| **The apply worker does it all** | Chosen |

The last two took turns on three VMs, with the nodes pinned to four cores and a million live holds, in trials of 5 s. No answer was wrong. The `hot` profile makes only 100,000 holds, so its count was raised for these runs.

| Offered/s | | Answered, in thousands a second | p99, ms | CPU µs a write |
|--:|---|---|---|---|
| 150,000 | One worker | 146, 150, 150 | 512, 18, 35 | 19.6, 19.3, 19.6 |
| | Looking ahead | 150, 150, 149 | 22, 24, 24 | 23.1, 21.7, 20.4 |
| 300,000 | One worker | 231, 299, 299 | 3,277, 28, 33 | 20.7, 14.4, 13.1 |
| | Looking ahead | 289, 299, 298 | 311, 69, 34 | 18.5, 18.1, 15.7 |
| 500,000 | One worker | 173, and about 260 before we stopped it | over 3,000 | 19.5 |
| | Looking ahead | 266, 274 | over 4,000 | 19.7, 17.3 |

Either way the nodes keep up with about 300,000 a second and no more, so **the goal is missed**. Looking ahead mostly costs more CPU. It had the better worst runs, which so few trials cannot tell from the VMs' noise.
It was also one more mechanism on the path of every id, where a mistake applies a write twice, so we removed it. We would next profile the apply worker at that limit.

**Wrong guess.** That the look-ups were enough of that worker's time for moving them to raise the rate.

[A later design](hot-key-pipeline.md) moved the look-ups after all, with the saves and the answers.
